package admission

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestClaimsLeaveAParentItsReserve(t *testing.T) {
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for _, id := range []string{"self", "other"} {
		view.Nodes[id] = &topology.Node{
			ID: id, Role: topology.RoleRelay, Tier: topology.TierCentral, EgressRate: 1000,
			Alive: true, State: topology.StateActive,
		}
	}
	c := NewController(*view.Nodes["self"], Settings{}, 1)
	c.SetView(view)
	for name, test := range map[string]struct {
		claim      live.Claim
		leasedRate float64
		expected   bool
	}{
		"below the limit of two parents":  {live.Claim{Rate: 10}, 370, true},
		"above it":                        {live.Claim{Rate: 10}, 390, false},
		"above it with the holds":         {live.Claim{Rate: 10, HeldRate: 200}, 190, false},
		"popular":                         {live.Claim{Rate: 10, ViewerCount: 8}, 750, true},
		"popular, at an exhausted parent": {live.Claim{Rate: 10, ViewerCount: 8}, 770, false},
		"behind cached segments":          {live.Claim{Rate: 10, BurstRate: 800}, 200, false},
		"larger than what is free":        {live.Claim{Rate: 800}, 200, false},
	} {
		answer := c.AdmitClaim(test.claim, live.Load{LeasedRate: test.leasedRate})
		if (answer == wire.AnswerGranted) != test.expected {
			t.Errorf("%s: answer = %d, expected a grant: %v", name, answer, test.expected)
		}
	}
}
