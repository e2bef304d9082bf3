package delivery

import (
	"testing"
	"time"
)

func TestCongestionControlIsRestartedUnlessThePathMayBeFull(t *testing.T) {
	const keyframeSize, fastRate, slowRate = 40_000, 1e6, 1e5
	for name, test := range map[string]struct {
		age        time.Duration
		pacingRate float64
		backlog    int
		isExpected bool
	}{
		"fast":                {2 * restartInterval, fastRate, 0, false},
		"slow":                {2 * restartInterval, slowRate, 0, true},
		"slow, just started":  {restartInterval, slowRate, 0, false},
		"fast and old":        {2 * refreshInterval, fastRate, 0, true},
		"slow with a backlog": {2 * refreshInterval, slowRate, keyframeSize, false},
	} {
		r := newVirtualRelay(t, nil)
		s := r.addSocket(false)
		s.pacingRate, s.backlog = test.pacingRate, test.backlog
		s.send(formatRequest("/media"))
		r.Do(func() {
			c := r.pending[0].connection
			startedAt := c.worker.now.Add(-test.age)
			c.probe = probe{tunedAt: startedAt, restartedAt: startedAt, backlog: test.backlog}
			if isNeeded := c.needsRestart(Media{Size: keyframeSize, IsPart: true}); isNeeded != test.isExpected {
				t.Errorf("%s: needsRestart is %v", name, isNeeded)
			}
		})
	}
}

func TestIdleConnectionIsRestartedAlthoughItsProbeFoundABacklog(t *testing.T) {
	r := newVirtualRelay(t, nil)
	s := r.addSocket(false)
	s.pacingRate = 1e6
	r.Do(func() {
		c := s.connection
		c.probe = probe{tunedAt: c.worker.now.Add(-2 * refreshInterval), backlog: 10_000}
		if !c.needsRestart(Media{Size: 50_000}) {
			t.Error("needsRestart is false")
		}
	})
}
