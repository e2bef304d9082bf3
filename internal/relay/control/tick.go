package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Work that is due only every so many ticks.
const (
	refreshTicks = 4
	delayTicks   = 8
)

// overloadHoldTime spaces the log records and early reports of a relay that is at the limit.
const overloadHoldTime = 2 * time.Second

// A relay reports at every tick for faultReportTime after a fault. By then it has seen how many clients have left.
const faultReportTime = 500 * time.Millisecond

// Observations are the measurements of one tick.
type Observations struct {
	Delivery    ledger.Delivery // of native and HLS viewers
	Delay       time.Duration   // worst, from the end of capture to a write
	Connections admission.ConnectionCounts
	Resources   resource.Sample // the zero value for a relay that only its link limits
}

// Tick must be called every admission.TickInterval. It returns the estimates of the relay's resources.
func (c *Core) Tick(now time.Time, observed *Observations) ledger.Estimates {
	c.tickCount++
	isDraining := c.state == topology.StateDraining
	c.HLS.Tick(isDraining)
	c.timedOut.update(now, c.Table, isDraining)
	c.worstDelay = max(c.worstDelay, observed.Delay)
	if c.tickCount%delayTicks == 0 {
		c.deliveryDelay.Store(int64(c.worstDelay))
		c.worstDelay = 0
	}
	c.Parent.ShedIncreases(c.getIncreaseExcess)
	estimates := c.updateEstimates(now, observed)
	c.observeUpstream(now, estimates.IsLinkSuspect)
	c.countLateViewers(now, observed)
	// The other relays are told at once to stop, or start, sending clients here.
	if isFaultRecent := c.updateFault(now); c.updateOverload(now, &estimates, observed) || isFaultRecent {
		c.ReportNow()
	}

	c.Upstream.SetDemotedIDs(*c.Admission.GetDemotedIDs())
	c.Admission.SetSilentPeers(c.Upstream.ListUnhealthySources())
	isLeaving := isDraining || c.state == topology.StateSealed
	if c.Admission.HasCapacityForUpgrades() {
		c.Edge.UpgradeViewers()
	}
	for _, move := range c.Admission.PlanMoves(now, isLeaving) {
		move.Session.Move(move.Handoff)
	}
	if isLeaving {
		c.sealIfEmpty()
	}
	if c.tickCount%refreshTicks == 0 && c.Admission.GetTotal(ledger.KindViewer).Count > 0 {
		c.Edge.RefreshSessions()
	}
	return estimates
}

// updateEstimates passes the evidence to the ledger, and its link rate to the limiter.
func (c *Core) updateEstimates(now time.Time, observed *Observations) ledger.Estimates {
	parentLoad := c.Parent.GetLoad()
	c.Admission.SetSubscriptions(parentLoad.Subscriptions, parentLoad.LeasedRate)
	c.Admission.ObserveConnections(now, observed.Connections)
	estimates := c.Admission.Tick(now, &ledger.Evidence{
		Delivery: observed.Delivery, Resources: observed.Resources, SentSize: c.Limiter.GetTotal(),
		IsIsolated:    c.Upstream.IsIsolated() || c.Parent.IsLateAtMostPeers(),
		AreLinksClear: c.Upstream.AreLinksClear(),
	})
	c.Limiter.SetRate(estimates.PacingRate)
	if mbps := estimates.LinkRate * 8 / 1e6; estimates.LinkRate < c.linkRate {
		reservedMbps := c.Admission.GetReserved() * 8 / 1e6
		c.Logger.Warn("link delivers less than is reserved", "mbps", mbps, "reserved_mbps", reservedMbps,
			"has_queue", !c.Upstream.AreLinksClear())
	} else if estimates.LinkRate > c.linkRate && estimates.LinkRate == c.Self.EgressRate {
		c.Logger.Info("link rate restored", "mbps", mbps)
	}
	c.linkRate = estimates.LinkRate
	return estimates
}

// updateOverload reports whether the relay has become overloaded, or has ceased to be.
func (c *Core) updateOverload(now time.Time, estimates *ledger.Estimates, observed *Observations) (isChanged bool) {
	overload := c.Admission.GetOverload()
	if overload > 0 {
		c.overloadedAt = now
	}
	isOverloaded := now.Sub(c.overloadedAt) < overloadHoldTime
	if isChanged = isOverloaded != c.isOverloaded; isChanged {
		c.isOverloaded = isOverloaded
		c.Logger.Warn("overload changed", "excess_mbps", overload*8/1e6, "cores", estimates.Cores,
			"cpu_usage", estimates.Usage.CPU, "write_lag", observed.Delivery.WriteLag)
	}
	return isChanged
}

// updateFault logs a new fault of this relay, and reports whether the latest is within faultReportTime.
func (c *Core) updateFault(now time.Time) (isRecent bool) {
	if score := c.Admission.TakeNewFault(); score != nil {
		c.Logger.Warn("relay penalized", "fault_level", score.Level, "evidence", score.Evidence)
		c.faultAt = now
	}
	return now.Sub(c.faultAt) <= faultReportTime
}

// sealIfEmpty ends a drain. The directory moves the leases, which takes the subscribers away.
func (c *Core) sealIfEmpty() {
	// A broadcaster is added to timedOut before its entry is closed, so this order misses none.
	isEmpty := c.Parent.GetLoad().Subscriptions == 0 && !c.Admission.HasClients() && c.timedOut.isEmpty()
	if isEmpty && c.Admission.Seal() {
		c.Logger.Info("relay sealed")
		c.ReportNow()
	}
}
