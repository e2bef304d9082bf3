package deterministic

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// floodTimeout is how long a flood's connection waits for an answer.
const floodTimeout = 2 * time.Second

// floodConnection makes one request, and closes once it is answered.
type floodConnection struct {
	socket *model.Socket
	target string
}

func (c *floodConnection) sendRequest() {
	c.socket.Write([]byte("GET " + c.target + " HTTP/1.1\r\nHost: relay\r\n\r\n"))
}

func (c *floodConnection) Receive(message model.Message) {
	if _, isHandshake := message.Value.(serverFinished); isHandshake {
		c.sendRequest()
	} else {
		c.socket.Close()
	}
}

func (c *floodConnection) HandleClose(error) {}

// startFlood sends fault's requests to target, each on a new connection.
func (sim *simulation) startFlood(fault *scenario.Fault, target *node) {
	source, end, count := new(client), sim.Now()+scenario.Seconds(fault.ForS), 0
	sim.initializeClient(source, scenario.TierViewer, -1, 0)
	source.process = source.host.Start()
	var send func()
	send = func() {
		request := wire.WatchRequest{Stream: fault.Stream}
		count++
		if fault.Stream == scenario.UnknownStream {
			request.Stream = fmt.Sprintf("flood-%s-%d", target.getName(), count)
		}
		c := &floodConnection{target: request.FormatTarget()}
		c.socket = source.connectViewer(target.description.PublicURL, false, c)
		if sim.scenario.Topology.TLS == nil {
			c.sendRequest()
		}
		sim.Schedule(sim.Now()+floodTimeout, c.socket.Close)
		if next := sim.Now() + scenario.Seconds(sim.Random.ExpFloat64()/fault.RequestsPerS); next < end {
			sim.Schedule(next, send)
		}
	}
	send()
}
