package budget

import (
	"testing"
	"time"
)

func TestBurstEndsWhenTheQueueEmpties(t *testing.T) {
	l, start := NewLimiter(1000), time.Unix(0, 0)
	l.Charge(start, 100)
	l.Charge(start.Add(90*time.Millisecond), 100)
	l.Charge(start.Add(time.Second), 150)
	if first, second := l.TakeLargestBurst(), l.TakeLargestBurst(); first != 200 || second != 0 {
		t.Fatalf("bursts = %g and %g, expected 200 and 0", first, second)
	}
}
