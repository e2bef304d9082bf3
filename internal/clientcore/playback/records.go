package playback

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// HandleData passes on bytes of a 200 response's body. It does not retain data.
func (m *Machine) HandleData(now time.Duration, connection *Connection, data []byte) {
	if connection == m.active {
		m.lastByteAt, m.hasGrace = now, false
	}
	for len(data) > 0 && !connection.isClosed {
		if connection == m.active && m.isInHandoff() {
			m.unread = append(m.unread, data...)
			return
		}
		next, rest, err := connection.parser.parseNext(data)
		if data = rest; err == nil && next.recordType != 0 {
			err = m.handlePiece(now, connection, next)
		}
		if err != nil {
			m.HandleFailure(now, connection, err)
		}
	}
}

func (m *Machine) handlePiece(now time.Duration, connection *Connection, next piece) error {
	if next.recordType == wire.TypeSession {
		return m.handleSession(now, connection, next.data)
	}
	if connection != m.active {
		return fmt.Errorf("%w: first record has type %d, expected a session record", ErrMalformed, next.recordType)
	}
	switch next.recordType {
	case wire.TypeSegment, wire.TypePart:
		return m.handleMedia(&connection.parser, next)
	case wire.TypeGap:
		gap, err := wire.ParseGap(next.data)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		m.advanceCursor(gap.Last)
		m.failureCount = 0
		m.observer.OnGap(gap)
	case wire.TypeHeartbeat:
		m.failureCount = 0
		m.observer.OnHeartbeat(wire.ParseHeartbeat(next.data))
	case wire.TypeHandoff:
		return m.followHandoff(now, next.data)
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
	m.fallbacks = slices.DeleteFunc(slices.Clone(session.Fallbacks), func(url string) bool { return !m.isAllowedURL(url) })
	if connection == m.active {
		m.observer.OnSession(&session)
		return nil
	}
	// The observer learns of the new connection before the old one closes.
	m.observer.OnAccept(connection.Relay, &session)
	m.attempts = slices.DeleteFunc(m.attempts, func(other *Connection) bool { return other == connection })
	m.closeAttempts()
	m.closeActive()
	m.active, m.previousRelay, m.config.Request.Current = connection, connection.Relay, session.Rendition
	m.attempts, m.round, m.lastByteAt, m.hasGrace, connection.Target = nil, round{}, now, false, ""
	return nil
}

func (m *Machine) followHandoff(now time.Duration, body []byte) error {
	var handoff wire.Handoff
	if err := json.Unmarshal(body, &handoff); err != nil {
		return fmt.Errorf("%w: handoff: %w", ErrMalformed, err)
	}
	if !m.isAllowedURL(handoff.URL) {
		m.observer.OnHandoffDeclined()
		return nil
	}
	request := m.config.Request
	request.Handoff = handoff.Reason
	m.driver.SetReading(m.active, false)
	m.openAttempt(now, handoff.URL, request.FormatTarget(), 0)
	return nil
}

// declineHandoff returns to the old connection, starting with the bytes held back.
func (m *Machine) declineHandoff(now time.Duration) {
	m.observer.OnHandoffDeclined()
	m.driver.SetReading(m.active, true)
	unread := m.unread
	m.unread = nil
	m.HandleData(now, m.active, unread)
}
