package deterministic

import (
	"encoding/binary"
	"io"
	"net/http"
	"net/netip"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// unreachableTime of retransmissions makes the kernel's state say that the peer is gone.
const unreachableTime = 5 * time.Second

var acceptedResponse = &race.Response{Status: http.StatusOK}

// statusSink calls a function with a stream's definite statuses.
type statusSink func(wire.Status)

func (statusSink) HandleSegment(*live.Entry) {}

func (s statusSink) HandleStatus(status wire.Status) {
	if status.State != wire.StatePending {
		s(status)
	}
}

func (c *publicConnection) serveViewer() {
	r := c.relay
	request, _ := wire.ParseWatchTarget(c.request.target) // the machine and the relays write only valid ones
	join := &edge.Join{Request: &request}
	if outcome := r.edge.Decide(join, r.router.Table.PeekStatus(request.Stream)); outcome != (edge.Outcome{}) {
		c.answerViewer(&request, outcome)
		return
	}
	var subscription *live.Subscription
	decideAfter := func(delay time.Duration, status wire.Status) {
		r.process.After(delay, func() {
			if subscription != nil {
				subscription.Close()
				subscription = nil
				c.answerViewer(&request, r.edge.Decide(join, status))
			}
		})
	}
	subscription = r.router.Table.Subscribe(request.Stream, live.Lease{MayUseReserve: join.IsResume()}, statusSink(func(status wire.Status) { decideAfter(0, status) }))
	decideAfter(timing.StatusTimeout, wire.Status{})
}

func (c *publicConnection) answerViewer(request *wire.WatchRequest, outcome edge.Outcome) {
	r := c.relay
	switch {
	case outcome.Refusal != nil:
		c.refuse(outcome.Refusal, "", outcome.IsRetriedHere())
		return
	case outcome.Acceptance == nil:
		request.Hops++
		c.refuse(nil, outcome.RedirectURL+request.FormatTarget(), false)
		return
	}
	session, record := r.edge.OpenSession(request, outcome.Acceptance)
	socket := &viewerSocket{relay: r, socket: c.socket}
	r.limiter.Charge(r.process.Now(), budget.GetWireSize(responseHeadSize))
	c.socket.Receiver = socket
	c.socket.Send(acceptedResponse, responseHeadSize)
	var address [16]byte // each session is in a network of its own
	binary.LittleEndian.PutUint64(address[:], outcome.Acceptance.SessionID)
	r.worker.Do(func() {
		var exchange *delivery.Exchange
		socket.connection, exchange = r.worker.AddStream(socket, netip.AddrFrom16(address))
		exchange.StartStream(nil, record.AppendFrame(nil))
		r.worker.Attach(session.NewAttachment(exchange, request, outcome.Acceptance))
	})
	if c.socket.IsClosed() {
		socket.HandleClose(io.EOF)
	}
}

// viewerSocket implements delivery.Socket. Its send buffer takes whatever the fan-out's own limits allow.
type viewerSocket struct {
	relay      *relayProcess
	socket     *model.Socket
	connection *delivery.Connection
	readErr    error
}

func (s *viewerSocket) Receive(model.Message) {}

func (s *viewerSocket) HandleClose(error) {
	s.readErr = io.EOF
	s.relay.worker.Post(s.connection.HandleReady)
}

func (s *viewerSocket) Read([]byte) (int, error) { return 0, s.readErr }

func (s *viewerSocket) Write(_, data []byte, isShared bool, _ *[]byte) (written int, err error) {
	if s.socket.IsClosed() {
		return 0, io.ErrClosedPipe
	}
	if !isShared {
		data = append([]byte(nil), data...)
	}
	s.relay.process.Charge(getTransferCost(len(data)))
	s.socket.Write(data)
	return len(data), nil
}

func (s *viewerSocket) Flush() (int, error)        { return 0, nil }
func (s *viewerSocket) GetUnsentSize() int         { return 0 }
func (s *viewerSocket) GetBacklog() int            { return s.socket.GetUnackedSize() }
func (s *viewerSocket) GetBusyTime() time.Duration { return s.socket.GetBusyTime() }
func (s *viewerSocket) IsPeerUnreachable() bool    { return s.socket.GetStallTime() >= unreachableTime }
func (s *viewerSocket) IsReceiverFull() bool       { return s.socket.IsReceiverFull() }
func (s *viewerSocket) TuneForLongPath()           {}

func (s *viewerSocket) Close(abort bool) {
	if abort {
		s.socket.Reset()
	} else {
		s.socket.Close()
	}
}
