package hls

import (
	"testing"
	"time"
)

func TestCDNHandoffIsRepeatedOnlyIfAStallOverlappedIt(t *testing.T) {
	r := startCluster(t, "", "edge-0", "edge-1").relays["edge-0"]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	const refusedSince, stallEnd = time.Hour, time.Hour + 20*time.Second
	for stallDelay, hasOverlap := range map[time.Duration]bool{0: true, 2 * time.Second: true, 10 * time.Second: false} {
		current := &session{feed: &feed{}, cdn: &cdnPulls{}}
		r.maintainCDNDrain(current, refusedSince)
		current.cdn.drain.refusedSince = refusedSince
		for now := refusedSince + stallDelay; now < stallEnd+10*time.Second; now += sweepInterval {
			current.feed.stalledAt = min(now, stallEnd)
			r.maintainCDNDrain(current, now)
			expected := hasOverlap && now >= stallEnd+cdnHandoffTimeout
			if isReset := current.cdn.drain.refusedSince == 0; isReset != expected {
				t.Fatalf("stallDelay %v: after %v isReset is %t, expected %t", stallDelay, now-refusedSince, isReset, expected)
			}
		}
	}
}
