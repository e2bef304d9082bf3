package edge

import (
	"context"
	"net/http"
	"net/netip"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ContentType is that of the viewer protocol.
const ContentType = "application/vnd.vokalo.live"

const (
	// streamWriteTimeout ends the handler of an HTTP/2 stream whose reader has stopped. The fan-out closes such a viewer first.
	streamWriteTimeout = 30 * time.Second

	// X-Accel-Buffering keeps nginx from holding back heartbeats.
	responseHead = "HTTP/1.1 200 OK\r\nContent-Type: " + ContentType + "\r\nCache-Control: no-store\r\n" +
		"Access-Control-Allow-Origin: *\r\nX-Accel-Buffering: no\r\nConnection: close\r\n\r\n"
	typicalHeadSize = 640
)

// ServeHTTP answers a request that matches wire.WatchPattern.
func (e *Edge) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request, err := wire.ParseWatchRequest(r.PathValue("stream"), r.URL.RawQuery)
	var outcome Outcome
	if err != nil {
		outcome = refuse(wire.CodeBadRequest, 0, "%v", err)
	} else {
		outcome = e.Admit(r.Context(), &request)
	}
	if outcome.Acceptance == nil {
		writeShortResponse(w, &request, outcome)
		return
	}
	if r.ProtoMajor > 1 {
		e.serveStream(w, r, &request, outcome.Acceptance)
		return
	}
	e.attach(&request, outcome.Acceptance, func(head []byte) (fanout.Socket, error) {
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return fanout.Socket{}, err
		}
		return fanout.OpenConn(conn, head)
	})
}

// FindShortcut is an httpserver.Shortcut that answers valid viewer requests as ServeHTTP does.
func (e *Edge) FindShortcut(target string) func(*httpserver.Socket) {
	request, ok := wire.ParseWatchTarget(target)
	if !ok {
		return nil
	}
	status := e.Table.PeekStatus(request.Stream)
	respond := func(socket *httpserver.Socket) {
		if outcome := e.admitWithStatus(context.Background(), &Join{Request: &request}, status); outcome.Acceptance == nil {
			socket.Refuse(func(w http.ResponseWriter) { writeShortResponse(w, &request, outcome) })
		} else {
			e.attach(&request, outcome.Acceptance, func(head []byte) (fanout.Socket, error) { return fanout.OpenDescriptor(socket.Descriptor, head) })
		}
	}
	if status.State == wire.StatePending {
		return func(socket *httpserver.Socket) { go respond(socket) }
	}
	return respond
}

// writeShortResponse refuses or redirects a viewer. The server charges that to the link.
func writeShortResponse(w http.ResponseWriter, request *wire.WatchRequest, outcome Outcome) {
	header := w.Header()
	header["Date"] = nil
	if !outcome.IsRetriedHere() {
		header.Set("Connection", "close")
	}
	if outcome.Refusal != nil {
		outcome.Refusal.WriteResponse(w)
		return
	}
	request.Hops++
	header.Set("Location", outcome.RedirectURL+request.FormatTarget())
	w.WriteHeader(http.StatusTemporaryRedirect)
}

// attach begins an admitted viewer's response on the socket that open returns, and passes that to a worker.
func (e *Edge) attach(request *wire.WatchRequest, acceptance *Acceptance, open func(head []byte) (fanout.Socket, error)) {
	now := time.Now()
	s, record := e.OpenSession(request, acceptance)
	head := record.AppendFrame(append(make([]byte, 0, typicalHeadSize), responseHead...))
	e.Limiter.Charge(now, budget.GetWireSize(len(head)))
	socket, err := open(head)
	if err != nil {
		s.Release(fanout.CloseWriteError)
		return
	}
	e.postAttachment(s, s.NewAttachment(&socket, request, acceptance))
}

// serveStream is attach for an HTTP/2 stream, whose connection other requests share. It returns when the response ends.
func (e *Edge) serveStream(w http.ResponseWriter, r *http.Request, request *wire.WatchRequest, acceptance *Acceptance) {
	w.Header().Set("Content-Type", ContentType)
	w.Header().Set("Cache-Control", "no-store")
	s, record := e.OpenSession(request, acceptance)
	head := record.AppendFrame(nil)
	e.Limiter.Charge(time.Now(), budget.GetWireSize(len(head)))
	peer, _ := netip.ParseAddrPort(r.RemoteAddr) // net/http formats it
	pipe, controller := fanout.NewPipe(head, ledger.HashNetwork(peer.Addr())), http.NewResponseController(w)
	worker := e.postAttachment(s, s.NewAttachment(pipe, request, acceptance))
	defer worker.Post(func() { worker.HandlePeerClose(acceptance.SessionID, pipe) })
	pipe.Drain(r.Context(), func(batch [][]byte) error {
		controller.SetWriteDeadline(time.Now().Add(streamWriteTimeout))
		for _, data := range batch {
			w.Write(data) // Flush reports an error
		}
		return controller.Flush()
	})
}

func (e *Edge) postAttachment(s *Session, attachment fanout.Attachment) *fanout.Worker {
	s.partitionIndex = int(s.id % uint64(len(e.workers)))
	worker := e.workers[s.getPartitionIndex()]
	worker.Post(func() {
		if err := worker.Attach(attachment); err != nil {
			e.Logger.Warn("viewer could not be attached", "error", err)
		}
	})
	return worker
}
