package link

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Spacer decides when a link writes whole segments. A write costs the sender and the receiver about as much as 50 KB of
// payload, so a busy link collects them for timing.LinkWriteSpacing. It reads no clock, and its zero value is a quiet link.
type Spacer struct{ busyUntil time.Time }

// Schedule returns when to write a message that is queued now. All links of a process wait for the same instants.
func (s *Spacer) Schedule(now time.Time) (dueAt time.Time) {
	dueAt = now
	if now.Before(s.busyUntil) {
		dueAt = alarm.Align(now, timing.LinkWriteSpacing)
	}
	s.busyUntil = dueAt.Add(timing.LinkWriteSpacing)
	return dueAt
}
