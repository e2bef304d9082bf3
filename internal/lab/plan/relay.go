package plan

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	heartbeatInterval     = 500 * time.Millisecond
	edgeHeartbeatInterval = time.Second
	// handoffShare of the link is the most that a relay hands off in one admission tick.
	handoffShare = 0.05
)

// relay is the model around one real admission controller.
type relay struct {
	// node has its ID as PublicURL.
	node topology.Node
	// admission is nil while the relay is down.
	admission *admission.Controller
	loads     *topology.Loads

	draining, sealed, removed bool
	drainElapsed              time.Duration
	// rejoinAfter is when an owned relay restarts after it has sealed; nil for never.
	rejoinAfter *float64

	// viewers and broadcasters hold reservations here; client.index is the position.
	viewers, broadcasters []*client
	// lowered has the viewers that were admitted below their requested rendition,
	// oldest first. Those that have since left are skipped.
	lowered []*client
	// routes has the streams that have viewers here, by index into simulation.streams.
	routes     map[int32]*route
	parentRate float64
	// namedParentRates is the part of parentRate of each named channel.
	namedParentRates []float64
}

func (r *relay) isUp() bool { return r.admission != nil }

func (sim *simulation) addRelay(id string, tier topology.Tier, region string, mbps float64) {
	r := &relay{
		node: topology.Node{
			ID: id, Role: topology.RoleRelay, Tier: tier, Region: region, Address: id, PublicURL: id, EgressRate: sim.convertMbps(mbps),
		},
		routes: map[int32]*route{}, namedParentRates: make([]float64, len(sim.scenario.Channels)),
	}
	sim.relays, sim.relaysByID[id] = append(sim.relays, r), r
	sim.startRelay(r)
}

// startRelay starts a new process of r, unless the directory refuses to activate it.
func (sim *simulation) startRelay(r *relay) {
	activation := state.Activation{Node: r.node, BootID: sim.random.Uint64()}
	if record := sim.state.Nodes[r.node.ID]; record != nil {
		activation.PreviousIncarnation = record.Incarnation
	}
	if r.isUp() || r.removed || sim.commit(state.Command{Activate: &activation}) != nil {
		return
	}
	r.admission = admission.NewController(r.node, admission.Settings{
		ReserveFactor: sim.options.ReserveFactor, DisableAdmitLow: sim.options.AdmitAsRequested,
	}, sim.random.Uint64())
	r.admission.SetAccepting(true)
	r.draining, r.sealed, r.loads = false, false, nil
	if sim.view != nil {
		r.applyView(sim.view)
	}
}

// stopRelay makes r unreachable. Its clients resume at their fallbacks.
func (sim *simulation) stopRelay(r *relay) {
	if !r.isUp() {
		return
	}
	clients := slices.Concat(r.viewers, r.broadcasters)
	fallbacks := make([][]string, len(clients))
	for index, c := range clients {
		fallbacks[index] = r.admission.PickFallbacks()
		sim.releaseClient(c)
	}
	r.admission, r.lowered = nil, nil
	for index, c := range clients {
		sim.scheduleAt(sim.now, func() { sim.resumeClient(c, fallbacks[index], sim.now+resumeTimeout) })
	}
}

// scheduleRestart starts r again after the given seconds, or never if they are nil.
func (sim *simulation) scheduleRestart(r *relay, seconds *float64) {
	if seconds != nil {
		sim.scheduleAt(sim.now+scenario.Seconds(*seconds), func() { sim.startRelay(r) })
	}
}

func (r *relay) applyView(view *topology.View) {
	r.admission.SetView(view)
	if r.loads != nil {
		r.admission.SetLoads(r.loads)
	}
}

func (sim *simulation) buildReport(r *relay) topology.Report {
	var report topology.Report
	r.admission.FillReport(&report)
	report.Sealed = r.sealed
	if r.parentRate > 0 {
		report.Subscriptions = 1
	}
	// Only named channels can have a sale or need extra slots.
	for index, parentRate := range r.namedParentRates {
		stream := topology.StreamReport{Stream: sim.streams[index].name, ParentRate: parentRate}
		if route := r.routes[int32(index)]; route != nil {
			stream.Viewers = route.viewerCount
		}
		report.Streams = append(report.Streams, stream)
	}
	return report
}

