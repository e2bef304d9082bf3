package publishing

import (
	"net"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// Backlog is all that a backfill needs of an epoch that has been accepted, so another Show or process can store it.
type Backlog struct {
	Request   wire.IngestRequest // with the token, the grant and the latest resume ticket
	Epoch     uint32
	Relays    []string // the latest gateway, and then its fallbacks
	NextIndex uint32   // no segment from this index on has been started
	Segments  []BacklogSegment
}

// BacklogSegment is a complete segment. Its Chunks are encoded, and must not be modified.
type BacklogSegment struct {
	Index  uint32
	Chunks [][]byte
}

// describeBacklog returns the backlog of a machine that has been accepted, without segments.
func (m *Machine) describeBacklog() Backlog {
	backlog := Backlog{
		Request: m.config.Request, Epoch: m.epoch, NextIndex: m.anchor.Index,
		Relays: slices.Concat([]string{m.current.Relay}, m.current.session.Fallbacks),
	}
	backlog.Request.Ticket = m.current.session.Ticket
	if m.offset > 0 {
		backlog.NextIndex++
	}
	return backlog
}

// DescribeBacklog returns the backlog of the latest epoch, without segments. That epoch must have been accepted.
func (s *Show) DescribeBacklog() Backlog { return s.current.describeBacklog() }

// ListBacklogs returns the complete segments that no hall is known to have, of each epoch in which the capture of such a
// segment ended by the instant captureEnd.
func (s *Show) ListBacklogs(captureEnd time.Duration) (backlogs []Backlog) {
	isUnstored := func(buffered bufferedSegment) bool { return !buffered.isLive && buffered.chunks != nil }
	for e := range s.listEpochs {
		complete := e.buffer.segments[:e.CountUnacked()]
		if first := slices.IndexFunc(complete, isUnstored); first < 0 || complete[first].captureEnd > captureEnd || e.current == nil {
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

// NewBackfill returns a show of backlog's epoch that never goes on air. config.Request is ignored. Write adds segments from
// backlog.NextIndex on. Suspend must precede the first Advance, and starts to store them all.
func NewBackfill(config Config, backlog Backlog, driver Driver, observer ShowObserver) *Show {
	config.Request = backlog.Request
	s := NewShow(config, driver, observer)
	m := s.current.Machine
	m.state, m.epoch, m.anchor.Index = stateFinished, backlog.Epoch, backlog.NextIndex
	m.current = &Connection{machine: m, isClosed: true, failure: net.ErrClosed}
	m.current.Relay, m.current.session = backlog.Relays[0], wire.IngestSession{Ticket: backlog.Request.Ticket, Fallbacks: backlog.Relays[1:]}
	for _, restored := range backlog.Segments {
		for position, encoded := range restored.Chunks {
			chunk := bufferedChunk{encoded: encoded, captureEnd: -wire.IngestLiveWindow}
			m.buffer.addChunk(restored.Index, chunk, position == len(restored.Chunks)-1)
		}
	}
	return s
}

// ContinueTimeline makes the next chunk of s follow the last one of previous, which has left the air, also within a
// segment. s must be a new backfill of previous.DescribeBacklog.
func (s *Show) ContinueTimeline(previous *Show) {
	source, m := previous.current, s.current.Machine
	if source.offset > 0 && source.incompleteChunks == nil {
		return
	}
	m.anchor, m.offset = source.anchor, source.offset
	for _, chunk := range source.incompleteChunks {
		m.buffer.addChunk(m.anchor.Index, chunk, false)
	}
}
