package admission

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// rateSmoothing is the time constant of every measured rate of requests and departures.
	rateSmoothing = 2 * time.Second
	// demandHorizon is how long past demand counts.
	demandHorizon = 10 * time.Second
	// surgeHorizon is how long demand that grows is expected to go on growing. It covers a whole surge of 15 s, the
	// uneven growth of the relays, and the failure of one at the peak.
	surgeHorizon = 22 * time.Second
	// A surge has ended once demand has not grown for surgeEndTicks.
	surgeEndTicks = int(3 * time.Second / TickInterval)
	// Demand grows if it has risen by growthDeviations standard deviations in surgeEndTicks, or by burstDeviations in
	// any shorter time.
	growthDeviations = 2
	burstDeviations  = 2.5
	// newcomerWeight is that of the latest newcomer in getStartShare.
	newcomerWeight = 1.0 / 32
	// Subscriptions that end are expected back for parentHoldTicks: what a failure frees is not free.
	parentHoldTicks = int(demandHorizon / TickInterval)
)

// forecast is the load that the relay expects, besides its entries.
type forecast struct {
	lastDemand        float64
	spilled, released float64                // since the latest tick
	releaseRate       float64                // smoothed, per second
	recentGrowths     [surgeEndTicks]float64 // of demand in the latest ticks, newest first
	// lowestRate and requestedRate are decaying sums over the recent newcomers; see getStartShare.
	lowestRate, requestedRate float64
	// passed is the part of released that has gone to viewers that pass the queue, and turnoverRate the smoothed rest.
	passed, turnoverRate float64

	parentRates   [parentHoldTicks]float64 // at the latest ticks
	position      int
	maxParentRate float64
}

func (c *Controller) advanceForecast(elapsed time.Duration) {
	f, demand := &c.forecast, c.getDemand()
	copy(f.recentGrowths[1:], f.recentGrowths[:])
	f.recentGrowths[0] = demand - f.lastDemand + f.spilled
	f.releaseRate += ledger.GetSmoothingWeight(elapsed, rateSmoothing) * (f.released/elapsed.Seconds() - f.releaseRate)
	turnover := 0.0
	if c.health.monitor.IsSteady(c.tickedAt) { // or the viewers have only left for other relays
		turnover = f.released - f.passed
	}
	f.turnoverRate += ledger.GetSmoothingWeight(elapsed, rateSmoothing) * (turnover/elapsed.Seconds() - f.turnoverRate)
	c.queue.turnover.observe(elapsed, &c.cluster.queue, c.ledger.GetTypicalRate())
	f.lastDemand = demand
	f.spilled, f.released, f.passed = 0, 0, 0

	f.position = (f.position + 1) % parentHoldTicks
	f.parentRates[f.position] = c.ledger.GetTotal(ledger.KindSubscriptions).Rate
	f.maxParentRate = 0
	for _, rate := range f.parentRates {
		f.maxParentRate = max(f.maxParentRate, rate)
	}
}

func (c *Controller) getDemand() float64 {
	viewers := c.ledger.GetViewerTotal()
	return viewers.Rate + viewers.Deficit + c.queue.total.rate
}

// recordLowestRate counts a first attempt into getStartShare.
func (c *Controller) recordLowestRate(n *newcomer) {
	if n.Rates == nil || n.Waited > 0 {
		return
	}
	f, lowestRate := &c.forecast, n.requestedRate
	if n.AcceptLower && !c.settings.DisableAdmitLow {
		lowestRate = n.Rates[0]
	}
	f.lowestRate = (1-newcomerWeight)*f.lowestRate + lowestRate
	f.requestedRate = (1-newcomerWeight)*f.requestedRate + n.requestedRate
}

// getStartShare returns the share of their requested rates that the recent newcomers need at the lowest renditions that
// they accept.
func (c *Controller) getStartShare() float64 {
	if c.forecast.lowestRate <= 0 {
		return 1
	}
	return c.forecast.lowestRate / c.forecast.requestedRate
}

// getGrowth returns the growth of demand per second, or 0 if chance explains it. A short window counts only with what
// exceeds chance, and shows a surge at its first tick.
func (c *Controller) getGrowth() (growth float64) {
	f, added := &c.forecast, 0.0
	for index, amount := range f.recentGrowths {
		added += amount
		seconds := float64(index+1) * TickInterval.Seconds()
		deviation := c.getDeviation(added, seconds)
		growth = max(growth, (added-burstDeviations*deviation)/seconds)
		if index+1 == surgeEndTicks && added > growthDeviations*deviation {
			growth = max(growth, added/seconds)
		}
	}
	return growth
}

// getDeviation returns the standard deviation of the demand that is added in seconds by chance.
func (c *Controller) getDeviation(added, seconds float64) float64 {
	turnover := max(added, 0) + 2*c.forecast.releaseRate*seconds // arrivals and departures
	return math.Sqrt(turnover * c.ledger.GetTypicalRate())
}

// isFillingWithinTick reports whether the arrivals since the latest tick exceed the known growth by more than chance,
// and that excess again would take the capacity for upgrades. The hold for that surge would come too late.
func (c *Controller) isFillingWithinTick() bool {
	added := c.getDemand() - c.forecast.lastDemand
	excess := added - c.getGrowth()*TickInterval.Seconds()
	isBeyondChance := excess > growthDeviations*c.getDeviation(added, TickInterval.Seconds())
	return isBeyondChance && excess > c.getFree(ledger.PriorityUpgrade)
}

// getExpectedSurge returns the rate that the rest of a surge would need, at the lowest renditions that it accepts.
func (c *Controller) getExpectedSurge() float64 {
	return c.getGrowth() * c.getStartShare() * surgeHorizon.Seconds()
}
