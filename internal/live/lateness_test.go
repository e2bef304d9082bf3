package live

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestStreamIsLateWithAHoleAnOldSegmentOrNone(t *testing.T) {
	const punctual, skipped = 200 * time.Millisecond, -1
	for name, test := range map[string]struct {
		ages     []time.Duration // of one segment a second, at its arrival
		expected bool
	}{
		"punctual":                        {[]time.Duration{punctual, punctual, punctual, punctual, punctual}, false},
		"2 s behind":                      {[]time.Duration{2 * time.Second, 2 * time.Second, 2 * time.Second, 2 * time.Second}, false},
		"3 s behind":                      {[]time.Duration{3 * time.Second, 3 * time.Second, 3 * time.Second, 3 * time.Second}, true},
		"a hole":                          {[]time.Duration{punctual, punctual, skipped, punctual, punctual}, true},
		"a hole that may fill":            {[]time.Duration{punctual, punctual, skipped, punctual}, false},
		"a hole long ago":                 {[]time.Duration{punctual, skipped, punctual, punctual, punctual, punctual, punctual, punctual}, false},
		"a hole after an expired segment": {[]time.Duration{2500 * time.Millisecond, skipped, 2500 * time.Millisecond, 2500 * time.Millisecond}, true},
		"silence":                         {[]time.Duration{punctual, skipped, skipped, skipped, skipped}, true},
	} {
		table, now := NewRelayTable(func(string) {}), time.Unix(1000, 0)
		table.Now = func() time.Time { return now }
		stream := table.Acquire("star")
		stream.SetStatus(onAir)
		table.Subscribe("star", Lease{}, discardingSink{}).Request(0, 0)
		now = now.Add(Retention)
		isLate := false
		for index, age := range test.ages {
			if now = now.Add(time.Second); age != skipped {
				whole := segment.Segment{Sequence: segment.NewSequence(1, uint32(index)), Duration: time.Second}
				boundaries := []segment.Boundary{{Duration: time.Second}}
				stream.PublishParts(segment.PrefixSet{{Segment: whole, Boundaries: boundaries, IsComplete: true}}, age)
			}
			isLate = table.CheckLateness("star", now)
		}
		if isLate != test.expected {
			t.Errorf("%s: isLate is %v, expected %v", name, isLate, test.expected)
		}
	}
}
