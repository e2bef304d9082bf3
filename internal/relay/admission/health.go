package admission

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A failover is reported for one to two times failoverPeriod.
	failoverPeriod = 3 * time.Second
	// maxReportedTagCount leaves out the single failovers of clients with paths that fail.
	maxReportedTagCount = 16
	// While the directory is down, the other relays' penalties are forgotten maxPenaltyAge after its last hint.
	maxPenaltyAge = 2 * healthscore.BasePenalty
	// Displaced viewers fill a relay that pauses to maxWithheldShare of its capacity. They arrive together and two
	// segments behind, and must have caught up before its next pause.
	maxWithheldShare = 0.5
)

// IDSet is an immutable set of node IDs.
type IDSet map[string]bool

// health is the relay's own score, and its evidence about the others.
type health struct {
	monitor                      *healthscore.Monitor
	departureCount, arrivalCount int  // since the latest tick; see healthscore.Evidence
	hasNewFault                  bool // see TakeNewFault

	// failovers has the counts of the current and the previous failoverPeriod, by the tag of the relay that was left.
	failovers [2]map[Tag]int
	rotatedAt time.Time

	hintedAt       time.Time
	silentParentAt time.Time             // see observeSilentParents
	outsideReserve float64               // see sumOutsideReserve; it is current only while there are penalties
	demotedIDs     atomic.Pointer[IDSet] // see GetDemotedIDs
	heartbeats     atomic.Pointer[healthscore.HeartbeatPolicy]
}

// observeHealth follows the ledger's Observe.
func (c *Controller) observeHealth(now time.Time) {
	h, evidence := &c.health, c.ledger.GetHealthEvidence()
	evidence.DepartureCount, h.departureCount = h.departureCount, 0
	evidence.ArrivalCount, h.arrivalCount = h.arrivalCount, 0
	h.hasNewFault = h.monitor.Observe(now, &evidence) || h.hasNewFault
	c.applyHealthFactor()
	hasAlternative := c.cluster.resume.getTotal()+c.cluster.withheld.getTotal() > 0
	h.heartbeats.Store(new(h.monitor.GetHeartbeatPolicy(&evidence, hasAlternative)))
	if len(c.cluster.penalized) > 0 && now.Sub(h.hintedAt) > maxPenaltyAge {
		c.rankPeers(&topology.Loads{})
	}
	if now.Sub(h.rotatedAt) >= failoverPeriod {
		h.failovers, h.rotatedAt = [2]map[Tag]int{{}, h.failovers[0]}, now
	}
}

// GetHeartbeatMode returns what the viewers are sent while a segment is overdue. It takes no lock.
func (c *Controller) GetHeartbeatMode(now time.Time) healthscore.HeartbeatMode {
	if policy := c.health.heartbeats.Load(); policy != nil {
		return policy.GetMode(now)
	}
	return healthscore.HeartbeatsUsual
}

// TakeNewFault returns the relay's score if it has found a fault since the previous call, and otherwise nil.
func (c *Controller) TakeNewFault() *topology.HealthReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.health.hasNewFault {
		return nil
	}
	c.health.hasNewFault = false
	return c.health.monitor.GetReport()
}

// ListHealthFaults returns topology.FaultPenalized while the relay offers less than its capacity.
func (c *Controller) ListHealthFaults() []topology.Fault {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	factor, report := c.health.monitor.GetFactor(), c.health.monitor.GetReport()
	if factor == 1 {
		return nil
	}
	detail := fmt.Sprintf("offers %d%% of its capacity, since %s (recent faults: %.0f)",
		int(100*factor), report.Evidence, math.Ceil(report.Level))
	return []topology.Fault{{Kind: topology.FaultPenalized, Detail: detail}}
}

func (c *Controller) applyHealthFactor() {
	if !isAdmissionDisabled {
		c.ledger.SetHealthFactor(c.health.monitor.GetFactor())
	}
}

// observeSilentParents notes when a central relay was last among the silentIDs.
func (c *Controller) observeSilentParents(silentIDs []string) {
	for _, id := range silentIDs {
		if p := c.cluster.peersByID[id]; p != nil && isCentral(p.Node) {
			c.health.silentParentAt = c.tickedAt
		}
	}
}

// isExplainedByParents reports whether client has left a relay that may only have waited for a parent that this relay
// misses too. That is no failure of the client's relay.
func (c *Controller) isExplainedByParents(client *Client) bool {
	silentAt := c.health.silentParentAt
	return client.Handoff == wire.HandoffUpstreamLost && !silentAt.IsZero() && c.tickedAt.Sub(silentAt) < timing.SteadyTime
}

// recordFailover counts an admitted client against the relay that it has left, unless that relay still served it.
func (c *Controller) recordFailover(client *Client) {
	if client.Resume && c.hasLostRelay(client) && c.health.failovers[0] != nil {
		c.health.failovers[0][client.Previous]++
		c.health.arrivalCount++
	}
}

func (h *health) listFailovers() (list []topology.Failovers) {
	for _, counts := range h.failovers {
		for tag := range counts {
			count := h.failovers[0][tag] + h.failovers[1][tag]
			list = append(list, topology.Failovers{Tag: uint16(tag), Count: count})
		}
	}
	slices.SortFunc(list, func(a, b topology.Failovers) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Tag, b.Tag)) })
	list = slices.Compact(list)
	return list[:min(len(list), maxReportedTagCount)]
}

