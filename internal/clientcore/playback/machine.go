package playback

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Never is the deadline of a machine that has finished.
const Never = race.Never

const (
	// HedgeDelay is the time after which the next candidate joins the race. Two
	// silent entry relays then cost a join half a second.
	HedgeDelay = timing.ResumeHedgeDelay
	// HandoffTimeout bounds the time for which a viewer stops reading, for each request of a handoff on a short path.
	HandoffTimeout = timing.HandoffTimeout
	// maxHandoffTime bounds all requests of a handoff, so that the segment which waits meanwhile stays on time.
	maxHandoffTime = 3 * HandoffTimeout
	// From its second declined handoff, a viewer ignores handoff records for minReadTime. They would otherwise queue
	// up faster than it tries them, ahead of the media. After any declined handoff, it reads that long before a timeout.
	minReadTime = 200 * time.Millisecond
	// AttemptTimeout allows for a retransmitted SYN and a TLS handshake.
	AttemptTimeout = timing.AttemptTimeout
)

// ErrSilence is the cause of a disconnect after too long without a byte.
var ErrSilence = fmt.Errorf("no byte for %v, or for %v within a record or between parts", wire.SilenceTimeout, wire.RecordSilenceTimeout)

// Config describes one viewer.
type Config struct {
	// Entries holds one or more base URLs without a trailing slash.
	Entries []string
	// Discovered are tried after Entries.
	Discovered race.Discovered
	// Request is the first request. The machine maintains its Ticket, After,
	// PartCount, PartChecksum, Current and Handoff.
	Request wire.WatchRequest
	// RetryInterval, if positive, replaces every retry hint.
	RetryInterval time.Duration
	// StepsDown lets the viewer request a rendition below that of Request while its path is too slow.
	StepsDown bool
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
	pauseGuard race.PauseGuard

	// active is the accepted connection. While it is set, race holds only the
	// attempt of a handoff.
	active     *Connection
	lastByteAt time.Duration
	// lastMediaAt is that of the latest byte of media, or of the accept.
	lastMediaAt time.Duration
	silent      silentConnection
	// unread holds the bytes that followed a handoff record.
	unread    []byte
	handoffAt time.Duration
	// isCatchingUp is true from a resume with wire.Session.CatchUp until its first media. The viewer has used up most of
	// its margin, so a second stall must be noticed sooner. hasCaughtUp is false if the previous connection had no media:
	// the relays may all be overloaded, and further resumes would add to that.
	isCatchingUp, hasCaughtUp bool
	isPrompt                  bool // the latest record is a heartbeat with wire.Heartbeat.IsPrompt
	// declineCount handoffs have been declined on this connection, the latest at declinedAt.
	declineCount int
	declinedAt   time.Duration
	// fallbacks and previousRelay come from the latest session.
	fallbacks     []string
	previousRelay string

	media assembly

	race    race.Race[*Connection]
	latency race.LatencyEstimator
	hedges  hedgeBudget
	lag     lagMonitor
	chooser *renditionChooser // nil without Config.StepsDown
	// keptRelay has queued the viewer or kept its connection, and is otherwise "". keptCount counts the retries at it.
	keptRelay string
	keptCount int
	// wasRefused is true if the previous round ended with a refusal.
	wasRefused bool
	// failureCount counts fruitless rounds and connections since the last media
	// record or heartbeat.
	failureCount int
}

// NewMachine returns a machine that makes its first attempt in the first Advance.
func NewMachine(config Config, driver Driver, observer Observer) *Machine {
	machine := &Machine{driver: driver, observer: observer, config: config, hedges: hedgeBudget{count: initialHedgeCount}}
	if config.StepsDown {
		machine.chooser = newRenditionChooser(config.Request.Rendition)
	}
	machine.random.Seed(config.Seed, 0x9e3779b97f4a7c15)
	machine.race.ScheduleRound(0, config.Entries, config.Discovered.List())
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
		return min(m.race.NextStepAt, m.getTimeout())
	}
	return m.getTimeout()
}

// getTimeout returns when the oldest attempt, or else the accepted connection, times out.
func (m *Machine) getTimeout() time.Duration {
	timeout := Never
	switch {
	case m.isInHandoff():
		totalTime := max(maxHandoffTime, 2*m.latency.GetSetupTime(&m.race.Attempts[0].Attempt)) // allows one redirect
		timeout = min(m.race.GetTimeout(&m.latency, HandoffTimeout), m.handoffAt+totalTime)
	case m.active != nil && m.lag.isPathFull(m.latency.GetRoundTrip()):
		// A retransmission waits in the path's queue.
		timeout = m.lastByteAt + max(wire.SilenceTimeout, m.latency.GetRoundTrip()+timing.RetransmissionDelay)
		timeout = max(timeout, m.declinedAt+minReadTime)
	case m.active != nil && m.active.parser.isInBody:
		// In slow start, a record pauses for a round trip.
		timeout = m.lastByteAt + max(wire.RecordSilenceTimeout, m.latency.GetRoundTrip()+timing.RetransmissionDelay)
	case m.active != nil && (m.active.sendsParts || m.isCatchingUp || m.isPrompt):
		timeout = max(m.lastByteAt+timing.PartSilenceTimeout, m.declinedAt+minReadTime)
	case m.active != nil:
		timeout = max(m.lastByteAt+wire.SilenceTimeout, m.declinedAt+minReadTime)
	case len(m.race.Attempts) > 0:
		timeout = m.race.GetTimeout(&m.latency, AttemptTimeout)
	}
	return m.pauseGuard.Postpone(timeout)
}

func (m *Machine) isInHandoff() bool { return m.active != nil && len(m.race.Attempts) > 0 }

// Advance acts on the deadlines up to now. The driver first passes on all input
// that is ready, so that its own delay is not taken for the relay's silence. A
// driver that cannot know that, because other goroutines read for it, is covered
// too: a call that is much later than a timeout postpones it once, briefly.
func (m *Machine) Advance(now time.Duration) {
	if m.isFinished {
		return
	}
	if m.pauseGuard.IsExpired(now, m.getTimeout()) {
		if len(m.race.Attempts) > 0 {
			m.latency.RecordTimeout(&m.race.Attempts[0].Attempt)
			m.failAttempt(now, m.race.Attempts[0], race.ErrNoAnswer)
		} else {
			m.handleSilence(now)
		}
	}
	m.advanceRound(now)
}

// HandleFailure reports that connection failed, or that the relay closed it.
func (m *Machine) HandleFailure(now time.Duration, connection *Connection, cause error) {
	switch {
	case connection.isClosed:
	case connection == m.silent.connection:
		m.dropSilent()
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
	m.closeSilent()
	m.closeAttempts()
	m.closeActive()
}

func (m *Machine) finish(err error) {
	m.Stop()
	m.observer.OnFinish(err)
}

func (m *Machine) openAttempt(attempt race.Attempt) {
	connection := &Connection{Attempt: attempt}
	m.race.Attempts = append(m.race.Attempts, connection)
	m.driver.Open(connection)
}

func (m *Machine) closeAttempt(connection *Connection) {
	m.race.Remove(connection)
	connection.isClosed = true
	m.driver.Close(connection)
}

func (m *Machine) closeAttempts() {
	for len(m.race.Attempts) > 0 {
		m.closeAttempt(m.race.Attempts[0])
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
	if m.isCatchingUp && cause == ErrSilence {
		m.failureCount = 0 // that relay has answered, so the viewer's own network works
	}
	if m.failureCount++; m.failureCount > 2 {
		now += m.drawBackoff()
	}
	m.scheduleRound(now)
}
