package directory

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestStatusHasLateViewersByRegionAndCause(t *testing.T) {
	isSellerLate := func(stream string) bool { return stream == "phone" }
	totals := lateViewerTotals{}
	addRelay := func(region string, viewerCount int, late *topology.LateReport) {
		node := &state.Node{Node: topology.Node{Role: topology.RoleRelay, Tier: topology.TierCentral, Region: region}}
		totals.addReport(node, &topology.Report{Viewers: viewerCount, Late: late}, isSellerLate)
	}
	addRelay("west", 100, &topology.LateReport{
		Paths: 2, Streams: map[string]int{"phone": 8, "studio": 3}, OtherStreams: 1,
	})
	addRelay("west", 100, &topology.LateReport{Relay: 5})
	addRelay("west", 100, nil)
	addRelay("east", 100, nil)
	addRelay("", 1000, &topology.LateReport{Paths: 49})
	expected := []admin.LateViewers{
		{Region: "central", ViewerCount: 1000, Paths: 49},
		{Region: "west", ViewerCount: 300, Paths: 2, Relay: 5, Tree: 4, Seller: 8},
	}
	status := &admin.Status{LateViewers: totals.list()}
	if !slices.Equal(status.LateViewers, expected) {
		t.Errorf("the late viewers are %v, expected %v", status.LateViewers, expected)
	}
	var summaries []string
	for _, problem := range health.ListProblems(health.Cluster{Status: status}) {
		if problem.Kind == health.KindViewersLate {
			summaries = append(summaries, problem.Summary)
		}
	}
	const expectedSummary = "Late viewers: 19 of 300 in west (paths 2, relay 5, tree 4, seller 8)"
	if !slices.Equal(summaries, []string{expectedSummary}) {
		t.Errorf("the problems are %q, expected only %q", summaries, expectedSummary)
	}
}
