package admission

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// minStayTime after its admission, a viewer is not moved for balance. It allows for the accept's way to the client.
	minStayTime = 5500 * time.Millisecond
	// leavingTime is how long a client that was asked to move counts as gone.
	leavingTime = time.Second
	// A client that has not followed a handoff is asked again after askInterval, or in a drain or an urgent
	// demand after leavingTime.
	askInterval = 3 * time.Second
	// A relay whose viewers wait for upgrades frees startHeadroomShare of its link beyond them. Its next newcomers
	// would otherwise start low too, while other relays are half empty.
	startHeadroomShare = 0.02
)

// Move is a handoff that the caller of PlanMoves must pass to Session.Move.
type Move struct {
	Session ledger.Session
	Handoff wire.Handoff
}

// demand is a rate that should leave the relay.
type demand struct {
	reason wire.HandoffReason
	rate   float64
	// isForBalance says that the clients could also stay.
	isForBalance bool
	// isUrgent says that this relay alone has lost capacity, so its viewers miss segments until they have left.
	isUrgent bool
}

// getMovedRate returns what entry's departure counts for. A viewer that is rebalanced is upgraded at its target.
func (d *demand) getMovedRate(entry *ledger.Entry) float64 {
	if d.reason == wire.HandoffRebalance {
		return entry.Rate + entry.Deficit
	}
	return entry.Rate
}

func (d *demand) mayMove(now time.Time, entry *ledger.Entry) bool {
	interval := askInterval
	if d.reason == wire.HandoffDrain && !d.isForBalance || d.isUrgent {
		interval = leavingTime
	}
	switch {
	case entry.Session == nil, now.Sub(entry.AskedAt) < interval:
		return false
	case entry.Kind == ledger.KindSeller && entry.HasEncoder():
		return d.reason == wire.HandoffDrain // its bytes would still leave by this link
	case entry.Kind != ledger.KindSeller && d.isForBalance && now.Sub(entry.OpenedAt) < minStayTime:
		return false
	}
	return entry.Session.CanMove(d.reason)
}

// GetOverload returns the rate that must leave at once for the relay to carry the rest.
func (c *Controller) GetOverload() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getOverload()
}

func (c *Controller) getOverload() float64 {
	switch {
	case isAdmissionDisabled:
		return 0
	case c.health.monitor.MustEvacuate():
		return c.ledger.GetTotal(ledger.KindViewer, ledger.KindHLS, ledger.KindSeller).Rate
	case c.ledger.GetFree(ledger.PriorityLastResort) >= 0:
		return 0
	}
	excess := c.ledger.GetExcess()
	if c.loss.isLargeLoss(c.tickedAt) && excess < c.ledger.GetReserved() { // the others' reserves are full too
		return -c.ledger.GetFree(ledger.PriorityLastResort)
	}
	return excess
}

// PlanMoves returns the clients that should move now, as far as other relays have capacity.
func (c *Controller) PlanMoves(now time.Time, isDraining bool) (moves []Move) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaving = slices.DeleteFunc(c.leaving, func(entry *ledger.Entry) bool {
		return !entry.IsOpen() || entry.Kind == ledger.KindPlaylist || now.Sub(entry.AskedAt) >= leavingTime
	})
	plan := func(entries iter.Seq[*ledger.Entry], d *demand) {
		if d.rate > 0 {
			moves = c.appendMoves(moves, now, entries, d)
		}
	}
	overload := demand{reason: wire.HandoffOverload, rate: c.getOverload()}
	overload.isUrgent = c.health.monitor.GetFactor() == 0 && !c.health.monitor.MayExceedFactor()
	isOverloaded := overload.rate > 0
	c.subtractLeaving(&overload, func(*ledger.Entry) bool { return true })
	plan(c.ledger.ListViewers(), &overload)
	plan(c.ledger.ListSellers(), &overload)
	parentExcess := demand{reason: wire.HandoffOverload, rate: c.getParentExcess()}
	c.subtractLeaving(&parentExcess, func(entry *ledger.Entry) bool { return entry.Kind != ledger.KindSeller })
	plan(c.ledger.ListViewers(), &parentExcess)

	var viewers, sellers demand
	switch {
	case isDraining:
		viewers = demand{reason: wire.HandoffDrain, rate: math.Inf(1)}
		sellers = viewers
	case c.accepting && !isOverloaded:
		viewers, sellers = c.getViewerSurplus(), c.getSellerSurplus()
		moves = c.appendHotSellerMoves(moves, now)
	}
	c.subtractLeaving(&viewers, func(entry *ledger.Entry) bool { return entry.Kind != ledger.KindSeller })
	c.subtractLeaving(&sellers, func(entry *ledger.Entry) bool { return entry.Kind == ledger.KindSeller })
	plan(c.ledger.ListSellers(), &sellers)
	plan(c.ledger.ListViewers(), &viewers)
	return moves
}

