package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (s *Session) readClock(now time.Time) timeline.Clock {
	clusterTime, _ := s.shard.gateway.options.Keys.TicketClock.Read(now)
	return timeline.Clock{Local: now, Cluster: clusterTime}
}

func (s *Session) handleTimelineLocked(now time.Time, _ int, update wire.TimelineUpdate) {
	s.timeline.IsContinuation = s.ladder.Continues != 0
	s.timeline.Inform(s.readClock(now), update.Entries, update.Tail)
	s.isTimelineKnown = true
}

// writeTimelineLocked must precede the forwarding of a live chunk. A link that lags gets the entry too.
func (s *Session) writeTimelineLocked(now time.Time, chunk *segment.Chunk, age time.Duration) {
	if !s.isTimelineKnown {
		return
	}
	entry := s.timeline.AddChunk(s.readClock(now), &s.broadcast, chunk, age)
	for _, state := range s.halls {
		if entry != nil && state.conn != nil {
			state.conn.Send(wire.TimelineUpdate{ID: s.id, Entries: []timeline.Entry{*entry}})
		}
	}
}

// repeatTimelineLocked follows an Open on conn, whose hall may have missed entries.
func (s *Session) repeatTimelineLocked(conn Link) {
	if entries := s.timeline.GetEntries(); len(entries) > 0 {
		conn.Send(wire.TimelineUpdate{ID: s.id, Entries: entries})
	}
}

// getFirstNumbersLocked returns wire.IngestSession.FirstNumber and FirstDiscontinuity.
func (s *Session) getFirstNumbersLocked(now time.Time) (number, discontinuity uint64) {
	number, discontinuity = s.timeline.GetFirstNumbers(now, s.broadcast.Epoch)
	if number == 0 && s.hallNumbers.Sequence != 0 { // only a hall of release 0001eadc knows the previous epoch
		return s.hallNumbers.Sequence, s.hallNumbers.Discontinuity
	}
	return number, discontinuity
}
