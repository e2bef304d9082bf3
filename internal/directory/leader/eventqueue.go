package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// saveIntervalPerEvent spaces out the saves of a long queue, since an origin rewrites its whole checkpoint for each.
const saveIntervalPerEvent = 50 * time.Microsecond

// eventSaver is what PlanEventQueue keeps between its calls.
type eventSaver struct {
	previousEnd uint64 // state.State.GetEventEnd at the previous call
	nextSaveAt  time.Duration
}

// PlanEventQueue returns the update that sets the webhooks' keys to receivers, and adds the events to the checkpoint
// if one has been undelivered since the previous call. It returns nil if neither is needed.
func (t *Tracker) PlanEventQueue(replicated *state.State, receivers []string, now time.Duration) *state.ShowUpdate {
	if !replicated.HasVersion(state.Version3) || t.CheckAuthority(replicated) != nil {
		return nil
	}
	saver := &t.eventSaver
	savesEvents := replicated.GetFirstUnsavedEvent() < saver.previousEnd && now >= saver.nextSaveAt
	saver.previousEnd = replicated.GetEventEnd()
	if savesEvents {
		saver.nextSaveAt = now + time.Duration(len(replicated.Events))*saveIntervalPerEvent
	} else if replicated.HasReceivers(receivers) {
		return nil
	}
	return &state.ShowUpdate{Receivers: receivers, SavesEvents: savesEvents}
}

// listPendingStreams returns protocol.HeartbeatReply.PendingStreams for an origin. The same reply brings its checkpoint up to date.
func (s *Session) listPendingStreams(replicated *state.State, previous []topology.StreamReport) (pending []topology.StreamReport) {
	if len(previous) == 0 || !s.hasStreams {
		return previous
	}
	hasUnsavedEnd := make(map[string]bool, len(previous))
	for _, report := range previous {
		hasUnsavedEnd[report.Stream] = false
	}
	for _, event := range replicated.ListUnsavedEvents() {
		if _, isListed := hasUnsavedEnd[event.Stream]; isListed && event.Type == state.EventEnded {
			hasUnsavedEnd[event.Stream] = true
		}
	}
	for _, report := range previous {
		id := replicated.Streams[report.Stream].Show
		_, isOpen := replicated.Shows[report.Stream]
		awaitsEnd := id != 0 && id <= report.Epoch && (isOpen || s.endedEpochs[report.Stream] >= id)
		if awaitsEnd || hasUnsavedEnd[report.Stream] || isUnadopted(replicated, report) {
			pending = append(pending, report)
		}
	}
	return pending
}

// isUnadopted reports whether an earlier directory had the show of report, and this one has had none of that stream, as
// when its shard was cut off during the restore.
func isUnadopted(replicated *state.State, report topology.StreamReport) bool {
	return report.Show != 0 && report.Epoch <= replicated.InheritedEpochBound &&
		(replicated.Streams[report.Stream].Show == 0 || hasOnlyNewGrants(replicated, report.Stream))
}

// hasOnlyNewGrants reports whether a restored directory has named the stream's show by its first grant, and that
// show has not begun. An operator's end gives the next show the same ID, so it must not have closed an earlier one.
func hasOnlyNewGrants(replicated *state.State, name string) bool {
	stream, bound := replicated.Streams[name], replicated.InheritedEpochBound
	_, isOpen := replicated.Shows[name]
	hasClosedNone := replicated.Terminated[name].Epoch < bound || replicated.HasVersion(state.Version3) && stream.UsedEpoch == 0
	return !isOpen && bound != 0 && stream.Show == bound+1 && stream.Show <= stream.Epoch && hasClosedNone
}
