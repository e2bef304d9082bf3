package admission

import (
	"slices"
	"testing"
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
