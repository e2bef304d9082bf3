package live

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// ReservationSink is a Sink that waits for the answer to a Table.Reserve.
type ReservationSink interface {
	Sink
	// HandleReservation reports the sources' answer about renditions, whoever has asked for them.
	HandleReservation(renditions segment.RenditionSet, isGranted bool)
}

// Reservation asks the sources for capacity for renditions that a relay does not receive.
type Reservation struct {
	Renditions segment.RenditionSet
	// ViewerCount and NeedsCache are as in wire.Reserve.
	ViewerCount int
	NeedsCache  bool
}

// reservations is a stream's state of asking its sources.
type reservations struct {
	// pending has no Renditions while nothing is asked. Its ViewerCount includes those since the latest refusal.
	pending      Reservation
	askedAt      time.Time
	grantedUntil [segment.MaxRenditions]time.Time
	refusedUntil time.Time
}

// getUnreservedLocked returns the renditions that are neither received nor granted. An origin has them all.
func (s *Stream) getUnreservedLocked(now time.Time) (unreserved segment.RenditionSet) {
	for index := range s.renditions {
		isReceived := s.table.isOrigin || !s.renditions[index].activeSince.IsZero()
		if !isReceived && !now.Before(s.reservations.grantedUntil[index]) {
			unreserved |= 1 << index
		}
	}
	return unreserved
}

// PeekReservations returns the renditions of a stream that only an admitted viewer may add without Reserve.
// isRefused says that the sources have just refused one, and are not asked again yet.
func (t *Table) PeekReservations(name string) (unreserved segment.RenditionSet, isRefused bool) {
	stream := t.findStream(name)
	if stream == nil {
		return ^segment.RenditionSet(0), false
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	now := t.Now()
	return stream.getUnreservedLocked(now), now.Before(stream.reservations.refusedUntil)
}

// Reserve reports whether the sources of a stream that the table has are known to have capacity for request. If not, it
// asks them, unless they have just refused. A ReservationSink that is subscribed by then learns the answer.
func (t *Table) Reserve(name string, request Reservation) (isGranted, isRefused bool) {
	stream := t.findStream(name)
	if stream == nil {
		return false, true
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return stream.reserveLocked(request, t.Now())
}

func (s *Stream) reserveLocked(request Reservation, now time.Time) (isGranted, isRefused bool) {
	missing, state := request.Renditions&s.getUnreservedLocked(now), &s.reservations
	if missing == 0 {
		return true, false
	}
	state.pending.ViewerCount += request.ViewerCount
	if now.Before(state.refusedUntil) {
		return false, true
	}
	if state.pending.Renditions == 0 {
		state.askedAt, state.pending.NeedsCache = now, false
	}
	state.pending.NeedsCache = state.pending.NeedsCache || request.NeedsCache
	if missing&^state.pending.Renditions != 0 {
		state.pending.Renditions |= missing
		s.table.onDemand(s.Name)
	}
	return false, false
}

// GrantReservation reports that every source of rendition holds capacity for it.
func (s *Stream) GrantReservation(rendition int, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservations.grantedUntil[rendition] = now.Add(timing.ReservationGrantTime)
	s.answerLocked(1<<rendition, true)
}

// RefuseReservations answers all that is asked, and all that will be within timing.ReservationRetryInterval.
func (s *Stream) RefuseReservations(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservations.refusedUntil = now.Add(timing.ReservationRetryInterval)
	s.answerLocked(s.reservations.pending.Renditions, false)
}

func (s *Stream) answerLocked(renditions segment.RenditionSet, isGranted bool) {
	if s.reservations.pending.Renditions &^= renditions; s.reservations.pending.Renditions == 0 {
		s.reservations.pending = Reservation{}
	}
	for _, subscription := range s.subscriptions {
		if sink, isWaiting := subscription.sink.(ReservationSink); isWaiting {
			sink.HandleReservation(renditions, isGranted)
		}
	}
}
