// Package admission decides whom a relay serves. It is pure: callers pass the
// time and the cluster's state, and act on the returned decisions. Rates are
// wire bytes per second. A Controller is safe for concurrent use: each method is atomic.
package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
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
	Subscribe        // learn the stream's costs from upstream, then ask again with IsRepeated set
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
	Cost           float64 // of the rendition being sent
	RequestedCost  float64 // of the requested rendition; never below Cost
	ExtraWriteRate float64 // writes or requests per second beyond one, which cost CPU
}

// Reprice returns r for a viewer that is sent rendition and has requested another, both indexes into costs.
func (r Reservation) Reprice(costs []float64, rendition, requested int) Reservation {
	r.Cost, r.RequestedCost = costs[rendition], costs[max(rendition, requested)]
	return r
}

// Controller is one relay's admission state.
type Controller struct {
	self     topology.Node
	settings Settings

	mutex  sync.Mutex // guards all fields below; only exported methods lock it
	random *rand.Rand

	cluster cluster
	limits  limits
	// linkRate is the configured egress rate, or less while the link is found to be slower.
	linkRate  float64
	accepting bool
	sealed    bool // the relay is empty, and admits nothing again

	viewerRate, gatewayRate, parentRate, deficit float64
	viewerCount, broadcasterCount, encoderCount  int
	meanCost                                     float64 // of recently requested renditions; 0 until one is known

	extraWriteRate    float64 // summed over the viewers
	subscriptionCount int
	resources         *resource.Model
	requestCount      int // since the latest ObserveResources
	observedAt        time.Time

	refill     refill
	intake     intakeMeter
	unanswered unansweredMeter
	tickets    ticketLedger
	queue      queue
	popularity popularity
	joinTokens float64 // bytes of first segments that may be sent now

	tickedAt                        time.Time
	lastDemand, lastDutyRate        float64
	spilled, released               float64 // since tickedAt
	growth, dutyGrowth, releaseRate float64 // smoothed, per second
}

// NewController returns the controller of relay self. It admits nobody until SetAccepting.
func NewController(self topology.Node, settings Settings, seed uint64) *Controller {
	if settings.ReserveFactor == 0 {
		settings.ReserveFactor = DefaultReserveFactor
	}
	c := &Controller{self: self, settings: settings, random: rand.New(rand.NewPCG(seed, 0)), popularity: popularity{counts: map[uint64]float64{}}}
	c.resources = resource.NewModel(initialCosts[:], TickInterval)
	c.setLinkRate(self.EgressRate)
	c.joinTokens = joinBurst.Seconds() * c.linkRate
	return c
}

// SetAccepting opens or closes the relay. A closed relay redirects everyone.
func (c *Controller) SetAccepting(accepting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if accepting && !c.accepting && !c.sealed && c.self.Tier != topology.TierCloud {
		c.refill.recordRelease(c.linkRate) // the viewers of its previous process may be in other relays' reserves
	}
	c.accepting = accepting && !c.sealed
}

// Seal closes the relay for good if it has no client, and reports whether this call did so.
// Every client reserves before it attaches, so none can attach afterwards.
func (c *Controller) Seal() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sealed || c.countClients()+c.encoderCount > 0 {
		return false
	}
	c.sealed, c.accepting = true, false
	return true
}

// HasClients reports whether a viewer, a broadcaster or an encoder is attached.
func (c *Controller) HasClients() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countClients()+c.encoderCount > 0
}

// SetLinkRate sets the rate that the link really carries.
func (c *Controller) SetLinkRate(rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setLinkRate(rate)
}

func (c *Controller) setLinkRate(rate float64) {
	c.linkRate = rate
	c.limits = c.cluster.shares.getLimits(c.self.Tier, rate)
}

// SuspendJoins admits no newcomer until the next Tick, so that a late fan-out can catch up.
func (c *Controller) SuspendJoins() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.joinTokens = min(c.joinTokens, 0)
}

// SetParentRate sets the rate promised to subscribing relays.
func (c *Controller) SetParentRate(rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parentRate = rate
}

// GetReserved returns the rate reserved for all duties.
func (c *Controller) GetReserved() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getReserved()
}

func (c *Controller) getReserved() float64 {
	return c.viewerRate + c.gatewayRate + c.parentRate
}

// CountClients returns the number of viewers and broadcasters that hold a reservation.
func (c *Controller) CountClients() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countClients()
}

func (c *Controller) countClients() int {
	return c.viewerCount + c.broadcasterCount
}

// getJoinCapacity returns the rate open to new viewers.
func (c *Controller) getJoinCapacity() float64 { return c.getRefillCapacity() - c.getRefillHold() }

