package edge

import (
	"net/http"
	"strings"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ContentType is that of the viewer protocol.
const ContentType = "application/vnd.vokalo.live"

// typicalRecordSize holds a session record.
const typicalRecordSize = 512

var responseHead = delivery.NewStreamHead(
	delivery.Field{Name: "Content-Type", Value: ContentType},
	delivery.Field{Name: "Cache-Control", Value: "no-store"},
	delivery.AllowAnyOrigin,
	delivery.Field{Name: "X-Accel-Buffering", Value: "no"}, // or nginx holds back heartbeats
)

// ServeViewer answers x if it matches wire.WatchPattern, and reports whether it does. It needs the lock of x's worker.
func (e *Edge) ServeViewer(x *delivery.Exchange) bool {
	path, rawQuery, _ := strings.Cut(x.Target, "?")
	stream, hasPrefix := strings.CutPrefix(path, "/v1/streams/")
	stream, hasSuffix := strings.CutSuffix(stream, "/live")
	if x.Method != http.MethodGet || !hasPrefix || !hasSuffix || strings.Contains(stream, "/") {
		return false
	}
	request, err := wire.ParseWatchRequest(stream, rawQuery)
	if err != nil {
		e.answerViewer(x, &request, refuse(wire.CodeBadRequest, 0, "%v", err))
		return true
	}
	join := &Join{Request: &request, Path: x.MeasurePath()}
	e.AdmitJoin(x, join, func(outcome Outcome) { e.answerViewer(x, &request, outcome) })
	return true
}

func (e *Edge) answerViewer(x *delivery.Exchange, request *wire.WatchRequest, outcome Outcome) {
	if outcome.Acceptance != nil {
		e.attachViewer(x, request, outcome.Acceptance)
		return
	}
	var response *delivery.Response
	if outcome.Refusal != nil {
		response = delivery.RecordResponse(outcome.Refusal.WriteResponse)
	} else {
		request.Hops++
		response = delivery.NewRedirect(outcome.RedirectURL + request.FormatTarget())
	}
	// Without TLS a new connection costs little more than a request, so none is kept.
	response.IsLast = !outcome.IsRetriedHere() || !x.IsEncrypted()
	x.Respond(response, delivery.ClassControl)
}

// attachViewer begins an admitted viewer's response. Its session belongs to the worker of its connection.
func (e *Edge) attachViewer(x *delivery.Exchange, request *wire.WatchRequest, acceptance *Acceptance) {
	s, record := e.OpenSession(request, acceptance)
	s.partitionIndex = x.GetWorker().Index
	x.StartStream(responseHead, record.AppendFrame(make([]byte, 0, typicalRecordSize)))
	viewer := e.workers[s.partitionIndex].Attach(s.NewAttachment(x, request, acceptance))
	if viewer == nil || !acceptance.Resumed {
		return
	}
	for index, worker := range e.workers {
		if index != s.partitionIndex {
			worker.Post(func() { worker.CloseReplacedViewer(viewer) })
		}
	}
}
