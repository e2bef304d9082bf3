package admission

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestFallbacksNameAnEntryPortInEveryClusterSize(t *testing.T) {
	for relayCount := 2; relayCount <= 5; relayCount++ {
		c := newTestCluster(relayCount, 1)
		for _, node := range c.view.Nodes {
			node.ResumeURL = node.PublicURL + ":1443"
		}
		relay := c.relays["edge-0"]
		for _, urls := range [][]string{relay.PickFallbacks(), relay.PickGatewayFallbacks()} {
			entryIndex := slices.IndexFunc(urls, func(url string) bool { return c.view.Nodes[url] != nil })
			if entryIndex < 1 || len(urls) > FallbackCount {
				t.Errorf("with %d relays the fallbacks are %q, expected resume ports and then an entry port", relayCount, urls)
			}
		}
	}
}

// newSpreadCluster is newTestCluster with nodes that describe has changed.
func newSpreadCluster(count int, describe func(index int, node *topology.Node)) *testCluster {
	c := newTestCluster(count, 1)
	for index := range count {
		node := c.view.Nodes[fmt.Sprint("edge-", index)]
		describe(index, node)
		c.relays[node.ID] = NewController(*node, Settings{}, uint64(index))
	}
	for _, relay := range c.relays {
		relay.SetAccepting(true)
		relay.SetView(c.view)
	}
	c.tick()
	return c
}

func (c *testCluster) listDomains(urls []string) (domains []string) {
	for _, url := range urls {
		domains = append(domains, c.view.Nodes[url].GetFailureDomain())
	}
	return domains
}

func TestFallbacksSpanRegionsAndAvoidTheOwnRack(t *testing.T) {
	for _, regionSizes := range [][]int{{38, 2}, {20, 10, 6, 4}} {
		var regions []string
		for index, size := range regionSizes {
			regions = append(regions, slices.Repeat([]string{fmt.Sprint("r", index)}, size)...)
		}
		c := newSpreadCluster(len(regions), func(index int, node *topology.Node) {
			node.Region, node.Rack = regions[index], fmt.Sprint(index%2)
		})
		nearCount := 0
		for range 500 {
			urls := c.relays["edge-0"].PickFallbacks()
			domains := c.listDomains(urls)
			if len(urls) != FallbackCount || domains[0] == domains[1] || c.view.Nodes[urls[0]].SharesRack(c.view.Nodes["edge-0"]) {
				t.Fatalf("regions of %v: the fallbacks %q are in %q", regionSizes, urls, domains)
			}
			if domains[0] == "region r0" {
				nearCount++
			}
		}
		if nearCount < 200 {
			t.Errorf("regions of %v: %d of 500 first fallbacks are in the region, expected at least 200", regionSizes, nearCount)
		}
	}
}

func TestGatewayFallbacksSpanHalls(t *testing.T) {
	c := newSpreadCluster(12, func(index int, node *topology.Node) {
		if index < 8 {
			node.Tier, node.Hall = topology.TierCentral, topology.Halls[index/6]
		}
	})
	for range 200 {
		domains := c.listDomains(c.relays["edge-0"].PickGatewayFallbacks())
		if len(domains) != FallbackCount || domains[0] != "hall b" || domains[1] != "hall a" {
			t.Fatalf("the fallbacks of a gateway in hall a are in %q, expected hall b, hall a and an edge", domains)
		}
	}
}

func TestLastFallbackIsCentralIfAllEdgesAreInOneRegion(t *testing.T) {
	c := newSpreadCluster(8, func(index int, node *topology.Node) {
		if node.Region = "north"; index >= 6 {
			node.Tier, node.Hall = topology.TierCentral, "a"
		}
	})
	expected := []string{"region north", "region north", "hall a"}
	if domains := c.listDomains(c.relays["edge-0"].PickFallbacks()); !slices.Equal(domains, expected) {
		t.Errorf("the fallbacks are in %q, expected %q", domains, expected)
	}
}
