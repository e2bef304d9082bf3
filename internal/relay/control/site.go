package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// observeSiteLink passes a central relay's evidence to its share of the site's link. Once that link makes the copies
// late, the viewers above the share are closed, whether or not another relay has capacity for them: each takes as much
// of the link as a copy does.
func (c *Core) observeSiteLink(now time.Time, isCut bool) {
	if c.Self.Tier != topology.TierCentral {
		return
	}
	pacingRate := c.Admission.ObserveSiteLink(now, sitelink.Evidence{
		CopyRates: c.Parent.GetOutsideRates(), QueueShares: c.Parent.ListQueueShares(), IsCut: isCut,
	})
	c.ViewerLimiter.SetRate(pacingRate)
	if rate := c.Admission.GetSiteOverload(); rate > 0 && c.Parent.IsLateAtMostPeers() {
		c.Edge.DisplaceViewers(rate)
	}
}
