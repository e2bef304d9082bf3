package hls

import (
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// startEpoch is the epoch in which a session began, as auth.ResolveEpoch finds it from the ticket's low bits.
type startEpoch struct {
	epoch     uint32 // 0 if it is not known
	isCertain bool
	isAhead   bool // it is above the epoch of this relay's status
}

// isAtMost reports whether the session is known to have begun in epoch or before it.
func (s startEpoch) isAtMost(epoch uint32) bool { return s.epoch != 0 && s.epoch <= epoch }

// findStartEpoch resolves c's epoch against those that the live cache and version name.
func (s *Server) findStartEpoch(stream string, c claim, version *snapshot) (start startEpoch) {
	present, ended := s.Table.PeekStatus(stream), s.Table.PeekEndedShow(stream)
	knownEpochs := append(make([]uint32, 0, 16), present.Previous.Epoch, ended.Broadcast.Epoch, ended.Previous.Epoch,
		version.status.Broadcast.Epoch, version.status.Previous.Epoch)
	for _, end := range version.showEnds {
		knownEpochs = append(knownEpochs, end.LastSequence.Epoch())
	}
	start.epoch, start.isCertain = auth.ResolveEpoch(c.epoch, present.Broadcast.Epoch, knownEpochs...)
	start.isAhead = start.epoch > present.Broadcast.Epoch
	return start
}

// updateStartEpoch leaves e.start zero for a session that is being served on air, whose show is not in question.
func (s *Server) updateStartEpoch(e *exchange) {
	e.start = startEpoch{}
	if !e.isCDN && (!e.session.hasBeenServed() || !e.waitsFor.status.State.IsOnAir()) {
		e.start = s.findStartEpoch(e.stream, e.session.claim, e.waitsFor)
	}
}

// hasBeenServed reports whether this relay has sent the session a playlist or media.
func (s *session) hasBeenServed() bool { return s.hasListed.Load() || s.fetchedAt.Load() != 0 }

// mayLagSession reports whether e would be told of an end, although its session may have just begun in an epoch that
// this relay has yet to learn.
func (s *Server) mayLagSession(e *exchange) bool {
	if e.start.epoch == 0 || s.Now().Sub(e.session.claim.issuedAt) >= auth.MaxStatusLag {
		return false
	}
	state := e.waitsFor.status.State
	isOffAir := state > wire.StateUnknown && !state.IsOnAir() && e.waitsFor.successor == nil
	if e.start.isCertain {
		return e.start.isAhead && isOffAir
	}
	return !e.session.hasBeenServed() && (isOffAir || e.precedesShow())
}

// awaitStatus returns nil while e may wait for the status of its session's epoch.
func (e *exchange) awaitStatus(now instant) *response {
	if e.deadline = e.receivedAt + partRecheckInterval; now < e.deadline {
		return nil
	}
	return newUnavailableResponse("this relay does not have the status of the session's epoch yet")
}
