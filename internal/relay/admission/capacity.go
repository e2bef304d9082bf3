package admission

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// maxSmallStreamLoadShare of a relay's maximum viewer rate is within the slack of the others' reserves.
	maxSmallStreamLoadShare = 0.1
)

// addedViewerLoad is the priorities at which viewers add to a relay's load although they could wait.
const addedViewerLoad = ledger.NewViewerLoad | 1<<ledger.PriorityBalance

// GetFree returns the rate that requests of priority may take now. It is negative above that priority's limit.
func (c *Controller) GetFree(priority ledger.Priority) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.accepting {
		return min(c.getFree(priority), 0)
	}
	return c.getFree(priority)
}

// getFree returns the ledger's free capacity, less the holds that block priority.
func (c *Controller) getFree(priority ledger.Priority) float64 {
	free, heldRate := c.ledger.GetFree(priority), c.ledger.GetHeldRate(priority)
	if !addedViewerLoad.Has(priority) {
		return free - heldRate
	}
	// The hold for subscriptions takes nothing from the limits on viewers.
	viewerFree := min(c.getFreeViewerRate(priority), c.getSiteFree(priority))
	free = min(free, viewerFree+c.ledger.SumHolds(ledger.HoldEndedSubscriptions)) - heldRate
	if c.ledger.IsLate() {
		return min(free, 0)
	}
	return free
}

// getFreeViewerRate returns what the viewers leave of the rate that the other relays could take over. It may be +Inf.
func (c *Controller) getFreeViewerRate(priority ledger.Priority) float64 {
	maxLoad := c.cluster.maxLoad
	if maxLoad <= 0 {
		return math.Inf(1)
	}
	if priority >= ledger.PriorityNewcomer {
		maxLoad += c.getSmallStreamRate()
	}
	return maxLoad - c.ledger.GetViewerTotal().Rate
}

// getSmallStreamRate returns the rate that is open only to streams other than the dominant ones.
func (c *Controller) getSmallStreamRate() float64 {
	shares := &c.cluster.ownShares
	return min((shares[ledger.PriorityNewcomer]-shares[ledger.PriorityCrowd])*c.ledger.GetLinkRate(), maxSmallStreamLoadShare*c.cluster.maxLoad)
}

// Fits reports whether a new entry with cost fits at priority.
func (c *Controller) Fits(priority ledger.Priority, cost ledger.Cost) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fits(priority, cost)
}

func (c *Controller) fits(priority ledger.Priority, cost ledger.Cost) bool {
	return c.ledger.Fits(priority, cost) && c.leavesExpectedLoad(priority, cost.Rate) &&
		c.fitsSiteLink(priority, cost.Kind, cost.Rate)
}

func (c *Controller) fitsChange(priority ledger.Priority, current, next ledger.Cost) bool {
	if isAdmissionDisabled && priority > ledger.PriorityUpgrade {
		return true
	}
	addedRate := next.Rate - current.Rate
	return c.ledger.FitsChange(priority, current, next) && c.leavesExpectedLoad(priority, addedRate) &&
		c.fitsSiteLink(priority, next.Kind, addedRate)
}

// leavesExpectedLoad reports whether addedRate at priority leaves what getFree holds back.
func (c *Controller) leavesExpectedLoad(priority ledger.Priority, addedRate float64) bool {
	if addedRate <= 0 || priority >= ledger.PriorityKeep && c.ledger.GetHeldRate(priority) == 0 {
		return true
	}
	// Where the link does not bind, the free rate counts typical newcomers, and a larger session is only one of them.
	free := c.getFree(priority)
	return free >= addedRate || free > 0 && free == c.ledger.GetFree(priority)
}

// getAdvertisedCapacity returns the rate of newcomers that other relays may send before the next hint.
func (c *Controller) getAdvertisedCapacity() float64 {
	capacity := max(c.getFree(ledger.PriorityCrowd), 0)
	if rate := c.ledger.GetTypicalRate(); rate > 0 {
		capacity = min(capacity, c.ledger.GetRedirectRate()*rate/spillFactor)
	}
	return capacity
}

// getReportedLimit returns the reserved rate up to which newcomers are admitted. The limit of a shared host paces
// admissions, and falls to 0 with any burst of work there, so it bounds the result only while clients wait.
func (c *Controller) getReportedLimit() float64 {
	freeRate := c.ledger.GetOwnFree(ledger.PriorityCrowd)
	if hasQueue := c.queue.total.rate > 0 || c.cluster.queuedRatePerRelay > 0; hasQueue {
		freeRate = c.ledger.GetFree(ledger.PriorityCrowd)
	}
	return max(c.ledger.GetReserved()+freeRate, 0)
}
