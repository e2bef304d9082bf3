package link

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/timing"
)

func TestRecycleReleasesTheBufferOfABurst(t *testing.T) {
	for _, test := range []struct {
		name                             string
		size, capacity, expectedCapacity int
	}{
		{"small buffer", 10, maxRetainedSize, maxRetainedSize},
		{"during a burst", 6 << 20, 8 << 20, 8 << 20},
		{"after a burst", 10, 8 << 20, 0},
	} {
		written := batch{copied: make([]byte, test.size, test.capacity), references: []reference{{payload: []byte{1}}}, flushMode: flushImmediate}
		written.sparseCount = maxSparseCount - 1
		next := written.recycle()
		if cap(next.copied) != test.expectedCapacity {
			t.Errorf("%s: capacity is %d, expected %d", test.name, cap(next.copied), test.expectedCapacity)
		}
		if len(next.copied) != 0 || len(next.references) != 0 || next.flushMode != flushDeferred {
			t.Errorf("%s: the recycled batch is not empty", test.name)
		}
	}
}

func TestSpacerDelaysOnlyABusyLink(t *testing.T) {
	const messageCount = 1000
	for interval, expectedWriteCount := range map[time.Duration]int{time.Millisecond: 26, time.Second: messageCount} {
		var spacer Spacer
		writes := map[time.Time]bool{}
		for index, start := 0, alarm.Align(time.Now(), timing.LinkWriteSpacing); index < messageCount; index++ {
			now := start.Add(time.Duration(index) * interval)
			dueAt := spacer.Schedule(now)
			if writes[dueAt] = true; dueAt.Sub(now) > timing.LinkWriteSpacing || interval > timing.LinkWriteSpacing && dueAt != now {
				t.Fatalf("interval %v: message %d waits %v", interval, index, dueAt.Sub(now))
			}
		}
		if len(writes) != expectedWriteCount {
			t.Errorf("interval %v: %d writes, expected %d", interval, len(writes), expectedWriteCount)
		}
	}
}
