package admission

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// ObserveSiteLink adds the viewers to a central relay's evidence, and renews its share of the site's link. It returns
// sitelink.Share.GetPacingRate. Call it every TickInterval.
func (c *Controller) ObserveSiteLink(now time.Time, evidence sitelink.Evidence) (pacingRate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAdmissionDisabled {
		return math.Inf(1)
	}
	viewers := c.ledger.GetTotal(ledger.KindViewer, ledger.KindHLS)
	evidence.ViewerRates = map[string]float64{"": c.ledger.GetViewerTotal().Rate - viewers.Rate} // playlists and CDNs
	for stream, count := range c.ledger.CountViewers() {
		evidence.ViewerRates[stream] = viewers.Rate * float64(count) / float64(viewers.Count)
	}
	evidence.RecordingSize = c.ledger.GetRecordingSize()
	c.site.Observe(now, &evidence)
	if c.site.IsSaturatedForAll() {
		c.ledger.ExcuseLink(now)
	}
	return c.site.GetPacingRate()
}

// weighSiteShare divides the budget among the usable central relays, by their links.
func (c *Controller) weighSiteShare() {
	totalRate := c.self.EgressRate
	for _, p := range c.cluster.peers {
		if p.Tier == topology.TierCentral {
			totalRate += p.EgressRate
		}
	}
	c.site.Weight = c.self.EgressRate / totalRate
}

func getSitePurpose(priority ledger.Priority) sitelink.Purpose {
	switch {
	case priority == ledger.PriorityLastResort:
		return sitelink.PurposeLastResort
	case priority >= ledger.PriorityDisplaced:
		return sitelink.PurposeResume
	case priority >= ledger.PriorityKeep:
		return sitelink.PurposeKeep
	}
	return sitelink.PurposeNewcomer
}

// getSiteFree returns what the viewers leave of this relay's share of the site's link. It is +Inf outside the site.
func (c *Controller) getSiteFree(priority ledger.Priority) float64 {
	return c.site.GetViewerLimit(getSitePurpose(priority)) - c.ledger.GetViewerTotal().Rate
}

// fitsSiteLink reports whether a session of kind may add addedRate to the site's link. A CDN's pull is a copy for many
// viewers, and a seller's media stays in the site.
func (c *Controller) fitsSiteLink(priority ledger.Priority, kind ledger.Kind, addedRate float64) bool {
	isViewer := kind == ledger.KindViewer || kind == ledger.KindHLS
	return !isViewer || addedRate <= 0 || addedRate <= c.getSiteFree(priority)
}

// getSiteOverload returns the rate of the viewers that must leave at once for the site's link to carry the copies.
func (c *Controller) getSiteOverload() float64 {
	if !c.site.GetBudget().IsSaturated || c.getSiteFree(ledger.PriorityLastResort) >= 0 {
		return 0
	}
	return -c.getSiteFree(ledger.PriorityKeep)
}

// GetSiteOverload returns the rate of the viewers that must leave for the site's link to carry the copies.
func (c *Controller) GetSiteOverload() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getSiteOverload()
}

// GetSiteCopyState returns AreCopiesLimited and AreCopiesShort of sitelink.Budget.
func (c *Controller) GetSiteCopyState() (areLimited, areShort bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.site.GetBudget().AreCopiesLimited, c.site.GetBudget().AreCopiesShort
}

// TakeCopyExcess is sitelink.Share.TakeCopyExcess.
func (c *Controller) TakeCopyExcess() (rate, maxAudience float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.site.TakeCopyExcess()
}

func (c *Controller) fillSiteReport(report *topology.Report) {
	if c.self.Tier != topology.TierCentral {
		return
	}
	report.SiteLink = &topology.SiteLinkReport{SiteLinkUse: c.site.GetOwnUse()}
	budget := c.site.GetBudget()
	if math.IsInf(budget.Estimate, 1) {
		return
	}
	newcomerFree := c.getSiteFree(ledger.PriorityCrowd)
	report.SiteLink.Estimate, report.SiteLink.IsKnown = max(int64(budget.Estimate), 1), budget.IsKnown
	report.SiteLink.NewcomerFree = int64(max(newcomerFree, 0))
	report.SiteLink.ResumeFree = int64(max(c.getSiteFree(ledger.PriorityResume), 0))
	if budget.IsKnown { // the autoscaler must not replace capacity that the estimate is about to open
		report.Limit = min(report.Limit, max(c.ledger.GetReserved()+newcomerFree, 0))
	}
}