// reportHealth completes FillReport. What a penalty withholds is not advertised as ReserveFree.
func (c *Controller) reportHealth(report *topology.Report) {
	report.Health, report.Failovers = c.health.monitor.GetReport(), c.health.listFailovers()
	if c.health.monitor.GetFactor() == 1 || !c.accepting {
		return
	}
	report.ReserveFree, report.ServedWait = c.ledger.ScaleFree(report.ReserveFree), 0
	report.Health.WithheldRate = max(c.getWithheldFree()-report.ReserveFree, 0)
}

// getWithheldFree returns the rate that a penalized relay offers to viewers that do not fit at a healthy one.
func (c *Controller) getWithheldFree() float64 {
	if !c.health.monitor.MayExceedFactor() {
		return 0
	}
	freeRate := c.getFree(ledger.PriorityResume)
	return freeRate - (1-maxWithheldShare)*(c.ledger.GetReserved()+freeRate)
}

// isHealthyEnough reports whether an admitted client gains by coming here. One that its own relay still serves gains
// nothing at a relay that is not steady, and would be moved again.
func (c *Controller) isHealthyEnough(now time.Time, client *Client) bool {
	monitor := c.health.monitor
	isWithinFactor := monitor.GetFactor() == 1 || c.ledger.ScaleFree(c.getFree(ledger.PriorityDrain)) > 0
	switch {
	case !client.isUnserved():
		// A pause only moves a viewer once more, while an overloaded relay costs it segments.
		isLate := client.Handoff == wire.HandoffOverload
		return isWithinFactor && monitor.IsSteady(now) || isLate && monitor.IsBetweenPauses(now) && c.getWithheldFree() > 0
	case isWithinFactor, c.getWithheldFree() > 0, c.isLastHop(*client), client.Previous == c.GetTag():
		return true
	}
	return client.Hops > maxOutsideHops || c.cluster.resume.getTotal()+c.cluster.withheld.getTotal() == 0
}

// applyHealthHint passes loads.Health to the relay's own score, and ranks the peers by theirs.
func (c *Controller) applyHealthHint(loads *topology.Loads) {
	isSelf := func(penalty topology.Penalty) bool { return penalty.NodeID == c.self.ID }
	c.health.monitor.SetHint(&loads.Health, slices.ContainsFunc(loads.Health.Penalties, isSelf))
	c.applyHealthFactor()
	c.health.hintedAt = loads.ReceivedAt
	c.rankPeers(loads)
}

// rankPeers replaces the peers' penalties by those of loads.
func (c *Controller) rankPeers(loads *topology.Loads) {
	k := &c.cluster
	hadPenalties := len(k.penalized) > 0
	for _, p := range k.penalized {
		p.penaltyShare = 0
	}
	k.penalized = k.penalized[:0]
	k.withheld.reset()
	demotedIDs := IDSet{}
	for _, penalty := range loads.Health.Penalties {
		if p := k.peersByID[penalty.NodeID]; p != nil {
			p.penaltyShare = 1 - float64(penalty.Percent)/100
			k.penalized = append(k.penalized, p)
			if !isCentral(p.Node) {
				k.withheld.add(p, float64(penalty.WithheldRate))
			}
			if p.isDemoted() {
				demotedIDs[p.ID] = true
			}
		}
	}
	if hadPenalties || len(k.penalized) > 0 {
		k.indexFallbacks()
		k.withheld.budget, c.health.outsideReserve = k.withheld.getTotal(), c.sumOutsideReserve(loads)
	}
	if !maps.Equal(demotedIDs, *c.GetDemotedIDs()) {
		c.health.demotedIDs.Store(&demotedIDs)
	}
}

// isDemoted reports whether p is named to a client only if there is no other.
func (p *peer) isDemoted() bool { return 1-p.penaltyShare < healthscore.DemotionFactor }

// GetDemotedIDs returns the other relays that a penalty keeps from redundant duties. The pointer changes only with
// the set. It takes no lock.
func (c *Controller) GetDemotedIDs() *IDSet { return c.health.demotedIDs.Load() }

// drawWithheldTarget returns a penalized edge or cloud relay for an admitted viewer that has not fitted at the healthy
// ones, or nil. It precedes the central tier, whose free capacity the parents need when one of them stalls.
func (c *Controller) drawWithheldTarget(client *Client, rate float64) *peer {
	k := &c.cluster
	if c.isLastHop(*client) || k.withheld.getTotal() < rate {
		return nil
	}
	return k.withheld.drawOther(c.random, client.Previous)
}

// prefersWithheld reports whether a central relay passes a redirected viewer on to drawWithheldTarget. Its hints are
// newer than those of the edge that has sent the viewer.
func (c *Controller) prefersWithheld(request *ViewerRequest, rate float64) bool {
	isEarlyHop := request.Hops > 0 && request.Hops <= maxOutsideHops+1 && !request.IsRepeated
	isDisplaced := request.isUnserved() && !request.ReplacesSession && request.Entry == nil
	return isCentral(&c.self) && isEarlyHop && isDisplaced && c.drawWithheldTarget(&request.Client, rate) != nil
}
