package forwarding

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestEarlierSegmentIsAckedOrLostOnlyByBothHalls(t *testing.T) {
	earlier, now := &earlierEpoch{epoch: 1}, time.Unix(1, 0)
	s := &Session{earlier: []*earlierEpoch{earlier}}
	for index, isStored := range [][]bool{{true, true}, {true, false}, {false, false}, {true}, {false}} {
		earlier.addSkipped(uint32(index))
		for hall := range isStored {
			s.handleEarlierAnswerLocked(now, hall, wire.EarlierAnswer{Epoch: 1, Index: uint32(index), IsStored: isStored[hall]})
		}
	}
	if lost := earlier.takeLost(now); len(lost) > 0 {
		t.Errorf("%v are lost while their writes may be in progress", lost)
	}
	acked := earlier.takeReports().Acked
	lost := earlier.takeLost(now.Add(time.Hour))
	if !slices.Equal(slices.Collect(acked.All), []uint32{0}) || !slices.Equal(slices.Collect(lost.All), []uint32{2}) {
		t.Errorf("%v are acked and %v lost, expected 0 and 2", acked, lost)
	}
}
