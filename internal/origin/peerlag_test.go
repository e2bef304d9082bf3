package origin

import (
	"testing"
	"time"
)

func TestHallKnowsWhenItsLostPeerMayHoldMore(t *testing.T) {
	type phase struct {
		seconds  int
		observed *peerObservation // nil while the process is paused
	}
	inSync, unreachable, expired := &peerObservation{isPeerAlive: true, isInSync: true}, &peerObservation{isPeerAlive: true}, &peerObservation{}
	diskFull := &peerObservation{isPeerAlive: true, isDiskFull: true}
	for name, test := range map[string]struct {
		phases   []phase
		expected bool
	}{
		"the peer dies":              {[]phase{{10, unreachable}}, false},
		"paused after the peer died": {[]phase{{4, unreachable}, {1, expired}, {20, nil}}, false},
		"paused before":              {[]phase{{3, nil}, {1, inSync}, {4, unreachable}}, true},
		"paused and repaired":        {[]phase{{3, nil}, {6, inSync}, {4, unreachable}}, false},
		"cut off":                    {[]phase{{20, unreachable}}, true},
		"full disk":                  {[]phase{{2, diskFull}, {4, unreachable}}, true},
	} {
		var lag peerLag
		now := time.Now()
		for _, p := range append(append([]phase{{1, unreachable}, {1, inSync}}, test.phases...), phase{60, expired}) {
			for range 2 * p.seconds {
				if now = now.Add(time.Second / 2); p.observed != nil {
					lag.addObservation(now, *p.observed)
				}
			}
		}
		if actual := lag.mayLackRecords.Load(); actual != test.expected {
			t.Errorf("%s: mayLackRecords is %t, expected %t", name, actual, test.expected)
		}
	}
}
