package encoder

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxAdmissionWait outlasts the boot of a cloud relay.
const maxAdmissionWait = 2 * time.Minute

// diskSpaceReason is the wire.Refusal.Reason of a wait that only an operator can end.
var diskSpaceReason = "origin_" + wire.LimitDiskSpace.String()

// opening is a call of broadcaster.open in the background.
type opening struct {
	cancel   context.CancelFunc
	isQueued atomic.Bool   // which follows the grant
	done     chan struct{} // closed after publisher and err are set

	publisher showPublisher
	err       error
}

// startOpening is broadcasting.Config.Open.
func (b *broadcaster) startOpening(renditions []segment.Rendition) {
	if replaced := b.stopOpening(); replaced != nil {
		replaced.Suspend(context.Background()) // it has no segment
	}
	ctx, cancel := context.WithCancel(b.waitContext)
	started := &opening{cancel: cancel, done: make(chan struct{})}
	options := b.options.Publisher
	options.Format, options.Renditions = client.FormatFMP4, renditions
	options.Dial, options.BackfillDial = b.gate.dial, b.gate.dialNetwork
	options.HasInputEnded, options.StoresAfterTakeover = b.hasInputEnded.Load, true
	monitor := &eventMonitor{broadcaster: b, opening: started, waitingSince: time.Now()}
	options.OnEvent = monitor.handleEvent
	b.opening = started
	b.options.stops.Go(func() {
		defer close(started.done)
		defer cancel()
		started.publisher, started.err = b.open(ctx, options)
	})
}

// stopOpening gives up the opening, if there is one. It returns a publisher if that has been admitted meanwhile.
func (b *broadcaster) stopOpening() showPublisher {
	stopped := b.opening
	if stopped == nil {
		return nil
	}
	b.opening = nil
	stopped.cancel()
	<-stopped.done
	return stopped.publisher
}

// pollOpening waits for delay or until the first epoch is open, and tells the machine what has become of that.
// It returns an error once the wait for any epoch is given up.
func (b *broadcaster) pollOpening(delay time.Duration) error {
	pending := b.opening
	if pending == nil {
		return cmp.Or(b.getWaitRefusal(), sleep(b.waitContext, delay))
	}
	if !waitForClose(pending.done, delay) {
		if pending.isQueued.Load() {
			b.machine.HandleQueued()
		}
		return nil
	}
	b.opening = nil
	if pending.err != nil {
		return cmp.Or(b.getWaitRefusal(), pending.err)
	}
	b.publisher = pending.publisher
	b.machine.HandleOpened(time.Now(), countingPublisher{b.publisher, &b.storage})
	return b.machine.Advance(time.Now())
}

// getWaitRefusal returns the refusal with which reviewWait has given up, or nil.
func (b *broadcaster) getWaitRefusal() error {
	if refusal, isRefused := errors.AsType[*wire.Refusal](context.Cause(b.waitContext)); isRefused {
		return refusal
	}
	return nil
}

// waitForClose reports whether done is closed within timeout.
func waitForClose(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	default:
	}
	if timeout <= 0 {
		return false
	}
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// eventMonitor follows the events of one publisher, which arrive one at a time.
type eventMonitor struct {
	*broadcaster
	opening *opening

	waitingSince   time.Time // for the admission of an epoch; zero while one is on air
	isWaitLogged   bool
	renditionCount int // on air
}

func (m *eventMonitor) handleEvent(event client.PublisherEvent) {
	switch event.Kind {
	case client.PublisherAcked, client.PublisherLost:
		count := int64(event.Last - event.First + 1)
		if event.Kind == client.PublisherLost {
			m.storage.lostCount.Add(count)
			m.options.stops.lostCount.Add(count)
		}
		m.storage.unackedCount.Add(-count)
	case client.PublisherConnected, client.PublisherLadderChanged:
		m.waitingSince, m.isWaitLogged = time.Time{}, false
		if count := len(event.Renditions); count != m.renditionCount && m.options.Publisher.AcceptLower {
			m.renditionCount = count
			m.logger.Info("the number of renditions on air changed", "on_air", count)
		}
	case client.PublisherDisconnected:
		if errors.Is(event.Err, client.ErrNextEpochWaits) && m.waitingSince.IsZero() {
			m.waitingSince = time.Now()
		}
	case client.PublisherQueued, client.PublisherUnavailable:
		if event.Kind == client.PublisherQueued {
			m.opening.isQueued.Store(true)
		}
		if !m.waitingSince.IsZero() {
			m.reviewWait(event.Err)
		}
	}
	if forwardEvent := m.options.Publisher.OnEvent; forwardEvent != nil {
		forwardEvent(event)
	}
}

// reviewWait follows each refusal of an epoch that the input waits for, and applies Options.LimitsWait.
func (m *eventMonitor) reviewWait(cause error) {
	if !m.isWaitLogged {
		m.isWaitLogged = true
		m.logger.Warn("the broadcast is not admitted yet", "reason", cause)
	}
	refusal, isRefusal := errors.AsType[*wire.Refusal](cause)
	if !isRefusal || !m.options.LimitsWait {
		return
	}
	if refusal.Reason == diskSpaceReason || time.Since(m.waitingSince) > maxAdmissionWait {
		message := "the broadcast is not on air: " + refusal.Message
		m.cancelWait(&wire.Refusal{Code: wire.CodeUnavailable, Message: message})
	}
}
