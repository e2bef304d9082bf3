package live

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxArrivalAge, from the end of capture, leaves a relay too little of the delivery deadline.
	maxArrivalAge = timing.DeliveryDeadline - timing.NominalSegmentDuration - 250*time.Millisecond
	// A stream counts as late for lateTime after a late or missing segment.
	lateTime = 4 * time.Second
	// After maxCheckInterval between two checks, a segment may have come and expired unseen.
	maxCheckInterval = 1500 * time.Millisecond
)

// latenessCheck follows one rendition's window.
type latenessCheck struct {
	sequence          segment.Sequence // of the latest complete segment that was checked, or 0
	checkedAt, lateAt time.Time
}

// CheckLateness reports whether a live stream has lately reached this node too late for its viewers, or with a hole.
// It must be called every second to find the holes.
func (t *Table) CheckLateness(name string, now time.Time) (isLate bool) {
	s := t.findStream(name)
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.status.State != wire.StateLive {
		return false
	}
	nextEnd := s.progress.ArrivedAt.Add(s.progress.Interval - s.progress.Age)
	for index := range s.renditions {
		if r := &s.renditions[index]; r.requestCount > 0 {
			isOverdue := now.Sub(nextEnd) > maxArrivalAge && now.Sub(r.activeSince) > timing.DeliveryDeadline
			isLate = r.checkWindow(now) || isOverdue || isLate
		}
	}
	return isLate
}

func (r *renditionState) checkWindow(now time.Time) (isLate bool) {
	check := &r.lateness
	if now.Sub(check.checkedAt) > maxCheckInterval {
		check.sequence = 0
	}
	check.checkedAt = now
	for _, entry := range r.window[r.window.FindAfter(check.sequence):] {
		// What was captured before the request is a source's cache, and shows nothing of the present.
		if !entry.IsComplete || entry.EndedAt.Before(r.activeSince) {
			continue
		}
		followsHole := entry.Sequence.Epoch() == check.sequence.Epoch() && entry.Sequence != check.sequence+1
		if followsHole && now.Sub(entry.GetPartArrival(0)) <= HoleTimeout {
			break
		}
		if check.sequence = entry.Sequence; followsHole || entry.ArrivedAt.Sub(entry.EndedAt) > maxArrivalAge {
			check.lateAt = now
		}
	}
	return now.Sub(check.lateAt) < lateTime
}
