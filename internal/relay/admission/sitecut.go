package admission

import (
	"maps"
	"slices"
	"time"
)

// The directory is inside the site. A cut of the site's link therefore makes the view show edges and cloud relays as
// failed, although they keep their viewers. See journal/bugs/site-cut-as-large-loss.md.

// maxHintAge is above the interval of the load hints, and below the shortest cut that changes the view.
const maxHintAge = 1750 * time.Millisecond

// observeHintAge infers a cut of the site's link at a relay outside the site: it receives no hints.
func (c *Controller) observeHintAge(now time.Time) {
	if !isCentral(&c.self) && now.Sub(c.health.hintedAt) > maxHintAge {
		c.loss.siteCutAt = now
	}
}

// discardLossesOfSiteCut removes the lost relays that a cut of the site's link explains. Those that failovers had
// made suspects stay. A central relay infers the cut from the view.
func (c *Controller) discardLossesOfSiteCut() {
	d := &c.loss
	if isCentral(&c.self) && c.hasLossInEveryOutsideDomain() {
		d.siteCutAt = c.tickedAt
	}
	if c.tickedAt.Sub(d.siteCutAt) >= suspicionTime {
		return
	}
	maps.DeleteFunc(d.lostRelays, func(_ Tag, lost failedRelay) bool {
		return !lost.wasSuspect && !isCentral(lost.peer.Node)
	})
}

// hasLossInEveryOutsideDomain reports whether each failure domain of the edges and cloud relays has a lost relay.
func (c *Controller) hasLossInEveryOutsideDomain() bool {
	lostDomains := map[string]bool{}
	for _, lost := range c.loss.lostRelays {
		if !isCentral(lost.peer.Node) {
			lostDomains[lost.peer.GetFailureDomain()] = true
		}
	}
	isInIntactDomain := func(p *peer) bool { return !isCentral(p.Node) && !lostDomains[p.GetFailureDomain()] }
	return len(lostDomains) > 0 && !slices.ContainsFunc(c.cluster.peers, isInIntactDomain)
}
