package live

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Sink receives a subscription's events. Its methods run under the stream's
// mutex: they must not block, and must not call the stream or the subscription.
type Sink interface {
	HandleStatus(wire.Status)
	// HandleSegment receives the complete segments of the renditions named in Subscription.Request.
	HandleSegment(*Entry)
}

// PartSink is a Sink that may call Subscription.RequestParts.
type PartSink interface {
	Sink
	// HandleParts receives a segment each time that it grows; the parts from firstPart on are new. firstPart is also 0
	// if a complete segment replaces parts that it does not extend, which only a broadcaster's protocol violation causes.
	HandleParts(entry *Entry, firstPart int)
}

// Lease is the authority under which a subscriber pulls. Slot is empty for a local subscriber or a direct pull.
type Lease struct {
	Slot          string
	Token         uint64
	MayUseReserve bool
	// AcceptsExpired: OldestCursor also gets the last segments before an interruption, at any age. HLS builds filler from them.
	// It gets those before an end up to maxEndedAge.
	AcceptsExpired bool

	isDirect bool // a relay pulls from an origin without a slot
}

// Subscription is one sink's interest in a stream.
type Subscription struct {
	stream   *Stream
	sink     Sink
	lease    Lease
	requests [segment.MaxRenditions]request // guarded by stream.mutex
	audience atomic.Int64                   // as another relay reports it; 0 for a local subscriber
}

func (s *Subscription) setAudience(viewerCount int) {
	s.stream.remoteAudience.Add(int64(viewerCount) - s.audience.Swap(int64(viewerCount)))
}

// request is a subscription's interest in one rendition.
type request struct {
	isActive    bool
	partSink    PartSink         // nil if only complete segments are requested
	after       segment.Sequence // every cached entry above it has been offered
	requestedAt time.Time
	// begun is the latest segment that was passed from its first part although after covers it. Its other parts follow.
	begun segment.Sequence
}

// Subscribe reports the stream's status to sink, now and at each change. The caller must Close the result.
func (t *Table) Subscribe(name string, lease Lease, sink Sink) *Subscription {
	stream := t.Acquire(name)
	subscription := &Subscription{stream: stream, sink: sink, lease: lease}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.subscriptions = append(stream.subscriptions, subscription)
	subscription.passShowEnds()
	subscription.passEndedShow()
	subscription.passTimeline(stream.timeline)
	sink.HandleStatus(stream.status)
	if len(stream.subscriptions) == 1 || lease.Slot != "" || lease.MayUseReserve {
		t.onDemand(name)
	}
	return subscription
}

// Request delivers rendition's complete segments above after, cached and future. With
// after 0 it starts at the newest. A repeat with a lower cursor adds older segments.
func (s *Subscription) Request(rendition uint8, after segment.Sequence) {
	s.addRequest(rendition, Cursor{After: after}, nil)
}

// RequestParts is Request for each part as it arrives; the sink must be a PartSink. With after 0 it starts at
// Window.FindKeyframe. The latest of Request and RequestParts applies to a rendition.
func (s *Subscription) RequestParts(rendition uint8, after segment.Sequence) {
	s.addRequest(rendition, Cursor{After: after}, s.sink.(PartSink))
}

func (s *Subscription) addRequest(rendition uint8, cursor Cursor, partSink PartSink) {
	stream := s.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	r, q, now := &stream.renditions[rendition], &s.requests[rendition], stream.table.Now()
	isChanged, wasActive, hadParts := r.requestCount == 0, q.isActive, q.partSink != nil
	if r.activeSince.IsZero() {
		r.activeSince = now
	}
	if !wasActive {
		q.isActive, q.requestedAt = true, now
		r.requestCount++
	}
	isChanged = s.setPartSinkLocked(rendition, partSink, now) || isChanged
	offered := r.window[len(r.window):]
	if q.after != 0 {
		offered = r.window[r.window.FindAfter(q.after):]
	}
	if !wasActive || cursor.After != 0 && (q.after == 0 || cursor.After < q.after) {
		if q.after = cursor.After; q.after == 0 {
			q.after = findStartCursor(r.window, partSink != nil, now)
		}
		isBelowWindow := q.after != 0 && q.after != FutureCursor && r.window.startsAbove(q.after)
		if isBelowWindow && (!r.awaitsRewind(now) || q.after < r.rewind) {
			r.rewind = q.after
		}
		if isBelowWindow {
			r.rewoundAt, isChanged = time.Time{}, true
		}
		s.replayExpired(rendition, now)
		for _, entry := range r.window[r.window.FindAfter(q.after) : len(r.window)-len(offered)] {
			s.replay(entry, cursor, now)
		}
	}
	if q.after == FutureCursor { // the later parts of a segment in progress are useless without its first
		offered = r.window
	}
	for _, entry := range offered {
		if partSink != nil && !hadParts && !entry.IsComplete {
			q.begun = entry.Sequence
			s.replay(entry, cursor, now)
		}
	}
	if isChanged {
		stream.table.onDemand(stream.Name)
	}
}

// findStartCursor returns the cursor for a request that names none, or 0 if window is empty.
func findStartCursor(window Window, hasParts bool, now time.Time) segment.Sequence {
	if len(window) == 0 {
		return 0
	}
	if hasParts {
		return window[window.FindKeyframe(now)].Sequence - 1
	}
	newest := window[len(window)-1]
	if !newest.IsComplete && newest.Sequence.Index() > 0 {
		return newest.Sequence - 2
	}
	return newest.Sequence - 1
}

