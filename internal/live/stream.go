package live

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// firstSegmentTimeout without a segment makes a new source send its whole cache.
const firstSegmentTimeout = 500 * time.Millisecond

// Stream is one stream's status, recent segments and subscriptions.
type Stream struct {
	Name string

	table                *Table
	referenceCount       int // guarded by table.mutex
	isConfirmed, isOnAir atomic.Bool
	remoteAudience       atomic.Int64 // the sum of the subscriptions' audience
	outsideRate          atomic.Int64 // promised to subscribers outside the site
	partRequestCount     atomic.Int32 // of all renditions; written under mutex

	mutex         sync.Mutex
	status        wire.Status
	showEnds      []wire.ShowEnd // see ShowEndSink
	ended         endedShow
	timeline      timeline.Timeline
	subscriptions []*Subscription
	renditions    [segment.MaxRenditions]renditionState
	idleSince     time.Time // when the last subscription closed
	progress      Progress
	reservations  reservations
}

type renditionState struct {
	window           Window
	lateness         latenessCheck
	requestCount     int
	partRequestCount int
	activeSince      time.Time        // zero unless requested or lingering
	idleSince        time.Time        // when requestCount last fell to 0
	partsIdleSince   time.Time        // when partRequestCount last fell to 0
	rewind           segment.Sequence // a requested cursor below the window
	rewoundAt        time.Time        // when rewind was last passed to the present sources; zero while it must still be
}

// Progress describes a stream's latest arrivals.
type Progress struct {
	ArrivedAt time.Time
	Age       time.Duration // at ArrivedAt, since the end of capture
	Interval  time.Duration // the media time of one arrival: a maximum that decays
	// Newest is the highest sequence in any rendition, and NewestEndedAt its latest Entry.EndedAt.
	Newest        segment.Sequence
	NewestEndedAt time.Time
}

// recordArrival takes an entry that has grown by mediaTime.
func (p *Progress) recordArrival(entry *Entry, mediaTime time.Duration) {
	p.ArrivedAt, p.Age = entry.ArrivedAt, entry.ArrivedAt.Sub(entry.EndedAt)
	p.Interval = max(mediaTime, p.Interval*7/8)
	if entry.Sequence >= p.Newest {
		p.Newest, p.NewestEndedAt = entry.Sequence, entry.EndedAt
	}
}

// GetStatus returns the current status.
func (s *Stream) GetStatus() wire.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status
}

// GetProgress returns the zero Progress before the first arrival.
func (s *Stream) GetProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

// GetNewestEntry returns the latest segment of rendition, which may be incomplete and of any age, or nil.
func (s *Stream) GetNewestEntry(rendition uint8) *Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	window := s.renditions[rendition].window
	if window.GetNewest() <= s.ended.LastSequence { // of an earlier show
		return nil
	}
	return window.Find(window.GetNewest())
}

// GetRemoteAudience returns the viewers that depend on the stream at the relays that subscribe here, at least 1
// for each.
// It takes no mutex.
func (s *Stream) GetRemoteAudience() int { return int(s.remoteAudience.Load()) }

// IsAudienceChanged reports whether an audience is worth reporting again, since it has doubled or halved.
func IsAudienceChanged(reported, current int) bool {
	reported, current = max(reported, 1), max(current, 1)
	return current >= 2*reported || 2*current <= reported
}

// HasPartDemand reports whether any subscriber requests parts. It takes no mutex.
func (s *Stream) HasPartDemand() bool { return s.partRequestCount.Load() > 0 }

// SetStatus tells every subscriber of a change. It ignores a status of an
// earlier epoch. Set a broadcast's status before publishing its segments.
func (s *Stream) SetStatus(status wire.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setStatusLocked(status)
}

func (s *Stream) setStatusLocked(status wire.Status) {
	if epoch, currentEpoch := status.Broadcast.Epoch, s.status.Broadcast.Epoch; epoch > currentEpoch ||
		epoch == currentEpoch && (status.State != s.status.State || status.LastSequence > s.status.LastSequence) {
		s.applyStatusLocked(status)
	}
}

// BeginBroadcast is SetStatus for a broadcast that is on air and has a higher epoch, and otherwise does nothing.
// If previous, which the same source sent before, is an end, subscribers learn of that first.
func (s *Stream) BeginBroadcast(previous, status wire.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if status.State.IsOnAir() && status.Broadcast.Epoch > s.status.Broadcast.Epoch {
		if previous.State == wire.StateEnded {
			s.setStatusLocked(previous)
		}
		s.applyStatusLocked(status)
	}
}

func (s *Stream) applyStatusLocked(status wire.Status) {
	isOver := s.status.State == wire.StateEnded || s.status.State == wire.StateExpired
	isUnrelated := status.Broadcast.Epoch > s.status.Broadcast.Epoch && status.Previous.Epoch == 0
	if isOver && isUnrelated {
		s.leaveBroadcastLocked(&status)
	}
	s.status = status
	s.isOnAir.Store(status.State.IsOnAir())
	if status.State.IsOnAir() {
		s.markConfirmed()
	}
	for _, subscription := range s.subscriptions {
		subscription.sink.HandleStatus(status)
		for rendition := range subscription.requests {
			subscription.replayExpired(uint8(rendition), subscription.requests[rendition].requestedAt)
		}
	}
}

// PublishParts shows freshly cut parts, whose capture ended age ago. Their bytes must never change afterwards.
func (s *Stream) PublishParts(prefixes segment.PrefixSet, age time.Duration) {
	now := s.table.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, prefix := range prefixes {
		s.insertLocked(&Entry{Prefix: prefix, EndedAt: now.Add(-age), ArrivedAt: now})
	}
}

