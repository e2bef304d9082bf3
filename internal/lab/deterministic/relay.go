package deterministic

import (
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/control"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// relayProcess connects a relay's cores as package relay does. It is the router's upstream.Driver.
type relayProcess struct {
	nodeProcess
	admission *admission.Controller
	control   *control.Core
	router    *upstream.Router
	parent    *live.Server
	gateway   *forwarding.Gateway
	edge      *edge.Core
	worker    *fanout.Worker
	intake    intakeServer

	sourceClients                map[*upstream.Source]*linkClient
	workerTimer                  *model.Timer
	isRouterWoken, isWorkerWoken bool
	appliedView                  *topology.View
}

func startRelay(n *node) *relayProcess {
	sim, self, now := n.sim, n.description, n.process.Now
	keys, err := auth.LoadRoleKeys(sim.keys.root, topology.RoleRelay)
	if err != nil {
		panic(err)
	}
	r := &relayProcess{nodeProcess: newNodeProcess(n, ledger.PaceShare*self.EgressRate), sourceClients: map[*upstream.Source]*linkClient{}}
	r.admission = admission.NewController(self, sim.options.Admission, sim.Random.Uint64())
	r.control = control.NewCore(now(), control.Options{Self: self, Admission: r.admission, Limiter: r.limiter, Clock: &keys.TicketClock, Logger: n.logger})
	r.router = upstream.NewRouter(self, r, n.logger)
	r.router.Table.Now = now
	r.parent = live.NewServer(r.router.Table, r.control.GetParentOptions())
	r.gateway = forwarding.New(forwarding.Options{
		Keys: keys, Capacity: control.GatewayCapacity{Admission: r.admission, Now: now}, Limiter: r.limiter, EgressRate: self.EgressRate, Logger: n.logger,
		Upstream:      r.router,
		HandleTimeout: func(stream string) { r.control.HandleBroadcasterTimeout(now(), stream) },
	}, forwarding.Environment{Directory: r.agent, StartShard: r.startShard, Seed: sim.Random.Uint64()}, now())
	r.edge = edge.NewCore(edge.Options{
		Keys: keys, Table: r.router.Table, Upstream: r.router, Admission: r.admission,
		GetPlayback: r.agent.GetPlayback, Logger: n.logger,
	}, now, sim.Random.Uint64())
	r.worker = fanout.NewWorker(r.router.Table, delivery.NewWorker(r.limiter, now))
	r.worker.Wake = func() { r.isWorkerWoken = true }
	r.workerTimer = r.process.NewTimer(r.worker.Wake)
	r.control.Duties = control.Duties{
		Edge: r.edge, HLS: absentHLS{}, Gateway: r.gateway, Parent: r.parent, Upstream: r.router, Table: r.router.Table, ReportNow: r.agent.ReportNow,
	}
	r.intake.start(r)
	r.process.Accept, r.process.AfterEvent = r.accept, r.finishEvent
	r.process.Every(timing.RouteTickInterval, func() { r.router.Tick(now()) })
	r.process.Every(admission.TickInterval, r.tick)
	r.agent.start(r.getReport, r.applyDirectory)
	return r
}

func (r *relayProcess) getReport(includeStreams bool) topology.Report {
	return r.control.GetReport(r.process.Now(), includeStreams)
}

func (r *relayProcess) applyDirectory() {
	view := r.agent.GetView()
	r.control.ApplyDirectory(r.process.Now(), view, r.agent.GetLoads(), r.agent.IsActivated())
	if view != r.appliedView {
		r.appliedView = view
		r.gateway.ApplyView(view)
		r.fences.recordView(view)
	}
}

func (r *relayProcess) tick() {
	observed := control.Observations{Resources: r.readResources()}
	observed.Delivery, observed.Delay, _ = r.worker.TakeObservations()
	observed.Resources.ElasticTime = r.intake.busyTime
	r.intake.update(r.control.Tick(observed.Resources.At, &observed).IntakeCores)
	r.isWorkerWoken = true // for the records that the tick has queued
}

// finishEvent does what the goroutines of the router, the fan-out and the links do when they are woken.
func (r *relayProcess) finishEvent() {
	for r.isRouterWoken || r.isWorkerWoken {
		now := r.process.Now()
		if r.isRouterWoken {
			r.isRouterWoken = false
			r.router.ProcessEvents(now)
		}
		if r.isWorkerWoken {
			r.isWorkerWoken = false
			r.workerTimer.SetLocal(r.worker.Step(now))
		}
	}
	r.writeLinks()
}

func (r *relayProcess) accept(socket *model.Socket) {
	if getParty(socket.GetPeerHost()).node == nil {
		socket.Receiver = &publicConnection{relay: r, socket: socket}
		return
	}
	socket.Receiver = firstMessageReceiver(func(message model.Message) {
		r.serveSubscriber(r.parent, r.acceptLink(socket, message.Value.(linkHello), link.Options{
			Limiter: r.limiter, GetStatus: r.router.GetUnreachableShards, GetConditions: r.router.GetConditions,
		}))
	})
}

// serveSubscriber serves a link.ServiceLive link, and checks that it is fenced.
func (p *nodeProcess) serveSubscriber(server *live.Server, l *nodeLink) {
	peer, monitor := server.AddPeer(l.getPeer().getName(), l), p.fences.addLink()
	l.observeSent, l.handler = monitor.checkSent, linkHandler{handleClose: peer.Close, handleFrame: func(frame wire.Frame) error {
		monitor.recordReceived(frame)
		return peer.HandleFrame(frame)
	}}
}

func (r *relayProcess) Wake()                     { r.isRouterWoken = true }
func (r *relayProcess) Fence(grant topology.Slot) { r.parent.Fence(grant) }

func (r *relayProcess) HandOff(streams []string) {
	r.edge.HandOffStreams(streams)
	r.isWorkerWoken = true
}

func (r *relayProcess) Displace(streams []string) {
	r.edge.DisplaceStreams(streams)
	r.isWorkerWoken = true
}

func (r *relayProcess) Connect(source *upstream.Source) {
	client := &linkClient{
		owner: &r.nodeProcess, service: link.ServiceLive, options: link.Options{Limiter: r.limiter, HeartbeatInterval: timing.LeaseRenewalInterval, GetConditions: r.router.GetConditions},
		getAddress: func() string { return source.Node.Address },
		serve: func(l *nodeLink) (linkHandler, error) {
			connection := r.router.AddConnection(source, l)
			meter := r.sim.newSubscriptionMeter(l)
			return linkHandler{handleClose: connection.Close, handleFrame: func(frame wire.Frame) error {
				now := r.process.Now()
				meter.recordReceived(frame)
				upstream.ChargeAcks(r.limiter, now, frame)
				return connection.HandleFrame(now, frame)
			}}, nil
		},
	}
	r.sourceClients[source] = client
	client.dial()
}

func (r *relayProcess) Disconnect(source *upstream.Source) {
	r.sourceClients[source].stop()
	delete(r.sourceClients, source)
}

// absentHLS is the HLS duty of a relay whose players all use the native protocol.
type absentHLS struct{}

func (absentHLS) Tick(bool) {}
