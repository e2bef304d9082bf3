package agent

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestSlowLeaderIsGivenTimeBeforeTheOtherReplicasAreAsked(t *testing.T) {
	s := newTestSession()
	s.search.retryAt = make([]time.Time, 3)
	s.incarnation.Store(1)
	reporter := func(bool) topology.Report { return topology.Report{} }
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		answerDelay time.Duration
		isHedged    bool
	}{
		{900 * time.Millisecond, true}, {1700 * time.Millisecond, false}, {2100 * time.Millisecond, true},
		{10 * time.Millisecond, false}, {minHedgeDelay, true},
	} {
		attempts, _ := s.Advance(now, reporter)
		now = now.Add(step.answerDelay)
		if hedges, _ := s.Advance(now, reporter); len(attempts) != 1 || (len(hedges) > 0) != step.isHedged {
			t.Fatalf("%+v: %d attempts and then %d more", step, len(attempts), len(hedges))
		}
		s.HandleReply(now, attempts[0], &protocol.HeartbeatReply{Activated: true, Revision: s.GetView().Revision}, nil)
		now = now.Add(2 * edgeHeartbeatInterval)
	}
}
