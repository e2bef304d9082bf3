package live

import (
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// TimelineSink is a Sink that is told the stream's timeline, ahead of the segments that it places.
type TimelineSink interface {
	Sink
	// HandleTimeline receives the whole timeline at each change, and those of its entries that are new to the sink.
	HandleTimeline(whole timeline.Timeline, added []timeline.Entry)
}

// MergeTimeline adds entries to the stream's timeline, and returns those that were new.
func (s *Stream) MergeTimeline(entries []timeline.Entry) (added []timeline.Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timeline, added = s.timeline.Merge(entries...)
	for _, subscription := range s.subscriptions {
		subscription.passTimeline(added)
	}
	return added
}

// GetTimeline returns the stream's latest entries.
func (s *Stream) GetTimeline() timeline.Timeline {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.timeline
}

func (s *Subscription) passTimeline(added []timeline.Entry) {
	if sink, isAccepted := s.sink.(TimelineSink); isAccepted && len(added) > 0 {
		sink.HandleTimeline(s.stream.timeline, added)
	}
}

// HandleTimeline implements TimelineSink.
func (p *subscriber) HandleTimeline(_ timeline.Timeline, added []timeline.Entry) {
	p.peer.backlog.link.Send(wire.TimelineUpdate{ID: p.id, Entries: added})
}
