package admin

import (
	"testing"
	"time"
)

func TestHistoryIsBoundedAndIncremental(t *testing.T) {
	var history History
	const lastIndex = MaxSampleCount + 100
	for range lastIndex {
		history.AddSample(time.Time{}, Status{Term: 2})
	}
	for _, test := range []struct {
		term                 uint64
		after, expectedCount int
	}{{2, 0, MaxSampleCount}, {2, lastIndex - 3, 3}, {2, lastIndex + 5, 0}, {1, lastIndex, MaxSampleCount}} {
		samples := history.SelectAfter(test.term, test.after).Samples
		if len(samples) != test.expectedCount || len(samples) > 0 && samples[len(samples)-1].Index != lastIndex {
			t.Errorf("%+v gave %d samples", test, len(samples))
		}
	}
}
