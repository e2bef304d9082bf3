package live

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// Table is a node's streams. A stream exists only while it is acquired or
// subscribed to, so an unknown name leaves no state.
type Table struct {
	// Now is the clock of the table, its streams and its Server. It may be replaced before the table is used.
	Now func() time.Time

	isOrigin bool
	onDemand func(stream string)
	// unconfirmedCount is the number of streams that have not been on air.
	unconfirmedCount atomic.Int64
	partRequestCount atomic.Int64 // of all streams
	names            nameLists

	mutex   sync.Mutex
	streams map[string]*Stream
}

// NewOriginTable returns a table whose streams are unknown until their status is set.
func NewOriginTable() *Table {
	return &Table{Now: time.Now, isOrigin: true, onDemand: func(string) {}, streams: map[string]*Stream{}}
}

// NewRelayTable returns a table whose streams are pending until their status is
// set. It calls onDemand, which must not block, when Stream.TakeDemand has news.
func NewRelayTable(onDemand func(stream string)) *Table {
	return &Table{Now: time.Now, onDemand: onDemand, streams: map[string]*Stream{}}
}

// Acquire returns the stream called name, which stays in the table until Release.
func (t *Table) Acquire(name string) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream := t.streams[name]
	if stream == nil {
		stream = &Stream{Name: name, table: t}
		if t.isOrigin {
			stream.status.State = wire.StateUnknown
		}
		t.streams[name] = stream
		t.unconfirmedCount.Add(1)
	}
	stream.referenceCount++
	return stream
}

// Release undoes one Acquire.
func (s *Stream) Release() {
	t := s.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s.referenceCount--; s.referenceCount == 0 {
		delete(t.streams, s.Name)
		s.markConfirmed()
	}
}

// markConfirmed removes s from the table's count of unconfirmed streams, once.
func (s *Stream) markConfirmed() {
	if !s.isConfirmed.Swap(true) {
		s.table.unconfirmedCount.Add(-1)
	}
}

func (t *Table) findStream(name string) *Stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.streams[name]
}

// PeekStatus returns the status of a stream without creating it; it is pending if the stream is absent.
func (t *Table) PeekStatus(name string) wire.Status {
	if stream := t.findStream(name); stream != nil {
		return stream.GetStatus()
	}
	return wire.Status{}
}

// PeekProgress returns the progress of a stream without creating it.
func (t *Table) PeekProgress(name string) (progress Progress, isPresent bool) {
	if stream := t.findStream(name); stream != nil {
		return stream.GetProgress(), true
	}
	return Progress{}, false
}

// HasPartDemand reports whether any subscriber of any stream requests parts.
func (t *Table) HasPartDemand() bool { return t.partRequestCount.Load() > 0 }
