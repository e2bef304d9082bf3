package live

import (
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const firstSegmentTimeout = 500 * time.Millisecond

// Table is a node's streams. A stream exists only while it is acquired or
// subscribed to, so an unknown name leaves no state.
type Table struct {
	initialState wire.StreamState
	onDemand     func(stream string)

	mutex   sync.Mutex
	streams map[string]*Stream
}

// NewOriginTable returns a table whose streams are unknown until their status is set.
func NewOriginTable() *Table {
	return &Table{initialState: wire.StateUnknown, onDemand: func(string) {}, streams: map[string]*Stream{}}
}

// NewRelayTable returns a table whose streams are pending until their status is
// set. It calls onDemand, which must not block, when Stream.TakeDemand has news.
func NewRelayTable(onDemand func(stream string)) *Table {
	return &Table{initialState: wire.StatePending, onDemand: onDemand, streams: map[string]*Stream{}}
}

// Acquire returns the stream called name, which stays in the table until Release.
func (t *Table) Acquire(name string) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream := t.streams[name]
	if stream == nil {
		stream = &Stream{Name: name, table: t, status: wire.Status{State: t.initialState}}
		t.streams[name] = stream
	}
	stream.referenceCount++
	return stream
}

// PeekStatus returns the status of a stream without creating it; it is pending if the stream is absent.
func (t *Table) PeekStatus(name string) wire.Status {
	t.mutex.Lock()
	stream := t.streams[name]
	t.mutex.Unlock()
	if stream == nil {
		return wire.Status{}
	}
	return stream.GetStatus()
}

// Stream is one stream's status, recent segments and subscriptions.
type Stream struct {
	Name string

	table          *Table
	referenceCount int // guarded by table.mutex

	mutex         sync.Mutex
	status        wire.Status
	subscriptions []*Subscription
	renditions    [segment.MaxRenditions]renditionState
	idleSince     time.Time // when the last subscription closed
}

type renditionState struct {
	window       Window
	requestCount int
	activeSince  time.Time        // zero unless requested or lingering
	idleSince    time.Time        // when requestCount last fell to 0
	rewind       segment.Sequence // a requested cursor below the window, not yet passed upstream
}

// Release undoes one Acquire.
func (s *Stream) Release() {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.referenceCount--; s.referenceCount == 0 {
		delete(s.table.streams, s.Name)
	}
}

// GetStatus returns the current status.
func (s *Stream) GetStatus() wire.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// SetStatus tells every subscriber of a change. It ignores a status of an
// earlier epoch. Set a broadcast's status before publishing its segments.
func (s *Stream) SetStatus(status wire.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	epoch, currentEpoch := status.Broadcast.Epoch, s.status.Broadcast.Epoch
	if epoch < currentEpoch || epoch == currentEpoch && status.State == s.status.State {
		return
	}
	s.status = status
	for _, subscription := range s.subscriptions {
		subscription.sink.HandleStatus(status)
	}
}

// Publish shows a freshly cut set, whose capture ended age ago. Its payloads must never change afterwards.
func (s *Stream) Publish(set segment.Set, age time.Duration) {
	now := time.Now()
	for _, rendition := range set {
		s.Insert(&Entry{Segment: rendition, EndedAt: now.Add(-age), ArrivedAt: now})
	}
}

// IsNew reports whether Insert would consider the segment, so that a second copy need not be verified or copied.
func (s *Stream) IsNew(sequence segment.Sequence, rendition uint8) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if int(rendition) >= len(s.renditions) {
		return false
	}
	window := s.renditions[rendition].window
	index := window.FindAfter(sequence)
	return index == 0 || window[index-1].Sequence != sequence
}

// Insert caches entry and forwards it, unless it is a repeat or belongs to a superseded epoch.
func (s *Stream) Insert(entry *Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r := &s.renditions[entry.Rendition]
	// On a relay, a copy that was in flight when its rendition was cancelled would stay as a stale "newest".
	if r.activeSince.IsZero() && s.table.initialState == wire.StatePending {
		return
	}
	window := &r.window
	if entry.Sequence.Epoch() < window.GetNewest().Epoch() || !window.Insert(entry, entry.ArrivedAt) {
		return
	}
	for _, subscription := range s.subscriptions {
		subscription.offer(entry)
	}
}

// Demand is what a relay's subscribers need from upstream.
type Demand struct {
	Active     bool  // there are subscribers, or were within the linger time
	Lingering  bool  // something is active only until its linger time passes
	Lease      Lease // of the most recent subscriber that is another relay
	Urgent     bool  // admitted viewers depend on the stream
	Renditions [segment.MaxRenditions]RenditionDemand
}

// RenditionDemand is one rendition's part of a Demand.
type RenditionDemand struct {
	Active bool
	Cursor segment.Sequence // where a new source should continue; 0 for the live edge
	Rewind bool             // existing sources must be asked for Cursor too
}

// TakeDemand returns the stream's demand, and clears its rewinds. A rendition
// stays active for linger after its last request; its segments are then dropped.
func (s *Stream) TakeDemand(now time.Time, linger time.Duration) (demand Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subscription := range s.subscriptions {
		if subscription.lease.Slot != "" {
			demand.Lease = subscription.lease
		}
		demand.Urgent = demand.Urgent || subscription.lease.Urgent
	}
	demand.Lingering = len(s.subscriptions) == 0 && now.Sub(s.idleSince) < linger
	demand.Active = len(s.subscriptions) > 0 || demand.Lingering
	for index := range s.renditions {
		r := &s.renditions[index]
		if r.requestCount == 0 && now.Sub(r.idleSince) >= linger {
			*r = renditionState{}
			continue
		}
		demand.Lingering = demand.Lingering || r.requestCount == 0
		demand.Urgent = demand.Urgent || r.requestCount > 0
		demand.Renditions[index] = RenditionDemand{Active: true, Cursor: r.window.GetResumeCursor()}
		// If the first source has delivered nothing for a while, more than the newest segment is owed by now.
		if len(r.window) == 0 && now.Sub(r.activeSince) > firstSegmentTimeout {
			demand.Renditions[index].Cursor = OldestCursor
		}
		if r.rewind != 0 {
			demand.Renditions[index] = RenditionDemand{Active: true, Cursor: r.rewind, Rewind: true}
			// An empty window yields no cursor, so a source chosen later still needs this one.
			if len(r.window) > 0 {
				r.rewind = 0
			}
		}
	}
	return demand
}
