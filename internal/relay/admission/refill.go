package admission

import (
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// refillHoldFactor times the reserve in use is withheld from newcomers. The reports of a refill's senders and
	// receivers differ in age, so an exact share would let newcomers take part of it.
	refillHoldFactor = 2
	// maxRefillShare of its link is the most that a relay is sent between two hints, which bounds its handshakes.
	maxRefillShare = 0.25
	// A relay that loses massReleaseShare of its link withholds that for releaseHoldTicks while a queue stands. By
	// then the other relays' reports have come back through the directory, and show whether those viewers are in their
	// reserves.
	massReleaseShare = 0.08
	releaseHoldTicks = 12
)

// refill keeps free capacity for the viewers that are in some relay's failover reserve, ahead of the queue.
type refill struct {
	hold           float64 // this relay's part of the cluster's reserve in use, as of the latest hint
	isQueueWaiting bool    // in the cluster, likewise
	// releases holds the rate released in each of the latest ticks. It counts ticks and not time, so it outlasts a
	// pause.
	releases [releaseHoldTicks]float64
	// earlierReleases has the ticks before those, and admissions the newcomers of the latest ones.
	earlierReleases, admissions [releaseHoldTicks]float64
	position                    int
}

// recordRelease counts rate toward a sudden loss of viewers. A negative rate exempts a release that follows.
func (c *Controller) recordRelease(rate float64) {
	c.refill.releases[c.refill.position] += rate
	c.renewRefillHold()
}

func (r *refill) advance() {
	r.position = (r.position + 1) % releaseHoldTicks
	r.earlierReleases[r.position] = r.releases[r.position]
	r.releases[r.position], r.admissions[r.position] = 0, 0
}

// getSuddenLoss returns the latest releases beyond the turnover, which is what was released before too and has been
// replaced. With short sessions that is the whole load, and withholding it would sustain the queue.
func (r *refill) getSuddenLoss() float64 {
	turnover := min(sumRates(r.earlierReleases[:]), sumRates(r.admissions[:]))
	return sumRates(r.releases[:]) - max(turnover, 0)
}

func sumRates(rates []float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

// SkipReleaseHold keeps the release of an entry that no viewer has used out of the sudden losses, which are withheld
// from newcomers. Call it before Release.
func (c *Controller) SkipReleaseHold(unused *ledger.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordRelease(-unused.Rate)
}

// getReserveUsed returns the rate of the viewers that must leave for this relay's reserve to be whole.
func (c *Controller) getReserveUsed() float64 {
	free := min(c.ledger.GetFree(ledger.PriorityKeep), c.getSiteFree(ledger.PriorityKeep))
	used := min(-free, c.ledger.GetViewerTotal().Rate)
	if used < c.ledger.GetTypicalRate() { // the last viewer admitted may extend beyond a limit
		return 0
	}
	return max(used, 0)
}

func (c *Controller) hasSuddenLoss() bool {
	return c.refill.getSuddenLoss() > massReleaseShare*c.ledger.GetLinkRate()
}

// getRefillHold returns the rate that newcomers and upgrades must leave free.
func (c *Controller) getRefillHold() float64 {
	if c.hasSuddenLoss() && c.refill.isQueueWaiting && len(c.cluster.peers) > 0 {
		return max(c.refill.getSuddenLoss(), c.refill.hold)
	}
	return c.refill.hold
}

// planRefill sets what this relay withholds for the others' reserves, in proportion to its free capacity, and what it
// may send from its own. loads lists sampleCount of the cluster's relayCount relays.
func (c *Controller) planRefill(loads *topology.Loads, sampleCount, relayCount float64) {
	share, used := 1/relayCount, c.getReserveUsed()+c.getRestoreShortfall()
	// What is only held back for now, as while writes are late, may be free again before the next hint.
	if free := c.ledger.GetFree(ledger.PriorityBalance); free > 0 {
		share = max(share, free/max(loads.Refill, free))
	}
	c.refill.hold, c.refill.isQueueWaiting = refillHoldFactor*share*loads.ReserveUsed, loads.QueuedRate > 0
	if relayCount == 1 {
		c.refill.hold = 0 // the hint only repeats this relay's own, older, state
	}
	if used > 0 {
		ownShare := min(used/max(loads.ReserveUsed, used)*relayCount/sampleCount, 1)
		c.cluster.refill.budget = min(used, ownShare*c.cluster.refill.getTotal())
	}
}
