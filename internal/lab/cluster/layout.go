package cluster

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// Host is one machine of a cluster.
type Host struct {
	Address netip.Addr
	// Tiers lists the kinds of node and client that the host runs; empty means all.
	Tiers []scenario.Tier
}

// RunsTier reports whether the host takes a share of tier.
func (h Host) RunsTier(tier scenario.Tier) bool {
	return len(h.Tiers) == 0 || slices.ContainsFunc(h.Tiers, func(own scenario.Tier) bool { return own.Matches(tier) })
}

// Assignment is a node and where it runs.
type Assignment struct {
	Spec
	HostIndex int
	// LinkIndex counts the nodes of that host.
	LinkIndex int
}

// Layout assigns a scenario's nodes and clients to hosts. It is a pure function
// of its inputs, so every host computes the same one.
type Layout struct {
	Hosts []Host
	// Nodes is in the order of ListOwnedSpecs.
	Nodes []Assignment
	// ViewerHosts gives, for each edge, the host of the viewers that dial it first.
	ViewerHosts []int
}

// NewLayout deals directory replicas, origins and central relays round-robin, so
// that redundant nodes are apart. Each host gets a contiguous run of edges, so
// that a region spans few hosts, and those edges' viewers if it runs viewers.
func NewLayout(s *scenario.Scenario, hosts []Host) (*Layout, error) {
	layout := &Layout{Hosts: hosts}
	required := []scenario.Tier{scenario.TierViewer, scenario.TierBroadcaster}
	if s.Topology.Cloud != nil {
		required = append(required, scenario.TierCloud)
	}
	specs := ListOwnedSpecs(s)
	for _, spec := range specs {
		required = append(required, spec.Tier)
	}
	for _, tier := range slices.Compact(required) {
		if len(layout.ListHosts(tier)) == 0 {
			return nil, fmt.Errorf("no host runs tier %q", tier)
		}
	}
	viewerHosts := layout.ListHosts(scenario.TierViewer)
	edgePositions := listEdgePositions(s)
	linkCounts := make([]int, len(hosts))
	for index, spec := range specs {
		candidates := layout.ListHosts(spec.Tier)
		hostIndex := candidates[index%len(candidates)]
		if spec.Tier == scenario.TierEdge {
			edgeIndex := len(layout.ViewerHosts)
			hostIndex = candidates[int(edgePositions[edgeIndex]*float64(len(candidates)))]
			viewerHost := hostIndex
			if !hosts[hostIndex].RunsTier(scenario.TierViewer) {
				viewerHost = viewerHosts[int(edgePositions[edgeIndex]*float64(len(viewerHosts)))]
			}
			layout.ViewerHosts = append(layout.ViewerHosts, viewerHost)
		}
		layout.Nodes = append(layout.Nodes, Assignment{Spec: spec, HostIndex: hostIndex, LinkIndex: linkCounts[hostIndex]})
		linkCounts[hostIndex]++
		siteHostIndex := layout.Nodes[0].HostIndex
		if s.Topology.SiteMbps > 0 && spec.Tier.IsInSite() && hostIndex != siteHostIndex {
			return nil, fmt.Errorf("topology.site_mbps needs one host to run all of directory+origin+central, "+
				"but hosts %d and %d share them", siteHostIndex, hostIndex)
		}
	}
	return layout, nil
}

// listEdgePositions returns, from 0 to 1, the middle of each edge's part of the hosts' work. Half of that work is the
// edges' own, and half that of the viewers that dial them first.
func listEdgePositions(s *scenario.Scenario) []float64 {
	edges := s.ListEdges()
	audiences, totalAudience := make([]float64, len(edges)), 0.0
	addAudience := func(viewers scenario.Curve, regionWeights map[string]float64) {
		weights, totalWeight := make([]float64, len(edges)), 0.0
		for index, edge := range edges {
			weight, isSet := regionWeights[edge.Region]
			if !isSet {
				weight = 1
			}
			weights[index], totalWeight = weight, totalWeight+weight
		}
		for index, weight := range weights {
			audience := viewers.FindPeak() * weight / totalWeight
			audiences[index], totalAudience = audiences[index]+audience, totalAudience+audience
		}
	}
	addAudience(scenario.Curve{{0, 1}}, nil) // a scenario may have no viewers
	for _, channel := range s.Channels {
		addAudience(channel.Viewers, channel.RegionWeights)
	}
	if s.LongTail != nil {
		addAudience(s.LongTail.Viewers, nil)
	}
	positions, start := make([]float64, len(edges)), 0.0
	for index, audience := range audiences {
		share := (1/float64(len(edges)) + audience/totalAudience) / 2
		positions[index], start = start+share/2, start+share
	}
	return positions
}

// ListHosts returns the indexes of the hosts that run tier.
func (l *Layout) ListHosts(tier scenario.Tier) []int {
	var indexes []int
	for index, host := range l.Hosts {
		if host.RunsTier(tier) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ShareCloud returns the part of the scenario's cloud that a host provides, or
// nil. Launches go round the cloud hosts, so each takes every n-th boot delay.
func (l *Layout) ShareCloud(cloud *scenario.Cloud, hostIndex int) *scenario.Cloud {
	cloudHosts := l.ListHosts(scenario.TierCloud)
	rank, hostCount := slices.Index(cloudHosts, hostIndex), len(cloudHosts)
	if cloud == nil || rank < 0 {
		return nil
	}
	computeShare := func(total int) int { return (total + hostCount - 1 - rank) / hostCount }
	share := &scenario.Cloud{Mbps: cloud.Mbps, Quota: computeShare(cloud.Quota), Initial: computeShare(cloud.Initial), Refuses: cloud.Refuses}
	for index := range cloud.BootS {
		share.BootS = append(share.BootS, cloud.GetBoot(rank+index*hostCount))
	}
	return share
}
