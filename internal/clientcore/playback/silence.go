package playback

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
)

// minRecoveryInterval keeps a relay that stalls repeatedly from holding its viewers: after a second silence within it,
// the connection is closed at once.
const minRecoveryInterval = 20 * time.Second

// silentConnection is an accepted connection that has exceeded its silence timeout. The viewer's own radio may be the
// cause, so it is read on while the resume runs. Whichever delivers first is kept.
type silentConnection struct {
	connection *Connection // or nil
	// mayRecoverAt is the earliest time at which another connection may be kept in this way.
	mayRecoverAt time.Duration
	// Before replacedUntil, the relay may close the recovered connection for a resume that the viewer has cancelled.
	replacedUntil time.Duration
}

// handleSilence starts the resume of the accepted connection.
func (m *Machine) handleSilence(now time.Duration) {
	isRelayHealthy := m.failureCount == 0 && !m.isCatchingUp && m.declineCount == 0
	if !isRelayHealthy || now < m.silent.mayRecoverAt {
		m.disconnect(now, ErrSilence)
		return
	}
	m.silent.connection, m.active = m.active, nil
	m.failureCount++
	m.scheduleRound(now)
}

// recoverFromSilence cancels the resume, whose cursor the silent connection's input is about to outdate.
func (m *Machine) recoverFromSilence(now time.Duration) {
	recovered := m.silent.connection
	m.silent = silentConnection{mayRecoverAt: now + minRecoveryInterval}
	if m.race.HasAttempt(recovered.Relay) {
		m.silent.replacedUntil = now + HedgeDelay
	}
	m.closeAttempts()
	m.active, m.race = recovered, race.Race[*Connection]{}
}

// dropSilent closes the silent connection, if there is one, and reports its loss.
func (m *Machine) dropSilent() {
	if m.closeSilent() {
		m.observer.OnDisconnect(ErrSilence)
	}
}

// closeSilent reports whether there was a silent connection.
func (m *Machine) closeSilent() bool {
	connection := m.silent.connection
	if connection != nil {
		m.silent.connection, connection.isClosed = nil, true
		m.driver.Close(connection)
	}
	return connection != nil
}
