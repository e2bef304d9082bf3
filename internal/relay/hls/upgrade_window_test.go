package hls

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestUpgradeToARenditionThatHasNotArrivedKeepsListedSegments(t *testing.T) {
	c := startCluster(t, "", "edge-0")
	variant := c.joinEarlier("edge-0", "edge-0")
	c.play(variant, "edge-0", 0)
	for range 3 {
		c.stream.PublishParts(segment.NewSingleParts(c.buildSet(true)[:1]), 0)
	}
	before := c.play(variant, "edge-0", 0)
	c.allowUpgrades()
	c.relays["edge-0"].sweep(0)
	if after := c.listURIs(variant); !slices.Equal(after, before) {
		t.Errorf("the playlist has %d segments after the upgrade, expected the same %d", len(after), len(before))
	}
}
