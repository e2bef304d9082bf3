package diagnosis

import (
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	pauseCheckInterval = 250 * time.Millisecond
	// MinPause is the shortest time without running that counts as a pause. Clients fail over after about as long.
	MinPause = time.Second
	// pauseReportTime outlasts an election, so that some leader hears of a pause.
	pauseReportTime = 15 * time.Second
)

// PauseMonitor notices when its own process has not run: a stopped process, a frozen cgroup or a suspended machine.
// Its zero value is ready. It is safe for concurrent use.
type PauseMonitor struct {
	mutex              sync.Mutex
	checkedAt          time.Time
	startedAt, endedAt time.Time // of the latest pause
}

// Run watches the process until ctx ends.
func (m *PauseMonitor) Run(ctx context.Context) {
	defer alarm.StartPeriodic(pauseCheckInterval, func() { m.Check(time.Now()) }).Stop()
	<-ctx.Done()
}

// Check records that the process runs at now. It returns the latest pause if that is recent, or else nil.
func (m *PauseMonitor) Check(now time.Time) *topology.Pause {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.checkedAt.IsZero() && now.Sub(m.checkedAt) > MinPause+pauseCheckInterval/2 {
		m.startedAt, m.endedAt = m.checkedAt.Add(pauseCheckInterval/2), now
	}
	if now.After(m.checkedAt) {
		m.checkedAt = now
	}
	if m.endedAt.IsZero() || now.Sub(m.endedAt) > pauseReportTime {
		return nil
	}
	return &topology.Pause{EndedAt: m.endedAt.UnixMilli(), Duration: m.endedAt.Sub(m.startedAt)}
}
