package deterministic

import (
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/control"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/relay/wiring"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// relayProcess gives the wiring of a relay modelled sockets and timers, as package relay gives it real ones.
// It is the router's upstream.Driver.
type relayProcess struct {
	nodeProcess
	*wiring.Relay
	worker          *delivery.Worker
	upstreamOptions upstream.Options
	intake          intakeServer
	account         relayAccount

	sourceClients                map[*upstream.Source]*linkClient
	workerTimer                  *model.Timer
	isRouterWoken, isWorkerWoken bool
	appliedView                  *topology.View
}

func startRelay(n *node) *relayProcess {
	sim := n.sim
	keys, err := auth.LoadRoleKeys(sim.keys.root, topology.RoleRelay)
	if err != nil {
		panic(err)
	}
	// The size of an HTTP/2 header depends on a ticket's characters, so their key must not be random.
	keys.SetTicketKeys(auth.TicketKeys{Secrets: [][]byte{[]byte("the ticket key of every simulation")}})
	r := &relayProcess{nodeProcess: newNodeProcess(n, 0), sourceClients: map[*upstream.Source]*linkClient{}}
	r.Relay = wiring.New(wiring.Options{
		Drivers: wiring.Drivers{
			StartUpstream: r.startUpstream, StartGateway: r.startGateway, StartEngine: r.startEngine, ProbePeer: r.probePeer,
		},
		Self: n.description, Keys: keys, Directory: r.agent, Settings: sim.options.Admission,
		Now: r.process.Now, Seed: sim.Random.Uint64(), Logger: n.logger,
	})
	r.limiter = r.Limiter
	r.intake.start(r)
	r.process.Accept, r.process.AfterEvent = r.accept, r.finishEvent
	r.process.Every(timing.RouteTickInterval, func() { r.Upstream.Tick(r.process.Now()) })
	r.process.Every(admission.TickInterval, r.tick)
	r.agent.start(r.GetReport, r.applyDirectory)
	return r
}

func (r *relayProcess) startUpstream(options upstream.Options) *upstream.Router {
	r.upstreamOptions = options
	router := upstream.NewRouter(options.Self, r, options.Logger)
	router.Table.Now = r.process.Now
	return router
}

func (r *relayProcess) startGateway(options forwarding.Options) *forwarding.Gateway {
	environment := forwarding.Environment{Directory: r.agent, StartShard: r.startShard, Seed: r.sim.Random.Uint64()}
	return forwarding.New(options, environment, r.process.Now())
}

func (r *relayProcess) startEngine(limiter *budget.Limiter) *delivery.Engine {
	r.worker = delivery.NewWorker(limiter, r.process.Now)
	r.worker.Wake = func() { r.isWorkerWoken = true }
	r.workerTimer = r.process.NewTimer(r.worker.Wake)
	return &delivery.Engine{Workers: []*delivery.Worker{r.worker}}
}

func (r *relayProcess) applyDirectory() {
	r.ApplyDirectory()
	if view := r.agent.GetView(); view != r.appliedView {
		r.appliedView = view
		r.Gateway.ApplyView(view)
		r.fences.recordView(view)
	}
}

func (r *relayProcess) tick() {
	observed := control.Observations{Resources: r.readResources(), Connections: r.intake.connections}
	observed.Resources.ElasticTime = r.intake.busyTime
	r.intake.update(r.Tick(&observed).IntakeCores)
}

// finishEvent does what the goroutines of the router, the delivery engine and the links do when they are woken.
func (r *relayProcess) finishEvent() {
	for r.isRouterWoken || r.isWorkerWoken {
		now := r.process.Now()
		if r.isRouterWoken {
			r.isRouterWoken = false
			r.Upstream.ProcessEvents(now)
		}
		if r.isWorkerWoken {
			r.isWorkerWoken = false
			r.workerTimer.SetLocal(r.worker.Step(now))
		}
	}
	r.writeLinks()
}

// accept tells the relay's ports apart by the first message.
func (r *relayProcess) accept(socket *model.Socket) {
	socket.Receiver = firstMessageReceiver(func(message model.Message) {
		switch first := message.Value.(type) {
		case clientHello:
			r.acceptViewer(socket, first)
		case *ingestRequest:
			r.acceptBroadcaster(socket, first)
		case probeRequest:
			socket.Close()
		case linkHello:
			r.serveSubscriber(r.Parent, r.acceptLink(socket, first, r.GetParentLinkOptions()))
		}
	})
}

// serveSubscriber serves a link.ServiceLive link, and checks that it is fenced.
func (p *nodeProcess) serveSubscriber(server *live.Server, l *nodeLink) {
	tier := l.getPeer().description.Tier
	peer, monitor := server.AddPeer(l.getPeer().getName(), tier, l), p.fences.addLink(tier)
	l.observeSent, l.handler = monitor.checkSent, linkHandler{handleClose: peer.Close, handleFrame: func(frame wire.Frame) error {
		monitor.recordReceived(frame)
		return peer.HandleFrame(frame)
	}}
}

func (r *relayProcess) Wake()                     { r.isRouterWoken = true }
func (r *relayProcess) Fence(grant topology.Slot) { r.upstreamOptions.Fence(grant) }
func (r *relayProcess) HandOff(streams []string)  { r.upstreamOptions.HandleLost(streams) }
func (r *relayProcess) Displace(streams []string) { r.upstreamOptions.HandleShed(streams) }

func (r *relayProcess) Connect(source *upstream.Source) {
	client := &linkClient{
		owner: &r.nodeProcess, service: link.ServiceLive, options: link.Options{Limiter: r.limiter, HeartbeatInterval: timing.LeaseRenewalInterval, GetConditions: r.Upstream.GetConditions},
		getAddress: func() string { return source.Node.Address },
		serve: func(l *nodeLink) (linkHandler, error) {
			connection := r.Upstream.AddConnection(source, l)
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
