package hls

import (
	"strings"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A player that fails over just after its show has ended gets its last segments from a feed of that show, although the
// next one may be on air. See live.Table.PeekEndedShow.

// endedSink keeps the statuses of later shows from a feed.
type endedSink struct{ *feed }

// HandleStatus implements live.Sink.
func (endedSink) HandleStatus(wire.Status) {}

// acquireSessionFeed is acquireFeed for a session with c. It needs Server.mutex.
func (s *Server) acquireSessionFeed(stream string, c claim, now instant) *feed {
	ended := s.Table.PeekEndedShow(stream)
	if ended.Broadcast.Epoch == 0 || !s.findStartEpoch(stream, c, &snapshot{}).isAtMost(ended.Broadcast.Epoch) {
		return s.acquireFeed(stream, now)
	}
	f := s.endedFeedsByStream[stream]
	if f == nil || f.getBroadcast().Epoch != ended.Broadcast.Epoch {
		f = &feed{stream: strings.Clone(stream), clock: s.clock, segmentAt: now, isOfEndedShow: true}
		f.HandleStatus(ended)
		f.subscription = s.Table.Subscribe(f.stream, live.Lease{MayUseReserve: true}, endedSink{f})
		s.feeds, s.endedFeedsByStream[f.stream] = append(s.feeds, f), f
	}
	f.sessionCount++
	return f
}

// needsEndedShow reports whether e's session was given a later show's feed before this relay had heard of its own.
func (s *Server) needsEndedShow(e *exchange) bool {
	if e.isCDN || e.session.feed.isOfEndedShow || !e.precedesShow() {
		return false
	}
	return e.start.isAtMost(s.Table.PeekEndedShow(e.stream).Broadcast.Epoch)
}
