package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	ingestOpenStagger   = 400 * time.Millisecond
	ingestOpenTimeout   = 3 * time.Second
	ingestResumeStagger = 200 * time.Millisecond
	ingestResumeTimeout = 1500 * time.Millisecond
	ingestRetryDelay    = 250 * time.Millisecond // when no relay gave a hint

	upstreamLostRepeatWindow = 8 * time.Second
	// When both halls are down, every broadcaster asks every candidate in vain. This delay spreads those requests.
	upstreamLostRefusalDelay = 120 * time.Millisecond

	// If a connection stalls soon after it replaced one that stalled (within stallRepeatWindow plus two timeouts),
	// the gateways are probably not the cause. Each further move, which only adds load, then waits twice as long.
	stallRepeatWindow  = 5 * time.Second
	maxProgressTimeout = 8 * wire.IngestSilenceTimeout

	// A timer that is ownStallLimit late shows that this process was not running. The
	// reader then gets that long to find the gateway's records in the socket.
	ownStallLimit     = 100 * time.Millisecond
	recoveryPollDelay = 50 * time.Millisecond
)

var (
	errGatewaySilent = errors.New("the gateway is silent")
	errGatewaySlow   = errors.New("the gateway does not receive chunks in time")
)

// openBroadcast gets a grant and attaches it, waiting in the queue if necessary.
// Only one grant is ever attached, so racing requests cannot supersede each other.
func (p *Publisher) openBroadcast(ctx context.Context) (ingestAnswer, error) {
	race := ingestRace{relays: slices.Clone(p.options.Entries), stagger: ingestOpenStagger, timeout: ingestOpenTimeout, stopOnQueue: true}
	var lastFailure error
	for {
		answer := p.options.raceRelays(ctx, race, p.request)
		switch {
		case answer.socket != nil:
			return answer, nil
		case answer.err == nil:
			p.request.Grant, p.epoch = answer.grant.Grant, answer.grant.Epoch
			race.relays = slices.Insert(race.relays, 0, answer.relay) // it is known to be up
			continue
		case answer.isFinal():
			return answer, convertRefusal(answer.getRefusal())
		case ctx.Err() == nil:
			lastFailure = answer.err
			if refusal := answer.getRefusal(); refusal != nil && refusal.Ticket != "" {
				p.request.Ticket = refusal.Ticket
			}
			sleepUnlessClosed(ctx, p.reportFailure(answer), nil)
		}
		if ctx.Err() != nil {
			return answer, errors.Join(fmt.Errorf("opening stream %q: %w", p.options.Stream, ctx.Err()), lastFailure)
		}
		race.relays = slices.Clone(p.options.Entries)
		rand.Shuffle(len(race.relays), func(i, j int) { race.relays[i], race.relays[j] = race.relays[j], race.relays[i] })
	}
}

// reportFailure emits the event for a failed race, and returns how long to wait before the next.
func (p *Publisher) reportFailure(answer ingestAnswer) time.Duration {
	event := PublisherEvent{Kind: PublisherUnavailable, Err: answer.err}
	if refusal := answer.getRefusal(); refusal != nil {
		event.Relay, event.RetryAfter = answer.relay, refusal.GetRetryAfter()
		event.EstimatedWait = time.Duration(refusal.EstimatedWaitMillis) * time.Millisecond
		if refusal.Code == wire.CodeQueued {
			event.Kind = PublisherQueued
		}
	}
	p.emit(event)
	if event.RetryAfter > 0 {
		return event.RetryAfter
	}
	return ingestRetryDelay/2 + rand.N(ingestRetryDelay)
}

func sleepUnlessClosed(ctx context.Context, delay time.Duration, closed <-chan struct{}) {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-closed:
	case <-timer.C:
	}
}

// startConnection makes an accepted attachment the current connection.
func (p *Publisher) startConnection(answer ingestAnswer, cause string, progressTimeout time.Duration) *ingestConnection {
	p.emit(PublisherEvent{Kind: PublisherConnected, Relay: answer.relay, Cause: cause})
	now := time.Now()
	c := &ingestConnection{
		relay: answer.relay, socket: answer.socket, connectedAt: now, session: answer.session,
		wake: make(chan struct{}, 1), handoffs: make(chan wire.Handoff, 1), closed: make(chan struct{}),
		progress: progressMonitor{timeout: progressTimeout, lastHeard: now},
	}
	p.mutex.Lock()
	p.connection = c
	p.mutex.Unlock()
	p.workers.Go(func() { p.runReader(c, answer.frames) })
	p.workers.Go(func() { p.runWriter(c) })
	return c
}

// supervise keeps the broadcast attached until ctx ends or the cluster ends the
// broadcast. A connection is closed only after its successor has been accepted.
func (p *Publisher) supervise(ctx context.Context, c *ingestConnection) error {
	defer func() { c.socket.Close() }()
	checkAt := time.Now().Add(wire.IngestSilenceTimeout)
	isDue := make(chan struct{}, 1)
	timer := alarm.NewTimer(func() { alarm.Signal(isDue) })
	timer.Reset(checkAt)
	defer timer.Stop()
	for ctx.Err() == nil {
		var err error
		next := c
		select {
		case <-ctx.Done():
		case <-c.closed:
			next, err = p.resume(ctx, c)
		case handoff := <-c.handoffs:
			next = p.followHandoff(ctx, c, handoff)
		case <-isDue:
			if time.Since(checkAt) > ownStallLimit {
				sleepUnlessClosed(ctx, ownStallLimit, c.closed)
			}
			next, err = p.resume(ctx, c)
		}
		if err != nil {
			return err
		}
		if next != c {
			c.socket.Close()
			c = next
		}
		p.mutex.Lock()
		if time.Since(c.connectedAt) > stallRepeatWindow+2*c.progress.timeout {
			c.progress.timeout, c.replacesStalled = wire.IngestSilenceTimeout, false
		}
		checkAt = budget.AlignWake(c.progress.getDeadline())
		p.mutex.Unlock()
		timer.Reset(checkAt)
	}
	return context.Cause(ctx)
}

