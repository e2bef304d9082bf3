package publishing

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// If a connection stalls soon after it replaced one that stalled (within stallRepeatWindow plus two timeouts),
// the gateways are probably not the cause. Each further move, which only adds load, then waits twice as long.
const (
	stallRepeatWindow  = 5 * time.Second
	maxProgressTimeout = 8 * wire.IngestSilenceTimeout
)

// Config describes one broadcast.
type Config struct {
	// Entries holds one or more base URLs without a trailing slash.
	Entries []string
	// Discovered are tried after Entries.
	Discovered race.Discovered
	// Request is the first request. The machine maintains its Grant, Ticket and Handoff.
	Request wire.IngestRequest
	// ResendBuffer is how much unacknowledged media is kept, whatever its age.
	ResendBuffer time.Duration
	// AckTimeout is how long a Show that leaves the air waits for a hall to store any further segment.
	AckTimeout time.Duration
	// HasInputEnded, if set, reports whether no more media will be captured. The clock must start with the broadcaster.
	HasInputEnded func() bool
	// StoresAfterTakeover lets a superseded Show take further chunks until End or Suspend. They are only stored.
	StoresAfterTakeover bool
	// IgnoresUplink keeps a Show from measuring and probing its uplink, and from dropping renditions for it.
	IgnoresUplink bool
	// Seed determines the jitter and the order of entries on retries.
	Seed uint64
}

type state uint8

const (
	// stateOpening gets a grant and attaches it. Only one grant is ever attached, so racing requests cannot supersede each other.
	stateOpening state = iota
	// stateAttached has a healthy connection and no attempts.
	stateAttached
	// stateResuming replaces a connection that has closed or stalled. A stalled one stays open, and may recover.
	stateResuming
	// stateHandingOff follows a handoff record, and keeps sending on the connection that brought it.
	stateHandingOff
	stateFinished
)

// Machine is one broadcast, that is one epoch of a stream, across all its connections. It is not safe for concurrent use.
type Machine struct {
	driver   Driver
	observer Observer
	config   Config
	random   rand.PCG
	pause    race.PauseGuard

	state state
	// epoch is 0 without a grant, and lastEpoch ends the grant's range.
	epoch, lastEpoch uint32
	// inheritedRelays are the gateway and the fallbacks of the epoch that this one continues.
	inheritedRelays []string
	// current is the latest accepted connection. It is nil only in stateOpening, and may be closed in stateResuming.
	current *Connection
	warning string // of the session record that is being, or was last, accepted

	race          race.Race[*Connection]
	pacing        roundPacing
	latency       race.LatencyEstimator
	handoffReason wire.HandoffReason // in stateHandingOff
	failureCount  int                // consecutive rounds that brought neither an acceptance nor a hint
	// stalledRoundCount rounds have failed to replace the stalled connection, and sharedFaultCount relays share
	// its fault.
	stalledRoundCount, sharedFaultCount int

	uplink   *uplinkState // shared by the epochs of a Show
	source   sourceMonitor
	buffer   resendBuffer
	anchor   segment.Anchor // of the next chunk; CaptureTime is zero until the timeline starts
	offset   time.Duration  // of the next chunk
	isEnding bool
	isHeld   bool // chunks stay in the buffer; see Show
	// progressAt is when a status last reported a segment as stored, in one hall or both.
	progressAt time.Duration
}

// NewMachine returns a machine that makes its first attempt in the first Advance.
func NewMachine(config Config, driver Driver, observer Observer) *Machine {
	m := &Machine{driver: driver, observer: observer, config: config, pacing: openPacing, buffer: resendBuffer{capacity: config.ResendBuffer}}
	m.source.overdueAt, m.uplink = race.Never, new(uplinkState)
	m.random.Seed(config.Seed, 0x9e3779b97f4a7c15)
	m.race.ScheduleRound(0, config.Entries, config.Discovered.List())
	return m
}

// GetEpoch returns the granted epoch, or 0.
func (m *Machine) GetEpoch() uint32 { return m.epoch }

// isAccepted reports whether a gateway has ever accepted the epoch.
func (m *Machine) isAccepted() bool { return m.current != nil }

