package deterministic

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// lingerTimeout lets a broadcaster read an error record before the close.
	lingerTimeout    = time.Second
	responseHeadSize = 160
)

// startShard implements forwarding.Environment.StartShard.
func (r *relayProcess) startShard(shard *forwarding.Shard) {
	var clients [len(topology.Halls)]*linkClient
	for hall := range clients {
		clients[hall] = &linkClient{
			owner: &r.nodeProcess, service: link.ServiceIngest, options: link.Options{Limiter: r.limiter},
			getAddress: func() string { return shard.GetAddress(hall) },
			serve: func(l *nodeLink) (linkHandler, error) {
				return linkHandler{
					handleFrame: func(frame wire.Frame) error { return shard.HandleFrame(r.process.Now(), hall, frame) },
					handleClose: func() { shard.RemoveLink(hall) },
				}, shard.AddLink(hall, l.getPeer().getName(), l)
			},
		}
		r.process.After(0, clients[hall].dial)
	}
	var ticker *model.Timer
	ticker = r.process.Every(forwarding.TickInterval, func() {
		if shard.Tick(r.process.Now()) {
			ticker.Set(model.Never)
			for _, client := range clients {
				client.stop()
			}
		}
	})
}

// ingestRequest stands for the bytes of a broadcaster's request, and of the handshakes before it.
type ingestRequest struct {
	isResumePort bool
	target       string
	headers      *wire.IngestRequest
}

// ingestConnection drives a forwarding.Exchange, and then its forwarding.Session. Both are nil once it is over.
type ingestConnection struct {
	relay    *relayProcess
	socket   *model.Socket
	cost     intakeCost // of the connection
	exchange *forwarding.Exchange
	session  *forwarding.Session
	timer    *model.Timer
	frames   frameBuffer
	isEnding bool // the last record has been written
}

func (r *relayProcess) acceptBroadcaster(socket *model.Socket, request *ingestRequest) {
	c := &ingestConnection{relay: r, socket: socket}
	socket.Receiver = c
	r.sim.meterIngest(socket, r.node)
	class := intake.Join
	if request.isResumePort {
		class = intake.Resume
	}
	if socket.GetPeerHost() == r.host { // a stock encoder's publisher
		c.serveRequest(request)
		return
	}
	r.intake.submitConnection(socket, class, func(cost intakeCost) {
		c.cost = cost
		c.serveRequest(request)
	})
}

func (c *ingestConnection) serveRequest(received *ingestRequest) {
	r, request := c.relay, *received.headers
	r.process.Charge(requestCost)
	httpRequest, err := request.NewHTTPRequest(r.description.PublicURL + received.target)
	if err == nil {
		request, err = wire.ParseIngestRequest(request.Stream, httpRequest)
	}
	if err != nil {
		c.refuse(r.Gateway.RefuseMalformed(err), "")
		return
	}
	request.Token = received.headers.Token
	c.timer = r.process.NewTimer(c.poll)
	c.exchange = r.Gateway.NewExchange(request, func() { c.timer.Set(r.sim.Now()) })
	c.poll()
}

// refuse answers with refusal, or if that is nil with a redirect to location.
func (c *ingestConnection) refuse(refusal *wire.Refusal, location string) {
	response := &race.Response{Status: http.StatusTemporaryRedirect, Location: location}
	if refusal != nil {
		response.Status = http.StatusServiceUnavailable // clients go by the body
		response.Body, _ = json.Marshal(refusal)        // a refusal has only strings and integers
	}
	r, size := c.relay, responseHeadSize+len(location)+len(response.Body)
	r.limiter.Charge(r.process.Now(), budget.GetWireSize(size))
	r.intake.recordRefusal(c.cost, budget.GetWireSize(size))
	c.socket.Send(response, size)
	c.socket.Close()
}

func (c *ingestConnection) poll() {
	now := c.relay.process.Now()
	if c.exchange != nil {
		response, deadline := c.exchange.Poll(now)
		if response == nil {
			c.timer.SetEarlier(c.relay.process.ConvertTime(deadline))
			return
		}
		c.exchange, c.session = nil, response.Session
		switch {
		case response.Grant != nil:
			body, _ := json.Marshal(response.Grant) // a grant has only a string and an integer
			c.socket.Send(&race.Response{Status: http.StatusOK, Body: body}, responseHeadSize+len(body))
			c.socket.Close()
		case response.Session == nil:
			c.refuse(response.Refusal, response.Location)
		}
	}
	if c.session == nil || c.isEnding {
		return
	}
	output := c.session.Poll(now, nil)
	c.relay.process.Charge(getTransferCost(len(output.Records)))
	c.socket.Write(output.Records)
	switch c.isEnding = output.Deadline.IsZero(); {
	case output.HasError:
		c.relay.process.After(lingerTimeout, func() { c.HandleClose(nil) })
	case c.isEnding:
		c.HandleClose(nil)
	default:
		c.timer.SetEarlier(c.relay.process.ConvertTime(budget.AlignWake(output.Deadline)))
	}
}

func (c *ingestConnection) Receive(message model.Message) {
	c.relay.process.Charge(getTransferCost(len(message.Data)))
	c.frames.visitFrames(message.Data, func(header []byte, frame wire.Frame) bool {
		if c.session.CheckHeader(header) && c.session.HandleFrame(c.relay.process.Now(), frame) {
			c.HandleClose(nil)
		}
		return c.session != nil
	})
}

// HandleClose also closes the connection from this end.
func (c *ingestConnection) HandleClose(error) {
	if c.exchange != nil {
		c.exchange.Cancel()
	} else if c.session != nil {
		c.session.Close(forwarding.CloseDisconnected)
	}
	c.exchange, c.session = nil, nil
	c.socket.Close()
}
