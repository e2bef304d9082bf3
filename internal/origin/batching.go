package origin

import (
	"sync"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// Read batching starts at batchingStartCount streams, and stops below batchingStopCount. It delays a segment by up to
// budget.WakeInterval, and saves wake-ups here and at every parent; see journal/ingest-acks.md.
const (
	batchingStartCount = 200
	batchingStopCount  = 150
)

// readBatcher reads all gateways' links in one wake-up per budget.WakeInterval while the origin is busy.
type readBatcher struct {
	mutex sync.Mutex
	conns map[*link.Conn]struct{}
	timer *alarm.Timer // nil while batching is off
}

func (b *readBatcher) addConn(conn *link.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.conns[conn] = struct{}{}
	if b.timer != nil {
		conn.SetReadBatching(true)
	}
}

func (b *readBatcher) removeConn(conn *link.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.conns, conn)
}

// setStreamCount starts or stops batching. 0 releases the timer.
func (b *readBatcher) setStreamCount(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.timer == nil && count >= batchingStartCount:
		b.timer = alarm.StartPeriodic(budget.WakeInterval, b.pollConns)
	case b.timer != nil && count < batchingStopCount:
		b.timer.Stop()
		b.timer = nil
	default:
		return
	}
	for conn := range b.conns {
		conn.SetReadBatching(b.timer != nil)
	}
}

func (b *readBatcher) pollConns() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for conn := range b.conns {
		conn.Poll()
	}
}
