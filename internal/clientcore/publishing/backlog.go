package publishing

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// Backlog is all that a backfill needs of an epoch, so another Show or process can store it.
type Backlog struct {
	Request  wire.IngestRequest // with the token, the grant and the latest resume ticket
	Epoch    uint32
	Relays   []string // the latest gateway, and then its fallbacks
	Segments []BacklogSegment
}

// BacklogSegment is a complete segment. Its Chunks are encoded, and must not be modified.
type BacklogSegment struct {
	Index  uint32
	Chunks [][]byte
}

// describeBacklog returns the backlog, without segments, of a machine for which canBackfill holds.
func (m *Machine) describeBacklog() Backlog {
	backlog := Backlog{Request: m.config.Request, Epoch: m.epoch, Relays: m.listKnownRelays()}
	if m.isAccepted() {
		backlog.Request.Ticket = m.current.session.Ticket
	}
	return backlog
}

// ListBacklogs returns the complete segments that no hall is known to have, of each epoch in which the capture of such a
// segment ended by the instant captureEnd.
func (s *Show) ListBacklogs(captureEnd time.Duration) (backlogs []Backlog) {
	isUnstored := func(buffered bufferedSegment) bool { return !buffered.isLive && buffered.chunks != nil }
	for e := range s.listEpochs {
		complete := e.buffer.segments[:e.CountUnacked()]
		first := slices.IndexFunc(complete, isUnstored)
		if first < 0 || complete[first].captureEnd > captureEnd || !e.canBackfill() {
			continue
		}
		backlog := e.describeBacklog()
		for _, buffered := range complete {
			if isUnstored(buffered) {
				listed := BacklogSegment{Index: buffered.index}
				for _, chunk := range buffered.chunks {
					listed.Chunks = append(listed.Chunks, chunk.encoded)
				}
				backlog.Segments = append(backlog.Segments, listed)
			}
		}
		backlogs = append(backlogs, backlog)
	}
	return backlogs
}

// NewBackfill returns a show of backlog's epoch that never goes on air. config.Request is ignored.
// Suspend must precede the first Advance, and starts to store the segments.
func NewBackfill(config Config, backlog Backlog, driver Driver, observer ShowObserver) *Show {
	config.Request = backlog.Request
	s := NewShow(config, driver, observer)
	m := s.current.Machine
	m.state, m.epoch = stateFinished, backlog.Epoch
	m.setClosedConnection(backlog.Relays, backlog.Request.Ticket)
	for _, restored := range backlog.Segments {
		for position, encoded := range restored.Chunks {
			chunk := bufferedChunk{encoded: encoded, captureEnd: -wire.IngestLiveWindow}
			m.buffer.addChunk(restored.Index, chunk, position == len(restored.Chunks)-1)
		}
	}
	return s
}
