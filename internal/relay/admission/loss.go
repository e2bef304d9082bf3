package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A large loss is one of several relays whose viewers would not fit in the cluster at their renditions. Those viewers
// resume seconds before the view shows the loss, so each relay infers it from the relays that their tickets name.
// See journal/large-losses.md.

const (
	// minDomainFailureCount failures in one domain stand for all of it. It is a little under 3, since the usual
	// failovers are discounted.
	minDomainFailureCount = 2.5
	// A domain has failed if minBlamedShare of the failovers name it, and they name minNamedShare of its relays.
	minBlamedShare = 0.8
	minNamedShare  = 0.4

	// usableCapacityShare of the free capacity is found in time, by random fallbacks and stale hints.
	usableCapacityShare = 2.0 / 3
	// A search of minFailedHops relays shows that the estimate of that capacity was too high.
	minFailedHops = 3
	// The view shows a failure within suspicionTime. By detectionTime its viewers have resumed, and the hints have them.
	suspicionTime = 4 * time.Second
	detectionTime = 6 * time.Second
	// largeLossTime is how long a large loss lasts after the latest resume from one of its relays.
	largeLossTime = 10 * time.Second
)

// failedRelay is a peer for whose failure there is evidence.
type failedRelay struct {
	peer  *peer
	since time.Time // of the latest evidence
	// failoverCount viewers have left it within failoverWindow before that. It is set only for a suspect.
	failoverCount int
	wasSuspect    bool // of a lost relay: failovers had named it before the view showed its failure
}

type failedRelays map[Tag]failedRelay

func (r failedRelays) deleteOlderThan(limit time.Time) {
	maps.DeleteFunc(r, func(_ Tag, failed failedRelay) bool { return failed.since.Before(limit) })
}

// lossDetector has one relay's evidence about the failures of others.
type lossDetector struct {
	failovers failoverHistory
	// Failovers name the suspects, and the view shows the lostRelays. No relay is both. Outside a large loss,
	// lostRelays has only those of the last detectionTime.
	suspects, lostRelays failedRelays
	// hasOutsideRelay says that the view has an edge or a cloud relay.
	hasOutsideRelay bool
	// capacity is what the cluster had free for resumes at capacityAt, before the present failures.
	capacity   float64
	capacityAt time.Time

	largeLossEndsAt time.Time
	siteCutAt       time.Time // of the latest evidence for a cut of the site's link
}

func (d *lossDetector) isLargeLoss(now time.Time) bool { return now.Before(d.largeLossEndsAt) }

func (d *lossDetector) advance(now time.Time, elapsed time.Duration) {
	d.failovers.advance(now, elapsed, !d.isLargeLoss(now))
	d.suspects.deleteOlderThan(now.Add(-suspicionTime))
	if !d.isLargeLoss(now) {
		d.lostRelays.deleteOlderThan(now.Add(-detectionTime))
	}
}

// observeView notes the peers that view shows as failed or as returned. It must precede their removal from the peers.
func (c *Controller) observeView(view *topology.View) {
	isAlive := func(p *peer) bool { return view.Nodes[p.ID] != nil && view.Nodes[p.ID].Alive }
	for tag, lost := range c.loss.lostRelays {
		if isAlive(lost.peer) {
			delete(c.loss.lostRelays, tag)
		}
	}
	c.loss.hasOutsideRelay = c.self.Tier != topology.TierCentral
	for _, p := range c.cluster.peers {
		c.loss.hasOutsideRelay = c.loss.hasOutsideRelay || p.Tier != topology.TierCentral
		if !isAlive(p) {
			c.loss.lostRelays[computeTag(p.hash)] = failedRelay{peer: p, since: c.tickedAt, wasSuspect: c.loss.isSuspect(p)}
			delete(c.loss.suspects, computeTag(p.hash))
		}
	}
	c.discardLossesOfSiteCut()
}

// observeCapacity notes the rate of the resumes that would fit in the whole cluster according to loads.
func (c *Controller) observeCapacity(loads *topology.Loads) {
	d := &c.loss
	hasFailures := len(d.suspects)+len(d.lostRelays) > 0
	if hasFailures && loads.ReceivedAt.Sub(d.capacityAt) < detectionTime {
		return
	}
	capacity := loads.Refill - loads.ReserveUsed
	for _, p := range c.cluster.peers {
		if p.Tier != topology.TierCentral {
			capacity += (p.shares[ledger.PriorityLastResort] - p.shares[ledger.PriorityBalance]) * p.EgressRate
		}
	}
	for _, load := range loads.Relays {
		if p := c.cluster.peersByID[load.NodeID]; p != nil && p.Tier == topology.TierCentral {
			capacity += max(loads.SiteLink.LimitResumeRate(load.ReserveFree)-load.Refill, 0)
		}
	}
	d.capacity, d.capacityAt = capacity, loads.ReceivedAt
}

