package playback

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Never is the deadline of a machine that has finished.
const Never = time.Duration(math.MaxInt64)

const (
	// HedgeDelay is the time after which the next candidate joins the race. Two
	// silent entry relays then cost a join half a second.
	HedgeDelay = timing.ResumeHedgeDelay
	// HandoffTimeout bounds the time for which a viewer stops reading.
	HandoffTimeout = timing.HandoffTimeout
	// AttemptTimeout allows for a retransmitted SYN and a TLS handshake.
	AttemptTimeout = 3 * time.Second
	// lateWakeGrace is how late Advance may be before the machine suspects its own
	// process, and also how long it then lets the driver read before a timeout.
	lateWakeGrace = 100 * time.Millisecond
)

// ErrSilence is the cause of a disconnect after too long without a byte.
var ErrSilence = fmt.Errorf("no byte for %v, or for %v within a record or between parts", wire.SilenceTimeout, wire.RecordSilenceTimeout)

var errNoAnswer = errors.New("no answer")

// Config describes one viewer.
type Config struct {
	// Entries holds one or more base URLs without a trailing slash.
	Entries []string
	// Request is the first request. The machine maintains its Ticket, After,
	// PartCount, PartChecksum, Current and Handoff.
	Request wire.WatchRequest
	// RetryInterval, if positive, replaces every retry hint.
	RetryInterval time.Duration
	// Seed determines the jitter and the order of entries on retries.
	Seed uint64
}

// Machine is one viewer session across all its connections. It is not safe for
// concurrent use.
type Machine struct {
	driver   Driver
	observer Observer
	config   Config
	random   rand.PCG

	isFinished bool
	// isResuming is true while config.Request.Ticket is from a session record.
	isResuming bool
	// hasGrace is true while timeouts are postponed to graceEnd after a late wake-up.
	hasGrace bool
	graceEnd time.Duration

	// active is the accepted connection. While it is set, attempts holds only the
	// attempt of a handoff.
	active     *Connection
	lastByteAt time.Duration
	// unread holds the bytes that followed a handoff record.
	unread []byte
	// fallbacks and previousRelay come from the latest session.
	fallbacks     []string
	previousRelay string

	media assembly

	attempts []*Connection
	round    round
	// failureCount counts fruitless rounds and connections since the last media
	// record or heartbeat.
	failureCount int
}

// NewMachine returns a machine that makes its first attempt in the first Advance.
func NewMachine(config Config, driver Driver, observer Observer) *Machine {
	machine := &Machine{driver: driver, observer: observer, config: config}
	machine.random.Seed(config.Seed, 0x9e3779b97f4a7c15)
	machine.round = round{candidates: config.Entries}
	return machine
}

// GetRelay returns the base URL of the accepted connection, or "".
func (m *Machine) GetRelay() string {
	if m.active == nil {
		return ""
	}
	return m.active.Relay
}

// GetDeadline returns when to call Advance. Any other call may change it.
func (m *Machine) GetDeadline() time.Duration {
	switch {
	case m.isFinished:
		return Never
	case m.active == nil:
		return min(m.round.nextStepAt, m.getTimeout())
	}
	return m.getTimeout()
}

// getTimeout returns when the oldest attempt, or else the accepted connection, times out.
func (m *Machine) getTimeout() time.Duration {
	timeout := Never
	switch {
	case m.isInHandoff():
		timeout = m.attempts[0].openedAt + HandoffTimeout
	case m.active != nil && m.active.parser.isInBody:
		timeout = m.lastByteAt + wire.RecordSilenceTimeout
	case m.active != nil && m.active.sendsParts:
		timeout = m.lastByteAt + timing.PartSilenceTimeout
	case m.active != nil:
		timeout = m.lastByteAt + wire.SilenceTimeout
	case len(m.attempts) > 0:
		timeout = m.attempts[0].openedAt + AttemptTimeout
	}
	return max(timeout, m.graceEnd)
}

func (m *Machine) isInHandoff() bool { return m.active != nil && len(m.attempts) > 0 }

// Advance acts on the deadlines up to now. The driver first passes on all input
// that is ready, so that its own delay is not taken for the relay's silence. A
// driver that cannot know that, because other goroutines read for it, is covered
// too: a call that is much later than a timeout postpones it once, briefly.
func (m *Machine) Advance(now time.Duration) {
	if m.isFinished {
		return
	}
	if timeout := m.getTimeout(); timeout <= now {
		if m.hasGrace = !m.hasGrace && now-timeout > lateWakeGrace; m.hasGrace {
			m.graceEnd = now + lateWakeGrace
		} else if len(m.attempts) > 0 {
			m.failAttempt(now, m.attempts[0], errNoAnswer)
		} else {
			m.disconnect(now, ErrSilence)
		}
	}
	m.advanceRound(now)
}

// HandleFailure reports that connection failed, or that the relay closed it.
func (m *Machine) HandleFailure(now time.Duration, connection *Connection, cause error) {
	switch {
	case connection.isClosed:
	case connection != m.active:
		m.failAttempt(now, connection, cause)
	default:
		m.disconnect(now, cause)
	}
	m.advanceRound(now)
}

// Stop closes every connection. No event follows.
func (m *Machine) Stop() {
	m.isFinished = true
	m.closeAttempts()
	m.closeActive()
}

func (m *Machine) finish(err error) {
	m.Stop()
	m.observer.OnFinish(err)
}

func (m *Machine) openAttempt(now time.Duration, relay, target string, redirectCount int) {
	connection := &Connection{Relay: relay, Target: target, openedAt: now, redirectCount: redirectCount}
	m.attempts = append(m.attempts, connection)
	m.driver.Open(connection)
}

func (m *Machine) closeAttempt(connection *Connection) {
	m.attempts = slices.DeleteFunc(m.attempts, func(other *Connection) bool { return other == connection })
	connection.isClosed = true
	m.driver.Close(connection)
}

func (m *Machine) closeAttempts() {
	for len(m.attempts) > 0 {
		m.closeAttempt(m.attempts[0])
	}
}

func (m *Machine) closeActive() {
	if connection := m.active; connection != nil {
		m.active, m.unread, connection.isClosed = nil, nil, true
		m.driver.Close(connection)
	}
}

// disconnect drops the accepted connection and schedules the resume: at once,
// unless connections keep failing before they deliver anything.
func (m *Machine) disconnect(now time.Duration, cause error) {
	m.closeAttempts()
	m.closeActive()
	m.observer.OnDisconnect(cause)
	if m.failureCount++; m.failureCount > 2 {
		now += m.drawBackoff()
	}
	m.scheduleRound(now)
}
