package pace

import "time"

// WakeInterval is the grid on which timers that may be slightly late expire, so
// that thousands of them wake the process 40 times a second, not thousands.
const WakeInterval = 25 * time.Millisecond

var gridOrigin = time.Now()

// AlignWake returns the first point of this process's grid that is after instant.
func AlignWake(instant time.Time) time.Time {
	return instant.Add(WakeInterval - instant.Sub(gridOrigin)%WakeInterval)
}
