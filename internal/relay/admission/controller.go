// Package admission decides whom a relay serves. It is pure: callers pass the
// time and the cluster's state, and act on the returned decisions. Rates are
// wire bytes per second. A Controller is not safe for concurrent use.
package admission

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// TickInterval is how often Controller.Tick expects to be called.
const TickInterval = 250 * time.Millisecond

const (
	// surgeHorizon is how far ahead growth in demand is kept free of upgrades.
	surgeHorizon = 10 * time.Second
	// dutyHorizon is how far ahead a central relay keeps growth of its gateway and parent duties free of viewers.
	dutyHorizon      = 40 * time.Second
	dutySmoothing    = 8 * time.Second
	growthSmoothing  = 1500 * time.Millisecond
	releaseSmoothing = 3 * time.Second
	// joinBurst is the link time that newcomers' first segments may occupy at once.
	joinBurst = 600 * time.Millisecond
)

// Settings are a relay's fixed parameters. The zero value is the default.
type Settings struct {
	// MaxConnections bounds viewers plus broadcasters; 0 for no bound.
	MaxConnections int
	// ReserveFactor is the cluster's failover reserve in multiples of its largest relay; 0 for DefaultReserveFactor.
	ReserveFactor float64
	// DisableAdmitLow starts every viewer at its requested rendition. It spares viewers a low start, and is off
	// because fewer of them get in during a surge. Only `vokalo plan` sets it, for comparisons; see journal/admission.md.
	DisableAdmitLow bool
}

// Action is the kind of a Decision.
type Action uint8

// Only Admit reserves capacity.
const (
	Admit     Action = iota
	Redirect         // to Decision.URL
	Queue            // refuse with a ticket and a retry hint
	Decline          // refuse without a ticket; the client has other options
	Subscribe        // learn the stream's costs from upstream, then ask again with Screened set
)

// Decision is the answer to a request.
type Decision struct {
	Action        Action
	Rendition     int // Admit of a viewer
	URL           string
	RetryAfter    time.Duration
	EstimatedWait time.Duration
}

// Reservation is what one viewer holds.
type Reservation struct {
	Cost          float64 // of the rendition being sent
	RequestedCost float64 // of the requested rendition; never below Cost
}

// Controller is one relay's admission state.
type Controller struct {
	self     topology.Node
	settings Settings
	random   *rand.Rand

	cluster cluster
	limits  limits
	// linkRate is the configured egress rate, or less while the link is found to be slower.
	linkRate  float64
	accepting bool

	viewerRate, gatewayRate, parentRate, deficit float64
	viewerCount, broadcasterCount                int
	meanCost                                     float64 // of recently requested renditions; 0 until one is known

	queue      queue
	popularity popularity
	joinTokens float64 // bytes of first segments that may be sent now

	tickedAt                         time.Time
	lastDemand, lastDutyRate         float64
	spilled, released                float64 // since tickedAt
	growth, dutyGrowth, releaseSpeed float64 // smoothed, per second
}

// NewController returns the controller of relay self. It admits nobody until SetAccepting.
func NewController(self topology.Node, settings Settings, seed uint64) *Controller {
	if settings.ReserveFactor == 0 {
		settings.ReserveFactor = DefaultReserveFactor
	}
	c := &Controller{self: self, settings: settings, random: rand.New(rand.NewPCG(seed, 0)), popularity: popularity{counts: map[uint64]float64{}}}
	c.SetLinkRate(self.EgressRate)
	c.joinTokens = joinBurst.Seconds() * c.linkRate
	return c
}

// SetAccepting opens or closes the relay. A closed relay redirects everyone.
func (c *Controller) SetAccepting(accepting bool) { c.accepting = accepting }

// IsAccepting reports whether the relay is open.
func (c *Controller) IsAccepting() bool { return c.accepting }

// SetLinkRate sets the rate that the link really carries.
func (c *Controller) SetLinkRate(rate float64) {
	c.linkRate = rate
	c.limits = c.cluster.shares.getLimits(c.self.Tier, rate)
}

// SuspendJoins admits no newcomer until the next Tick, so that a late fan-out can catch up.
func (c *Controller) SuspendJoins() { c.joinTokens = min(c.joinTokens, 0) }

// SetParentRate sets the rate promised to subscribing relays.
func (c *Controller) SetParentRate(rate float64) { c.parentRate = rate }

// GetReserved returns the rate reserved for all duties.
func (c *Controller) GetReserved() float64 { return c.viewerRate + c.gatewayRate + c.parentRate }

// CountClients returns the number of viewers and broadcasters that hold a reservation.
func (c *Controller) CountClients() int { return c.viewerCount + c.broadcasterCount }

// getFreeCapacity returns the rate left below limit, or less if connections are scarcer than bandwidth.
func (c *Controller) getFreeCapacity(limit float64) float64 {
	capacity := limit - c.GetReserved()
	if c.settings.MaxConnections > 0 && c.limits.resume > 0 {
		connections := float64(c.settings.MaxConnections)*min(limit/c.limits.resume, 1) - float64(c.CountClients())
		if connections < 1 || c.meanCost > 0 {
			capacity = min(capacity, max(math.Floor(connections), 0)*c.meanCost)
		}
	}
	return capacity
}