// isLaterEpoch reports whether the epoch follows another of its grant.
func (m *Machine) isLaterEpoch() bool { return m.config.Request.Broadcast.Epoch != 0 }

// canBackfill reports whether the halls store the epoch's segments once it has left the air.
func (m *Machine) canBackfill() bool { return m.isAccepted() || m.isLaterEpoch() }

// listKnownRelays returns the latest gateway, and then its fallbacks.
func (m *Machine) listKnownRelays() []string {
	if !m.isAccepted() {
		return m.inheritedRelays
	}
	return slices.Concat([]string{m.current.Relay}, m.current.session.Fallbacks)
}

// getLatestRelay returns the first of listKnownRelays, or "".
func (m *Machine) getLatestRelay() string {
	if relays := m.listKnownRelays(); len(relays) > 0 {
		return relays[0]
	}
	return ""
}

// GetFirstNumber returns wire.IngestSession.FirstNumber of the latest accepted connection, or 0.
func (m *Machine) GetFirstNumber() uint64 {
	if m.current == nil {
		return 0
	}
	return m.current.session.FirstNumber
}

// GetRelay returns the base URL of the latest accepted connection, or "".
func (m *Machine) GetRelay() string {
	if m.current == nil {
		return ""
	}
	return m.current.Relay
}

// GetDeadline returns when to call Advance, or race.Never. Any other call may change it.
func (m *Machine) GetDeadline() time.Duration {
	if m.state == stateFinished {
		return race.Never
	}
	deadline := min(m.pause.Postpone(m.getTimeout()), m.source.overdueAt)
	if m.race.HasCandidates() {
		deadline = min(deadline, m.race.NextStepAt)
	}
	if c := m.current; c != nil && !c.isClosed {
		deadline = min(deadline, c.keepaliveAt)
	}
	return deadline
}

// getTimeout returns when the healthy connection, or else the oldest attempt, times out.
func (m *Machine) getTimeout() time.Duration {
	if m.state == stateAttached {
		return m.current.progress.getDeadline()
	}
	return m.race.GetTimeout(&m.latency, m.pacing.timeout)
}

// Advance acts on the deadlines up to now.
func (m *Machine) Advance(now time.Duration) {
	if m.state == stateFinished {
		return
	}
	if c := m.current; c != nil && !c.isClosed && c.keepaliveAt <= now {
		c.keepaliveAt, c.isIdle = race.Never, true
		m.driver.RequestOutput(c)
	}
	if m.source.overdueAt <= now {
		m.reportLateSource()
	}
	switch {
	case !m.pause.IsExpired(now, m.getTimeout()):
	case m.state == stateAttached:
		m.scheduleResume(now, now)
	default:
		m.latency.RecordTimeout(&m.race.Attempts[0].Attempt)
		m.failAttempt(now, m.race.Attempts[0], race.ErrNoAnswer)
	}
	m.advanceRound(now)
}

// findFault returns why the current connection should be replaced, or nil if it is healthy.
func (m *Machine) findFault(now time.Duration) error {
	switch c := m.current; {
	case c.isClosed:
		return c.failure
	case c.progress.isSilent(now):
		return ErrGatewaySilent
	case now >= c.progress.getDeadline():
		return ErrGatewaySlow
	}
	return nil
}

// HandleFailure reports that connection failed with cause, which is not nil, or that the relay closed it.
func (m *Machine) HandleFailure(now time.Duration, connection *Connection, cause error) {
	switch {
	case connection.isClosed:
		return
	case connection != m.current:
		m.failAttempt(now, connection, cause)
	case connection.isEndSent && errors.Is(cause, io.EOF): // a gateway that dies with the record unread resets instead
		m.finish(nil)
	default:
		m.disconnect(now, cause)
	}
	m.advanceRound(now)
}

