package hls

import (
	"net/http"
	"testing"
	"time"
)

func TestPlayerThatIgnoredAHandoffIsSentAwayForTheNextCause(t *testing.T) {
	cases := map[string]struct {
		recovers, isDraining, isLost bool
		expectedStatus               int
	}{
		"the same loss":           {isLost: true, expectedStatus: http.StatusOK},
		"a second loss":           {recovers: true, isLost: true, expectedStatus: http.StatusServiceUnavailable},
		"a drain after the loss":  {recovers: true, isDraining: true, expectedStatus: http.StatusGone},
		"a drain during the loss": {isDraining: true, isLost: true, expectedStatus: http.StatusGone},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "edge-1")
			holder, variant := c.relays["edge-0"], c.join("edge-0", "")[1]
			c.play(variant, "edge-0", 1)
			// The sweeps run ahead of the clock, and each follows a request of the player.
			var elapsed time.Duration
			sweepAfter := func(interval time.Duration, isDraining, isLost bool) {
				elapsed += interval
				now := holder.getInstant() + elapsed
				holder.upstream.isLost.Store(isLost)
				holder.mutex.Lock()
				for _, current := range holder.sessions {
					current.activeAt.Store(int64(now))
					current.listedAt.Store(int64(now))
				}
				holder.mutex.Unlock()
				holder.tick(now, isDraining)
			}
			sweepAfter(sweepInterval, false, true)
			c.fetch(variant, http.StatusServiceUnavailable)
			sweepAfter(goneTimeout+time.Second, false, true)
			c.fetch(variant, http.StatusOK)

			if test.recovers {
				sweepAfter(sweepInterval, false, false)
			}
			sweepAfter(sweepInterval, test.isDraining, test.isLost)
			if !test.isLost { // a drain alone waits for a keyframe
				sweepAfter(keyframeTimeout, test.isDraining, test.isLost)
			}
			c.fetch(variant, test.expectedStatus)
		})
	}
}
