package simulate

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// nodeState is one node as its own host sees it.
type nodeState struct {
	cluster.Spec
	Endpoint   network.Endpoint `json:"endpoint"`
	State      cluster.State    `json:"state"`
	IsDraining bool             `json:"is_draining,omitempty"`
}

// observation is what is known when a fault fires: one host's part, or all
// parts merged. Maps of clients are keyed by public address.
type observation struct {
	Nodes   []nodeState                  `json:"nodes"`
	Clients map[string]load.ClientCounts `json:"clients"`
	// ChannelClients counts only the clients of the target's channel.
	ChannelClients map[string]load.ClientCounts `json:"channel_clients"`
	// Directory is filled in by host 0 alone, so that every host uses the same one.
	Directory *directoryObservation `json:"directory"`
}

// directoryObservation holds what only the system knows.
type directoryObservation struct {
	Leader string `json:"leader"`
	// Subscriptions counts downstream relays' subscriptions by node ID.
	Subscriptions map[string]int `json:"subscriptions"`
	// ChannelHolders lists the parents of the target's channel.
	ChannelHolders []string `json:"channel_holders"`
}

func mergeObservations(parts []observation) observation {
	merged := observation{
		Clients: map[string]load.ClientCounts{}, ChannelClients: map[string]load.ClientCounts{},
		Directory: &directoryObservation{},
	}
	addCounts := func(totals, part map[string]load.ClientCounts) {
		for address, counts := range part {
			total := totals[address]
			totals[address] = load.ClientCounts{Viewers: total.Viewers + counts.Viewers, Broadcasters: total.Broadcasters + counts.Broadcasters}
		}
	}
	for _, part := range parts {
		merged.Nodes = append(merged.Nodes, part.Nodes...)
		addCounts(merged.Clients, part.Clients)
		addCounts(merged.ChannelClients, part.ChannelClients)
		merged.Directory = cmp.Or(part.Directory, merged.Directory)
	}
	slices.SortFunc(merged.Nodes, func(a, b nodeState) int { return cmp.Compare(a.ID, b.ID) })
	return merged
}

// matchesFilters reports whether node passes the target's tier and filters.
func (o observation) matchesFilters(target scenario.Target, node nodeState, shardCount int) bool {
	switch {
	case node.State == cluster.StateRemoved || !target.Tier.Matches(node.Tier),
		target.Region != "" && target.Region != node.Region,
		target.Hall != "" && target.Hall != node.Hall:
		return false
	case target.Channel == "" || node.Tier == scenario.TierDirectory:
		return true
	case node.Tier == scenario.TierOrigin:
		return node.Shard == topology.GetShard(target.Channel, shardCount)
	}
	return o.ChannelClients[cluster.GetPublicAddress(node.Endpoint)] != load.ClientCounts{} || slices.Contains(o.Directory.ChannelHolders, node.ID)
}

// computeScore returns the quantity that the selector maximises.
func (o observation) computeScore(selector scenario.Selector, node nodeState) int {
	switch selector {
	case scenario.SelectMostViewers:
		return o.Clients[cluster.GetPublicAddress(node.Endpoint)].Viewers
	case scenario.SelectMostBroadcasters:
		return o.Clients[cluster.GetPublicAddress(node.Endpoint)].Broadcasters
	case scenario.SelectMostSubscribers:
		return o.Directory.Subscriptions[node.ID]
	case scenario.SelectLeader:
		if node.ID == o.Directory.Leader {
			return 1
		}
	}
	return 0
}

// selectTargets resolves the target of a fault on nodes that is not a same_as.
// It is deterministic, so hosts that share an observation agree. A selector
// passes over stopped nodes, and takes paused ones only when no other is left.
func selectTargets(s *scenario.Scenario, faultIndex int, observed observation) []nodeState {
	fault := s.Faults[faultIndex]
	target := fault.Target
	candidates := slices.DeleteFunc(slices.Clone(observed.Nodes), func(node nodeState) bool {
		isUnavailable := node.State == cluster.StateStopped || fault.Action == scenario.ActionDrain && node.IsDraining
		return !observed.matchesFilters(target, node, s.Topology.Origins.Shards) || target.Select != "" && isUnavailable
	})
	random := rand.New(rand.NewPCG(uint64(s.Seed), uint64(faultIndex)))
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	computeRank := func(node nodeState) int {
		if node.State == cluster.StatePaused {
			return 1
		}
		return -observed.computeScore(target.Select, node)
	}
	slices.SortStableFunc(candidates, func(a, b nodeState) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	return candidates[:target.CountSelected(len(candidates))]
}

// clientEndpoints holds the sources of viewers and of broadcasters.
type clientEndpoints map[scenario.Tier][]network.Endpoint

// selectPeers returns the parties that a partition separates from node. Nodes
// without a region are in none of the other_regions.
func selectPeers(from []scenario.Tier, node cluster.Spec, nodes []nodeState, clients clientEndpoints) network.Peers {
	if slices.Contains(from, scenario.FromAll) {
		return network.Peers{All: true}
	}
	var peers network.Peers
	for _, tier := range from {
		peers.Endpoints = append(peers.Endpoints, clients[tier]...)
	}
	for _, peer := range nodes {
		isSeparated := slices.ContainsFunc(from, func(tier scenario.Tier) bool {
			return tier.Matches(peer.Tier) || tier == scenario.FromOtherRegions && peer.Region != "" && peer.Region != node.Region
		})
		if isSeparated && peer.ID != node.ID {
			peers.Endpoints = append(peers.Endpoints, peer.Endpoint)
		}
	}
	return peers
}