// disconnect drops the current connection. A resume may use any relay, so it replaces a handoff.
func (m *Machine) disconnect(now time.Duration, cause error) {
	c := m.current
	c.failure = cause
	m.closeConnection(c)
	if m.state == stateHandingOff {
		m.observer.OnHandoffDeclined(c.Relay, m.handoffReason, race.Outcome{Failure: cause})
	}
	for _, attempt := range slices.Clone(m.race.Attempts) {
		if attempt.Request.Handoff != "" { // it would be refused by a relay that does no better
			m.closeConnection(attempt)
		}
	}
	m.observer.OnDisconnect(c.Relay, cause)
	// A gateway that accepts and closes at once must not cause a busy loop.
	m.scheduleResume(now, max(now, c.connectedAt+minBackoff))
}

// accept makes connection the current one, and then closes its predecessor.
func (m *Machine) accept(now time.Duration, connection *Connection) {
	previous, cause, timeout := m.current, CauseOpen, wire.IngestSilenceTimeout
	switch m.state {
	case stateHandingOff:
		cause = string(m.handoffReason)
	case stateResuming:
		cause = CauseResume
		if !previous.isClosed {
			m.observer.OnDisconnect(previous.Relay, m.findFault(now))
			connection.replacesStalled, previous.IsAbandoned = true, true
			m.skipIfLongSilent(now)
			// One refusal can also precede an ordinary failover, which is sooner and must lose nothing.
			if previous.sharesFault && now-previous.progress.lastHeard >= reconnectDelay {
				// The gateway has the start of the interrupted segment, so sending it again would repeat bytes.
				m.buffer.skipCompleteThrough(previous.progress.lastHeard + timing.NominalSegmentDuration)
			}
			// On a short path, another relay's first answer shows that the fault of a silent gateway is its own.
			isOtherFaster := connection.Relay != previous.Relay && m.stalledRoundCount == 0
			hasPaused := isOtherFaster && previous.transit.roundTrip < nominalRoundTrip && previous.progress.isMute(now)
			if previous.replacesStalled && !hasPaused {
				timeout = min(2*previous.progress.timeout, maxProgressTimeout)
			}
			if previous.progress.confirmedCount > 0 && m.findFault(now) == ErrGatewaySlow && !hasPaused {
				m.uplink.recordSlowMove(now, previous.replacesStalled)
			}
		}
	}
	connection.connectedAt, connection.keepaliveAt = now, now+wire.IngestKeepaliveInterval
	connection.cursor.mediaEnd = now
	m.latency.RecordResponse(now, &connection.Attempt)
	roundTrip := m.latency.GetRoundTrip()
	connection.progress = progressMonitor{timeout: timeout, lastHeard: now, roundTrip: roundTrip, uplink: m.uplink}
	connection.transit.roundTrip = min(roundTrip, maxPathRoundTrip)
	m.warning = connection.session.Warning
	m.observer.OnConnect(connection.Relay, cause)
	m.race.Remove(connection)
	m.current = connection
	m.stopRacing()
	if previous != nil {
		m.closeConnection(previous)
	}
	m.driver.RequestOutput(connection)
}

// stopRacing keeps the current connection.
func (m *Machine) stopRacing() {
	m.closeAttempts()
	m.state, m.race, m.handoffReason, m.failureCount = stateAttached, race.Race[*Connection]{}, "", 0
	m.stalledRoundCount = 0
}

// End sends the end record after the buffered chunks. The machine resumes as usual, until a gateway has closed the
// connection after that record.
func (m *Machine) End() {
	m.isEnding = true
	if m.state != stateFinished && m.current == nil {
		m.finish(nil)
	} else {
		m.requestOutput()
	}
}

// Stop closes every connection. No event follows.
func (m *Machine) Stop() {
	m.state = stateFinished
	m.closeAttempts()
	if m.current != nil {
		m.closeConnection(m.current)
	}
}

func (m *Machine) finish(refusal *wire.Refusal) {
	m.Stop()
	m.observer.OnFinish(m.GetRelay(), refusal)
}

func (m *Machine) closeConnection(connection *Connection) {
	if !connection.isClosed {
		connection.isClosed, connection.unsent = true, nil
		m.race.Remove(connection)
		m.driver.Close(connection)
	}
}

func (m *Machine) closeAttempts() {
	for len(m.race.Attempts) > 0 {
		m.closeConnection(m.race.Attempts[0])
	}
}