// findFault returns why c should be replaced, or nil if it is healthy.
func (p *Publisher) findFault(c *ingestConnection) error {
	if c.isClosed() {
		return c.err
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case c.progress.isSilent(now):
		return errGatewaySilent
	case !now.Before(c.progress.getDeadline()):
		return errGatewaySlow
	}
	return nil
}

// prepareResume returns the request that resumes c's session, and the relays other than c's to try.
func (p *Publisher) prepareResume(c *ingestConnection) (wire.IngestRequest, ingestRace) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request := p.request
	request.Ticket = c.session.Ticket
	relays := slices.DeleteFunc(slices.Concat(c.session.Fallbacks, p.options.Entries), func(relay string) bool { return relay == c.relay })
	return request, ingestRace{relays: relays, stagger: ingestResumeStagger, timeout: ingestResumeTimeout}
}

// resume returns c if it is or becomes healthy, and otherwise its successor.
func (p *Publisher) resume(ctx context.Context, c *ingestConnection) (*ingestConnection, error) {
	isReported := false
	reportOnce := func(fault error) {
		if !isReported {
			p.emit(PublisherEvent{Kind: PublisherDisconnected, Relay: c.relay, Err: fault})
		}
		isReported = true
	}
	for ctx.Err() == nil {
		fault := p.findFault(c)
		if fault == nil {
			break
		}
		closed := c.closed
		if c.isClosed() {
			if answer := (ingestAnswer{err: c.err}); answer.isFinal() {
				return nil, convertRefusal(answer.getRefusal())
			}
			if p.isFinishing() {
				return nil, ErrPublisherClosed
			}
			reportOnce(fault)
			closed = nil
			// A gateway that accepts and closes at once must not cause a busy loop.
			sleepUnlessClosed(ctx, time.Until(c.connectedAt.Add(ingestRetryDelay)), nil)
		}
		request, race := p.prepareResume(c)
		if fault != errGatewaySlow {
			race.relays = append(race.relays, c.relay)
		}
		answer := p.raceUntil(ctx, race, request, func() bool { return p.findFault(c) == nil })
		switch fault = p.findFault(c); {
		case answer.isFinal():
			return nil, convertRefusal(answer.getRefusal())
		case fault == nil && answer.socket != nil:
			answer.socket.Close() // a false alarm, such as a stall of this process
		case answer.socket != nil:
			reportOnce(fault)
			return p.replaceFaulty(c, fault, answer), nil
		case fault != nil && ctx.Err() == nil:
			sleepUnlessClosed(ctx, p.reportFailure(answer), closed)
		}
	}
	return c, nil
}

func (p *Publisher) replaceFaulty(previous *ingestConnection, fault error, answer ingestAnswer) *ingestConnection {
	timeout, isStall := wire.IngestSilenceTimeout, fault == errGatewaySlow || fault == errGatewaySilent
	if isStall && previous.replacesStalled {
		timeout = min(2*previous.progress.timeout, maxProgressTimeout)
	}
	c := p.startConnection(answer, PublisherCauseResume, timeout)
	c.replacesStalled = isStall
	return c
}

// raceUntil is raceRelays, abandoned as soon as isObsolete returns true.
func (p *Publisher) raceUntil(ctx context.Context, race ingestRace, request wire.IngestRequest, isObsolete func() bool) ingestAnswer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && !isObsolete() {
			sleepUnlessClosed(ctx, recoveryPollDelay, nil)
		}
	}()
	return p.options.raceRelays(ctx, race, request)
}

// followHandoff returns the connection to the handoff's target, or c if that relay does not accept.
func (p *Publisher) followHandoff(ctx context.Context, c *ingestConnection, handoff wire.Handoff) *ingestConnection {
	request, race := p.prepareResume(c)
	request.Handoff = handoff.Reason
	// If no relay could help a moment ago, the halls are probably down. A wide race would then
	// move most broadcasters, each with its resend, at the instant at which the halls return.
	isWide := handoff.Reason == wire.HandoffUpstreamLost && time.Since(c.upstreamLostAt) > upstreamLostRepeatWindow
	if handoff.Reason == wire.HandoffUpstreamLost {
		c.upstreamLostAt = time.Now()
	}
	if isWide {
		race.relays, race.refusalDelay = slices.Insert(race.relays, 0, handoff.URL), upstreamLostRefusalDelay
	} else {
		race.relays, race.timeout = []string{handoff.URL}, wire.IngestSilenceTimeout
	}
	answer := p.raceUntil(ctx, race, request, c.isClosed) // a resume, which may use any relay, is then more urgent
	if answer.socket != nil {
		return p.startConnection(answer, string(handoff.Reason), wire.IngestSilenceTimeout)
	}
	if ctx.Err() == nil {
		p.emit(PublisherEvent{Kind: PublisherHandoffDeclined, Relay: c.relay, Cause: string(handoff.Reason), Err: answer.err})
	}
	return c
}