func (sim *simulation) advanceRelay(r *relay, phase int) {
	interval := heartbeatInterval
	if r.node.Tier == topology.TierEdge {
		interval = edgeHeartbeatInterval
	}
	if sim.isDue(interval, phase) {
		sim.exchangeHeartbeat(r)
	}
	if !sim.isDue(admission.TickInterval, phase) {
		return
	}
	r.admission.Tick(sim.getTime())
	if r.draining {
		sim.drainRelay(r)
		return
	}
	r.drainElapsed = 0
	sim.upgradeViewers(r)
	sim.handOffClients(r, &r.viewers, wire.HandoffOverload, r.admission.GetOverload())
	sim.handOffClients(r, &r.viewers, wire.HandoffRebalance, r.admission.GetViewerSurplus())
	sim.handOffClients(r, &r.broadcasters, wire.HandoffRebalance, r.admission.GetBroadcasterSurplus())
}

func (sim *simulation) drainRelay(r *relay) {
	if !r.sealed {
		r.drainElapsed += admission.TickInterval
		sim.statistics.slowestDrain = max(sim.statistics.slowestDrain, r.drainElapsed)
	}
	sim.handOffClients(r, &r.broadcasters, wire.HandoffDrain, r.node.EgressRate)
	sim.handOffClients(r, &r.viewers, wire.HandoffDrain, r.node.EgressRate)
	if r.sealed || r.admission.CountClients() > 0 || r.parentRate > 0 {
		return
	}
	r.sealed = true
	if r.node.Tier != topology.TierCloud {
		sim.exchangeHeartbeat(r)
		sim.stopRelay(r)
		sim.scheduleRestart(r, r.rejoinAfter)
	}
}

// findLoweredViewer returns the viewer that has waited longest for an upgrade, or nil.
func (r *relay) findLoweredViewer() *client {
	for ; len(r.lowered) > 0; r.lowered = r.lowered[1:] {
		if c := r.lowered[0]; c.relay == r && c.state == admitted && c.isLowered() {
			return c
		}
	}
	return nil
}

func (sim *simulation) upgradeViewers(r *relay) {
	for c := r.findLoweredViewer(); c != nil; c = r.findLoweredViewer() {
		previous := sim.getReservation(c)
		if r.admission.GetUpgradeCapacity() < previous.RequestedCost-previous.Cost {
			return
		}
		r.countRoute(c, -1)
		sim.changeState(c, admitted, c.plan.Rendition)
		r.countRoute(c, 1)
		r.admission.ChangeReservation(previous, sim.getReservation(c))
	}
}

// handOffClients offers handoffs worth rate to random members of clients, while there are targets.
func (sim *simulation) handOffClients(r *relay, clients *[]*client, reason wire.HandoffReason, rate float64) {
	for rate = min(rate, handoffShare*r.node.EgressRate); rate > 0 && len(*clients) > 0; {
		c := (*clients)[sim.random.IntN(len(*clients))]
		if c.state == departed {
			// The socket of an unclean exit; the handoff's write finds it dead.
			sim.releaseClient(c)
			continue
		}
		cost, pickTarget, handoffCount := sim.gatewayCost, r.admission.PickBroadcasterTarget, &sim.statistics.broadcasterHandoffCount
		if c.isViewer() {
			cost, pickTarget, handoffCount = sim.getReservation(c).RequestedCost, r.admission.PickViewerTarget, &sim.statistics.viewerHandoffCount
		}
		url, found := pickTarget(reason, cost)
		if !found {
			return
		}
		if sim.followRedirects(c, sim.relaysByID[url], admission.Client{Resume: true, Handoff: reason}).Action == admission.Admit {
			*handoffCount++
		}
		rate -= cost
	}
}
