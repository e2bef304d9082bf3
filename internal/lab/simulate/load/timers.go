package load

import (
	"time"
)

const (
	// slotDuration is below the poll interval, so a timer that was taken early is taken again at the next poll.
	slotDuration = minPollInterval / 2
	slotCount    = 1024
	// minPostponedSlots is how much later a deadline must have become for its timer to move. Leaving a stale entry
	// behind is cheaper than running an early timer, but not for each of a segment's parts.
	minPostponedSlots = int64(500 * time.Millisecond / slotDuration)
	noSlot            = 0
)

// timerWheel holds the viewers' timers. A timer may be early, by up to a slot or because its deadline has been
// postponed or is distant. Unlike a heap, it touches no other viewer's memory when a timer moves.
type timerWheel struct {
	// slots is indexed by a slot's number modulo slotCount. An entry is stale unless that is its viewer's timerSlot.
	slots [slotCount][]*viewer
	// lastSlot is the number of the latest slot that was taken.
	lastSlot int64
	due      []*viewer
}

// setTimer has v taken no later than at deadline, or in the next slot if that has passed.
func (w *timerWheel) setTimer(v *viewer, deadline time.Duration) {
	slot := min(max(int64(deadline/slotDuration), w.lastSlot+1), w.lastSlot+slotCount-1)
	if v.timerSlot == noSlot || slot < v.timerSlot || slot >= v.timerSlot+minPostponedSlots {
		v.timerSlot = slot
		w.slots[slot%slotCount] = append(w.slots[slot%slotCount], v)
	}
}

// takeDue removes the timers up to now, and returns their viewers. The result is valid until the next call.
func (w *timerWheel) takeDue(now time.Duration) []*viewer {
	clear(w.due)
	w.due = w.due[:0]
	for w.lastSlot < int64(now/slotDuration) {
		w.lastSlot++
		entries := &w.slots[w.lastSlot%slotCount]
		for _, v := range *entries {
			if v.timerSlot == w.lastSlot {
				v.timerSlot = noSlot
				w.due = append(w.due, v)
			}
		}
		clear(*entries)
		*entries = (*entries)[:0]
	}
	return w.due
}
