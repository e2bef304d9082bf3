package budget

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// WakeInterval is the grid on which timers that may be slightly late expire, so
// that thousands of them wake the process 50 times a second, not thousands.
const WakeInterval = 20 * time.Millisecond

// AlignWake returns the first point of this process's grid that is after instant.
func AlignWake(instant time.Time) time.Time {
	return alarm.Align(instant, WakeInterval)
}
