package live

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// A seller may begin a show within a second of ending one. A viewer that changes its relay just then is still owed the
// last segments and the end of the earlier show, so a stream keeps those for a while beside the later one's status.

// endedShow is the last status of the show before the stream's present one.
type endedShow struct {
	wire.Status
	recordedAt time.Time
}

// leaveBroadcastLocked precedes next, which does not continue the stream's broadcast, since that is over.
// It drops the segments that no viewer is owed, which an operator may have deleted.
func (s *Stream) leaveBroadcastLocked(next *wire.Status) {
	now := s.table.Now()
	isOwed := s.status.State == wire.StateEnded && next.FollowsShowOf(s.status.Broadcast.Epoch)
	if isOwed {
		s.ended = endedShow{s.status, now}
	}
	for index := range s.renditions {
		r := &s.renditions[index]
		r.window = slices.DeleteFunc(r.window, func(entry *Entry) bool { return !isOwed || entry.isExpired(now) })
	}
}

// RecordEndedShow takes the status of a wire.StreamEndedShow.
func (s *Stream) RecordEndedShow(status wire.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if status.State != wire.StateEnded || status.Broadcast.Epoch <= s.ended.Broadcast.Epoch {
		return
	}
	s.ended = endedShow{status, s.table.Now()}
	for _, subscription := range s.subscriptions {
		subscription.passEndedShow()
	}
}

// getEndedShowLocked returns the zero status unless a show has been followed by another within maxEndedAge.
func (s *Stream) getEndedShowLocked() wire.Status {
	if s.table.Now().Sub(s.ended.recordedAt) >= maxEndedAge {
		return wire.Status{}
	}
	return s.ended.Status
}

// PeekEndedShow returns the status that ended a stream's previous show, or the zero status unless that was recent.
// Its segments can be requested until they expire.
func (t *Table) PeekEndedShow(name string) wire.Status {
	stream := t.findStream(name)
	if stream == nil {
		return wire.Status{}
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return stream.getEndedShowLocked()
}

func (s *Subscription) passEndedShow() {
	remote, isRemote := s.sink.(*subscriber)
	if ended := s.stream.getEndedShowLocked(); isRemote && ended.State == wire.StateEnded {
		remote.peer.backlog.link.Send(wire.StreamEndedShow{ID: remote.id, Status: ended})
	}
}
