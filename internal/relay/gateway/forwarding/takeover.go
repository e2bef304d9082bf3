package forwarding

import "github.com/vokalo-live/vokalo/internal/wire"

// confirmAdmission sends each hall an empty query, which puts a takeover on air that it has kept on standby for the
// other hall's answer. A change of ladder stays on standby until its first chunk.
func (s *Session) confirmAdmission() {
	if s.isResume || s.ladder.Continues != 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, state := range s.halls {
		if state.conn != nil {
			state.conn.Send(wire.Query{ID: s.id})
		}
	}
}

// isWithinReservation reports whether the request replaces a broadcast that encodedGrant states to be on air, and
// declares no more than that one did.
func (e *Exchange) isWithinReservation(encodedGrant string) bool {
	if e.isResume {
		return false
	}
	if previous := e.findPreviousSession(); previous != nil {
		return e.request.Broadcast.SumBitrates() <= previous.broadcast.SumBitrates()
	}
	grant, err := e.gateway.options.Keys.VerifyGrant(encodedGrant)
	return err == nil && e.request.Broadcast.SumBitrates() <= grant.ReservedBitrate
}
