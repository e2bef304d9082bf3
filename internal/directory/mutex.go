package directory

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// timedMutex measures how long it is held. Heartbeats and the Raft log wait for that long.
type timedMutex struct {
	mutex       sync.Mutex
	lockedAt    time.Time
	holdSeconds prometheus.Observer // nil until the metrics are registered
}

func (m *timedMutex) Lock() {
	m.mutex.Lock()
	m.lockedAt = time.Now()
}

func (m *timedMutex) Unlock() {
	if m.holdSeconds != nil {
		m.holdSeconds.Observe(time.Since(m.lockedAt).Seconds())
	}
	m.mutex.Unlock()
}
