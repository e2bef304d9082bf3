package live

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Sink receives a subscription's events. Its methods run under the stream's
// mutex: they must not block, and must not call the stream or the subscription.
type Sink interface {
	HandleStatus(wire.Status)
	HandleSegment(*Entry)
}

// Lease is the authority under which a subscriber pulls. Slot is empty for a local subscriber or a direct pull.
type Lease struct {
	Slot   string
	Token  uint64
	Urgent bool
}

// Subscription is one sink's interest in a stream.
type Subscription struct {
	stream *Stream
	sink   Sink
	lease  Lease

	// Guarded by stream.mutex.
	requested   [segment.MaxRenditions]bool
	after       [segment.MaxRenditions]segment.Sequence // every cached entry above it has been delivered
	requestedAt [segment.MaxRenditions]time.Time
}

// Subscribe reports the stream's status to sink, now and at each change. The caller must Close the result.
func (t *Table) Subscribe(name string, lease Lease, sink Sink) *Subscription {
	stream := t.Acquire(name)
	subscription := &Subscription{stream: stream, sink: sink, lease: lease}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.subscriptions = append(stream.subscriptions, subscription)
	sink.HandleStatus(stream.status)
	if len(stream.subscriptions) == 1 || lease.Slot != "" || lease.Urgent {
		t.onDemand(name)
	}
	return subscription
}

// Request delivers rendition's segments above after, cached and future. With
// after 0 it starts at the newest. A repeat with a lower cursor adds older segments.
func (s *Subscription) Request(rendition uint8, after segment.Sequence) {
	stream := s.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	r := &stream.renditions[rendition]
	end := len(r.window)
	if delivered := s.after[rendition]; s.requested[rendition] && (after == 0 || delivered != 0 && after >= delivered) {
		return
	} else if delivered != 0 {
		end = r.window.FindAfter(delivered)
	}
	changed := r.requestCount == 0
	if r.activeSince.IsZero() {
		r.activeSince = time.Now()
	}
	if !s.requested[rendition] {
		s.requested[rendition], s.requestedAt[rendition] = true, time.Now()
		r.requestCount++
	}
	if after == 0 && len(r.window) > 0 {
		after = r.window.GetNewest() - 1
	}
	s.after[rendition] = after
	if after != 0 && (len(r.window) == 0 || r.window[0].Sequence > after+1) && (r.rewind == 0 || after < r.rewind) {
		r.rewind, changed = after, true
	}
	for _, entry := range r.window[r.window.FindAfter(after):end] {
		// The newest entry outlives Retention as a cursor only. This source may have lost the stream while another has it.
		if time.Since(entry.ArrivedAt) <= Retention {
			s.sink.HandleSegment(entry)
		}
	}
	if changed {
		stream.table.onDemand(stream.Name)
	}
}

func (s *Subscription) offer(entry *Entry) {
	after := &s.after[entry.Rendition]
	// A cursor comes from a client. It cannot cover what was captured after the request, and if it
	// claims to, obeying it would starve everyone who shares this subscription.
	if !s.requested[entry.Rendition] || entry.Sequence <= *after && !entry.EndedAt.After(s.requestedAt[entry.Rendition]) {
		return
	}
	if *after == 0 {
		*after = entry.Sequence - 1
	}
	s.sink.HandleSegment(entry)
}

// Cancel stops rendition.
func (s *Subscription) Cancel(rendition uint8) {
	s.stream.mutex.Lock()
	defer s.stream.mutex.Unlock()
	s.cancelLocked(rendition)
}

func (s *Subscription) cancelLocked(rendition uint8) {
	if !s.requested[rendition] {
		return
	}
	s.requested[rendition], s.after[rendition] = false, 0
	r := &s.stream.renditions[rendition]
	if r.requestCount--; r.requestCount == 0 {
		r.idleSince = time.Now()
		s.stream.table.onDemand(s.stream.Name)
	}
}

// Close ends the subscription. Call it once.
func (s *Subscription) Close() {
	stream := s.stream
	stream.mutex.Lock()
	for rendition := range uint8(segment.MaxRenditions) {
		s.cancelLocked(rendition)
	}
	index := slices.Index(stream.subscriptions, s)
	stream.subscriptions = slices.Delete(stream.subscriptions, index, index+1)
	if len(stream.subscriptions) == 0 {
		stream.idleSince = time.Now()
	}
	if len(stream.subscriptions) == 0 || s.lease.Slot != "" {
		stream.table.onDemand(stream.Name)
	}
	stream.mutex.Unlock()
	stream.Release()
}
