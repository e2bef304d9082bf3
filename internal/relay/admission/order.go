package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Each relay serves its own oldest tickets. The queue has one order across relays because a relay sends those tickets
// to wait at a peer that is serving younger ones. No capacity is held for them, so the order costs no goodput.

const (
	// Minimum waits count as equal within minWaitTolerance and waitToleranceShare of the longer, which covers a bucket.
	minWaitTolerance   = 5 * time.Second
	waitToleranceShare = 0.125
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
// addedRetryRate viewers per second. It is 0 without a queue.
func (c *Controller) findServedWait(addedRetryRate float64) time.Duration {
	order, viewerRate := &c.queue.allStreams, c.ledger.GetTypicalRate()
	supply, demand := c.getSupply(ledger.PriorityCrowd), sumRates(order.arrivals[:])-residualRetryRate*viewerRate
	if c.queue.total.viewerCount == 0 || demand <= supply {
		return 0
	}
	return getMaxWait(order.findBucket(min(supply+addedRetryRate*viewerRate, demand)))
}

// planTransfers lists the peers in loads that serve younger tickets than this relay. loads lists sampledShare of the relays.
func (c *Controller) planTransfers(loads *topology.Loads, sampledShare float64) {
	k, ownWait := &c.cluster, c.findServedWait(residualRetryRate)
	k.minTransferWait = ownWait - minWaitTolerance - time.Duration(waitToleranceShare*float64(ownWait))
	k.transfer.reset()
	for _, load := range loads.Relays {
		if p := k.peersByID[load.NodeID]; p != nil && load.ServedWait > 0 && load.ServedWait < k.minTransferWait {
			k.transfer.add(p, max(transferShare*p.EgressRate, minTransferCount*c.ledger.GetTypicalRate()))
		}
	}
	if ownRate := c.queue.total.rate; ownRate > 0 {
		k.transfer.budget = k.transfer.getTotal() * min(ownRate/(sampledShare*max(loads.QueuedRate, ownRate)), 1)
	}
}

// drawTransferTarget returns a relay at which a ticket that has waited for waited precedes the others, or nil.
func (c *Controller) drawTransferTarget(waited time.Duration, rate float64) *peer {
	if waited <= max(c.cluster.minTransferWait, 0) {
		return nil
	}
	return c.cluster.transfer.drawWithinBudget(c.random, rate)
}