// getRefillCapacity returns the rate open to viewers that leave another relay's reserve.
func (c *Controller) getRefillCapacity() float64 {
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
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
	c.refill.advance()
	c.tickets.advance(now)

	demand := c.viewerRate + c.deficit + c.queue.total.rate
	c.growth += getSmoothingWeight(elapsed, growthSmoothing) * ((demand-c.lastDemand+c.spilled)/seconds - c.growth)
	c.releaseRate += getSmoothingWeight(elapsed, releaseSmoothing) * (c.released/seconds - c.releaseRate)
	dutyRate := c.gatewayRate + c.parentRate
	c.dutyGrowth += getSmoothingWeight(elapsed, dutySmoothing) * ((dutyRate-c.lastDutyRate)/seconds - c.dutyGrowth)
	c.lastDemand, c.lastDutyRate, c.spilled, c.released = demand, dutyRate, 0, 0

	// A first segment is, on average, half a segment more than the steady rate.
	spare := max(c.linkRate*PaceShare-c.getReserved(), 0)
	c.joinTokens = min(c.joinTokens+2*spare*seconds, joinBurst.Seconds()*c.linkRate)
	c.queue.setMinimumWait(max(c.getJoinCapacity(), 0) + c.releaseRate + c.cluster.spillRate)
}

func getSmoothingWeight(elapsed, timeConstant time.Duration) float64 {
	return 1 - math.Exp(-elapsed.Seconds()/timeConstant.Seconds())
}

// GetUpgradeCapacity returns the rate that upgrades may take now: what is left
// after the queue and after the newcomers expected within surgeHorizon.
func (c *Controller) GetUpgradeCapacity() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getUpgradeCapacity()
}

func (c *Controller) getUpgradeCapacity() float64 {
	expected := max(c.growth, 0)*surgeHorizon.Seconds() + max(c.queue.total.rate, c.cluster.queuedRatePerRelay)
	return c.getJoinCapacity() - c.limits.upgradeMargin - max(expected-c.cluster.cloudFreePerRelay, 0)
}

// UpgradeViewer raises a reservation to its requested cost, and reports whether the upgrade capacity allowed that.
func (c *Controller) UpgradeViewer(current Reservation) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current.RequestedCost-current.Cost > c.getUpgradeCapacity() {
		return false
	}
	next := current
	next.Cost = current.RequestedCost
	c.changeReservation(current, next)
	return true
}

// ChangeReservation replaces a viewer's reservation, for an upgrade or a new broadcast.
func (c *Controller) ChangeReservation(previous, next Reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeReservation(previous, next)
}

func (c *Controller) changeReservation(previous, next Reservation) {
	c.viewerRate += next.Cost - previous.Cost
	c.extraWriteRate += next.ExtraWriteRate - previous.ExtraWriteRate
	c.deficit += (next.RequestedCost - next.Cost) - (previous.RequestedCost - previous.Cost)
}

// RepriceViewer moves a running viewer to a new broadcast's costs, at the highest rendition from lowest to highest for
// which current, plus the free capacity, is enough. If there is none, fits is false and the viewer still holds current.
// The rest of the reserve stays free, because the other streams need it for failover.
func (c *Controller) RepriceViewer(current Reservation, costs []float64, lowest, highest, requested int) (rendition int, fits bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for rendition = highest; rendition >= lowest; rendition-- {
		limit := c.limits.drain
		if rendition == lowest {
			limit = c.limits.displaced
		}
		if costs[rendition]-current.Cost <= max(limit-c.getReserved(), 0) || isAdmissionDisabled {
			c.changeReservation(current, current.Reprice(costs, rendition, requested))
			return rendition, true
		}
	}
	return 0, false
}

// ReleaseViewer frees an admitted viewer's reservation.
func (c *Controller) ReleaseViewer(reservation Reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeReservation(reservation, Reservation{})
	c.released += reservation.Cost
	c.refill.recordRelease(reservation.Cost)
	if c.viewerCount--; c.viewerCount == 0 {
		c.viewerRate, c.deficit, c.extraWriteRate = 0, 0, 0 // discard rounding errors
	}
}

// FillReport sets the fields of report that admission owns.
func (c *Controller) FillReport(report *topology.Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report.Sealed, report.Encoders = c.sealed, c.encoderCount
	report.Limit = max(c.getReserved()+c.getFreeCapacity(c.limits.viewer), 0)
	report.ViewerRate, report.GatewayRate, report.ParentRate = c.viewerRate, c.gatewayRate, c.parentRate
	report.Deficit = max(c.deficit, 0)
	report.Viewers, report.Broadcasters = c.viewerCount, c.broadcasterCount
	report.QueuedRate, report.UnansweredRate = c.queue.total.rate, c.getUnansweredRate()
	report.QueuedViewers, report.QueuedBroadcasters = c.queue.total.viewerCount, c.queue.total.broadcasterCount
	if c.accepting {
		report.Free, report.ReserveFree = c.getAdvertisedCapacity(), max(c.getFreeCapacity(c.limits.resume), 0)
		report.Refill, report.ReserveUsed = max(c.getRefillCapacity(), 0), c.getReserveUsed()
		report.Spare = min(max(c.getUpgradeCapacity()-c.deficit, 0), report.Free)
	}
}