func (c *Controller) subtractLeaving(d *demand, isIncluded func(*ledger.Entry) bool) {
	for _, entry := range c.leaving {
		if isIncluded(entry) {
			d.rate -= d.getMovedRate(entry)
		}
	}
}

// appendMoves lowers d.rate by the entries for which it finds a target.
func (c *Controller) appendMoves(moves []Move, now time.Time, entries iter.Seq[*ledger.Entry], d *demand) []Move {
	for entry := range entries {
		if !d.mayMove(now, entry) {
			continue
		}
		rate, drawTarget := d.getMovedRate(entry), c.drawViewerTarget
		if entry.Kind == ledger.KindSeller {
			drawTarget = c.drawSellerTarget
		}
		target := drawTarget(d.reason, rate)
		if target == nil {
			break
		}
		moves = append(moves, c.beginMove(now, entry, target, d.reason))
		if d.rate -= rate; d.rate <= 0 {
			break
		}
	}
	return moves
}

func (c *Controller) beginMove(now time.Time, entry *ledger.Entry, target *peer, reason wire.HandoffReason) Move {
	c.ledger.RecordHandoff(now, entry)
	c.leaving = append(c.leaving, entry)
	return Move{entry.Session, wire.Handoff{URL: target.GetResumeURL(), Reason: reason}}
}

// getViewerSurplus returns the viewers that should move if there is capacity elsewhere: to refill the reserve, to be
// upgraded, and to leave the central tier.
func (c *Controller) getViewerSurplus() demand {
	if c.self.Tier == topology.TierCentral {
		// These move into the others' reserves, because nothing else can absorb the failure of another central relay.
		if excess := max(-c.ledger.GetFree(ledger.PriorityDrain), c.getSiteOverload()); excess > 0 {
			rate := min(excess, maxRebalanceShare*c.ledger.GetLinkRate())
			return demand{reason: wire.HandoffDrain, rate: rate, isForBalance: true}
		}
	}
	surplus := demand{reason: wire.HandoffRebalance, isForBalance: true}
	if c.cluster.refill.budget > 0 {
		surplus.rate = c.getReserveUsed() + c.getRestoreShortfall()
	}
	switch viewers := c.ledger.GetViewerTotal(); {
	case c.cluster.rebalance.budget <= 0:
	case c.self.Tier == topology.TierCentral: // its viewers load the link that the whole site shares
		surplus.rate = min(viewers.Rate+viewers.Deficit, c.cluster.rebalance.budget)
	case viewers.Deficit > 0:
		free := min(c.ledger.GetFree(ledger.PriorityUpgrade), c.getFree(ledger.PriorityBalance))
		surplus.rate = max(surplus.rate, viewers.Deficit+startHeadroomShare*c.ledger.GetLinkRate()-free)
	}
	return surplus
}

// getSellerSurplus returns the sellers that should move if there is capacity elsewhere, above all in the central tier.
func (c *Controller) getSellerSurplus() demand {
	surplus := demand{reason: wire.HandoffRebalance, isForBalance: true}
	surplus.rate = c.ledger.GetTotal(ledger.KindSeller).Rate
	if c.self.Tier == topology.TierCentral && !c.health.monitor.HasRelapsed() {
		dutyRate := c.ledger.GetReserved() - c.ledger.GetViewerTotal().Rate
		// Sellers may stay in half of the reserve, so that the last one admitted is not moved.
		keptShare := (c.cluster.ownShares[ledger.PrioritySeller] + c.cluster.ownShares[ledger.PriorityResume]) / 2
		surplus.rate = dutyRate - keptShare*c.ledger.GetLinkRate()
	}
	return surplus
}
