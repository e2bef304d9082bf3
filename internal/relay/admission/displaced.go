package admission

import (
	"cmp"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

// Displaced viewers come before all added load: first those that wait, then those that were lowered.

// arrivalHoldTime after a large loss has begun, its viewers have arrived, and the hints show what they still need.
const arrivalHoldTime = 3 * time.Second

// lastHopShare of the link stays free for the viewers that have been redirected in vain, and for HLS playlists.
const lastHopShare = 0.01

// maxSiteRestoreShare of what newcomers could take of a site's link with a known rate may go to restored viewers.
const maxSiteRestoreShare = 0.1

// extendLargeLoss begins a large loss if there is none, and then keeps all free capacity for the viewers that are
// still to come.
func (c *Controller) extendLargeLoss(now time.Time) {
	if !c.loss.isLargeLoss(now) {
		c.ledger.SetHold(ledger.Hold{
			Reason: ledger.HoldLargeLoss, Rate: c.self.EgressRate, ExpiresAt: now.Add(arrivalHoldTime),
			BlockedPriorities: addedViewerLoad,
		})
	}
	c.loss.largeLossEndsAt = now.Add(largeLossTime)
}

// getOwedRate returns what the displaced viewers that wait here, and the lowered ones, still need.
func (c *Controller) getOwedRate() float64 {
	return c.queue.total.displacedRate + c.ledger.GetViewerTotal().LoweredRate
}

func (c *Controller) renewDisplacedHold() {
	hold := ledger.Hold{Reason: ledger.HoldDisplaced, Rate: c.getOwedRate(), BlockedPriorities: ledger.NewViewerLoad}
	if c.mustRestoreElsewhere() {
		hold.BlockedPriorities = addedViewerLoad
	}
	c.ledger.SetHold(hold)
}

// mustRestoreElsewhere reports whether the site's link is too short for this relay's lowered viewers. It is the reserve
// for the next large loss, and nothing moves a restored viewer off it while edges have upgrades to make.
func (c *Controller) mustRestoreElsewhere() bool {
	requiredRate := c.ledger.GetViewerTotal().LoweredRate
	if c.site.GetBudget().IsKnown {
		requiredRate /= maxSiteRestoreShare
	}
	return requiredRate > 0 && c.getSiteFree(ledger.PriorityBalance) < requiredRate
}

// getRestoreShortfall returns the rate for which the lowered viewers need other relays.
func (c *Controller) getRestoreShortfall() float64 {
	loweredRate := c.ledger.GetViewerTotal().LoweredRate
	if loweredRate == 0 || c.mustRestoreElsewhere() {
		return loweredRate
	}
	// The last part of the free capacity is too small for a viewer.
	usableRate := max(c.ledger.GetFree(ledger.PriorityBalance)-c.ledger.GetTypicalRate(), 0)
	return max(loweredRate-usableRate, 0)
}

// enqueueDisplaced refuses an admitted viewer that fits nowhere. Its hint does not grow with the newcomers' queue.
func (c *Controller) enqueueDisplaced(now time.Time, size queueSize) Decision {
	size.displacedRate, size.displacedCount = size.rate, 1
	hint := c.addToQueue(size, c.queue.total.displacedCount)
	c.renewDisplacedHold()
	return Decision{Action: Queue, RetryAfter: hint, EstimatedWait: c.estimateWait(now, Client{}, hint)}
}

// GetUpgradePriority returns the priority at which the viewer of entry gets its requested rendition.
func GetUpgradePriority(entry *ledger.Entry) ledger.Priority {
	if entry.IsLowered {
		return ledger.PriorityBalance
	}
	return ledger.PriorityUpgrade
}

// HasCapacityForUpgrades reports whether a native viewer below its requested rendition may get that now.
func (c *Controller) HasCapacityForUpgrades() bool {
	viewers := c.GetTotal(ledger.KindViewer)
	if viewers.LoweredCount > 0 && c.GetFree(ledger.PriorityBalance) > 0 {
		return true
	}
	return viewers.Deficit > 0 && c.GetFree(ledger.PriorityUpgrade) > 0
}

// IsLargeLoss reports whether several relays have lately failed, whose viewers do not all fit at their renditions.
func (c *Controller) IsLargeLoss(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.loss.isLargeLoss(now)
}

// screenInLargeLoss decides a viewer that does not fit in this relay's reserve. Every other reserve is about to be full
// too, and a search costs handshakes that delay all resumes. So the viewer takes the margin above the reserve first,
// and is redirected only to capacity that the hints show.
func (c *Controller) screenInLargeLoss(
	now time.Time, request *ViewerRequest, cost ledger.Cost,
) (refusal Decision, isRefused bool) {
	survivor := c.drawSurvivor(&request.Client, cost.Rate)
	hasSlack := c.ledger.GetFree(ledger.PriorityLastResort) > lastHopShare*c.ledger.GetLinkRate()
	mayUseMargin := !isCentral(&c.self) && (hasSlack || request.Hops >= maxOutsideHops)
	switch {
	case (survivor == nil || mayUseMargin) && c.fitsResume(request, ledger.PriorityLastResort, cost):
		return Decision{}, false
	case survivor != nil:
		return Decision{Action: Redirect, URL: survivor.GetResumeURL()}, true
	case request.Handoff != "":
		return Decision{Action: Decline, RetryAfter: declineRetryAfter}, true
	}
	return c.enqueueDisplaced(now, queueSize{rate: cost.Rate, viewerCount: 1}), true
}

// drawSurvivor returns a relay at which rate fits according to the hints, or nil. The central relays share one link and
// fill together, so a search that has failed at them returns to the margin of an edge.
func (c *Controller) drawSurvivor(client *Client, rate float64) *peer {
	isAlive := func(p *peer) bool { return computeTag(p.hash) != client.Previous && !c.isUnusable(p) }
	hasCapacity := func(p *peer) bool { return isAlive(p) && p.resumeFree >= rate }
	left := c.cluster.findPeer(client.Previous)
	survivor := c.cluster.resume.drawBest(c.random, func(p *peer) int {
		switch {
		case !hasCapacity(p):
			return rankIneligible
		case left == nil:
			return 0
		}
		return p.CountSharedRisks(left.Node) // a relay that is cut off with it still answers probes
	})
	if survivor == nil || isCentral(survivor.Node) {
		survivor = cmp.Or(c.drawWithheldTarget(client, rate), survivor)
	}
	isSiteFull := survivor == nil || isCentral(survivor.Node) && client.Hops >= maxOutsideHops
	if isCentral(&c.self) && c.loss.hasOutsideRelay && client.Hops > 0 && isSiteFull {
		return c.cluster.fallbacks.drawMatching(c.random, isAlive)
	}
	return survivor
}
