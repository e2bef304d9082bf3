package wire

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestStreamLimiterHidesOnlyExcess(t *testing.T) {
	const rate = 100_000 // bytes per second
	renditions := []segment.Rendition{{Name: "high", Bitrate: 8 * rate}}
	for name, test := range map[string]struct {
		burstCount         int // segments before the first interval
		interval, duration time.Duration
		sizes              []int
		// The expected numbers of hidden segments in the burst, and in the last 100 of 200 after it.
		hiddenInBurst, hiddenAtEnd int
	}{
		"real time after a resume": {burstCount: 8, interval: time.Second, duration: time.Second, sizes: []int{rate}},
		"variable bitrate":         {interval: time.Second, duration: time.Second, sizes: []int{2 * rate, 0}},
		"long segments":            {burstCount: 1, interval: 10 * time.Second, duration: 10 * time.Second, sizes: []int{10 * rate}},
		"recovery from a burst":    {burstCount: 30, interval: time.Second, duration: time.Second, sizes: []int{rate}, hiddenInBurst: 19},
		"twice real time":          {interval: time.Second / 2, duration: time.Second, sizes: []int{1}, hiddenAtEnd: 100},
		"twice the bitrate":        {interval: time.Second, duration: time.Second, sizes: []int{2 * rate}, hiddenAtEnd: 100},
		"many very short segments": {interval: 100 * time.Millisecond, duration: time.Millisecond, sizes: []int{1}, hiddenAtEnd: 100},
	} {
		var limiter StreamLimiter
		now, hiddenInBurst, hiddenAtEnd := time.Unix(0, 0), 0, 0
		for index := range test.burstCount + 200 {
			if index >= test.burstCount {
				now = now.Add(test.interval)
			}
			set := segment.PrefixSet{segment.NewSinglePart(segment.Segment{Duration: test.duration, Payload: make([]byte, test.sizes[index%len(test.sizes)])})}
			switch {
			case limiter.Charge(set, &segment.Extent{}, renditions, now):
			case index < test.burstCount:
				hiddenInBurst++
			case index >= test.burstCount+100:
				hiddenAtEnd++
			}
		}
		if hiddenInBurst != test.hiddenInBurst || hiddenAtEnd != test.hiddenAtEnd {
			t.Errorf("%s: %d hidden in the burst and %d at the end, expected %d and %d", name, hiddenInBurst, hiddenAtEnd, test.hiddenInBurst, test.hiddenAtEnd)
		}
	}
}

func TestStreamLimiterChargesEachPartOnce(t *testing.T) {
	const partDuration, partSize = 100 * time.Millisecond, 10_000
	renditions := []segment.Rendition{{Name: "high", Bitrate: 8 * 10 * partSize}}
	for name, test := range map[string]struct {
		partCount                    int // of each segment; under 10 abandons it
		interval                     time.Duration
		minShownCount, maxShownCount int // of the last 1,000 of 2,000 parts
	}{
		"real time":          {10, partDuration, 1000, 1000},
		"twice real time":    {10, partDuration / 2, 0, 510},
		"abandoned segments": {1, partDuration, 0, 410},
	} {
		var limiter StreamLimiter
		var shown segment.Extent
		now, shownCount := time.Unix(0, 0), 0
		for number := range 2000 {
			count := number%test.partCount + 1
			if now = now.Add(test.interval); count == 1 {
				shown = segment.Extent{}
			}
			prefixes := segment.PrefixSet{{Segment: segment.Segment{Duration: time.Duration(count) * partDuration, Payload: make([]byte, count*partSize)}, IsComplete: count == 10}}
			if limiter.Charge(prefixes, &shown, renditions, now) {
				shown, shownCount = prefixes.GetExtent(), shownCount+number/1000
			}
		}
		if shownCount < test.minShownCount || shownCount > test.maxShownCount {
			t.Errorf("%s: %d parts were shown, expected %d to %d", name, shownCount, test.minShownCount, test.maxShownCount)
		}
	}
}
