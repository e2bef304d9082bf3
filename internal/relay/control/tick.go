package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Work that is due only every so many ticks.
const (
	refreshTicks = 4
	delayTicks   = 8
)

const (
	// While the link is thought to be slower than configured, pacing allows for
	// catching up, and for refusals and handshakes, which do not shrink with it.
	pacingHeadroom = 1.1
	controlShare   = 0.08

	// maxTickDelay beyond admission.TickInterval means that the whole process is behind schedule.
	maxTickDelay = 400 * time.Millisecond

	// overloadHoldTime spaces the log records and early reports of a relay that is at the limit.
	overloadHoldTime = 2 * time.Second

	// drainShare of the link may be in the middle of a handoff at once. Each moved
	// client needs a handshake and perhaps an upstream subscription elsewhere.
	drainShare = 0.1
)

// Observations are the measurements of one tick.
type Observations struct {
	Delivery    admission.Delivery // of native and HLS viewers
	Delay       time.Duration      // worst, from the end of capture to a write
	Connections admission.ConnectionCounts
	Resources   resource.Sample // the zero value for a relay that only its link limits
}

// Tick must be called every admission.TickInterval. It returns the state of the relay's resources.
func (c *Core) Tick(now time.Time, observed *Observations) admission.ResourceState {
	c.tickCount++
	isDraining := c.state == topology.StateDraining
	c.HLS.Tick(isDraining)
	c.timedOut.update(now, c.Table, isDraining)
	c.worstDelay = max(c.worstDelay, observed.Delay)
	if c.tickCount%delayTicks == 0 {
		c.deliveryDelay.Store(int64(c.worstDelay))
		c.worstDelay = 0
	}
	c.observeUpstream(now)
	c.Parent.ShedIncreases(c.getIncreaseExcess)
	resources := c.updateCapacity(now, observed)
	c.Admission.ObserveConnections(now, observed.Connections)
	c.Admission.Tick(now)
	c.Admission.SetSilentPeers(c.Upstream.ListUnhealthySources())
	isWriteLate := observed.Delivery.WriteLag > admission.MaxWriteLag
	if isWriteLate {
		c.Admission.SuspendJoins()
	}

	var report topology.Report
	c.Admission.FillReport(&report)
	overload := c.Admission.GetOverload()
	if overload > 0 {
		c.handOffBroadcasters(now, wire.HandoffOverload, c.HLS.Evict(c.Edge.HandOff(wire.HandoffOverload, overload)))
	}
	if overload > 0 {
		c.overloadedAt = now
	}
	if isOverloaded := now.Sub(c.overloadedAt) < overloadHoldTime; isOverloaded != c.isOverloaded {
		c.isOverloaded = isOverloaded
		c.Logger.Warn("overload changed", "excess_mbps", overload*8/1e6, "cores", resources.Cores, "cpu_usage", resources.Usage.CPU, "write_lag", observed.Delivery.WriteLag)
		c.ReportNow() // the other relays must stop, or start, sending clients here
	}
	switch {
	case isDraining || c.state == topology.StateSealed:
		c.advanceDrain(now, &report)
	case c.state == topology.StateActive && overload == 0:
		if report.Deficit > 0 && !isWriteLate && c.Admission.GetUpgradeCapacity() > 0 {
			c.Edge.UpgradeViewers()
		}
		c.rebalance(now, &report)
	}
	if c.tickCount%refreshTicks == 0 && report.Viewers > 0 {
		c.Edge.RefreshSessions()
	}
	return resources
}

// updateCapacity tells admission and the limiter what the CPU and the link carry.
func (c *Core) updateCapacity(now time.Time, observed *Observations) admission.ResourceState {
	parentLoad := c.Parent.GetLoad()
	c.Admission.SetParentRate(parentLoad.LeasedRate)
	isTickLate := now.Sub(c.tickedAt) > admission.TickInterval+maxTickDelay
	c.tickedAt = now
	isLate := isTickLate || observed.Delivery.WriteLag > admission.MaxWriteLag
	resources := c.Admission.ObserveResources(observed.Resources, parentLoad.Subscriptions, isLate)

	var report topology.Report
	c.Admission.FillReport(&report)
	reserved := report.ViewerRate + report.GatewayRate + report.ParentRate
	linkRate := c.estimator.Observe(now, &admission.LinkEvidence{
		Delivery: observed.Delivery, Reserved: reserved, ViewerRate: report.ViewerRate,
		BurstSize: c.Limiter.TakeLargestBurst(), PacingRate: c.pacingRate,
		IsIsolated: c.Upstream.IsIsolated() || c.Parent.IsLateAtMostPeers(),
		IsVoid:     isTickLate || resources.Condition == resource.Starved && (isLate || resources.Usage.CPU > 1),
	})
	if linkRate < c.linkRate {
		c.Logger.Warn("link delivers less than is reserved", "mbps", linkRate*8/1e6, "reserved_mbps", reserved*8/1e6)
	}
	if linkRate > c.linkRate && linkRate == c.Self.EgressRate {
		c.Logger.Info("link rate restored", "mbps", linkRate*8/1e6)
	}
	c.linkRate = linkRate
	c.Admission.SetLinkRate(linkRate)
	// Clients that cannot be moved are still served, so pacing stays above what is reserved.
	c.pacingRate = admission.PaceShare * min(max(pacingHeadroom*max(linkRate, reserved)+controlShare*c.Self.EgressRate, c.estimator.GetProbeRate()), c.Self.EgressRate)
	c.Limiter.SetRate(c.pacingRate)
	return resources
}

// rebalance moves clients to where there is capacity: viewers that wait for an
// upgrade or are in the reserve, and broadcasters back to the central tier.
func (c *Core) rebalance(now time.Time, report *topology.Report) {
	if excess := c.Admission.GetCentralViewerExcess(); excess > 0 {
		c.Edge.HandOff(wire.HandoffDrain, excess)
	} else if surplus := c.Admission.GetViewerSurplus(); surplus > 0 && report.Viewers > 0 {
		c.Edge.HandOff(wire.HandoffRebalance, surplus)
	}
	if c.tickCount%refreshTicks == 0 {
		c.handOffBroadcasters(now, wire.HandoffRebalance, c.Admission.GetBroadcasterSurplus())
	}
}

func (c *Core) handOffBroadcasters(now time.Time, reason wire.HandoffReason, rate float64) {
	if rate <= 0 {
		return
	}
	c.Gateway.HandOff(now, reason, func(cost float64) (string, bool) {
		if rate <= 0 {
			return "", false
		}
		rate -= cost
		return c.Admission.PickBroadcasterTarget(reason, cost)
	})
}

// advanceDrain hands off some clients, or seals the relay if none is left.
// The directory moves the leases, which takes the subscribers away.
func (c *Core) advanceDrain(now time.Time, report *topology.Report) {
	if report.Broadcasters > 0 {
		c.handOffBroadcasters(now, wire.HandoffDrain, drainShare*c.Self.EgressRate)
	}
	if report.Viewers > 0 {
		// Viewers that were asked and have not left count against the rate, and may never leave.
		c.Edge.HandOff(wire.HandoffDrain, 4*drainShare*c.Self.EgressRate)
	}
	// A broadcaster is added to timedOut before its reservation is released, so this order misses none.
	if c.Parent.GetLoad().Subscriptions == 0 && !c.HLS.HasSessions() && !c.Admission.HasClients() && c.timedOut.isEmpty() && c.Admission.Seal() {
		c.Logger.Info("relay sealed")
		c.ReportNow()
	}
}
