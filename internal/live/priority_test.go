package live

import (
	"testing"
	"time"
)

func TestGateClosesOnlyForAStandingQueue(t *testing.T) {
	const tickInterval, protected = 250 * time.Millisecond, 3
	var gate priorityGate
	now := time.Unix(1000, 0)
	run := func(tickCount int, isBlocked, isExpected bool) {
		t.Helper()
		for range tickCount {
			now = now.Add(tickInterval)
			gate.update(protected, isBlocked, now)
		}
		if gate.holdsBack(protected-1) != isExpected || gate.holdsBack(protected) {
			t.Fatalf("minPopularity = %d, expected holding back to be %v", gate.minPopularity.Load(), isExpected)
		}
	}
	for range 5 { // the bursts of segments
		run(2, false, false)
		run(2, true, false)
	}
	run(1, true, true)
	run(1, false, false)
	run(1, true, true)
	run(int(relapseTime/tickInterval), false, false)
	run(1, true, false)
}

func TestClosedGateDelaysOnlyTheLessWatchedFlows(t *testing.T) {
	l := newLimitedLink(20)
	l.gate = &priorityGate{}
	l.gate.minPopularity.Store(int64(computePopularity(l.getAudience(19))))
	l.run(2*time.Second, 4)
	if popularCount, tailCount := len(l.delays[19]), len(l.delays[0]); popularCount != 2 || tailCount != 0 {
		t.Fatalf("%d popular and %d other segments were sent, expected 2 and 0", popularCount, tailCount)
	}
	l.gate.minPopularity.Store(0)
	if l.run(time.Second, 4); l.countLosses(0, 1, 2) > 0 {
		t.Errorf("the long tail sent %v, expected the segments that were held back", l.delays[0])
	}
}
