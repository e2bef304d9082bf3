package edge

import (
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/pace"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	responseHead = "HTTP/1.1 200 OK\r\nContent-Type: application/vnd.vokalo.live\r\nCache-Control: no-store\r\n" +
		"Access-Control-Allow-Origin: *\r\nConnection: close\r\n\r\n"

	// Egress that a request costs besides its body: SYN-ACK, acknowledgements and FIN; and a short response.
	connectionWireSize    = 4 * pace.AckCost
	shortResponseWireSize = 380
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
	if outcome.Grant != nil {
		e.attach(w, &request, outcome.Grant)
		return
	}
	e.Limiter.Charge(time.Now(), connectionWireSize+shortResponseWireSize)
	header := w.Header()
	header["Date"] = nil
	header.Set("Connection", "close") // the next attempt goes to another relay
	if outcome.Refusal != nil {
		outcome.Refusal.WriteResponse(w)
		return
	}
	request.Hops++
	header.Set("Location", outcome.RedirectURL+request.FormatTarget())
	w.WriteHeader(http.StatusTemporaryRedirect)
}

func (e *Edge) attach(w http.ResponseWriter, request *wire.WatchRequest, grant *Grant) {
	now := time.Now()
	s := newSession(e, request, grant)
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		s.Release()
		refuse(wire.CodeBadRequest, 0, "the viewer protocol needs HTTP/1.1").Refusal.WriteResponse(w)
		return
	}
	head := s.newRecord(grant.Rendition, now).AppendFrame([]byte(responseHead))
	e.Limiter.Charge(now, connectionWireSize+len(head))
	socket, err := fanout.OpenConn(conn, head)
	if err != nil {
		s.Release()
		return
	}
	worker := e.workers[grant.SessionID%uint64(len(e.workers))]
	attachment := fanout.Attachment{
		Socket: socket, ID: grant.SessionID, Session: s, Stream: s.stream,
		Rendition: uint8(grant.Rendition), After: request.After, Resumed: grant.Resumed,
	}
	worker.Post(func() {
		if err := worker.Attach(attachment); err != nil {
			e.Logger.Warn("viewer could not be attached", "error", err)
		}
	})
}