// RecordFailover counts an HLS player that has left the holder previous, and reports whether a large loss has displaced
// it. A player also leaves its holder if only the relay of its segments has failed, which is usually a cloud relay.
func (c *Controller) RecordFailover(now time.Time, previous Tag) (isDisplaced bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observeFailover(failover{at: now, previous: previous, evidence: WeakEvidence})
	// Later, players leave healthy holders for other reasons, such as a handoff.
	isNewCloudFailure := func(failed failedRelay) bool {
		return isCloud(failed.peer) && now.Sub(failed.since) < failoverWindow
	}
	return c.isDisplaced(now, previous) ||
		c.loss.isLargeLoss(now) && slices.ContainsFunc(c.loss.listFailedRelays(), isNewCloudFailure)
}

// hasLostRelay reports whether an admitted client's own relay has stopped serving it.
func (c *Controller) hasLostRelay(client *Client) bool {
	isFromPeer := client.Previous != 0 && client.Previous != c.GetTag()
	return client.isUnserved() && !client.Displaced && isFromPeer && !c.isExplainedByParents(client)
}

// observeFailover begins a large loss if event completes the evidence for one.
func (c *Controller) observeFailover(event failover) {
	d := &c.loss
	d.failovers.add(event)
	if c.hasFailoverBurst() {
		c.updateSuspects(event.at)
	}
	if d.isLargeLoss(event.at) || len(d.suspects)+len(d.lostRelays) < 2 {
		return
	}
	hasSearchFailed := event.hops >= minFailedHops && d.hasFailed(event.previous)
	if hasSearchFailed || c.exceedsCapacity() {
		c.beginLargeLoss(event.at)
	}
}

// hasFailoverBurst reports whether the latest failovers show the failure of several relays. Weak evidence must exceed
// what the HLS players of one cloud relay cause, which is about a reserve, and must blame one domain. Players that have
// lost their own network blame all.
func (c *Controller) hasFailoverBurst() bool {
	history := &c.loss.failovers
	if history.isUnusual(&history.strong, 0) {
		return true
	}
	explainedCount := 0.0
	if slices.ContainsFunc(c.cluster.peers, isCloud) || c.loss.hasFailedCloudRelay() {
		explainedCount = c.getReserveRate() / c.getMeanViewerRate()
	}
	isUnusual := history.isUnusual(&history.all, explainedCount)
	return isUnusual && c.findFailedDomain(&history.all) != ""
}

// findFailedDomain returns the domain of edges that most of counter's failovers name, if they name a good part of its
// relays, and it has at most half of all. Otherwise it returns "".
func (c *Controller) findFailedDomain(counter *tagCounter) string {
	type domainCounts struct{ relays, namedRelays, failovers float64 }
	domains := map[string]domainCounts{}
	for _, p := range c.cluster.peers {
		if p.Tier == topology.TierEdge {
			domain, failoverCount := p.GetFailureDomain(), float64(counter.counts[computeTag(p.hash)])
			counts := domains[domain]
			counts.relays++
			counts.namedRelays += min(failoverCount, 1)
			counts.failovers += failoverCount
			domains[domain] = counts
		}
	}
	for domain, counts := range domains {
		isBlamed := counts.failovers >= minBlamedShare*float64(counter.totalCount)
		isWidespread := counts.namedRelays >= max(minNamedShare*counts.relays, min(minDomainFailureCount, counts.relays))
		if isBlamed && isWidespread && 2*counts.relays <= float64(len(c.cluster.peers)) {
			return domain
		}
	}
	return ""
}

// isDisplaced reports whether the relay previous has failed as one of a large loss, which then lasts longer. One
// viewer alone does not show that, unless other relays of the same domain are suspects too.
func (c *Controller) isDisplaced(now time.Time, previous Tag) bool {
	d := &c.loss
	if !d.isLargeLoss(now) {
		return false
	}
	_, isLost := d.lostRelays[previous]
	named, isSuspect := d.suspects[previous]
	isCorroborated := isSuspect &&
		(named.failoverCount > 1 || d.countFailuresByDomain()[named.peer.GetFailureDomain()] > 1)
	if isLost || isCorroborated {
		d.largeLossEndsAt = now.Add(largeLossTime)
	}
	return isLost || isCorroborated
}

