package live

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestStreamIsLateWithAHoleAnOldSegmentOrNone(t *testing.T) {
	const fresh, old, stale, none = 200 * time.Millisecond, 2500 * time.Millisecond, 3 * time.Second, -1
	for name, test := range map[string]struct {
		ages     []time.Duration // of one segment a second, at its arrival
		expected bool
	}{
		"punctual":                        {[]time.Duration{fresh, fresh, fresh, fresh, fresh}, false},
		"2.5 s behind":                    {[]time.Duration{old, old, old, old}, false},
		"3 s behind":                      {[]time.Duration{stale, stale, stale, stale}, true},
		"a hole":                          {[]time.Duration{fresh, fresh, none, fresh, fresh}, true},
		"a hole that may fill":            {[]time.Duration{fresh, fresh, none, fresh}, false},
		"a hole long ago":                 {[]time.Duration{fresh, none, fresh, fresh, fresh, fresh, fresh, fresh}, false},
		"a hole after an expired segment": {[]time.Duration{old, none, old, old}, true},
		"silence":                         {[]time.Duration{fresh, none, none, none, none}, true},
	} {
		table, now := NewRelayTable(func(string) {}), time.Unix(1000, 0)
		table.Now = func() time.Time { return now }
		stream := table.Acquire("star")
		stream.SetStatus(onAir)
		table.Subscribe("star", Lease{}, discardingSink{}).Request(0, 0)
		now = now.Add(Retention)
		isLate := false
		for index, age := range test.ages {
			if now = now.Add(time.Second); age != none {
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
