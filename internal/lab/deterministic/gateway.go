package deterministic

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// lingerTimeout lets a broadcaster read an error record before the close.
const lingerTimeout = time.Second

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

// ingestConnection drives a forwarding.Exchange, and then its forwarding.Session. Both are nil once it is over.
type ingestConnection struct {
	*publicConnection
	exchange *forwarding.Exchange
	session  *forwarding.Session
	timer    *model.Timer
	frames   frameBuffer
	isEnding bool // the last record has been written
}

func (c *publicConnection) serveBroadcaster() {
	r, request := c.relay, *c.request.ingest
	httpRequest, err := request.NewHTTPRequest(r.description.PublicURL + c.request.target)
	if err == nil {
		request, err = wire.ParseIngestRequest(request.Stream, httpRequest)
	}
	if err != nil {
		c.refuse(r.gateway.RefuseMalformed(err), "", false)
		return
	}
	request.Token = c.request.ingest.Token
	connection := &ingestConnection{publicConnection: c}
	connection.timer, c.socket.Receiver = r.process.NewTimer(connection.poll), connection
	connection.exchange = r.gateway.NewExchange(request, func() { connection.timer.Set(r.sim.Now()) })
	connection.poll()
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
			c.refuse(response.Refusal, response.Location, false)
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
		c.relay.sim.recordIngest(c.socket, c.relay.node, frame)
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
