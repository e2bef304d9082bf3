package encoder

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxAdmissionWait outlasts the boot of a cloud relay.
const maxAdmissionWait = 2 * time.Minute

// diskSpaceReason is the wire.Refusal.Reason of a wait that only an operator can end.
var diskSpaceReason = "origin_" + wire.LimitDiskSpace.String()

// epochProgress follows the events of one epoch's publisher. It is safe for concurrent use.
type epochProgress struct {
	relay          atomic.Pointer[string] // base URL of the latest gateway
	isLow          atomic.Bool            // only the lowest rendition is sent
	isDetached     atomic.Bool            // it has lost its gateway, and not resumed yet
	hasGrant       atomic.Bool            // it has been queued, which follows the grant
	hasInputEnded  atomic.Bool            // before its first epoch was open, and its sender waits
	renditionCount atomic.Int64           // that Write takes
}

// prepareEpoch returns the options that open next. onRefusal, unless it is nil, is called when the cluster makes next wait.
func (b *broadcaster) prepareEpoch(next *epoch, onRefusal func()) client.PublisherOptions {
	options, progress := b.options.Publisher, new(epochProgress)
	options.Renditions, next.progress = next.renditions, progress
	options.HasInputEnded = progress.hasInputEnded.Load
	progress.renditionCount.Store(int64(len(next.renditions)))
	if b.lastPublisher != nil {
		options.PreviousGrant = b.lastPublisher.GetGrant()
	}
	if previous := b.current.progress; previous != nil && previous.relay.Load() != nil {
		// After a handoff the configured entry may be draining, and would take no new epoch.
		options.Entries = slices.Concat([]string{*previous.relay.Load()}, options.Entries)
		options.AcceptLower = previous.isLow.Load() // a running seller is never lowered
	}
	startedAt, cancelOpen := time.Now(), b.cancelOpen
	forwardEvent, isWaitLogged := options.OnEvent, false // events arrive one at a time
	options.OnEvent = func(event client.PublisherEvent) {
		switch event.Kind {
		case client.PublisherAcked, client.PublisherLost:
			count := int64(event.Last - event.First + 1)
			if event.Kind == client.PublisherLost {
				b.storage.lostCount.Add(count)
				b.options.stops.lostCount.Add(count)
			}
			b.storage.unackedCount.Add(-count)
		case client.PublisherConnected, client.PublisherLadderChanged:
			if isLow := len(event.Renditions) < int(progress.renditionCount.Load()); progress.isLow.Swap(isLow) != isLow {
				b.logger.Info("the number of renditions on air changed", "on_air", len(event.Renditions), "sent_by_encoder", progress.renditionCount.Load())
			}
			progress.relay.Store(&event.Relay)
			progress.isDetached.Store(false)
		case client.PublisherDisconnected:
			progress.isDetached.Store(true)
		case client.PublisherQueued, client.PublisherUnavailable:
			if event.Kind == client.PublisherQueued {
				progress.hasGrant.Store(true)
			}
			if onRefusal != nil {
				onRefusal()
			} else if progress.relay.Load() == nil && !isWaitLogged {
				isWaitLogged = true
				b.logger.Warn("the broadcast is not admitted yet", "reason", event.Err)
			}
			if refusal, ok := errors.AsType[*wire.Refusal](event.Err); ok && onRefusal == nil && b.options.LimitsWait && progress.relay.Load() == nil &&
				(refusal.Reason == diskSpaceReason || time.Since(startedAt) > maxAdmissionWait) {
				cancelOpen(&wire.Refusal{Code: wire.CodeUnavailable, Message: "the broadcast is not on air: " + refusal.Message})
			}
		}
		if forwardEvent != nil {
			forwardEvent(event)
		}
	}
	return options
}
