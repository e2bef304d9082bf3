package forwarding

import (
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// recentEndRetention covers the time until the directory has an end from the origins, and one more heartbeat.
const recentEndRetention = 4 * time.Second

type recordedEnd struct {
	stream  string
	epoch   uint32
	endedAt time.Time
}

// recentEndLog is safe for concurrent use.
type recentEndLog struct {
	mutex sync.Mutex
	ends  []recordedEnd // oldest first
}

func (l *recentEndLog) addEnd(end recordedEnd) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireLocked(end.endedAt)
	l.ends = append(l.ends, end)
}

func (l *recentEndLog) expireLocked(now time.Time) {
	for len(l.ends) > 0 && now.Sub(l.ends[0].endedAt) > recentEndRetention {
		l.ends = l.ends[1:]
	}
}

// ListRecentEnds returns topology.Report.RecentEnds.
func (g *Gateway) ListRecentEnds(now time.Time) map[string]topology.RecentEnd {
	l, ends := &g.recentEnds, map[string]topology.RecentEnd{}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireLocked(now)
	for _, end := range l.ends {
		ends[end.stream] = topology.RecentEnd{Epoch: end.epoch, Age: now.Sub(end.endedAt)}
	}
	return ends
}
