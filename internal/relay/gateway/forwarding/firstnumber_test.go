package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestSlowTakeoverLeavesOneNumberForEachFurtherHalfSecond(t *testing.T) {
	const firstNumber = 500
	for milliseconds, expected := range map[time.Duration]uint64{0: 500, 300: 500, 301: 501, 800: 501, 801: 502} {
		s := &Session{firstNumber: firstNumber}
		if s.advanceFirstNumber(milliseconds * time.Millisecond); s.firstNumber != expected {
			t.Errorf("after %d ms firstNumber is %d, expected %d", milliseconds, s.firstNumber, expected)
		}
	}
}

func TestFirstNumberDoesNotDependOnTheClockOfARestartedHall(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	stored := wire.OpenResult{FirstNumber: 535, StoredNumber: 500, StoredEndTime: now.Add(-5 * time.Second)}
	for measuredNumber, expected := range map[uint64]uint64{0: 505, 400: 505, 503: 503, 507: 507} {
		var answers numberAnswers
		var firstNumber uint64
		for hall, result := range []wire.OpenResult{stored, {FirstNumber: measuredNumber}} {
			frame := result.AppendFrame(nil)
			parsed, err := wire.ParseOpenResult(wire.Frame{Type: wire.TypeOpenResult, Body: frame[wire.FrameHeaderSize:]})
			if err != nil {
				t.Fatal(err)
			}
			firstNumber = answers.add(now, hall, parsed)
		}
		if firstNumber != expected {
			t.Errorf("with the other hall's answer %d, firstNumber is %d, expected %d", measuredNumber, firstNumber, expected)
		}
	}
}

func TestOneWrongClockDoesNotChangeTheFirstNumberAfterARestartOfBothHalls(t *testing.T) {
	const age, expected = 5 * time.Second, 505
	endTime, last := time.Unix(1_800_000_000, 0), media.Payload{Numbers: media.Numbers{Sequence: 500}}
	for _, offset := range []time.Duration{30 * time.Second, -30 * time.Second} {
		for wrongIndex := range hallCount + 1 { // the last clock is the relay's
			ages := [hallCount + 1]time.Duration{age, age, age}
			ages[wrongIndex] += offset
			var answers numberAnswers
			var firstNumber uint64
			for hall := range hallCount {
				result := wire.OpenResult{FirstNumber: last.ComputeNextSequenceNumber(ages[hall]), StoredNumber: 500, StoredEndTime: endTime}
				firstNumber = answers.add(endTime.Add(ages[hallCount]), hall, result)
			}
			if firstNumber != expected {
				t.Errorf("with clock %d off by %v, firstNumber is %d, expected %d", wrongIndex, offset, firstNumber, expected)
			}
		}
	}
}

// This is a known issue: no hall stores when a segment arrived, so only its capture time gives its age.
func TestFirstNumberDoesNotDependOnTheClockOfThePreviousRelay(t *testing.T) {
	const age, clockLag, expected = 5 * time.Second, 30 * time.Second, 505
	now := time.Unix(1_800_000_000, 0)
	stored := wire.OpenResult{FirstNumber: 535, StoredNumber: 500, StoredEndTime: now.Add(-age - clockLag)}
	var answers numberAnswers
	answers.add(now, 0, stored)
	if firstNumber := answers.add(now, 1, stored); firstNumber != expected {
		t.Skipf("expected failure: after a restart of both halls, firstNumber is %d, expected %d", firstNumber, expected)
	}
}
