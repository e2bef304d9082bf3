package cluster

import (
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

func loadScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func newHost(tiers ...scenario.Tier) Host { return Host{Tiers: tiers} }

func TestLayoutSeparatesHallsAndColocatesViewersWithTheirEdges(t *testing.T) {
	s := loadScenario(t, "full-scale")
	hosts := []Host{newHost(scenario.TierOrigin), newHost(scenario.TierOrigin), newHost(scenario.TierDirectory, scenario.TierBroadcaster)}
	for range 20 {
		hosts = append(hosts, newHost(scenario.TierRelay, scenario.TierViewer))
	}
	layout, err := NewLayout(s, hosts)
	if err != nil {
		t.Fatal(err)
	}
	hallHosts, links := map[string]int{}, map[[2]int]bool{}
	var edgeHosts []int
	for _, node := range layout.Nodes {
		link := [2]int{node.HostIndex, node.LinkIndex}
		if links[link] || !hosts[node.HostIndex].RunsTier(node.Tier) {
			t.Errorf("%s has host and link %v, which is taken or excludes its tier", node.ID, link)
		}
		links[link] = true
		switch node.Tier {
		case scenario.TierOrigin:
			hallHosts[node.Hall] |= 1 << node.HostIndex
		case scenario.TierEdge:
			edgeHosts = append(edgeHosts, node.HostIndex)
		}
	}
	if hallHosts["a"]&hallHosts["b"] != 0 {
		t.Errorf("halls share a host: %v", hallHosts)
	}
	if !slices.IsSorted(edgeHosts) || !slices.Equal(edgeHosts, layout.ViewerHosts) {
		t.Errorf("edge hosts = %v, expected contiguous runs equal to the viewer hosts %v", edgeHosts, layout.ViewerHosts)
	}
}

func TestLayoutGivesAHostFewerEdgesOfARegionWithMoreViewers(t *testing.T) {
	s := loadScenario(t, "full-scale")
	layout, err := NewLayout(s, make([]Host, 100))
	if err != nil {
		t.Fatal(err)
	}
	hostsByRegion := map[string][]int{}
	for index, edge := range s.ListEdges() {
		hostsByRegion[edge.Region] = append(hostsByRegion[edge.Region], layout.ViewerHosts[index])
	}
	// Both regions have 32 edges, and r09 has twice the sale's viewers.
	busyCount, usualCount := len(slices.Compact(hostsByRegion["r09"])), len(slices.Compact(hostsByRegion["r10"]))
	if busyCount <= usualCount {
		t.Errorf("r09 spans %d hosts and r10 %d, expected more for r09", busyCount, usualCount)
	}
}

func TestLayoutSendsViewersToClientHosts(t *testing.T) {
	nodeHost := newHost(scenario.TierDirectory, scenario.TierOrigin, scenario.TierRelay)
	clientHost := newHost(scenario.TierViewer, scenario.TierBroadcaster)
	s := loadScenario(t, "lost-disks")
	layout, err := NewLayout(s, []Host{nodeHost, clientHost, clientHost})
	if err != nil {
		t.Fatal(err)
	}
	if expected := []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2}; !slices.Equal(layout.ViewerHosts, expected) {
		t.Errorf("ViewerHosts = %v, expected %v", layout.ViewerHosts, expected)
	}
	if _, err := NewLayout(s, []Host{nodeHost}); err == nil || !strings.Contains(err.Error(), "viewer") {
		t.Errorf("error without a client host = %v, expected it to name the tier", err)
	}
}

func TestCloudSharesAddUpToTheScenario(t *testing.T) {
	s := loadScenario(t, "split-ownership")
	const hostCount = 5
	layout, err := NewLayout(s, make([]Host, hostCount))
	if err != nil {
		t.Fatal(err)
	}
	cloud, quota, initialCount := s.Topology.Cloud, 0, 0
	for hostIndex := range hostCount {
		share := layout.ShareCloud(cloud, hostIndex)
		quota, initialCount = quota+share.Quota, initialCount+share.Initial
		for round := range 7 {
			if boot, expected := share.GetBoot(round), cloud.GetBoot(round*hostCount+hostIndex); boot != expected {
				t.Errorf("launch %d of host %d boots as %v, expected %v", round, hostIndex, boot, expected)
			}
		}
	}
	if quota != cloud.Quota || initialCount != cloud.Initial {
		t.Errorf("shares total quota %d and initial %d, expected %d and %d", quota, initialCount, cloud.Quota, cloud.Initial)
	}
}
