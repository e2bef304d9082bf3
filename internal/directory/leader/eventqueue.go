package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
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
