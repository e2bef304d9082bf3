package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// publisherObserver implements publishing.ShowObserver. Its methods run under Publisher.mutex.
type publisherObserver struct{ *Publisher }

func (p publisherObserver) queueEvent(event PublisherEvent) {
	if event.Kind == PublisherConnected || event.Kind == PublisherLadderChanged {
		event.LastEpoch = p.machine.GetLastEpoch()
	}
	if p.options.OnEvent != nil {
		p.effects = append(p.effects, func() { p.options.OnEvent(event) })
	}
}

func (p publisherObserver) OnConnect(relay, cause string) {
	p.queueEvent(PublisherEvent{
		Kind: PublisherConnected, Relay: relay, Cause: cause,
		Renditions: slices.Clone(p.machine.GetRenditions()), Warning: p.machine.GetWarning(),
	})
	if cause == publishing.CauseOpen && !isClosed(p.opened) {
		p.effects = append(p.effects, func() { close(p.opened) })
	}
}

func (p publisherObserver) OnDisconnect(relay string, cause error) {
	p.queueEvent(PublisherEvent{Kind: PublisherDisconnected, Relay: relay, Err: cause})
}

func (p publisherObserver) reportUplink() {
	if bitrate := p.machine.GetUplinkBitrate(); bitrate != p.uplinkBitrate && p.err == nil {
		p.uplinkBitrate = bitrate
		p.queueEvent(PublisherEvent{Kind: PublisherUplinkChanged, Relay: p.machine.GetRelay(), Bitrate: bitrate})
	}
}

func getOutcomeError(outcome race.Outcome) error {
	if outcome.Refusal != nil {
		return outcome.Refusal
	}
	return outcome.Failure
}

func (p publisherObserver) OnWait(_ time.Duration, outcome race.Outcome) {
	event := PublisherEvent{Kind: PublisherUnavailable, Relay: outcome.Relay, RetryAfter: outcome.GetHint(), Err: getOutcomeError(outcome)}
	if refusal := outcome.Refusal; refusal != nil {
		event.EstimatedWait = time.Duration(refusal.EstimatedWaitMillis) * time.Millisecond
		if refusal.Code == wire.CodeQueued {
			event.Kind = PublisherQueued
		}
	}
	if p.discoverer.takeTurn(outcome.Refusal != nil) {
		go func() { p.discoverer.fetchEntries(p.values, outcome.Relay, nil).close() }()
	}
	p.lastFailure = event.Err
	p.queueEvent(event)
}

func (p publisherObserver) OnHandoffDeclined(relay string, reason wire.HandoffReason, outcome race.Outcome) {
	p.queueEvent(PublisherEvent{Kind: PublisherHandoffDeclined, Relay: relay, Cause: string(reason), Err: getOutcomeError(outcome)})
}

func (p publisherObserver) OnAck(relay string, epoch uint32, indexes wire.IndexRanges) {
	p.queueRanges(PublisherAcked, relay, epoch, indexes)
}

func (p publisherObserver) OnLoss(relay string, epoch uint32, indexes wire.IndexRanges) {
	for _, span := range indexes {
		p.abandonedCount += int(span.Count)
	}
	p.queueRanges(PublisherLost, relay, epoch, indexes)
}

func (p publisherObserver) queueRanges(kind PublisherEventKind, relay string, epoch uint32, indexes wire.IndexRanges) {
	for _, span := range indexes {
		first := segment.NewSequence(epoch, span.First)
		p.queueEvent(PublisherEvent{Kind: kind, Relay: relay, First: first, Last: first + Sequence(span.Count-1)})
	}
}

func (p publisherObserver) OnFinish(relay string, refusal *Refusal) {
	if refusal == nil {
		p.stopLocked(ErrPublisherClosed)
		return
	}
	err := convertRefusal(refusal)
	if relay != "" { // otherwise OpenPublisher returns err
		p.queueEvent(PublisherEvent{Kind: PublisherStopped, Relay: relay, Err: err})
	}
	p.stopLocked(err)
}

// convertRefusal maps the refusals that an application acts on to this package's errors.
func convertRefusal(refusal *Refusal) error {
	switch refusal.Code {
	case wire.CodeSuperseded:
		return fmt.Errorf("%w (%w)", ErrSuperseded, refusal)
	case wire.CodeEnded:
		return fmt.Errorf("%w (%w)", ErrBroadcastEnded, refusal)
	}
	return refusal
}
