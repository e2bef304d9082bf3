package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
)

// GetParentOptions returns the options of the server at which other relays subscribe.
func (c *Core) GetParentOptions() live.ServerOptions {
	return live.ServerOptions{
		NodeID: c.Self.ID, Admit: c.AdmitSubscription, AdmitClaim: c.Admission.AdmitClaim,
		LargeRate: admission.LargeSubscriptionShare * c.Self.EgressRate, GetIncreaseExcess: c.getIncreaseExcess,
	}
}

func (c *Core) getIncreaseExcess(load live.Load) float64 {
	c.Admission.SetSubscriptions(load.Subscriptions, load.LeasedRate)
	return -c.Admission.GetFree(ledger.PriorityDisplaced)
}

// observeUpstream tells the router what the other duties know.
func (c *Core) observeUpstream(now time.Time, isLinkSuspect bool) {
	observed := upstream.Observations{IsIngestLate: c.Gateway.JudgeInput(now), IsEgressSuspect: isLinkSuspect}
	heardCount, silentCount := c.Parent.CountSubscribers()
	observed.SubscriberCount, observed.AreSubscribersSilent = heardCount, silentCount > max(heardCount, 1)
	if observed.AreSubscribersSilent {
		c.Parent.PaceLinks(now)
	}
	observed.SiteConditions = c.observeSiteLink(now, observed.AreSubscribersSilent)
	if c.tickCount%refreshTicks == 0 {
		observed.ViewerCounts = c.Admission.CountViewers()
	}
	c.Upstream.Observe(observed)
}
