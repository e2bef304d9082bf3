package hls

import (
	"crypto/subtle"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// connectionsPerSession are kept open on average: without HTTP/2, one each for playlists, segments and steering.
const connectionsPerSession = 3

// ServeSession is ServeResource for the playlists and media of a running session, and for those on a connection that
// has served one. The session's budget limits them. It also serves the steering requests that are due.
func (s *Server) ServeSession(x *delivery.Exchange) bool {
	if !x.IsRead() {
		return false
	}
	r, err := parseTarget(x.Target)
	if err != nil {
		return false
	}
	current, _ := x.GetConnectionState().(*session)
	if r.kind == resourceSteering && !current.isSteeringDue(&r, s.convertTime(x.GetWorker().Now())) {
		return false
	}
	if current == nil {
		s.mutex.RLock()
		current = s.sessions[r.ticket]
		s.mutex.RUnlock()
	}
	if current != nil {
		s.serveRequest(x, r, current)
	}
	return current != nil
}

// isSteeringDue reports whether r is of s, which may be nil, and comes no sooner than a player's would.
func (s *session) isSteeringDue(r *request, now instant) bool {
	return s.matches(r) && now-instant(s.steeredAt.Load()) >= steeringTTL/2
}

// ServeResource answers x if it is for a resource of a session or of the CDN, and reports whether it is. It needs the
// lock of x's worker, and does not block.
func (s *Server) ServeResource(x *delivery.Exchange) bool {
	r, err := parseTarget(x.Target)
	switch {
	case !x.IsRead() || err == errForeignTarget:
		return false
	case err != nil:
		x.Respond(newClientError(wire.CodeBadRequest, err), delivery.ClassControl)
	default:
		s.serveRequest(x, r, nil)
	}
	return true
}

// servedRequest is an exchange on a client's connection. While it waits, it is a delivery.Waiter and a delivery.Producer.
type servedRequest struct {
	exchange
	server *Server
	client *delivery.Exchange
}

// serveRequest tries likely, which may be nil, before it looks r's session up.
func (s *Server) serveRequest(x *delivery.Exchange, r request, likely *session) {
	if r.isCDN {
		if s.CDNSecret != "" && subtle.ConstantTimeCompare([]byte(x.GetField(cdnSecretField)), []byte(s.CDNSecret)) == 0 {
			x.Respond(missingSecretResponse, delivery.ClassControl)
			return
		}
		r.peer = x.GetPeer()
	}
	served := servedRequest{exchange: exchange{session: likely}, server: s, client: x}
	now := x.GetWorker().Now()
	answer := s.begin(&served.exchange, r, x.Method == http.MethodHead, s.convertTime(now))
	if served.session != nil && served.session != x.GetConnectionState() {
		x.KeepConnection(served.session, s.CountKeptConnections())
	}
	if answer != nil {
		served.respond(answer)
	} else {
		waiting := new(served) // only a request that waits is on the heap
		waiting.wait(waiting, now)
	}
}

// CountKeptConnections returns how many connections the engine may keep open for sessions.
func (s *Server) CountKeptConnections() int {
	return connectionsPerSession*s.countSessions() + s.SpareConnectionCount
}

func (r *servedRequest) respond(answer *response) {
	r.client.RespondWithMedia(answer, r.getClass(answer), r.findCaptureEnd())
}

// wait has waiter retried when the feed changes, or at r.deadline.
func (r *servedRequest) wait(waiter delivery.Waiter, now time.Time) {
	f := r.session.feed
	r.client.SetProducer(r)
	f.changes.Wait(r.client, waiter, now.Add(r.deadline-r.server.convertTime(now)))
	if f.current.Load() != r.waitsFor {
		f.changes.Fire()
	}
}

func (r *servedRequest) getClass(answer *response) delivery.Class {
	if r.kind != resourceMedia || r.name.Kind == playlist.KindInit || answer.IsRefusal() {
		return delivery.ClassControl
	}
	items, isPart := r.waitsFor.items, r.name.Kind == playlist.KindPart
	hasSuccessor := len(items) > 0 && r.name.Sequence < items[len(items)-1].Name.Sequence
	switch {
	case isPart && hasSuccessor: // parts are requested in turn, so any slack would keep their player behind
		return delivery.ClassControl
	case isPart:
		return delivery.ClassPart
	case hasSuccessor:
		return delivery.ClassBacklog
	}
	return delivery.ClassSegment
}

// findCaptureEnd returns when the capture of the requested segment ended, or the zero time if no such segment is listed.
// So too if it ended before the session began, or was requested over timing.Retention after that:
// neither a newcomer nor a slow player may overtake the other viewers.
func (r *servedRequest) findCaptureEnd() time.Time {
	if r.kind != resourceMedia || r.name.Kind == playlist.KindInit || r.waitsFor == nil || r.session == nil {
		return time.Time{}
	}
	for _, item := range slices.Backward(r.waitsFor.items) {
		if item.Name.Sequence == r.name.Sequence {
			if endedAt := r.server.origin.Add(item.EndedAt); endedAt.After(r.session.startedAt) && r.receivedAt-item.EndedAt <= timing.Retention {
				return endedAt
			}
			break
		}
	}
	return time.Time{}
}

// Retry implements delivery.Waiter.
func (r *servedRequest) Retry(now time.Time) {
	if r.client.IsClosed() {
		return
	}
	if answer := r.server.answer(&r.exchange, r.server.convertTime(now)); answer != nil {
		r.respond(answer)
	} else {
		r.wait(r, now)
	}
}

// Prefetch implements delivery.Waiter.
func (r *servedRequest) Prefetch() { prefetch.LoadObject(r) }

// ListObjects implements delivery.ObjectLister.
func (s *session) ListObjects(list *prefetch.List) {
	prefetch.AddObject(list, s)
	prefetch.AddString(list, s.ticket)
	prefetch.AddObject(list, s.placement.Load())
}

// HandleDrained implements delivery.Producer.
func (r *servedRequest) HandleDrained() {}

// HandleClose implements delivery.Producer.
func (r *servedRequest) HandleClose(delivery.CloseReason) {
	r.server.handleCancel(r.session, r.server.convertTime(r.client.GetWorker().Now()))
}
