package relay

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Work that is due only every so many ticks.
const (
	refreshTicks = 4
	delayTicks   = 8
)

// While the link is thought to be slower than configured, pacing allows for
// catching up, and for refusals and handshakes, which do not shrink with it.
const (
	pacingHeadroom = 1.1
	controlShare   = 0.08
)

// controlLoop is the one goroutine that acts on the directory's updates and on admission's decisions.
type controlLoop struct {
	*relay
	estimator *admission.LinkEstimator
	view      *topology.View
	loads     *topology.Loads
	state     topology.NodeState

	tickCount  int
	linkRate   float64
	worstDelay time.Duration
}

func (r *relay) runControlLoop(ctx context.Context) {
	loop := controlLoop{relay: r, estimator: admission.NewLinkEstimator(r.self.EgressRate), linkRate: r.self.EgressRate}
	ticker := alarm.NewTicker(admission.TickInterval)
	defer ticker.Stop()
	for {
		changed := r.directory.WatchChanges()
		loop.applyDirectory()
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-ticker.C:
			loop.tick(time.Now())
		}
	}
}

func (l *controlLoop) applyDirectory() {
	view, loads := l.directory.GetView(), l.directory.GetLoads()
	if view == nil {
		return
	}
	if view != l.view {
		l.parent.FenceView(view)
		l.upstream.SetView(view)
	}
	if state := getOwnState(view, &l.self, l.directory.IsActivated()); state != l.state {
		l.logger.Info("relay state changed", "state", state)
		l.state = state
	}
	l.admission.SetAccepting(l.state == topology.StateActive)
	if view != l.view {
		l.admission.SetView(view)
	}
	if loads != nil && (loads != l.loads || view != l.view && time.Since(loads.ReceivedAt) < time.Second) {
		l.admission.SetLoads(loads)
	}
	l.view, l.loads = view, loads
}

// getOwnState returns the state to act in, or "" to admit nobody yet. A cloud
// relay waits for a committed activation, since it may already count as removable.
// An owned one that restarts while the directory is down goes by its cached view.
func getOwnState(view *topology.View, self *topology.Node, activated bool) topology.NodeState {
	entry := view.Nodes[self.ID]
	if entry == nil || !activated && (self.Tier == topology.TierCloud || entry.State != topology.StateActive) {
		return ""
	}
	return entry.State
}

func (l *controlLoop) tick(now time.Time) {
	l.tickCount++
	delivery, delay := l.edge.TakeObservations()
	delivery.WriteLag = max(delivery.WriteLag, l.hls.TakeWriteLag())
	l.hls.Tick(l.state == topology.StateDraining)
	l.timedOut.update(now, l.state == topology.StateDraining)
	if l.worstDelay = max(l.worstDelay, delay); l.tickCount%delayTicks == 0 {
		l.deliveryDelay.Store(int64(l.worstDelay))
		l.worstDelay = 0
	}
	l.parent.ShedIncreases(l.getIncreaseExcess)
	parentRate := l.parent.GetLoad().LeasedRate
	isolated := l.upstream.IsIsolated() || l.parent.IsLateAtMostPeers()

	var report topology.Report
	l.admission.SetParentRate(parentRate)
	l.estimator.ObserveIsolation(now, isolated, l.admission.GetReserved())
	linkRate := l.estimator.Observe(now, l.admission.SelectLinkEvidence(delivery, isolated), l.admission.GetReserved())
	l.admission.SetLinkRate(linkRate)
	l.admission.Tick(now)
	if delivery.WriteLag > admission.MaxWriteLag {
		l.admission.SuspendJoins()
	}
	l.admission.FillReport(&report)
	overload, upgradeCapacity := l.admission.GetOverload(), l.admission.GetUpgradeCapacity()

	if linkRate < l.linkRate {
		l.logger.Warn("link delivers less than is reserved", "mbps", linkRate*8/1e6, "delivery", delivery)
	}
	l.linkRate = linkRate
	reserved := report.ViewerRate + report.GatewayRate + report.ParentRate
	// Whoever cannot be moved is still served, so pacing stays above what is reserved.
	l.limiter.SetRate(admission.PaceShare * min(pacingHeadroom*max(linkRate, reserved)+controlShare*l.self.EgressRate, l.self.EgressRate))

	switch {
	case overload > 0:
		l.handOffBroadcasters(wire.HandoffOverload, l.hls.Evict(l.edge.HandOff(wire.HandoffOverload, overload)))
	case l.state == topology.StateDraining || l.state == topology.StateSealed:
		l.advanceDrain(&report)
	case l.state == topology.StateActive:
		if report.Deficit > 0 && upgradeCapacity > 0 && delivery.WriteLag <= admission.MaxWriteLag {
			l.edge.UpgradeViewers()
		}
		l.rebalance(&report)
	}
	if l.tickCount%refreshTicks == 0 && report.Viewers > 0 {
		l.edge.RefreshSessions()
	}
}

// rebalance moves clients to where there is capacity: viewers that wait for an
// upgrade or sit in the reserve, and broadcasters back to the central tier.
func (l *controlLoop) rebalance(report *topology.Report) {
	viewerSurplus, broadcasterSurplus := l.admission.GetViewerSurplus(), l.admission.GetBroadcasterSurplus()
	excess := l.admission.GetCentralViewerExcess()
	if excess > 0 {
		l.edge.HandOff(wire.HandoffDrain, excess)
	} else if viewerSurplus > 0 && report.Viewers > 0 {
		l.edge.HandOff(wire.HandoffRebalance, viewerSurplus)
	}
	if l.tickCount%refreshTicks == 0 {
		l.handOffBroadcasters(wire.HandoffRebalance, broadcasterSurplus)
	}
}

func (r *relay) handOffBroadcasters(reason wire.HandoffReason, rate float64) {
	if rate <= 0 {
		return
	}
	r.gateway.HandOff(time.Now(), reason, func(cost float64) (string, bool) {
		if rate <= 0 {
			return "", false
		}
		rate -= cost
		return r.admission.PickBroadcasterTarget(reason, cost)
	})
}
