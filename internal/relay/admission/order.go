package admission

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Each relay serves its own oldest tickets. The queue has one order across relays because a relay sends those tickets
// to wait at a peer that is serving younger ones, and because new capacity is kept briefly for the cluster's oldest.
// See journal/queue-order.md.

const (
	// The ages that two relays serve count as equal within transferTolerance, which covers the lag of findServedWait.
	transferTolerance = 5 * time.Second
	// A ticket is in order within orderTolerance of the youngest that the cluster can serve now. The others get only
	// capacity that has been free for orderHoldTicks, in which older tickets can have come for it.
	orderTolerance = 3 * time.Second
	orderHoldTicks = int(5 * time.Second / TickInterval)
	// A ticket that has yet to be presented counts as at most maxUnprovenWait old, so no flood is ahead of anyone.
	maxUnprovenWait = 2 * time.Second
	// reportAge is the mean age of the reports in a hint.
	reportAge = 600 * time.Millisecond
	// Between two hints, a peer is sent tickets for transferShare of its link, or minTransferCount if that is more.
	transferShare    = 0.01
	minTransferCount = 8
	// Smoothed arrivals never decay to 0, so residualRetryRate viewers per second count as none.
	residualRetryRate = 0.25
	// A departure lowers the minimum wait for a moment. It still excludes younger tickets if the older ones make
	// spareRetryRate retries per second beyond the supply.
	spareRetryRate = 4
)

// findServedWait returns the age of the youngest ticket that would be served if the supply were higher by
// spareRetryRate viewers per second. It is 0 without a queue.
func (c *Controller) findServedWait() time.Duration {
	order, viewerRate := &c.queue.allStreams, c.ledger.GetTypicalRate()
	supply, demand := c.getSupply(ledger.PriorityCrowd), sumRates(order.arrivals[:])-residualRetryRate*viewerRate
	if c.queue.total.viewerCount == 0 || demand <= supply {
		return 0
	}
	return topology.GetMaxWait(order.findBucket(min(supply+spareRetryRate*viewerRate, demand)))
}

// planOrder sets which tickets are in order, and gives a relay that has many of those a larger part of the spill.
func (c *Controller) planOrder(loads *topology.Loads, senders senderCounts) {
	k, ownWaits := &c.cluster, c.queue.computeWaits()
	// Tickets age between their retries, and the last part of each relay's capacity is too small for a viewer.
	retryTime := c.getMeanHint(c.queue.total.viewerCount) - minRetryAfter
	k.usableFree = max(float64(k.queue.FreeRate)-senders[spillCentral]*c.ledger.GetTypicalRate(), 0)
	supply := k.usableFree + c.queue.turnover.getShare()*float64(k.queue.ViewerRate)*retryTime.Seconds()
	servedWait := k.queue.Waits.FindServedWait(supply / c.getStartShare())
	k.minOrderedWait = servedWait + reportAge - orderTolerance
	// getOwnShare returns this relay's share of the tickets older than waited, at the relays that hear of a given peer.
	sampledShare := min(senders[spillEdge]/senders[spillCentral], 1)
	getOwnShare := func(waited time.Duration) float64 {
		ownRate := ownWaits.SumOlder(waited)
		return ownRate / max(sampledShare*k.queue.Waits.SumOlder(waited-reportAge), ownRate, 1)
	}
	if k.minOrderedWait > 0 {
		factor := max(getOwnShare(k.minOrderedWait)*senders[spillEdge], 1)
		for index := range k.spill {
			k.spill[index].budget *= min(factor, senders[index])
		}
		k.spillRate *= factor
	}
	c.listTransferTargets(loads, ownWaits.FindServedWait(0)-retryTime)
	k.transfer.budget = k.transfer.getTotal() * getOwnShare(k.minTransferWait)
}

// listTransferTargets finds the peers in loads that serve clearly younger tickets than ownWait.
func (c *Controller) listTransferTargets(loads *topology.Loads, ownWait time.Duration) {
	k := &c.cluster
	k.minTransferWait = ownWait - transferTolerance
	k.transfer.reset()
	for _, load := range loads.Relays {
		if p := k.peersByID[load.NodeID]; p != nil && load.ServedWait > 0 && load.ServedWait < k.minTransferWait {
			k.transfer.add(p, max(transferShare*p.EgressRate, minTransferCount*c.ledger.GetTypicalRate()))
		}
	}
}

// isOvertaking reports whether the cluster's older tickets need all of its capacity before n. A relay with few requests
// cannot tell which stream is dominant, so it passes every first attempt.
func (c *Controller) isOvertaking(n *newcomer) bool {
	mayPass := n.isPassing || n.priority == ledger.PriorityNewcomer && n.Waited == 0
	return !mayPass && !n.Pinned && n.Waited < c.cluster.minOrderedWait
}

// getOlderTicketsHold returns the rate that a ticket which is overtaking must leave free.
func (c *Controller) getOlderTicketsHold() float64 {
	return max(c.getFree(ledger.PriorityCrowd)-max(slices.Min(c.queue.recentFreeRates[:]), 0), 0)
}

// setMinimumWaits must be called at each tick. Tickets that are overtaking compete for less capacity than the others.
func (c *Controller) setMinimumWaits() {
	c.observeFreeRate()
	overtakingSupply := max(c.getFree(ledger.PriorityCrowd)-c.getOlderTicketsHold(), 0)
	c.queue.allStreams.setMinimumWait(c.getSupply(ledger.PriorityCrowd), overtakingSupply)
	c.queue.smallStreams.setMinimumWait(c.getSupply(ledger.PriorityNewcomer), overtakingSupply)
}

func (c *Controller) observeFreeRate() {
	rates := c.queue.recentFreeRates[:]
	copy(rates[1:], rates)
	rates[0] = 0
	if c.accepting {
		rates[0] = c.getFree(ledger.PriorityCrowd)
	}
}

// recordOvertaking keeps later tickets from taking the same capacity again.
func (q *queue) recordOvertaking(rate float64) {
	for index := range q.recentFreeRates {
		q.recentFreeRates[index] -= rate
	}
}

// drawTransferTarget returns a relay at which a ticket that has waited for waited precedes the others, or nil.
func (c *Controller) drawTransferTarget(waited time.Duration, rate float64) *peer {
	if waited <= max(c.cluster.minTransferWait, 0) {
		return nil
	}
	return c.cluster.transfer.drawWithinBudget(c.random, rate)
}
