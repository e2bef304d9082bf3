package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	repairRedialDelay = 250 * time.Millisecond
	// Sizes of the history protocol's frames.
	repairMessageSize = 100
	repairRangeSize   = 25
)

// repairAnswer ends the answer to a repair.Request. Each record is a message of its own before it.
type repairAnswer struct {
	kind       repair.RequestKind
	status     history.Status
	checkpoint *topology.Checkpoint
	ranges     []store.Range
}

// repairClient drives a repair.Session over one connection at a time.
type repairClient struct {
	origin     *originProcess
	timer      *model.Timer
	socket     *model.Socket
	session    *repair.Session // nil until the peer has answered the dial
	isAwaiting bool
	heardAt    time.Duration
}

func startRepairClient(o *originProcess) {
	c := &repairClient{origin: o}
	c.timer = o.process.NewTimer(c.advance)
	c.timer.Set(o.sim.Now())
}

func (c *repairClient) advance() {
	switch {
	case c.socket == nil:
		c.dial()
	case c.isAwaiting:
		c.HandleClose(nil)
	default:
		c.sendRequest()
	}
}

func (c *repairClient) dial() {
	o := c.origin
	if view := o.agent.GetView(); view != nil {
		for _, peer := range view.FindOrigins(o.description.Shard) {
			if peer != nil && peer.Hall != o.description.Hall {
				c.socket = o.process.Dial(o.sim.nodesByName[peer.ID].host, 2, c)
				c.send(repair.Request{})
				return
			}
		}
	}
	c.timer.Set(o.sim.Now() + repairRedialDelay)
}

func (c *repairClient) send(request repair.Request) {
	c.isAwaiting = true
	c.socket.Send(request, repairMessageSize+repairRangeSize*len(request.Ranges))
	c.timer.Set(c.origin.sim.Now() + repair.LinkTimeout)
}

func (c *repairClient) sendRequest() {
	switch request, err := c.session.NextRequest(c.origin.process.Now()); {
	case err != nil:
		c.origin.sim.addError(c.origin.getName(), err) // the model's disks neither fill up nor fail
		c.HandleClose(err)
	case request.Kind == repair.RequestNothing:
		c.timer.SetLocal(request.RetryAt)
	default:
		c.send(request)
	}
}

func (c *repairClient) wake() {
	if c.session != nil && !c.isAwaiting {
		c.timer.Set(c.origin.sim.Now())
	}
}

func (c *repairClient) Receive(message model.Message) {
	o, now := c.origin, c.origin.process.Now()
	c.heardAt = o.sim.Now()
	answer, isComplete := message.Value.(repairAnswer)
	if !isComplete {
		c.session.HandleRecord(message.Value.(*store.Record), now)
		c.timer.Set(c.heardAt + repair.LinkTimeout)
		return
	}
	switch answer.kind {
	case repair.RequestNothing:
		c.session = o.repairer.StartSession(repair.Peer{
			ID: getParty(c.socket.GetPeerHost()).node.getName(), Wake: c.wake,
			GetStaleness: func() time.Duration { return o.sim.Now() - c.heardAt },
		}, now)
	case repair.RequestStatus:
		c.session.HandleStatus(answer.status, now)
	case repair.RequestCheckpoint:
		c.session.HandleCheckpoint(answer.checkpoint)
	case repair.RequestChanges:
		c.session.HandleChanges(answer.ranges)
	case repair.RequestInventory:
		c.session.HandleInventory(answer.ranges, now)
	case repair.RequestExpired:
		c.session.HandleExpired(answer.ranges, now)
	}
	c.isAwaiting = false
	c.sendRequest()
}

// HandleClose also closes the connection from this end.
func (c *repairClient) HandleClose(error) {
	if c.session != nil {
		c.session.Close()
	}
	c.socket.Reset()
	c.socket, c.session, c.isAwaiting = nil, nil, false
	c.timer.Set(c.origin.sim.Now() + repairRedialDelay)
}

// repairServer answers one connection of the peer hall.
type repairServer struct {
	origin *originProcess
	socket *model.Socket
	feed   *history.Feed
}

func (o *originProcess) serveRepair(socket *model.Socket) {
	server := &repairServer{origin: o, socket: socket, feed: history.NewFeed(o.store.Store, &o.changes)}
	socket.Receiver, o.feeds = server, append(o.feeds, server.feed)
	socket.Send(repairAnswer{}, repairMessageSize)
}

func (s *repairServer) HandleClose(error) {}

func (s *repairServer) Receive(message model.Message) {
	o, request := s.origin, message.Value.(repair.Request)
	answer := repairAnswer{kind: request.Kind}
	var err error
	switch request.Kind {
	case repair.RequestStatus:
		answer.status.ProtocolVersion = history.ProtocolVersion
		o.checkpoints.FillStatus(&answer.status)
	case repair.RequestCheckpoint:
		answer.checkpoint = o.checkpoints.Get()
	case repair.RequestChanges:
		answer.ranges, err = s.feed.ReadChanges(o.process.Now())
	case repair.RequestInventory:
		answer.ranges, err = s.feed.ReadInventory(func(int) error { return nil })
	case repair.RequestExpired:
		answer.ranges, err = s.feed.ReadExpired(func(int) error { return nil })
	case repair.RequestRecords:
		var records []*store.Record
		for _, keys := range request.Ranges {
			records = append(records, o.store.readRecords(keys)...)
		}
		s.sendRecords(records, request.Rate)
		return
	}
	if err != nil {
		s.socket.Reset()
		return
	}
	s.socket.Send(answer, repairMessageSize+repairRangeSize*len(answer.ranges))
}

// sendRecords sends at rate bytes per second, and then ends the answer.
func (s *repairServer) sendRecords(records []*store.Record, rate float64) {
	if len(records) == 0 || s.socket.IsClosed() {
		s.socket.Send(repairAnswer{kind: repair.RequestRecords}, repairMessageSize)
		return
	}
	o, record := s.origin, records[0]
	o.sim.restorePayloads(record)
	wireSize := budget.GetWireSize(record.Size())
	o.limiter.Charge(o.process.Now(), wireSize)
	s.socket.Send(record, record.Size())
	delay := time.Duration(float64(wireSize) / rate * float64(time.Second))
	o.process.After(delay, func() { s.sendRecords(records[1:], rate) })
}
