package live

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

type countingSink struct{ segmentCount int }

func (*countingSink) HandleStatus(wire.Status) {}
func (s *countingSink) HandleSegment(*Entry)   { s.segmentCount++ }

func TestExpiredSegmentsOfAnInterruptedStreamReachOnlyThoseWhoAcceptThem(t *testing.T) {
	// P publishes, and A is the arrival of old segments from upstream. W waits, I interrupts, and R requests.
	for events, expectedCount := range map[string]int{"PIWR": 3, "PWRI": 3, "PWR": 0, "IRA": 3, "IAR": 3, "PRWI": 3} {
		now, table := time.Now(), NewOriginTable()
		table.Now = func() time.Time { return now }
		stream, status := table.Acquire("shop"), wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 1}}
		stream.SetStatus(status)
		var accepting, other countingSink
		for _, event := range events {
			switch event {
			case 'P', 'A':
				for index := range uint32(3) {
					set := segment.Set{{Sequence: segment.NewSequence(1, index), Duration: time.Second, Payload: []byte("x")}}
					stream.PublishParts(segment.NewSingleParts(set), map[rune]time.Duration{'A': 2 * Retention}[event])
				}
			case 'W':
				now = now.Add(2 * Retention)
			case 'I':
				status.State = wire.StateInterrupted
				stream.SetStatus(status)
			case 'R':
				table.Subscribe("shop", Lease{AcceptsExpired: true}, &accepting).Request(0, OldestCursor)
				table.Subscribe("shop", Lease{}, &other).Request(0, OldestCursor)
			}
		}
		if accepting.segmentCount != expectedCount || (other.segmentCount > 0) != (events == "PRWI") {
			t.Errorf("%s: got %d segments, expected %d; without AcceptsExpired, %d", events, accepting.segmentCount, expectedCount, other.segmentCount)
		}
	}
}
