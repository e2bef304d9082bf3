package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// newcomer is a new viewer's request, and what the steps of admitNewViewer have found for it.
type newcomer struct {
	*ViewerRequest
	streamHash    uint64
	requestedRate float64

	rendition int
	cost      ledger.Cost // at rendition

	priority              ledger.Priority
	hasReachedMinimumWait bool
	// isPassing says that it passes the queue of a dominant stream.
	isPassing bool
}

// isUnavailable reports whether this relay's sources have refused its rendition.
func (n *newcomer) isUnavailable() bool { return n.Rates != nil && n.Unavailable.Has(n.rendition) }

func (n *newcomer) mayRedirect() bool { return !n.Pinned && n.Hops < maxJoinHops }

func (c *Controller) admitNewViewer(now time.Time, request *ViewerRequest) Decision {
	if request.Early > 0 {
		return c.repeatRefusal(now, request.Client)
	}
	n := newcomer{ViewerRequest: request, streamHash: topology.HashString(request.Stream)}
	n.requestedRate = c.getCost(request, request.Requested).Rate
	n.rendition = c.selectRendition(&n)
	n.cost = c.getCost(request, n.rendition)
	c.recordArrival(&n)
	if target := c.selectGatherTarget(&n); target != nil {
		return Decision{Action: Redirect, URL: target.PublicURL}
	}
	c.checkQueueOrder(&n)
	if decision, fits := c.reserveCapacity(now, &n); fits {
		return decision
	}
	if target := c.selectRedirect(&n); target != nil {
		return Decision{Action: Redirect, URL: target.PublicURL}
	}
	switch {
	case !c.accepting:
		return c.redirectOrDecline(request.Client, maxJoinHops)
	case request.CanOverflow:
		return Decision{Action: Queue, RetryAfter: minRetryAfter}
	}
	return c.enqueueNewcomer(now, &n)
}

// selectRendition starts a viewer low if it accepts that, unless its upgrade and all earlier ones would fit.
func (c *Controller) selectRendition(n *newcomer) int {
	if !n.AcceptLower || c.settings.DisableAdmitLow {
		return n.Requested
	}
	fitsUpgrades := c.getFree(ledger.PriorityUpgrade) >= n.requestedRate+c.ledger.GetViewerTotal().Deficit
	if !fitsUpgrades || c.isFillingWithinTick() {
		return n.findAvailableRendition(0)
	}
	return n.findAvailableRendition(n.Requested)
}

// recordArrival counts each request once, into its stream's popularity and the queue's minimum waits.
func (c *Controller) recordArrival(n *newcomer) {
	if n.IsRepeated {
		return
	}
	c.recordLowestRate(n)
	c.popularity.record(n.streamHash)
	c.queue.allStreams.recordArrival(n.Waited, n.cost.Rate)
	if !c.popularity.isDominant(n.streamHash) {
		c.queue.smallStreams.recordArrival(n.Waited, n.cost.Rate)
	}
}

// checkQueueOrder lets the viewers of other streams pass those of dominant streams, with a little capacity of their own.
func (c *Controller) checkQueueOrder(n *newcomer) {
	order := &c.queue.allStreams
	n.priority = ledger.PriorityCrowd
	if !c.popularity.isDominant(n.streamHash) {
		order, n.priority = &c.queue.smallStreams, ledger.PriorityNewcomer
		n.isPassing = c.popularity.hasDominantStream()
	}
	n.hasReachedMinimumWait = order.hasWaitedEnough(n.Waited, c.isOvertaking(n))
}

// reserveCapacity returns an Admit or Subscribe decision if the viewer fits at this relay.
func (c *Controller) reserveCapacity(now time.Time, n *newcomer) (decision Decision, fits bool) {
	isCostKnown := n.Rates != nil
	if !c.accepting || n.isUnavailable() {
		return Decision{}, false
	}
	isRevoking := !isAdmissionDisabled && !c.hasCapacityForNewcomer(n, 0)
	if isRevoking {
		mayRevoke := !n.IsRevocable && c.revocable.rate > 0
		if !mayRevoke || !c.hasCapacityForNewcomer(n, c.getRevocableRate()) {
			return Decision{}, false
		}
	}
	if !isCostKnown || n.Unreserved.Has(n.rendition) { // the status alone may show that the stream is not on air
		return Decision{Action: Subscribe, Rendition: n.rendition}, true
	}
	if n.isPassing {
		c.forecast.passed += n.cost.Rate
	}
	if c.isOvertaking(n) {
		c.queue.recordOvertaking(n.cost.Rate)
	}
	if isRevoking {
		c.revocable.takenRate += n.cost.Rate
	}
	decision = c.reserveViewer(now, n.ViewerRequest, n.rendition)
	c.ledger.RecordNewcomer()
	c.refill.admissions[c.refill.position] += n.cost.Rate
	return decision, true
}

// hasCapacityForNewcomer asks the same capacity of every rendition, or cheap ones would always overtake expensive ones.
// The last newcomer may therefore extend beyond the limit of its priority.
func (c *Controller) hasCapacityForNewcomer(n *newcomer, revocableRate float64) bool {
	if !n.hasReachedMinimumWait {
		return false
	}
	cost := n.cost
	requiredRate := max(c.ledger.GetTypicalRate(), cost.Rate/2)
	if n.isPassing {
		// The typical rate is then the dominant stream's, and can exceed all that is kept for the others.
		keptRate := c.getSmallStreamRate()
		if n.Rates != nil {
			requiredRate = min(requiredRate, max(keptRate/2, cost.Rate))
		} else {
			requiredRate = min(requiredRate, keptRate/2)
			cost.Rate = requiredRate
		}
	}
	free := c.getFree(n.priority) + revocableRate
	if c.sparesRedirect(n) {
		requiredRate = min(requiredRate, cost.Rate)
		free += c.getRedirectAllowance(n)
	}
	if c.isOvertaking(n) {
		free -= c.getOlderTicketsHold()
	}
	if free <= 0 || free < requiredRate {
		return false
	}
	return c.ledger.Fits(ledger.PriorityResume, cost)
}

// selectRedirect returns a relay that has capacity for a viewer that does not fit here, or else a better one to wait
// at, or nil.
func (c *Controller) selectRedirect(n *newcomer) *peer {
	if !n.mayRedirect() {
		return nil
	}
	if n.hasReachedMinimumWait && !c.isOvertaking(n) || !c.accepting {
		target := c.selectNextGatherTarget(n)
		if target == nil {
			target = c.drawSpillTarget(n.cost.Rate)
		}
		if target != nil {
			c.forecast.spilled += n.requestedRate
			return target
		}
	}
	// Waiting elsewhere costs a second connection, so only a first attempt or one of the oldest tickets does. A stock
	// HLS player always returns to the address that it was given.
	isQueued := c.accepting && !n.CanOverflow
	switch {
	case !isQueued, n.Hops > 0, n.Cost.Kind != ledger.KindViewer:
		return nil
	case n.Waited == 0:
		return c.drawQueueTarget()
	case !n.isPassing:
		return c.drawTransferTarget(n.Waited, n.cost.Rate)
	}
	return nil
}