// IsNew reports whether the cache lacks the complete segment.
func (s *Stream) IsNew(sequence segment.Sequence, rendition uint8) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.renditions[rendition].window.Find(sequence)
	return entry == nil || !entry.IsComplete
}

// Deliver copies, verifies and forwards the parts of delivery that the cache lacks. transitDelay is the time that
// delivery spent on the link. It returns an error if delivery is corrupt.
func (s *Stream) Deliver(now time.Time, delivery *wire.Delivery, transitDelay time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rendition, capacity := int(delivery.Segment.Rendition), 0
	if renditions := s.status.Broadcast.Renditions; rendition < len(renditions) {
		capacity = int(renditions[rendition].Bitrate / 8)
	}
	entry, err := assembleEntry(s.renditions[rendition].window.Find(delivery.Segment.Sequence), delivery, capacity)
	if entry != nil {
		entry.EndedAt, entry.ArrivedAt = now.Add(-delivery.Age-transitDelay), now
		s.insertLocked(entry)
	}
	return err
}

// insertLocked caches entry and forwards it, unless it is a repeat or belongs to a superseded epoch.
func (s *Stream) insertLocked(entry *Entry) {
	r := &s.renditions[entry.Rendition]
	// On a relay, a copy that was in flight when its rendition was cancelled would stay as a stale newest entry.
	if r.activeSince.IsZero() && !s.table.isOrigin {
		return
	}
	previous, firstPart := r.window.Find(entry.Sequence), 0
	lastOwed := max(s.status.PreviousLast, s.ended.LastSequence)
	isSuperseded := entry.Sequence.Epoch() < r.window.GetNewest().Epoch() && entry.Sequence > lastOwed
	if isSuperseded || !r.window.Insert(entry, entry.ArrivedAt) {
		return
	}
	if previous != nil && entry.Extends(&previous.Prefix) {
		firstPart = min(len(previous.Boundaries), len(entry.Boundaries)-1)
		entry.inherit(previous)
	}
	lastPartDuration := entry.Duration - entry.GetStart(len(entry.Boundaries)-1).Duration
	if firstPart == 0 && entry.IsComplete && r.partRequestCount == 0 {
		lastPartDuration = entry.Duration
	}
	s.progress.recordArrival(entry, lastPartDuration)
	for _, subscription := range s.subscriptions {
		subscription.offer(entry, firstPart)
	}
}

// Demand is what a relay's subscribers need from upstream.
type Demand struct {
	Active        bool  // there are subscribers, or were within the linger time
	Lingering     bool  // something is active only until its linger time passes
	Lease         Lease // of the most recent subscriber that is another relay
	MayUseReserve bool  // admitted viewers depend on the stream
	Renditions    [segment.MaxRenditions]RenditionDemand
	// Reservation has been waiting for an answer since AskedAt, if it has Renditions.
	Reservation Reservation
	AskedAt     time.Time
}

// RenditionDemand is one rendition's share of a Demand.
type RenditionDemand struct {
	Active bool
	Parts  bool
	Cursor Cursor // where a new source should continue; zero for the live edge
	Rewind bool   // existing sources must be asked for Cursor too
}

// awaitsRewind reports whether the segments after r.rewind may still arrive. A new source must be asked for them too,
// since the previous one may be closed before it has answered.
func (r *renditionState) awaitsRewind(now time.Time) bool {
	if r.rewoundAt.IsZero() {
		return r.rewind != 0 && r.window.startsAbove(r.rewind) // a client's cursor may turn out to be ahead of the stream
	}
	return now.Sub(r.rewoundAt) < HoleTimeout && r.window.startsAbove(r.rewind)
}

// Linger is for how long demand outlasts its last subscriber or request.
type Linger struct {
	Status    time.Duration
	Rendition time.Duration // its segments are then dropped
}

// TakeDemand returns the stream's demand, and clears its rewinds.
func (s *Stream) TakeDemand(now time.Time, linger Linger) (demand Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subscription := range s.subscriptions {
		if subscription.lease.Slot != "" {
			demand.Lease = subscription.lease
		}
		demand.MayUseReserve = demand.MayUseReserve || subscription.lease.MayUseReserve
	}
	demand.Lingering = len(s.subscriptions) == 0 && now.Sub(s.idleSince) < linger.Status
	demand.Reservation, demand.AskedAt = s.reservations.pending, s.reservations.askedAt
	demand.Lingering = demand.Lingering || demand.Reservation.Renditions != 0
	demand.Active = len(s.subscriptions) > 0 || demand.Lingering
	for index := range s.renditions {
		r := &s.renditions[index]
		if r.requestCount == 0 && now.Sub(r.idleSince) >= linger.Rendition {
			*r = renditionState{}
			continue
		}
		arePartsLingering := r.partRequestCount == 0 && now.Sub(r.partsIdleSince) < linger.Rendition
		demand.Lingering = demand.Lingering || r.requestCount == 0 || arePartsLingering
		demand.MayUseReserve = demand.MayUseReserve || r.requestCount > 0
		rendition := RenditionDemand{
			Active: true, Parts: r.partRequestCount > 0 || arePartsLingering, Cursor: r.window.GetResumeCursor(now),
		}
		// If the first source has delivered nothing for a while, more than the newest segment is due by now.
		// With parts, a segment becomes the newest with its first part.
		if waited := now.Sub(r.activeSince); len(r.window) == 0 && (waited > firstSegmentTimeout || rendition.Parts && waited > timing.MinPartDuration) {
			rendition.Cursor.After = OldestCursor
		}
		if r.awaitsRewind(now) {
			rendition.Cursor, rendition.Rewind = Cursor{After: r.rewind}, r.rewoundAt.IsZero()
			if rendition.Rewind && len(r.window) > 0 {
				r.rewoundAt = now
			}
		}
		demand.Renditions[index] = rendition
	}
	return demand
}
