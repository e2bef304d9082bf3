package hls

import "github.com/vokalo-live/vokalo/internal/topology"

// maxDepartedCount bounds each generation of departedTable.
const maxDepartedCount = 1 << 17

// departedTable has the highest media sequence number that each removed session was listed. It keeps the latest
// maxDepartedCount to twice as many. Server.mutex guards it.
type departedTable struct {
	current, previous map[uint64]uint64 // by the hash of the ticket
}

func (t *departedTable) add(ticket string, listedNumber uint64) {
	if t.current == nil || len(t.current) >= maxDepartedCount {
		t.current, t.previous = map[uint64]uint64{}, t.current
	}
	t.current[topology.HashString(ticket)] = listedNumber
}

// findListedNumber returns 0 for an unknown ticket.
func (t *departedTable) findListedNumber(ticket string) uint64 {
	key := topology.HashString(ticket)
	if number, isFound := t.current[key]; isFound {
		return number
	}
	return t.previous[key]
}

// recordDeparture needs Server.mutex. The numbers of a diverged feed mean nothing in another.
func (s *Server) recordDeparture(current *session) {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if number := current.route.GetListedNumber(); number != 0 && !current.feed.current.Load().hasDiverged {
		s.departed.add(current.ticket, number)
	}
}

// findFirstGapNumber returns the lowest number that e's first playlist may list as a leading gap. The player has
// lower ones as segments from an earlier session at this relay, except those that it blocks for.
func (e *exchange) findFirstGapNumber() uint64 {
	if listed := e.session.departedNumber; listed == 0 {
		return 0
	} else if e.blockNumber == 0 || e.blockPart > 1 {
		return listed + 1
	}
	return min(e.session.departedNumber+1, e.blockNumber)
}
