package deterministic

import (
	"encoding/binary"
	"net/http"
	"net/netip"
	"strings"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// publicConnection is a viewer's connection at a relay. It stands for package httpserver: it takes the handshake and
// the requests without a session through the intake, and leaves the rest to the relay's wiring.
type publicConnection struct {
	clientSocket
	hello clientHello

	isSubmitted, hasRequested bool
	// cost is that of the connection, until its first refusal.
	cost intakeCost
}

func (r *relayProcess) acceptViewer(socket *model.Socket, hello clientHello) {
	c := &publicConnection{clientSocket: clientSocket{relay: r, socket: socket}, hello: hello}
	socket.Receiver = c
	r.account.sockets = append(r.account.sockets, &c.clientSocket)
	if c.isEncrypted() {
		c.submit(intake.Join)
	}
}

func (c *publicConnection) isEncrypted() bool { return c.relay.sim.scenario.Topology.TLS != nil }

func (c *publicConnection) Receive(message model.Message) {
	c.addInput(message.Data)
	if !c.isSubmitted { // without TLS, the first request's target is visible
		_, rest, _ := strings.Cut(string(c.input), " ")
		target, _, _ := strings.Cut(rest, " ")
		c.submit(c.relay.classifyRequest(target, intake.Join))
	}
}

func (c *publicConnection) HandleClose(err error) { c.endInput(err) }

func (c *publicConnection) submit(class intake.Class) {
	c.isSubmitted = true
	if c.hello.isResumePort {
		class = intake.Resume
	}
	c.relay.intake.submitConnection(c.socket, class, c.startServing)
}

func (c *publicConnection) startServing(cost intakeCost) {
	c.cost = cost
	if c.isEncrypted() {
		c.socket.Send(serverFinished{isHTTP2: c.hello.offersHTTP2}, 0)
	}
	var address [16]byte // each client is in a network of its own
	binary.BigEndian.PutUint64(address[:], topology.MixHash(uint64(getParty(c.socket.GetPeerHost()).clientID)))
	options := delivery.ConnectionOptions{
		Handler: c, Peer: netip.AddrFrom16(address), IsMultiplexed: c.hello.offersHTTP2, IsEncrypted: c.isEncrypted(),
	}
	worker := c.relay.worker
	worker.Do(func() { c.connection = worker.AddConnection(&c.clientSocket, options) })
}

// ServeExchange implements delivery.Handler.
func (c *publicConnection) ServeExchange(x *delivery.Exchange) {
	r, isFirst := c.relay, !c.hasRequested
	c.hasRequested = true
	switch {
	case r.ServeSession(x):
	case isFirst:
		c.serveRequest(x)
	default:
		r.intake.submit(intakeTask{
			class: r.classifyRequest(x.Target, intake.Retry),
			run:   func() { r.worker.Do(func() { c.serveRequest(x) }) },
			drop:  func() { r.worker.Post(x.Abort) },
		})
	}
}

func (r *relayProcess) classifyRequest(target string, otherwise intake.Class) intake.Class {
	return intake.ClassifyRequest(target, otherwise, r.HasSession, r.Edge.IsUnknownTarget)
}

func (c *publicConnection) serveRequest(x *delivery.Exchange) {
	r := c.relay
	if x.IsClosed() {
		return
	}
	r.process.Charge(requestCost)
	if ticket, _ := hls.FindTicket(x.Target); ticket == "" {
		r.sim.statistics.RequestCount++
	}
	switch {
	case c.hello.isResumePort && !r.HasSession(x.Target):
		x.Respond(delivery.NewRedirect(r.description.PublicURL+x.Target), delivery.ClassControl)
	case !r.ServeRequest(x):
		x.Respond(&delivery.Response{Status: http.StatusNotFound}, delivery.ClassControl)
	}
}

// HandleRefusal implements delivery.Handler.
func (c *publicConnection) HandleRefusal(_ *delivery.Exchange, response *delivery.Response) {
	c.relay.intake.recordRefusal(c.cost, budget.GetWireSize(response.GetSize()))
	c.cost = intakeCost{}
}
