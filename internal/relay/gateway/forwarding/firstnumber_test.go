package forwarding

import (
	"testing"
	"time"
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
