package ingest

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestLateAttemptOfAResumeDoesNotUndoTheEnd(t *testing.T) {
	for _, repeatsEnd := range []bool{false, true} {
		broadcasts, observer := newObservedTable(1)
		now := time.Unix(0, 0)
		winner, loser := broadcasts.makeRequest("shop", 1, 1, now), broadcasts.makeRequest("shop", 1, 1, now)
		winner.isResume, loser.isResume = true, true
		requireEnd := func(step string) {
			t.Helper()
			if state := observer.statuses["shop"].State; state != wire.StateEnded || winner.stream.endedEpoch != 1 {
				t.Errorf("after %s, the state is %d and the ended epoch %d; expected StateEnded and 1", step, state, winner.stream.endedEpoch)
			}
		}
		broadcasts.open(winner, now)
		broadcasts.detach(winner, true, now)
		if result := broadcasts.open(loser, now); result.Outcome != wire.OpenAccepted {
			t.Fatalf("result is %+v, expected an acceptance", result)
		}
		requireEnd("the late open")
		broadcasts.detach(loser, repeatsEnd, now)
		if requireEnd("its close"); broadcasts.reserved.rate != 0 {
			t.Errorf("the reserved rate is %v, expected 0", broadcasts.reserved.rate)
		}
	}
}

func TestEndFencesTheGrantOfAnExpiredToken(t *testing.T) {
	for _, c := range []struct {
		isEnded        bool
		continuedEpoch uint32
		isFenced       bool
	}{
		{true, 2, true}, {true, 3, true},
		{false, 2, false}, {true, 0, false}, {true, 4, false},
	} {
		broadcasts, _ := newObservedTable(10)
		now := time.Unix(0, 0)
		first := broadcasts.makeRequest("shop", 3, 1, now)
		broadcasts.open(first, now)
		broadcasts.detach(first, c.isEnded, now)
		next := broadcasts.makeRequest("shop", 5, 1, now)
		next.grant, next.continuedEpoch = epochRange{5, 5}, c.continuedEpoch
		if result := broadcasts.open(next, now); (result.Outcome == wire.OpenSuperseded) != c.isFenced {
			t.Errorf("%+v: got %+v", c, result)
		}
	}
}