// updateSuspects suspects the peers that the latest failovers name, and the rest of a region that they blame.
// A failed cloud relay explains the weak ones.
func (c *Controller) updateSuspects(now time.Time) {
	d, counter := &c.loss, &c.loss.failovers.all
	if d.hasFailedCloudRelay() {
		counter = &d.failovers.strong
	}
	failedDomain := c.findFailedDomain(counter)
	for _, p := range c.cluster.peers {
		tag := computeTag(p.hash)
		count := counter.counts[tag]
		if count == 0 && (failedDomain == "" || p.GetFailureDomain() != failedDomain) {
			continue
		}
		if _, isKnown := d.suspects[tag]; !isKnown {
			c.cluster.removeTarget(p)
		}
		d.suspects[tag] = failedRelay{peer: p, since: now, failoverCount: count}
	}
}

// removeTarget sends no client to p before the next hint. The hints list a failed relay for seconds, and then as the
// only one with a reserve.
func (k *cluster) removeTarget(p *peer) {
	for _, targets := range k.listHintedPools() {
		targets.remove(p)
	}
}

func (c *Controller) getReserveRate() float64 {
	shares := &c.cluster.ownShares
	return (shares[ledger.PriorityResume] - shares[ledger.PriorityCrowd]) * c.self.EgressRate
}

func (c *Controller) getMeanViewerRate() float64 {
	if viewers := c.ledger.GetTotal(ledger.KindViewer, ledger.KindHLS); viewers.Rate > 0 {
		return viewers.Rate / float64(viewers.Count)
	}
	return max(c.ledger.GetTypicalRate(), 1)
}

// listFailedRelays returns the suspects and the lost relays, in no fixed order.
func (d *lossDetector) listFailedRelays() []failedRelay {
	return slices.AppendSeq(slices.Collect(maps.Values(d.suspects)), maps.Values(d.lostRelays))
}

func (d *lossDetector) countFailuresByDomain() map[string]int {
	counts := map[string]int{}
	for _, failed := range d.listFailedRelays() {
		counts[failed.peer.GetFailureDomain()]++
	}
	return counts
}

func (d *lossDetector) hasFailedCloudRelay() bool {
	return slices.ContainsFunc(d.listFailedRelays(), func(failed failedRelay) bool { return isCloud(failed.peer) })
}

func isCloud(p *peer) bool { return p.Tier == topology.TierCloud }

func (d *lossDetector) hasFailed(tag Tag) bool {
	_, isSuspect := d.suspects[tag]
	_, isLost := d.lostRelays[tag]
	return isSuspect || isLost
}

// IsSuspect reports whether node has probably failed together with others, although the view does not show that yet.
func (c *Controller) IsSuspect(node *topology.Node) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.loss.suspects) == 0 {
		return false
	}
	p := c.cluster.peersByID[node.ID]
	return p != nil && c.loss.isSuspect(p)
}

func (d *lossDetector) isSuspect(p *peer) bool {
	_, isSuspect := d.suspects[computeTag(p.hash)]
	return isSuspect
}

// exceedsCapacity reports whether the suspects and the lost relays have more than the cluster had free.
// What they had free themselves is part of both sums.
func (c *Controller) exceedsCapacity() bool {
	d := &c.loss
	var lostRate int64 // an integer, so that the order of the map does not change the sum
	for _, lost := range d.lostRelays {
		lostRate += int64(c.getViewerCapacity(lost.peer))
	}
	totalRate := float64(lostRate) + c.sumSuspectedRates()
	return totalRate > 0 && totalRate > usableCapacityShare*d.capacity
}

// sumSuspectedRates returns the capacity of the suspects. With minDomainFailureCount of them, a whole domain counts:
// the viewers of its other relays are still to come.
func (c *Controller) sumSuspectedRates() (rate float64) {
	d := &c.loss
	if len(d.suspects) == 0 {
		return 0
	}
	// Each of the usual failovers names a relay that has not failed.
	failedShare := max(1-d.failovers.usualCount/float64(len(d.suspects)), 0)
	failureCounts := d.countFailuresByDomain()
	for _, p := range c.cluster.peers {
		if failedShare*float64(failureCounts[p.GetFailureDomain()]) >= minDomainFailureCount {
			rate += c.getViewerCapacity(p)
		} else if d.isSuspect(p) {
			rate += failedShare * c.getViewerCapacity(p)
		}
	}
	return rate
}

// getViewerCapacity returns the rate that the failure of p takes from viewers. Beside other relays, a central one has
// few of them.
func (c *Controller) getViewerCapacity(p *peer) float64 {
	if p.Tier == topology.TierCentral && c.loss.hasOutsideRelay {
		return 0
	}
	return p.shares[ledger.PriorityLastResort] * p.EgressRate
}
