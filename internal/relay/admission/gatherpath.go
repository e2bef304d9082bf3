package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A redirect costs a viewer three round trips, and saves the site a copy. So a distant viewer is gathered only while
// copies may be scarce. See journal/phone-paths.md.
const (
	// minCostlyRoundTrip is the round trip from which a redirect delays the first picture noticeably.
	minCostlyRoundTrip = 10 * time.Millisecond
	// Copies may take maxCopyShare of the central relays' links.
	maxCopyShare = 0.5
	// gatherHoldTime follows a shortage. Gathering itself ends that, and would otherwise be switched on and off.
	gatherHoldTime = 5 * time.Minute
)

// copySupply is what the hints show of the site's capacity for further copies.
type copySupply struct {
	isMeasured bool
	// shortUntil is gatherHoldTime after the latest sign of a shortage.
	shortUntil time.Time
}

func (c *Controller) observeCopySupply(loads *topology.Loads) {
	hint := &loads.SiteLink
	c.copySupply.isMeasured = hint.IsMeasured
	centralRate := 0.0
	for _, p := range c.cluster.peers {
		if p.Tier == topology.TierCentral {
			centralRate += p.EgressRate
		}
	}
	if sitelink.IsQueueing(&hint.SiteLinkUse) || float64(hint.CopyRate) > maxCopyShare*centralRate {
		c.copySupply.shortUntil = loads.ReceivedAt.Add(gatherHoldTime)
	}
}

// prefersOwnCopy reports whether a copy for n is cheaper than its redirect.
func (c *Controller) prefersOwnCopy(n *newcomer) bool {
	isHintFresh := c.tickedAt.Sub(c.hintedAt) < staleLoadsAge
	hasSpareCopies := isHintFresh && c.copySupply.isMeasured && c.tickedAt.After(c.copySupply.shortUntil)
	return n.RoundTrip >= minCostlyRoundTrip && hasSpareCopies
}
