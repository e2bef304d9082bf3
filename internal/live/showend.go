package live

import (
	"cmp"
	"slices"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxShowEndCount bounds the shows whose ends a stream keeps.
const maxShowEndCount = 4

// ShowEndSink is a Sink that is told the ends of the stream's latest shows, ahead of the status.
type ShowEndSink interface {
	Sink
	// HandleShowEnds receives all of them, in ascending order, at each change. They are never modified.
	HandleShowEnds([]wire.ShowEnd)
}

// RecordShowEnd adds end, unless a later end of the same show is known.
func (s *Stream) RecordShowEnd(end wire.ShowEnd) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ends := slices.Clone(s.showEnds)
	index, isKnown := slices.BinarySearchFunc(ends, end.Show, func(known wire.ShowEnd, show uint32) int { return cmp.Compare(known.Show, show) })
	switch {
	case !isKnown && (index > 0 || len(ends) < maxShowEndCount):
		ends = slices.Insert(ends, index, end)
	case isKnown && end.LastSequence > ends[index].LastSequence:
		ends[index] = end
	default:
		return
	}
	s.showEnds = ends[max(len(ends)-maxShowEndCount, 0):]
	for _, subscription := range s.subscriptions {
		subscription.passShowEnds()
	}
}

func (s *Subscription) passShowEnds() {
	if sink, isAccepted := s.sink.(ShowEndSink); isAccepted && len(s.stream.showEnds) > 0 {
		sink.HandleShowEnds(s.stream.showEnds)
	}
}

// HandleShowEnds implements ShowEndSink.
func (p *subscriber) HandleShowEnds(ends []wire.ShowEnd) {
	for _, end := range ends {
		p.peer.backlog.link.Send(wire.StreamShowEnd{ID: p.id, ShowEnd: end})
	}
}
