// Package admission decides whom a relay serves, queues, redirects and moves, by the free capacity in its ledger and by
// the directory's hints about the other relays. It is pure: callers pass the time and the cluster's state, and act on
// the returned decisions. Rates are wire bytes per second. Each method of a Controller is atomic.
package admission

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// TickInterval is how often Controller.Tick expects to be called.
const TickInterval = ledger.TickInterval

// Settings are a relay's fixed parameters. The zero value is the default.
type Settings struct {
	// ReserveFactor is the cluster's failover reserve in multiples of its largest relay; 0 for the ledger's default.
	ReserveFactor float64
	// DisableAdmitLow starts every viewer at its requested rendition. It spares viewers a low start, and is off
	// because fewer of them get in during a surge. Only `vokalo plan` sets it, for comparisons; see
	// journal/admission.md.
	DisableAdmitLow bool
	// SiteRate is the declared rate of the link that the site shares, or 0 to estimate it.
	SiteRate float64
}

// Action is the kind of a Decision.
type Action uint8

// Only Admit reserves capacity.
const (
	Admit     Action = iota
	Redirect         // to Decision.URL
	Queue            // refuse with a ticket and a retry hint
	Decline          // refuse without a ticket; the client has other options
	Subscribe        // learn the stream's rates, or with them reserve Rendition upstream; then ask again with IsRepeated
)

// Decision is the answer to a request.
type Decision struct {
	Action        Action
	Entry         *ledger.Entry // with Admit; the caller must pass it to Controller.Release
	Rendition     int           // with Admit or Subscribe of a viewer
	URL           string
	RetryAfter    time.Duration
	EstimatedWait time.Duration
}

// Controller is one relay's admission state.
type Controller struct {
	self     topology.Node
	selfHash uint64
	settings Settings

	mutex  sync.Mutex // guards all fields below; only exported methods lock it
	random *rand.Rand

	ledger    *ledger.Ledger
	cluster   cluster
	site      *sitelink.Share // unlimited outside the site
	health    health
	accepting bool
	sealed    bool // the relay is empty, and admits nothing again
	tickedAt  time.Time
	// unreachableAt is when a native viewer was last closed as unreachable.
	unreachableAt time.Time

	resumeCount       int     // see topology.Report
	uncleanExitCredit float64 // the rate of the unreachable viewers that need no hold

	forecast   forecast
	refill     refill
	loss       lossState
	probes     probeTable
	unanswered unansweredMeter
	tickets    ticketHistory
	starts     startSchedule
	revocable  revocable
	queue      queue
	popularity popularity
	copySupply copySupply
	audiences  audienceEstimator
	leaving    []*ledger.Entry // asked to move within leavingTime

	gatherWeights gatherWeights
	hintedAt      time.Time // of the latest loads from the directory

	upgradeBacklog *topology.UpgradeBacklog // see SetWaitingUpgrades
}

// NewController returns the controller of relay self. It admits nobody until SetAccepting.
func NewController(self topology.Node, settings Settings, seed uint64) *Controller {
	if settings.ReserveFactor == 0 {
		settings.ReserveFactor = ledger.DefaultReserveFactor
	}
	c := &Controller{
		self: self, settings: settings, random: rand.New(rand.NewPCG(seed, 0)), ledger: ledger.New(self),
		selfHash: topology.HashString(self.ID), audiences: audienceEstimator{sessionDuration: initialSessionDuration},
		site:   sitelink.NewShare(sitelink.Config{DeclaredRate: settings.SiteRate, RelayRate: self.EgressRate}),
		probes: probeTable{byPeerID: map[string]*probe{}},
	}
	c.gatherWeights = gatherWeights{}
	c.health.monitor = healthscore.NewMonitor(TickInterval)
	c.health.demotedIDs.Store(&IDSet{})
	return c
}

// SetAccepting opens or closes the relay. A closed relay redirects everyone.
func (c *Controller) SetAccepting(accepting bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	accepting = accepting && !c.sealed
	if accepting && !c.accepting && c.self.Tier != topology.TierCloud {
		// The viewers of its previous process may be in other relays' reserves.
		c.recordRelease(c.self.EgressRate)
	}
	c.accepting = accepting
}

// Seal closes the relay for good if it has no client, and reports whether this call did so.
// Every client has an entry before it attaches, so none can attach afterwards. A viewer whose acknowledgements are
// lost may have been receiving until it was closed, so it counts until its own timeout.
func (c *Controller) Seal() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	mayHaveViewer := !c.unreachableAt.IsZero() && c.tickedAt.Sub(c.unreachableAt) <= timing.ViewerSilenceTimeout
	if c.sealed || c.countClients() > 0 || mayHaveViewer {
		return false
	}
	c.sealed, c.accepting = true, false
	return true
}

