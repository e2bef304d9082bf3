package hls

import (
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestHoldersSpanRegionsEvenly(t *testing.T) {
	const sessionCount = 3000
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for index := range 20 {
		id := fmt.Sprintf("edge-%02d", index)
		view.Nodes[id] = &topology.Node{
			ID: id, Role: topology.RoleRelay, Tier: topology.TierEdge, Region: fmt.Sprint(max(index-10, 0) / 5),
			EgressRate: 1, Alive: true, State: topology.StateActive,
		}
	}
	index, self, counts := newRelayIndex(view, &admission.IDSet{}), view.Nodes["edge-00"], map[string]int{}
	for id := range uint64(sessionCount) {
		holders := index.chooseHolders(self, claim{id: id, canFailOver: true}, "")
		if len(holders) != holderCount || holders[1].Region == self.Region && holders[2].Region == self.Region {
			t.Fatalf("session %d has the holders %q, expected %d in several regions", id, formatHolders(holders), holderCount)
		}
		counts[holders[1].ID]++
	}
	for id, count := range counts {
		if share := float64(count) / sessionCount; share > 0.15 {
			t.Errorf("%s is the second holder of %.2f of the sessions, expected at most 0.15", id, share)
		}
	}
}
