package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

// A viewer is found unreachable no sooner than 4 s after it went offline. Its rate is withheld for offlineHoldTime,
// which covers the rest of an outage of 10 s, and its next attempt.
const offlineHoldTime = 8 * time.Second

// Many viewers leave without closing their connection. Up to uncleanExitShare of the departures are taken for such
// exits, and in a burst up to uncleanExitBurstShare of the failover reserve. Those that do return resume in the slack
// of that reserve, which the same departures refill.
const (
	uncleanExitShare      = 0.25
	uncleanExitBurstShare = 0.1
)

// renewHolds sets every hold that follows from the relay's state. An event that must block the very next request
// renews its own hold too.
func (c *Controller) renewHolds() {
	c.renewSubscriptionHold()
	c.renewRefillHold()
	c.renewIntakeHold()
	c.renewDemandHold()
	c.renewDisplacedHold()
}

// renewSubscriptionHold expects the subscriptions that have ended back: what a failure frees is not free.
func (c *Controller) renewSubscriptionHold() {
	endedRate := c.forecast.maxParentRate - c.ledger.GetTotal(ledger.KindSubscriptions).Rate
	c.ledger.SetHold(ledger.Hold{
		Reason: ledger.HoldEndedSubscriptions, Rate: endedRate, BlockedPriorities: ledger.DeferrableLoad,
	})
}

func (c *Controller) renewRefillHold() {
	c.ledger.SetHold(ledger.Hold{
		Reason: ledger.HoldRefill, Rate: c.getRefillHold(), BlockedPriorities: ledger.NewViewerLoad,
	})
}

func (c *Controller) renewIntakeHold() {
	c.ledger.SetHold(ledger.Hold{
		Reason: ledger.HoldIntake, Rate: c.getIntakeHold(), BlockedPriorities: ledger.NewViewerLoad,
	})
}

// renewDemandHold keeps from upgrades what newcomers will need beyond the free cloud relays.
func (c *Controller) renewDemandHold() {
	queuedRate := max(c.queue.total.rate, c.cluster.queuedRatePerRelay)
	expectedRate := c.getExpectedSurge() + queuedRate
	c.ledger.SetHold(ledger.Hold{
		Reason: ledger.HoldExpectedDemand, Rate: expectedRate - c.cluster.cloudFreePerRelay,
		BlockedPriorities: ledger.Upgrades,
	})
}

// HoldForResume withholds the rate of an unreachable viewer from newcomers and upgrades, unless it is within the
// usual share of unclean exits. Call it before Release.
func (c *Controller) HoldForResume(viewer *ledger.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if viewer.Kind == ledger.KindViewer {
		c.unreachableAt = c.tickedAt
	}
	if viewer.AskedAt.IsZero() {
		c.uncleanExitCredit -= uncleanExitShare * viewer.Rate // its own release earns none
	}
	if c.uncleanExitCredit >= viewer.Rate {
		c.uncleanExitCredit -= viewer.Rate
		return
	}
	c.ledger.AddHold(ledger.Hold{
		Reason: ledger.HoldOfflineViewers, Rate: viewer.Rate, ExpiresAt: c.tickedAt.Add(offlineHoldTime),
		BlockedPriorities: ledger.NewClientLoad,
	})
}

// earnUncleanExitCredit follows the departure of a viewer with rate.
func (c *Controller) earnUncleanExitCredit(rate float64) {
	maxCredit := uncleanExitBurstShare * c.cluster.reserveShare * c.ledger.GetLinkRate()
	c.uncleanExitCredit = min(c.uncleanExitCredit+uncleanExitShare*rate, maxCredit)
}

// SumHolds returns the rate of the ledger's holds that have reason.
func (c *Controller) SumHolds(reason ledger.HoldReason) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.SumHolds(reason)
}

// cdnFailoverHoldTime outlasts the hint's mention of a source that has failed, until the CDN has tried the others.
const cdnFailoverHoldTime = 10 * time.Second

// HoldForCDN keeps rate from resumes that can go to another relay. A rate of 0 or less ends that.
func (c *Controller) HoldForCDN(now time.Time, rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ledger.SetHold(ledger.Hold{
		Reason: ledger.HoldCDNFailover, Rate: rate, ExpiresAt: now.Add(cdnFailoverHoldTime),
		BlockedPriorities: 1 << ledger.PriorityResume,
	})
}