// setPartSinkLocked reports whether the rendition got its first request for parts or lost its last.
func (s *Subscription) setPartSinkLocked(rendition uint8, partSink PartSink, now time.Time) (isChanged bool) {
	r, q := &s.stream.renditions[rendition], &s.requests[rendition]
	if (partSink == nil) == (q.partSink == nil) {
		return false
	}
	change := 1
	q.partSink = partSink
	if partSink == nil {
		change, r.partsIdleSince = -1, now
	}
	r.partRequestCount += change
	s.stream.table.partRequestCount.Add(int64(change))
	s.stream.partRequestCount.Add(int32(change))
	return r.partRequestCount == max(change, 0)
}

// replay is passCached for an entry that has not expired.
func (s *Subscription) replay(entry *Entry, cursor Cursor, now time.Time) {
	// The newest entry outlives Retention as a cursor only. This source may have lost the stream while another has it.
	if !entry.isExpired(now) {
		s.passCached(entry, cursor)
	}
}

// isExpired is also true of an entry that was already too old when it arrived.
func (e *Entry) isExpired(now time.Time) bool {
	return now.Sub(e.ArrivedAt) > Retention || e.ArrivedAt.Sub(e.EndedAt) > Retention && now.Sub(e.EndedAt) > Retention
}

func (s *Subscription) acceptsExpired(rendition uint8) bool {
	return s.lease.AcceptsExpired && s.requests[rendition].after == OldestCursor
}

// maxEndedAge bounds the age of an ended broadcast's segments for Lease.AcceptsExpired, since an operator may have deleted
// them. It covers an HLS player's timeout at a frozen relay.
const maxEndedAge = 15 * time.Second

// replayExpired passes on the entries that had expired by at, if Lease.AcceptsExpired applies.
func (s *Subscription) replayExpired(rendition uint8, at time.Time) {
	state := s.stream.status.State
	if state != wire.StateInterrupted && state != wire.StateEnded || !s.acceptsExpired(rendition) {
		return
	}
	for _, entry := range s.stream.renditions[rendition].window {
		if entry.Sequence <= s.stream.ended.LastSequence {
			continue // of an earlier show
		}
		if entry.isExpired(at) && (state == wire.StateInterrupted || at.Sub(entry.EndedAt) < maxEndedAge) {
			s.passCached(entry, Cursor{})
		}
	}
}

// passCached passes on a cached entry, without the parts that cursor covers.
func (s *Subscription) passCached(entry *Entry, cursor Cursor) {
	firstPart, partSink := 0, s.requests[entry.Rendition].partSink
	if partSink != nil && entry.Sequence == cursor.After+1 {
		firstPart = cursor.PartCount
	}
	if firstPart >= len(entry.Boundaries) || partSink == nil && !entry.IsComplete {
		return
	}
	if s.lease.isDirect {
		if entry.directReplayCount++; entry.directReplayCount > maxDirectReplayCount {
			return
		}
	}
	s.pass(entry, firstPart)
}

func (s *Subscription) offer(entry *Entry, firstPart int) {
	q := &s.requests[entry.Rendition]
	// A cursor comes from a client. It cannot cover what was captured after the request, and if it
	// claims to, obeying it would starve everyone who shares this subscription.
	isCovered := entry.Sequence <= q.after && entry.Sequence != q.begun
	if !q.isActive || isCovered && !entry.EndedAt.After(q.requestedAt) {
		return
	}
	if entry.isExpired(q.requestedAt) && !s.acceptsExpired(entry.Rendition) {
		return
	}
	if q.after == 0 {
		q.after = entry.Sequence - 1
	}
	if isCovered { // its earlier parts have been withheld
		q.begun, firstPart = entry.Sequence, 0
	}
	s.pass(entry, firstPart)
}

func (s *Subscription) pass(entry *Entry, firstPart int) {
	if partSink := s.requests[entry.Rendition].partSink; partSink != nil {
		partSink.HandleParts(entry, firstPart)
	} else if entry.IsComplete {
		s.sink.HandleSegment(entry)
	}
}

// Cancel stops rendition.
func (s *Subscription) Cancel(rendition uint8) {
	s.stream.mutex.Lock()
	defer s.stream.mutex.Unlock()
	s.cancelLocked(rendition)
}

func (s *Subscription) cancelLocked(rendition uint8) {
	if !s.requests[rendition].isActive {
		return
	}
	r, now := &s.stream.renditions[rendition], s.stream.table.Now()
	isChanged := s.setPartSinkLocked(rendition, nil, now)
	s.requests[rendition] = request{}
	if r.requestCount--; r.requestCount == 0 {
		r.idleSince, isChanged = now, true
	}
	if isChanged {
		s.stream.table.onDemand(s.stream.Name)
	}
}

// Close ends the subscription. Call it once.
func (s *Subscription) Close() {
	s.setAudience(0)
	stream := s.stream
	stream.mutex.Lock()
	for rendition := range uint8(segment.MaxRenditions) {
		s.cancelLocked(rendition)
	}
	index := slices.Index(stream.subscriptions, s)
	stream.subscriptions = slices.Delete(stream.subscriptions, index, index+1)
	if len(stream.subscriptions) == 0 {
		stream.idleSince = stream.table.Now()
	}
	if len(stream.subscriptions) == 0 || s.lease.Slot != "" {
		stream.table.onDemand(stream.Name)
	}
	stream.mutex.Unlock()
	stream.Release()
}
