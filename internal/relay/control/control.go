// Package control decides, for one relay, what follows from the directory's updates and from each tick's observations:
// pacing, upgrades, handoffs, the drain and the seal. It has no goroutine, timer or clock, and acts through Duties.
package control

import (
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Duties are the parts of the relay that a Core observes and directs.
type Duties struct {
	Edge interface { // edge.Core
		UpgradeViewers()
		RefreshSessions()
		DisplaceViewers(rate float64)
	}
	HLS interface { // hls.Server
		Tick(isDraining bool)
	}
	Gateway interface { // forwarding.Gateway
		GetCounts(now time.Time) forwarding.Counts
		JudgeInput(now time.Time) (isLate bool)
	}
	Parent interface { // live.Server
		FenceView(*topology.View)
		ShedIncreases(getExcess func(live.Load) float64)
		GetLoad() live.Load
		GetRatesByStream() map[string]float64
		IsLateAtMostPeers() bool
		EndLeastWatched(excessRate, maxAudience float64) (endedCount int)
		GetOutsideRates() map[string]float64
		GetOutsideSentSize() float64
		AreMostPeersAfterCut() bool
		AreMostPeersUnsteady() bool
		MeasureQueues() (shares []float64, lateRate float64)
		PrioritizeMostWatched()
		PaceLinks(now time.Time)
		CountSubscribers() (heardCount, silentCount int)
	}
	Upstream interface { // upstream.Manager
		SetView(*topology.View)
		Observe(upstream.Observations)
		IsIsolated() bool
		AreLinksClear() bool
		DeclinesMoves() bool
		ListUnhealthySources() []string
		SetDemotedIDs(map[string]bool)
	}
	// Table is where a draining relay follows the streams of timed-out broadcasters.
	Table *live.Table
	// ReportNow asks for a heartbeat ahead of its interval.
	ReportNow func()
}

// Options configures a Core.
type Options struct {
	Self      topology.Node
	Admission *admission.Controller
	Limiter   *budget.Limiter
	// ViewerLimiter is the child of Limiter that paces the viewers. Only a central relay needs it.
	ViewerLimiter *budget.Limiter
	Clock         *auth.TicketClock
	Logger        *slog.Logger
}

// Core is one relay's control state. ApplyDirectory and Tick must be called from one goroutine; the rest is safe from
// any.
type Core struct {
	Options
	// Duties must be set before the first ApplyDirectory, Tick or GetReport. The duties themselves need the Core first.
	Duties

	view  *topology.View
	loads *topology.Loads
	state topology.NodeState

	linkRate    float64
	timedOut    timedOutBroadcasters
	lateViewers lateViewerMeter

	tickCount     int
	overloadedAt  time.Time
	faultAt       time.Time
	worstDelay    time.Duration
	deliveryDelay atomic.Int64 // worstDelay of the last complete period
	isOverloaded  bool
}

// NewCore returns the core of a relay that starts at now.
func NewCore(now time.Time, options Options) *Core {
	options.Clock.Start(now)
	return &Core{Options: options, linkRate: options.Self.EgressRate}
}

// ApplyDirectory acts on the agent's current state. Either of view and loads may be nil, or unchanged since the last
// call.
func (c *Core) ApplyDirectory(now time.Time, view *topology.View, loads *topology.Loads, isActivated bool) {
	if view == nil {
		return
	}
	if view != c.view {
		c.Parent.FenceView(view)
		c.Upstream.SetView(view)
		c.Admission.SetView(view)
	}
	if loads != nil && (loads != c.loads || view != c.view && now.Sub(loads.ReceivedAt) < time.Second) {
		c.Admission.SetLoads(loads)
	}
	if loads != c.loads && loads != nil && !loads.ClusterTime.IsZero() {
		c.Clock.Synchronize(loads.ReceivedAt, loads.ClusterTime)
	}
	if state := GetOwnState(view, &c.Self, isActivated); state != c.state {
		c.Logger.Info("relay state changed", "state", state)
		c.state = state
	}
	// This comes last, so that the first newcomer meets the cluster's reserve in use.
	c.Admission.SetAccepting(c.state == topology.StateActive)
	c.view, c.loads = view, loads
}

// GetOwnState returns the state to act in, or "" to admit nobody yet. A cloud
// relay waits for a committed activation, since it may already count as removable.
// An owned one that restarts while the directory is down goes by its cached view.
func GetOwnState(view *topology.View, self *topology.Node, isActivated bool) topology.NodeState {
	entry := view.Nodes[self.ID]
	if entry == nil || !isActivated && (self.Tier == topology.TierCloud || entry.State != topology.StateActive) {
		return ""
	}
	return entry.State
}

// AdmitSubscription is live.ServerOptions.Admit.
func (c *Core) AdmitSubscription(request wire.Subscribe, load live.Load) bool {
	c.Admission.SetSubscriptions(load.Subscriptions, load.LeasedRate)
	return request.Slot != "" && c.Admission.AdmitSubscription(load.StreamRate, request.MayUseReserve)
}

// GetReport returns the relay's heartbeat.
func (c *Core) GetReport(now time.Time, includeStreams bool) topology.Report {
	counts := c.Gateway.GetCounts(now)
	clusterTime, isSynchronized := c.Clock.Read(now)
	report := topology.Report{
		Subscriptions: c.Parent.GetLoad().Subscriptions, AckBacklog: counts.AckBacklog,
		DeliveryDelay: time.Duration(c.deliveryDelay.Load()), Late: c.lateViewers.report.Load(),
		ClusterTime: clusterTime.UnixMilli(), IsClockSynchronized: isSynchronized,
	}
	c.Admission.FillReport(&report)
	report.QueuedBroadcasters += counts.QueuedByOrigins
	// Capacity that would be refused must draw no viewer.
	if c.Upstream.DeclinesMoves() {
		report.Spare, report.Refill = 0, 0
	}
	if c.Upstream.IsIsolated() {
		report.Free, report.ReserveFree, report.Spare, report.Refill = 0, 0, 0, 0
	}
	if includeStreams {
		parentRates, viewerCounts := c.Parent.GetRatesByStream(), c.Admission.CountViewers()
		for stream := range parentRates {
			viewerCounts[stream] += 0
		}
		hasEncoder := c.Admission.GetEncoderStreams()
		for stream := range hasEncoder {
			viewerCounts[stream] += 0
		}
		for _, stream := range slices.Sorted(maps.Keys(viewerCounts)) {
			report.Streams = append(report.Streams, topology.StreamReport{
				Stream: stream, Viewers: viewerCounts[stream], ParentRate: parentRates[stream], HasEncoder: hasEncoder[stream],
			})
		}
	}
	return report
}
