package deterministic

import (
	"io"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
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
	head, socket := record.AppendFrame(nil), &viewerSocket{relay: r, socket: c.socket, sessionID: outcome.Acceptance.SessionID}
	r.limiter.Charge(r.process.Now(), budget.GetWireSize(responseHeadSize+len(head)))
	c.socket.Receiver = socket
	c.socket.Send(acceptedResponse, responseHeadSize)
	c.socket.Write(head)
	if err := r.worker.Attach(session.NewAttachment(socket, request, outcome.Acceptance)); err != nil {
		r.sim.addError(r.getName(), err)
	}
	r.isWorkerWoken = true
	if c.socket.IsClosed() {
		socket.HandleClose(io.EOF)
	}
}

// viewerSocket implements fanout.Connection. Its send buffer takes whatever the fan-out's own limits allow.
type viewerSocket struct {
	relay     *relayProcess
	socket    *model.Socket
	sessionID uint64
}

func (s *viewerSocket) Receive(model.Message) {}

func (s *viewerSocket) HandleClose(error) { s.relay.worker.HandlePeerClose(s.sessionID, s) }

func (s *viewerSocket) Write(data []byte, isImmutable bool, _ *[]byte) (wireSize int, err error) {
	if s.socket.IsClosed() {
		return 0, io.ErrClosedPipe
	}
	if !isImmutable {
		data = append([]byte(nil), data...)
	}
	s.relay.process.Charge(getTransferCost(len(data)))
	s.socket.Write(data)
	return budget.GetWireSize(len(data)), nil
}

func (s *viewerSocket) Flush() (int, error)        { return 0, nil }
func (s *viewerSocket) GetUnsentSize() int         { return 0 }
func (s *viewerSocket) GetBacklog() int            { return s.socket.GetUnackedSize() }
func (s *viewerSocket) GetBusyTime() time.Duration { return s.socket.GetBusyTime() }
func (s *viewerSocket) IsPeerUnreachable() bool    { return s.socket.GetStallTime() >= unreachableTime }
func (s *viewerSocket) IsReceiverFull() bool       { return s.socket.IsReceiverFull() }
func (s *viewerSocket) TuneForLongPath()           {}

// GetPeerNetwork puts each session in a network of its own.
func (s *viewerSocket) GetPeerNetwork() uint64 { return topology.MixHash(s.sessionID) }

func (s *viewerSocket) Close(abort bool) {
	if abort {
		s.socket.Reset()
	} else {
		s.socket.Close()
	}
}