// IsSealed reports whether Seal has succeeded.
func (c *Controller) IsSealed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sealed
}

// HasClients reports whether a viewer, a seller or an encoder depends on this relay.
func (c *Controller) HasClients() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.countClients() > 0
}

// countClients leaves out a CDN, which has other relays to pull from.
func (c *Controller) countClients() int {
	return c.ledger.GetTotal(
		ledger.KindViewer, ledger.KindHLS, ledger.KindPlaylist, ledger.KindSeller, ledger.KindEncoder,
	).Count
}

// Tick advances the estimates and the queue.
func (c *Controller) Tick(now time.Time, evidence *ledger.Evidence) ledger.Estimates {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAdmissionDisabled {
		evidence = &ledger.Evidence{}
	}
	estimates := c.ledger.Observe(now, evidence)
	elapsed := now.Sub(c.tickedAt)
	if c.tickedAt.IsZero() {
		elapsed = TickInterval
	} else if elapsed <= 0 {
		return estimates
	}
	c.tickedAt = now
	c.observeHealth(now)
	c.queue.advance(now, elapsed)
	c.popularity.decay(elapsed, demandHorizon)
	c.audiences.arrivals.decay(elapsed, c.audiences.sessionDuration)
	c.refreshStaleLoads(now)
	c.refill.advance()
	c.advanceLoss(now)
	c.starts.advance(now, c.getSpareRate())
	c.tickets.advance(now)
	c.advanceForecast(elapsed)
	c.renewHolds()
	c.setMinimumWaits()
	return estimates
}

// FillReport sets the fields of report that admission owns.
func (c *Controller) FillReport(report *topology.Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.reportHealth(report)
	viewers := c.ledger.GetViewerTotal()
	report.Sealed = c.sealed
	report.IsInactive = !c.accepting
	report.Limit = c.getReportedLimit()
	if c.cluster.maxLoad > 0 {
		report.Limit = min(report.Limit, c.ledger.GetReserved()-viewers.Rate+c.cluster.maxLoad)
	}
	c.fillSiteReport(report)
	report.ViewerRate = viewers.Rate
	report.GatewayRate = c.ledger.GetTotal(ledger.KindSeller, ledger.KindEncoder).Rate
	report.ParentRate = c.ledger.GetTotal(ledger.KindSubscriptions).Rate
	report.Deficit = max(viewers.Deficit, 0)
	report.Viewers = c.ledger.GetTotal(ledger.KindViewer, ledger.KindHLS).Count
	report.LoweredViewers = viewers.LoweredCount
	report.ResumeCount = c.resumeCount
	report.Broadcasters = c.ledger.GetTotal(ledger.KindSeller).Count
	report.Encoders = c.ledger.GetTotal(ledger.KindEncoder).Count
	report.QueuedRate, report.UnansweredRate = c.queue.total.rate, c.getUnansweredRate()
	report.Waits, report.TurnoverRate = c.queue.computeWaits(), int64(c.forecast.turnoverRate)
	report.QueuedViewers, report.QueuedBroadcasters = c.queue.total.viewerCount, c.queue.total.broadcasterCount
	if !c.cluster.upgradedBefore.IsZero() {
		report.UpgradedBefore = c.cluster.upgradedBefore.UnixMilli()
	}
	report.UpgradeBacklog = c.upgradeBacklog
	if !c.accepting {
		return
	}
	report.UpgradeFree = c.getUpgradeFree()
	report.Free = c.getAdvertisedCapacity()
	report.ReserveUsed = c.getReserveUsed()
	report.DomainReserve = c.ledger.SumHolds(ledger.HoldDomainReserve)
	report.DisplacedRate = c.queue.total.displacedRate + c.getRestoreShortfall()
	if !c.health.monitor.IsSteady(c.tickedAt) { // the remaining fields draw moves
		return
	}
	report.ReserveFree = max(c.getFree(ledger.PriorityResume), 0)
	report.Refill = max(c.getFree(ledger.PriorityBalance)-viewers.LoweredRate, 0)
	report.Spare = min(max(c.getFree(ledger.PriorityUpgrade)-viewers.Deficit, 0), report.Free)
	if c.ledger.GetRedirectRate() >= minTransferCount {
		report.ServedWait = c.findServedWait()
	}
}

// CountViewers returns the number of viewers of each stream that has any.
func (c *Controller) CountViewers() map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.CountViewers()
}
