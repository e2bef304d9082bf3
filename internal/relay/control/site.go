package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// observeSiteLink passes a central relay's evidence to its share of the site's link. Once that link makes the copies
// late, the viewers above the share are closed, whether or not another relay has capacity for them: each takes as much
// of the link as a copy does. It returns what the subscribers must know of the link.
func (c *Core) observeSiteLink(now time.Time, areSubscribersSilent bool) (conditions link.Conditions) {
	if c.Self.Tier != topology.TierCentral {
		return 0
	}
	c.Parent.PrioritizeMostWatched()
	queueShares, lateRate := c.Parent.MeasureQueues()
	pacingRate := c.Admission.ObserveSiteLink(now, sitelink.Evidence{
		CopyRates: c.Parent.GetOutsideRates(), QueueShares: queueShares, LateRate: lateRate,
		IsCut:                  areSubscribersSilent || c.Parent.AreMostPeersAfterCut(),
		AreSubscribersUnsteady: c.Parent.AreMostPeersUnsteady(),
		SentSize:               c.Parent.GetOutsideSentSize() + c.ViewerLimiter.GetTotal(),
	})
	c.ViewerLimiter.SetRate(pacingRate)
	if rate := c.Admission.GetSiteOverload(); rate > 0 && c.Parent.IsLateAtMostPeers() {
		c.Edge.DisplaceViewers(rate)
	}
	if rate, maxAudience := c.Admission.TakeCopyExcess(); rate > 0 {
		endedCount := c.Parent.EndLeastWatched(rate, maxAudience)
		c.Logger.Warn("copies ended for the site's link", "count", endedCount, "excess_mbps", rate*8/1e6)
	}
	areCopiesLimited, areCopiesShort := c.Admission.GetSiteCopyState()
	if areCopiesLimited {
		conditions |= link.ConditionSiteLimited
	}
	if areCopiesShort {
		conditions |= link.ConditionSiteShort
	}
	return conditions
}
