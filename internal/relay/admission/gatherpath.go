package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A redirect costs a viewer three round trips, and saves the site a copy. So a distant viewer is gathered only while
// copies may be scarce. See journal/phone-paths.md.
const (
	// minCostlyRoundTrip is the round trip from which a redirect delays the first picture noticeably.
	minCostlyRoundTrip = 10 * time.Millisecond
	// From minDistantRoundTrip on, a redirect takes about a quarter of a second or more.
	minDistantRoundTrip = 45 * time.Millisecond
	// A distant newcomer may exceed its limit by allowanceShare of the failover reserve for each minDistantRoundTrip
	// of its round trip, up to maxAllowanceShare.
	allowanceShare    = 0.1
	maxAllowanceShare = 0.3
	// It may also take what is held for offline viewers, up to maxOfflineHoldShare of that reserve.
	maxOfflineHoldShare = 0.25
	// Copies may take maxCopyShare of the central relays' links.
	maxCopyShare = 0.5
	// Copies below idleCopyShare of those links are taken not to fill a site's link that has no measurement.
	idleCopyShare = 0.02
	// Gathering itself ends a shortage, and would be switched on and off. So each hint of a shortage doubles its
	// duration, between these bounds. One burst then costs the viewers only seconds of redirects.
	minGatherHoldTime = 5 * time.Second
	maxGatherHoldTime = 5 * time.Minute
	// Copies reach their ungathered rate within a session. A shortage after that starts at minGatherHoldTime again.
	gatherRelapseTime = maxSessionDuration
)

// copySupply is what the hints show of the site's capacity for further copies.
type copySupply struct {
	isKnown bool
	// shortUntil is when the gathering ends, holdTime after the latest hint of a shortage.
	shortUntil time.Time
	holdTime   time.Duration
}

func (s *copySupply) recordShortage(now time.Time) {
	if now.Sub(s.shortUntil) > gatherRelapseTime {
		s.holdTime = 0
	}
	s.holdTime = min(max(2*s.holdTime, minGatherHoldTime), maxGatherHoldTime)
	s.shortUntil = now.Add(s.holdTime)
}

func (c *Controller) observeCopySupply(loads *topology.Loads) {
	hint := &loads.SiteLink
	centralRate := 0.0
	for _, p := range c.cluster.peers {
		if p.Tier == topology.TierCentral {
			centralRate += p.EgressRate
		}
	}
	// The measurement needs two subscribers at one central relay, which a cluster with few copies lacks.
	c.copySupply.isKnown = hint.IsMeasured || float64(hint.CopyRate) < idleCopyShare*centralRate
	if sitelink.IsQueueing(&hint.SiteLinkUse) || float64(hint.CopyRate) > maxCopyShare*centralRate {
		c.copySupply.recordShortage(loads.ReceivedAt)
	}
}

// prefersOwnCopy reports whether a copy for n is cheaper than its redirect.
func (c *Controller) prefersOwnCopy(n *newcomer) bool {
	isHintFresh := c.tickedAt.Sub(c.hintedAt) < staleLoadsAge
	hasSpareCopies := isHintFresh && c.copySupply.isKnown && c.tickedAt.After(c.copySupply.shortUntil)
	return n.RoundTrip >= minCostlyRoundTrip && hasSpareCopies
}

// sparesRedirect reports whether n needs only its own rate to be free, and not a typical newcomer's.
// The latter keeps the order where newcomers wait. Elsewhere it would just send n to another relay.
func (c *Controller) sparesRedirect(n *newcomer) bool {
	hasQueue := n.Waited > 0 || c.queue.total.rate > 0 || c.cluster.queuedRatePerRelay > 0
	return n.RoundTrip >= minDistantRoundTrip && n.rendition == 0 && !hasQueue && !c.ledger.IsLate()
}

// getRedirectAllowance returns the rate by which n, for which sparesRedirect holds, may exceed its limit. It is at most
// what this relay could spill, so the refill can restore the reserve by handoffs, which delay no picture.
func (c *Controller) getRedirectAllowance(n *newcomer) float64 {
	if c.ledger.IsThrottled(n.priority) { // its free rate stays 0, however many are admitted
		return 0
	}
	reserveRate := c.cluster.reserveShare * c.ledger.GetViewerTotal().Rate
	share := min(allowanceShare*float64(n.RoundTrip)/float64(minDistantRoundTrip), maxAllowanceShare)
	offlineRate := min(c.ledger.SumHolds(ledger.HoldOfflineViewers), maxOfflineHoldShare*reserveRate)
	return min(share*reserveRate+offlineRate, c.cluster.spillRate)
}
