package playback

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// HandleData passes on bytes of a 200 response's body. It does not retain data.
func (m *Machine) HandleData(now time.Duration, connection *Connection, data []byte) {
	if connection == m.silent.connection && len(data) > 0 {
		m.recoverFromSilence(now)
	}
	if connection == m.active {
		if connection.parser.isInBody {
			m.lag.addTransferTime(now - m.lastByteAt)
		}
		m.lastByteAt = now
		m.pauseGuard.RecordInput()
	}
	for len(data) > 0 && !connection.isClosed {
		if connection == m.active && m.isInHandoff() {
			m.unread = append(m.unread, data...)
			return
		}
		next, rest, err := connection.parser.parseNext(data)
		data = rest
		if err == nil && next.recordType != 0 {
			err = m.handlePiece(now, connection, next)
		}
		if err != nil {
			m.HandleFailure(now, connection, err)
		}
	}
}

func (m *Machine) handlePiece(now time.Duration, connection *Connection, next piece) error {
	m.isPrompt = next.recordType == wire.TypeHeartbeat && wire.ParseHeartbeat(next.data).IsPrompt
	if next.recordType == wire.TypeSession {
		return m.handleSession(now, connection, next.data)
	}
	if connection != m.active {
		return fmt.Errorf("%w: first record has type %d, expected a session record", ErrMalformed, next.recordType)
	}
	switch next.recordType {
	case wire.TypeSegment, wire.TypePart:
		m.isCatchingUp, m.hasCaughtUp, m.lastMediaAt = false, true, now
		if err := m.handleMedia(&connection.parser, next); err != nil {
			return err
		}
		m.chooser.recordPiece(now, &connection.parser, next)
		if m.followPath(now, next.isComplete && connection.parser.media.Last); !connection.isClosed {
			m.checkLag(now, connection.parser.media.Duration, next, connection.parser.size)
		}
	case wire.TypeGap:
		gap, err := wire.ParseGap(next.data)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		m.advanceCursor(gap.Last)
		m.failureCount = 0
		m.observer.OnGap(gap)
		m.chooser.recordGap(now, gap)
		m.lag.recordGap(gap)
		m.followPath(now, true)
	case wire.TypeHeartbeat:
		m.failureCount = 0
		m.observer.OnHeartbeat(wire.ParseHeartbeat(next.data))
	case wire.TypeHandoff:
		m.failureCount = 0
		if m.declineCount < 2 || now >= m.declinedAt+minReadTime {
			return m.followHandoff(now, next.data)
		}
	case wire.TypeEnd:
		m.finish(nil)
	}
	return nil
}

func (m *Machine) handleSession(now time.Duration, connection *Connection, body []byte) error {
	var session wire.Session
	if err := json.Unmarshal(body, &session); err != nil {
		return fmt.Errorf("%w: session: %w", ErrMalformed, err)
	}
	m.config.Request.Ticket, m.isResuming, connection.sendsParts = session.Ticket, true, session.Parts
	m.fallbacks = race.FilterAllowedURLs(session.Fallbacks, m.config.Entries[0])
	m.chooser.setLadder(session.Broadcast.Renditions)
	// Inside a segment, Current names the rendition of its parts.
	if request := &m.config.Request; request.PartCount == 0 || (request.After+1).Epoch() < session.Broadcast.Epoch {
		request.Current = session.Rendition
	}
	if connection == m.active {
		m.observer.OnSession(&session)
		return nil
	}
	m.dropSilent()
	// The observer learns of the new connection before the old one closes.
	m.observer.OnAccept(connection.Relay, &session)
	m.latency.RecordResponse(now, &connection.Attempt)
	m.race.Remove(connection)
	m.closeAttempts()
	m.closeActive()
	m.active, m.previousRelay = connection, connection.Relay
	m.race, m.lastByteAt, m.keptRelay, connection.Target = race.Race[*Connection]{}, now, "", ""
	m.pauseGuard.RecordInput()
	m.lag.recordAccept(now)
	m.lastMediaAt = now
	m.isCatchingUp, m.hasCaughtUp = session.CatchUp && m.hasCaughtUp, false
	m.hedges.count, m.declineCount = maxHedgeCount, 0
	return nil
}

func (m *Machine) followHandoff(now time.Duration, body []byte) error {
	var handoff wire.Handoff
	if err := json.Unmarshal(body, &handoff); err != nil {
		return fmt.Errorf("%w: handoff: %w", ErrMalformed, err)
	}
	if !race.IsAllowedURL(handoff.URL, m.config.Entries[0]) {
		m.observer.OnHandoffDeclined()
		return nil
	}
	if handoff.Reason == wire.HandoffOverload { // that relay's other records do not show that it can still deliver
		m.lastByteAt = m.lastMediaAt
		if now-m.lastMediaAt >= wire.SilenceTimeout {
			m.resumeAtTarget(now, handoff.URL)
			return nil
		}
	}
	m.startHandoff(now, handoff)
	return nil
}

// resumeAtTarget leaves a relay that has stopped delivering. A handoff would try only target, and could be declined.
func (m *Machine) resumeAtTarget(now time.Duration, target string) {
	m.fallbacks, m.silent.replacedUntil = append([]string{target}, m.fallbacks...), 0
	m.disconnect(now, ErrSilence)
	m.advanceRound(now)
}

func (m *Machine) startHandoff(now time.Duration, handoff wire.Handoff) {
	request := m.config.Request
	request.Handoff, m.handoffAt = handoff.Reason, now
	m.driver.SetReading(m.active, false)
	m.openAttempt(race.Attempt{Relay: handoff.URL, Target: request.FormatTarget(), OpenedAt: now})
}

// checkLag accounts for a piece of media that lasts duration, and hands the viewer off to a fallback if it is falling behind.
// On a long path, it first tries a lower rendition.
func (m *Machine) checkLag(now, duration time.Duration, next piece, size int) {
	roundTrip := m.latency.GetRoundTrip()
	isLate := m.lag.recordPiece(duration, roundTrip, next.offset+len(next.data), size)
	if isLate && next.isComplete && roundTrip >= longRoundTrip {
		m.chooser.stepDown(now)
	}
	if isLate && !m.chooser.isSlow() && len(m.fallbacks) > 0 && m.lag.isMoveDue(now) {
		index := m.lag.recordMove(now, &m.random)
		m.startHandoff(now, wire.Handoff{URL: m.fallbacks[index%len(m.fallbacks)], Reason: wire.HandoffOverload})
	}
}

// declineHandoff returns to the old connection, starting with the bytes held back.
func (m *Machine) declineHandoff(now time.Duration) {
	m.observer.OnHandoffDeclined()
	m.driver.SetReading(m.active, true)
	m.declineCount, m.declinedAt = m.declineCount+1, now
	unread := m.unread
	m.unread, m.lag.isMoving = nil, false
	// Otherwise the silence counts from the handoff record, which may be the last that a failed relay has sent.
	if len(unread) > 0 || m.active.parser.isInBody {
		m.lastByteAt = now
		m.HandleData(now, m.active, unread)
	}
}
