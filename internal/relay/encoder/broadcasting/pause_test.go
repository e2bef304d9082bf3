package broadcasting

import (
	"testing"
	"time"
)

func TestPauseIsStatedOnlyIfLongAndAtAKeyframe(t *testing.T) {
	var total pauseTotal
	for index, step := range []struct {
		advanceSeconds      float64
		isKeyframe          bool
		expectedSecondCount int
	}{
		{0, true, 0}, {2, true, 0}, {4, true, 0}, // short pauses, or a slow clock
		{12.2, false, 0}, {12.2, true, 7}, {17.2, true, 11},
		{5.5, true, 5}, // it was a backlog
	} {
		advance := time.Duration(step.advanceSeconds * float64(time.Second))
		if actual := total.startSegment(advance, step.isKeyframe); actual != time.Duration(step.expectedSecondCount)*time.Second {
			t.Errorf("segment %d states %v, expected %d s", index, actual, step.expectedSecondCount)
		}
	}
}
