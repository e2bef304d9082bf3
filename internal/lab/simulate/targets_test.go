package simulate

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// newTestObservation merges the parts of two hosts, in the given order.
func newTestObservation(isReversed bool) observation {
	nodes := []nodeState{
		{Spec: cluster.Spec{ID: "d1", Tier: scenario.TierDirectory}},
		{Spec: cluster.Spec{ID: "d2", Tier: scenario.TierDirectory}},
		{Spec: cluster.Spec{ID: "d3", Tier: scenario.TierDirectory}, State: cluster.StateStopped},
		{Spec: cluster.Spec{ID: "a0", Tier: scenario.TierOrigin, Hall: "a"}},
		{Spec: cluster.Spec{ID: "a1", Tier: scenario.TierOrigin, Hall: "a", Shard: 1}},
		{Spec: cluster.Spec{ID: "b1", Tier: scenario.TierOrigin, Hall: "b", Shard: 1}},
		{Spec: cluster.Spec{ID: "central", Tier: scenario.TierCentral}},
		{Spec: cluster.Spec{ID: "east", Tier: scenario.TierEdge, Region: "east"}, IsDraining: true},
		{Spec: cluster.Spec{ID: "west", Tier: scenario.TierEdge, Region: "west"}},
		{Spec: cluster.Spec{ID: "paused", Tier: scenario.TierEdge, Region: "west"}, State: cluster.StatePaused},
		{Spec: cluster.Spec{ID: "removed", Tier: scenario.TierCloud}, State: cluster.StateRemoved},
	}
	addresses := map[string]string{}
	for index := range nodes {
		nodes[index].Endpoint, _ = network.GetSharedEndpoint(netip.MustParseAddr("192.0.2.1"), index)
		addresses[nodes[index].ID] = cluster.GetPublicAddress(nodes[index].Endpoint)
	}
	parts := []observation{{
		Nodes:     nodes[:5],
		Clients:   map[string]load.ClientCounts{addresses["east"]: {Viewers: 4}, addresses["west"]: {Viewers: 6}, addresses["paused"]: {Viewers: 99}},
		Directory: &directoryObservation{Leader: "d2", Subscriptions: map[string]int{"central": 9}, ChannelHolders: []string{"central"}},
	}, {
		Nodes:          nodes[5:],
		Clients:        map[string]load.ClientCounts{addresses["east"]: {Viewers: 4}, addresses["central"]: {Broadcasters: 1}},
		ChannelClients: map[string]load.ClientCounts{addresses["west"]: {Viewers: 1}},
	}}
	if isReversed {
		slices.Reverse(parts)
	}
	return mergeObservations(parts)
}

func listSelectedIDs(seed int64, fault scenario.Fault, observed observation) (ids []string) {
	for _, node := range selectTargets(&scenario.Scenario{Seed: seed, Topology: scenario.Topology{Origins: scenario.Origins{Shards: 2}}, Faults: []scenario.Fault{fault}}, 0, observed) {
		ids = append(ids, node.ID)
	}
	slices.Sort(ids)
	return ids
}

func TestSelectTargets(t *testing.T) {
	type target = scenario.Target
	for name, test := range map[string]struct {
		action   scenario.Action
		target   target
		expected []string
	}{
		"viewers summed over hosts":  {target: target{Tier: "edge", Select: "most_viewers"}, expected: []string{"east"}},
		"count":                      {target: target{Tier: "relay", Select: "most_viewers", Count: 2}, expected: []string{"east", "west"}},
		"drain skips draining nodes": {action: "drain", target: target{Tier: "edge", Select: "most_viewers"}, expected: []string{"west"}},
		"broadcasters":               {target: target{Tier: "relay", Select: "most_broadcasters"}, expected: []string{"central"}},
		"subscribers":                {target: target{Tier: "relay", Select: "most_subscribers"}, expected: []string{"central"}},
		"leader":                     {target: target{Tier: "directory", Select: "leader"}, expected: []string{"d2"}},
		"whole tier":                 {target: target{Tier: "directory"}, expected: []string{"d1", "d2", "d3"}},
		"random skips stopped nodes": {target: target{Tier: "directory", Select: "random", Share: 1}, expected: []string{"d1", "d2"}},
		"region":                     {target: target{Tier: "edge", Region: "west"}, expected: []string{"paused", "west"}},
		"hall and channel":           {target: target{Tier: "origin", Hall: "a", Channel: "star"}, expected: []string{fmt.Sprint("a", topology.GetShard("star", 2))}},
		"relays of a channel":        {target: target{Tier: "relay", Channel: "star"}, expected: []string{"central", "west"}},
		"removed nodes":              {target: target{Tier: "cloud"}},
	} {
		if ids := listSelectedIDs(1, scenario.Fault{Action: test.action, Target: test.target}, newTestObservation(false)); !slices.Equal(ids, test.expected) {
			t.Errorf("%s: selected %v, expected %v", name, ids, test.expected)
		}
	}
}

func TestRandomSelectionDependsOnlyOnTheSeed(t *testing.T) {
	fault := scenario.Fault{Target: scenario.Target{Tier: scenario.TierOrigin, Select: scenario.SelectRandom}}
	selected := map[string]bool{}
	for seed := range int64(30) {
		ids := listSelectedIDs(seed, fault, newTestObservation(false))
		if other := listSelectedIDs(seed, fault, newTestObservation(true)); !slices.Equal(ids, other) {
			t.Fatalf("seed %d: hosts select %v and %v", seed, ids, other)
		}
		selected[ids[0]] = true
	}
	if len(selected) != 3 {
		t.Errorf("30 seeds selected %v, expected all 3 origins", selected)
	}
}

func TestCombineLinkFaults(t *testing.T) {
	nodes := newTestObservation(false).Nodes
	listEndpoints := func(ids ...string) (endpoints []network.Endpoint) {
		for _, id := range ids {
			endpoints = append(endpoints, nodes[slices.IndexFunc(nodes, func(node nodeState) bool { return node.ID == id })].Endpoint)
		}
		return endpoints
	}
	west := cluster.Spec{ID: "west", Tier: scenario.TierEdge, Region: "west", IngressMbps: 8, EgressMbps: 8}
	faults := []linkFault{
		{scenario.Fault{Action: "throttle", Direction: "outbound", Factor: 0.5}, nodes},
		{scenario.Fault{Action: "throttle", Direction: "both", Factor: 0.5}, nodes},
		{scenario.Fault{Action: "partition", Direction: "inbound", From: []scenario.Tier{"other_regions"}}, nodes},
		{scenario.Fault{Action: "partition", Direction: "both", From: []scenario.Tier{"origin"}}, nodes},
	}
	expected := linkSettings{
		rates:    network.Rates{Inbound: 500e3, Outbound: 250e3},
		inbound:  network.Peers{Endpoints: listEndpoints("east", "a0", "a1", "b1")},
		outbound: network.Peers{Endpoints: listEndpoints("a0", "a1", "b1")},
	}
	if settings := combineLinkFaults(west, faults, 1, nil); !reflect.DeepEqual(settings, expected) {
		t.Errorf("settings = %+v, expected %+v", settings, expected)
	}
	if settings := combineLinkFaults(west, nil, 1, nil); !reflect.DeepEqual(settings, linkSettings{rates: west.GetRates()}) {
		t.Errorf("settings without faults = %+v, expected the configured link", settings)
	}
}