// getJoinCapacity returns the rate open to new viewers.
func (c *Controller) getJoinCapacity() float64 {
	capacity := c.getFreeCapacity(c.limits.viewer)
	if c.self.Tier == topology.TierCentral && c.cluster.largestRate > 0 {
		// Viewers get only what the other duties will not grow into, and the
		// reserve is sized for the viewers of the largest edge or cloud relay.
		capacity = min(capacity-max(c.dutyGrowth, 0)*dutyHorizon.Seconds(), c.cluster.largestRate*fillShare-c.viewerRate)
	}
	return capacity
}

// Tick advances the estimates and the queue.
func (c *Controller) Tick(now time.Time) {
	elapsed := now.Sub(c.tickedAt)
	if c.tickedAt.IsZero() {
		elapsed = TickInterval
	} else if elapsed <= 0 {
		return
	}
	c.tickedAt = now
	seconds := elapsed.Seconds()
	c.queue.advance(now, elapsed)
	c.popularity.decay(elapsed)
	c.refreshStaleLoads(now)

	demand := c.viewerRate + c.deficit + c.queue.total.rate
	c.growth += getSmoothingWeight(elapsed, growthSmoothing) * ((demand-c.lastDemand+c.spilled)/seconds - c.growth)
	c.releaseSpeed += getSmoothingWeight(elapsed, releaseSmoothing) * (c.released/seconds - c.releaseSpeed)
	dutyRate := c.gatewayRate + c.parentRate
	c.dutyGrowth += getSmoothingWeight(elapsed, dutySmoothing) * ((dutyRate-c.lastDutyRate)/seconds - c.dutyGrowth)
	c.lastDemand, c.lastDutyRate, c.spilled, c.released = demand, dutyRate, 0, 0

	// A first segment is, on average, half a segment more than the steady rate.
	spare := max(c.linkRate*PaceShare-c.GetReserved(), 0)
	c.joinTokens = min(c.joinTokens+2*spare*seconds, joinBurst.Seconds()*c.linkRate)
	c.queue.setMinimumWait(max(c.getJoinCapacity(), 0) + c.releaseSpeed + c.cluster.spillSpeed)
}

func getSmoothingWeight(elapsed, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}

// GetUpgradeCapacity returns the rate that upgrades may take now: what is left
// after the queue and after the newcomers expected within surgeHorizon.
func (c *Controller) GetUpgradeCapacity() float64 {
	expected := max(c.growth, 0)*surgeHorizon.Seconds() + max(c.queue.total.rate, c.cluster.queuedRatePerRelay)
	return c.getJoinCapacity() - c.limits.upgradeMargin - max(expected-c.cluster.cloudFreePerRelay, 0)
}

// ChangeReservation replaces a viewer's reservation, for an upgrade or a new broadcast.
func (c *Controller) ChangeReservation(previous, next Reservation) {
	c.viewerRate += next.Cost - previous.Cost
	c.deficit += (next.RequestedCost - next.Cost) - (previous.RequestedCost - previous.Cost)
}

// FitRendition returns what a running viewer gets when a new broadcast changes the costs: the highest rendition from
// lowest to highest for which its reservation, plus capacity on the link, is enough. fits is false if there is none.
// The rest of the reserve stays free, because the other streams need it for failover.
func (c *Controller) FitRendition(current Reservation, costs []float64, lowest, highest int) (rendition int, fits bool) {
	for rendition = highest; rendition >= lowest; rendition-- {
		limit := c.limits.drain
		if rendition == lowest {
			limit = c.limits.displaced
		}
		if costs[rendition]-current.Cost <= max(limit-c.GetReserved(), 0) || isAdmissionDisabled {
			return rendition, true
		}
	}
	return 0, false
}

// ReleaseViewer frees an admitted viewer's reservation.
func (c *Controller) ReleaseViewer(reservation Reservation) {
	c.ChangeReservation(reservation, Reservation{})
	c.released += reservation.Cost
	if c.viewerCount--; c.viewerCount == 0 {
		c.viewerRate, c.deficit = 0, 0 // discard rounding errors
	}
}

// FillReport sets the fields of report that admission owns.
func (c *Controller) FillReport(report *topology.Report) {
	report.Limit = c.limits.viewer
	report.ViewerRate, report.GatewayRate, report.ParentRate = c.viewerRate, c.gatewayRate, c.parentRate
	report.Deficit = max(c.deficit, 0)
	report.Viewers, report.Broadcasters = c.viewerCount, c.broadcasterCount
	report.QueuedRate = c.queue.total.rate
	report.QueuedViewers, report.QueuedBroadcasters = c.queue.total.viewerCount, c.queue.total.broadcasterCount
	if c.accepting {
		report.Free, report.ReserveFree = max(c.getJoinCapacity(), 0), max(c.getFreeCapacity(c.limits.resume), 0)
		report.Spare = min(max(c.GetUpgradeCapacity()-c.deficit, 0), report.Free)
	}
}
