package forwarding

import (
	"testing"
	"time"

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
		for _, result := range []wire.OpenResult{stored, {FirstNumber: measuredNumber}} {
			frame := result.AppendFrame(nil)
			parsed, err := wire.ParseOpenResult(wire.Frame{Type: wire.TypeOpenResult, Body: frame[wire.FrameHeaderSize:]})
			if err != nil {
				t.Fatal(err)
			}
			firstNumber = answers.add(now, parsed)
		}
		if firstNumber != expected {
			t.Errorf("with the other hall's answer %d, firstNumber is %d, expected %d", measuredNumber, firstNumber, expected)
		}
	}
}
