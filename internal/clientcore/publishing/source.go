package publishing

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
)

// maxSourceJitter is half of the least lateness that a gateway attributes to a link.
const maxSourceJitter = 75 * time.Millisecond

// sourceMonitor notices when the application's chunks are late. An empty pending record then tells the gateway,
// which would otherwise take that for a fault of its link.
type sourceMonitor struct {
	overdueAt time.Duration // of the next chunk; race.Never once that has been reported
	// origin is the instant 0 by the clock of the capture times, as the most punctual chunk since the last report shows it.
	origin time.Time
}

// recordSourceTiming follows the Write, at now, of a chunk of duration.
func (m *Machine) recordSourceTiming(now, captureEnd, duration time.Duration) {
	source, origin := &m.source, m.anchor.CaptureTime.Add(m.offset-captureEnd)
	if lateness := source.origin.Sub(origin); lateness > maxSourceJitter {
		m.reportLateSource()
		source.origin = origin
	} else if lateness < 0 {
		source.origin = origin
	}
	source.overdueAt = now + duration + maxSourceJitter
}

func (m *Machine) reportLateSource() {
	m.source.overdueAt = race.Never
	if m.current != nil {
		m.current.isSourceLate = true
		m.requestOutput()
	}
}
