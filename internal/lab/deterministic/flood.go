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

// floodConnection closes once it is answered.
type floodConnection struct{ socket *model.Socket }

func (c *floodConnection) Receive(model.Message) { c.socket.Close() }
func (c *floodConnection) HandleClose(error)     {}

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
		c, url := new(floodConnection), target.description.PublicURL
		c.socket = source.dialRelay(url, c)
		source.sendRequest(c.socket, url, request.FormatTarget(), nil)
		sim.Schedule(sim.Now()+floodTimeout, c.socket.Close)
		if next := sim.Now() + scenario.Seconds(sim.Random.ExpFloat64()/fault.RequestsPerS); next < end {
			sim.Schedule(next, send)
		}
	}
	send()
}
