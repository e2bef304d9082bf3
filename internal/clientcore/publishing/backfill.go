package publishing

import (
	"net"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// An epoch that leaves the air with unacknowledged segments attaches again as a backfill, which only stores them.
const (
	// DefaultAckTimeout outlasts a cut that fills the default resend buffer.
	DefaultAckTimeout = 2 * time.Minute
	// onAirAckTimeout replaces Config.AckTimeout while a later epoch runs, which tracks its own segments for as long.
	onAirAckTimeout = wire.MaxPendingSegments * segment.FullDuration
	// maxBackfillCount bounds the connections and buffers of one show.
	maxBackfillCount = 16
)

// setClosedConnection gives a machine that has never been accepted a connection to resume from.
func (m *Machine) setClosedConnection(relays []string, ticket string) {
	m.current = &Connection{machine: m, isClosed: true, failure: net.ErrClosed}
	m.current.Relay, m.current.session = relays[0], wire.IngestSession{Ticket: ticket, Fallbacks: relays[1:]}
}

// startBackfill restarts a stopped machine for which canBackfill holds.
func (m *Machine) startBackfill(now time.Duration) {
	if !m.isAccepted() {
		m.setClosedConnection(m.inheritedRelays, "")
		m.progressAt = now
	}
	m.config.Request.IsBackfill, m.isEnding, m.isHeld = true, false, false
	m.buffer.segments = m.buffer.segments[:m.CountUnacked()]
	m.buffer.skipCompleteThrough(race.Never)
	m.stopRacing()
	m.state, m.pacing = stateResuming, resumePacing
	m.race.ScheduleRound(now, []string{m.current.Relay}, m.listAlternatives())
}

// retireEpoch stops e, and makes it a backfill if it has segments that the cluster may still take.
func (s *Show) retireEpoch(now time.Duration, e *epoch) {
	e.Stop()
	if e.CountUnacked() == 0 || !e.canBackfill() || (e.refusal != nil && !e.isSuperseded()) {
		s.discardEpoch(e)
		return
	}
	e.startBackfill(now)
	s.backfills = append(s.backfills, e)
}

// discardEpoch stops e, and reports its unacknowledged segments as lost.
func (s *Show) discardEpoch(e *epoch) {
	e.Stop()
	lost := e.buffer.lost
	for _, buffered := range e.buffer.segments[:e.CountUnacked()] {
		lost.Add(buffered.index)
	}
	e.buffer = resendBuffer{}
	if len(lost) > 0 {
		e.OnLoss(e.GetRelay(), lost)
	}
}

// getAckDeadline returns when the wait for acknowledgements ends, unless a hall stores a further segment first.
func (s *Show) getAckDeadline() time.Duration {
	progressAt := max(s.switchedAt, s.leftAt)
	for e := range s.listEpochs {
		progressAt = max(progressAt, e.progressAt)
	}
	if s.phase == phaseOnAir {
		return progressAt + onAirAckTimeout
	}
	return progressAt + s.config.AckTimeout
}

// removeBackfills removes those that are complete, refused, timed out or over maxBackfillCount.
func (s *Show) removeBackfills(now time.Duration) {
	if len(s.backfills) == 0 {
		return
	}
	isExpired := now >= s.getAckDeadline()
	for _, e := range slices.Clone(s.backfills) {
		if isExpired || e.state == stateFinished || e.CountUnacked() == 0 || len(s.backfills) > maxBackfillCount {
			s.backfills = slices.DeleteFunc(s.backfills, func(other *epoch) bool { return other == e })
			s.current.progressAt = max(s.current.progressAt, e.progressAt)
			s.discardEpoch(e)
		}
	}
}

// GetBackfillConnection returns the open connection of the newest backfill that has one, or nil.
func (s *Show) GetBackfillConnection() *Connection {
	for _, e := range slices.Backward(s.backfills) {
		if !e.current.isClosed {
			return e.current
		}
	}
	return nil
}
