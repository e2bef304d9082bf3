package publishing

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// The backoff applies when no relay gave a hint.
	minBackoff, maxBackoff = 250 * time.Millisecond, time.Second
	// An input that has ended attaches a grant that took over lateGrantDelay only after yieldDelay. A later broadcaster
	// that has waited for the directory too, and has the lower epoch, is on air by then.
	lateGrantDelay, yieldDelay = 500 * time.Millisecond, 3 * time.Second
	// wideRaceInterval is the least time between upstream_lost handoffs for the later one to try every candidate.
	wideRaceInterval = 8 * time.Second
	// After maxSharedFaultCount refusals, a broadcaster gives TCP reconnectDelay of silence to restore its connection,
	// since a new one repeats bytes. From holdDelay on it writes nothing. After skipDelay it skips one or two segments,
	// and after fullSkipDelay, which TCP's retries after a 1 s cut do not reach, it continues at the live edge.
	maxSharedFaultCount = 2
	reconnectDelay      = 1700 * time.Millisecond
	holdDelay           = time.Second
	skipDelay           = 2500 * time.Millisecond
	fullSkipDelay       = 3400 * time.Millisecond
)

// roundPacing is the timing of one round's attempts.
type roundPacing struct {
	stagger      time.Duration // until the next relay is tried in parallel
	timeout      time.Duration // of each attempt on a short path
	refusalDelay time.Duration // mean delay from a refusal until the next relay is tried
}

var (
	openPacing    = roundPacing{stagger: 400 * time.Millisecond, timeout: 3 * time.Second}
	resumePacing  = roundPacing{stagger: 200 * time.Millisecond, timeout: 1500 * time.Millisecond}
	handoffPacing = roundPacing{timeout: wire.IngestSilenceTimeout}
	// When both halls are down, every broadcaster asks every candidate in vain. refusalDelay spreads those requests.
	wideHandoffPacing = roundPacing{stagger: resumePacing.stagger, timeout: resumePacing.timeout, refusalDelay: 120 * time.Millisecond}
)

var errNoGrant = errors.New("the response has status 200 and no grant")

// listAlternatives returns the fallbacks and entries, without the current relay.
func (m *Machine) listAlternatives() []string {
	return slices.DeleteFunc(slices.Concat(m.current.session.Fallbacks, m.config.Entries, m.config.Discovered.List()), func(relay string) bool { return relay == m.current.Relay })
}

// scheduleResume starts a round at start. It includes the current relay last, unless that is alive and slow
// and there is another. Once a round has failed to replace an open connection, the fault is probably common to all
// broadcasters, so each further round tries the current relay and one other.
func (m *Machine) scheduleResume(now, start time.Duration) {
	var current []string
	others := m.listAlternatives()
	if m.findFault(now) != ErrGatewaySlow || len(others) == 0 {
		current = []string{m.current.Relay}
	}
	m.state, m.pacing, m.handoffReason, m.sharedFaultCount = stateResuming, resumePacing, "", 0
	if m.stalledRoundCount == 0 || m.current.isClosed || len(others) == 0 {
		m.race.ScheduleRound(start, others, current)
	} else {
		m.race.ScheduleRound(start, current, others[(m.stalledRoundCount-1)%len(others):][:1])
	}
}

// getMoveReason tells relay that the broadcaster can stay where it is, so that it accepts only if it does better.
func (m *Machine) getMoveReason(now time.Duration, relay string) wire.HandoffReason {
	switch {
	case m.state != stateResuming:
		return m.handoffReason
	case m.current.isClosed || relay == m.current.Relay:
		return ""
	case m.current.progress.isSilent(now):
		return wire.HandoffUpstreamLost
	}
	return wire.HandoffOverload
}

// followHandoff starts a round for the current connection's handoff.
func (m *Machine) followHandoff(now time.Duration) {
	c := m.current
	handoff := *c.handoff
	c.handoff, m.state, m.pacing, m.handoffReason = nil, stateHandingOff, handoffPacing, handoff.Reason
	m.sharedFaultCount = 0
	relays := race.FilterAllowedURLs([]string{handoff.URL}, m.config.Entries[0])
	if handoff.Reason == wire.HandoffUpstreamLost {
		// If no relay could help a moment ago, the halls are probably down. A wide race would then
		// move most broadcasters, each with its resend, at the instant at which the halls return.
		if now >= c.nextWideRaceAt {
			relays, m.pacing = append(relays, m.listAlternatives()...), wideHandoffPacing
		}
		c.nextWideRaceAt = now + wideRaceInterval
	}
	m.race.ScheduleRound(now, relays)
}

// advanceRound starts the attempts that are due, and ends a round that has neither attempts nor candidates.
func (m *Machine) advanceRound(now time.Duration) {
	for m.state != stateFinished {
		if m.state == stateAttached {
			if m.current.handoff == nil {
				return
			}
			m.followHandoff(now)
		}
		if relay, isDue := m.race.TakeCandidate(now, m.pacing.stagger); isDue {
			request := m.config.Request
			request.Handoff = m.getMoveReason(now, relay)
			if m.current != nil {
				request.Ticket = m.current.session.Ticket
			} else if m.hasInputEnded() {
				request.Ladder.EndedInputAge = max(now, time.Millisecond)
			}
			m.openAttempt(race.Attempt{Relay: relay, Target: request.FormatTarget(), OpenedAt: now}, request)
		} else if m.race.HasCandidates() || len(m.race.Attempts) > 0 {
			return
		} else {
			m.endRound(now)
		}
	}
}

func (m *Machine) openAttempt(attempt race.Attempt, request wire.IngestRequest) {
	connection := &Connection{Attempt: attempt, Request: request, machine: m}
	m.race.Attempts = append(m.race.Attempts, connection)
	m.driver.Open(connection)
}

// endRound gives up a handoff, or schedules the next round after the hint or a backoff.
func (m *Machine) endRound(now time.Duration) {
	outcome := m.race.Outcome
	if m.state == stateHandingOff {
		m.observer.OnHandoffDeclined(m.current.Relay, m.handoffReason, outcome)
		m.stopRacing()
		return
	}
	delay := outcome.GetHint()
	if delay == 0 {
		delay = race.DrawBackoff(&m.random, minBackoff, maxBackoff, m.failureCount)
		m.failureCount++
	}
	if m.state == stateResuming && !m.current.isClosed {
		delay = max(delay, race.DrawBackoff(&m.random, minBackoff, maxBackoff, m.stalledRoundCount))
		m.stalledRoundCount++
	}
	m.observer.OnWait(delay, outcome)
	if m.state == stateResuming {
		m.scheduleResume(now, now+delay)
		return
	}
	if refusal := outcome.Refusal; refusal != nil && refusal.Ticket != "" {
		m.config.Request.Ticket = refusal.Ticket
	}
	entries := race.ShuffleRelays(&m.random, m.config.Entries)
	m.race.ScheduleRound(now+delay, entries, m.inheritedRelays, m.config.Discovered.List())
}

// failAttempt closes an attempt and lets the next candidate start at once. cause may be nil.
func (m *Machine) failAttempt(now time.Duration, attempt *Connection, cause error) {
	m.closeConnection(attempt)
	m.race.RecordFailure(now, attempt.Relay, cause)
}

// HandleResponse reports an answer other than status 101.
func (m *Machine) HandleResponse(now time.Duration, attempt *Connection, response race.Response) {
	if attempt.isClosed || attempt == m.current {
		return
	}
	m.latency.RecordResponse(now, &attempt.Attempt)
	switch {
	case response.Status == http.StatusTemporaryRedirect:
		if next, isValid, err := m.race.ResolveRedirect(now, attempt, response.Location, m.config.Entries[0]); isValid {
			m.closeConnection(attempt)
			m.openAttempt(next, attempt.Request)
		} else {
			m.failAttempt(now, attempt, err)
		}
	case response.Status == http.StatusOK && attempt.Request.Grant == "":
		m.handleGrant(now, attempt, response.Body)
	default:
		m.handleRefusal(now, attempt, response.ParseRefusal())
	}
	m.advanceRound(now)
}

func (m *Machine) handleGrant(now time.Duration, attempt *Connection, body []byte) {
	var grant wire.IngestGrant
	if err := json.Unmarshal(body, &grant); err != nil || grant.Grant == "" {
		m.failAttempt(now, attempt, errNoGrant)
		return
	}
	m.config.Request.Grant = grant.Grant
	m.epoch, m.lastEpoch = grant.Epoch, grant.LastEpoch
	m.closeAttempts()
	if now > lateGrantDelay && m.hasInputEnded() {
		now += yieldDelay
	}
	m.race.ScheduleRound(now, []string{attempt.Relay}, m.config.Entries) // that relay is known to be up
}

// requestNextGrant gives up an epoch of the present grant, which no gateway has accepted, for the first of another.
func (m *Machine) requestNextGrant(now time.Duration, relay string) {
	request := &m.config.Request
	request.PreviousGrant, request.Grant = request.Grant, ""
	request.Broadcast.Epoch, request.PreviousTicket = 0, ""
	m.epoch, m.lastEpoch = 0, 0
	m.closeAttempts()
	m.race.ScheduleRound(now, []string{relay}, m.config.Entries)
}

func (m *Machine) hasInputEnded() bool {
	return m.config.HasInputEnded != nil && m.config.HasInputEnded()
}

// isFinal reports whether no retry and no other relay would change refusal. An unknown code may be a proxy's.
func isFinal(refusal *wire.Refusal) bool {
	return slices.Contains([]string{wire.CodeBadRequest, wire.CodeUnauthorized, wire.CodeSuperseded, wire.CodeEnded}, refusal.Code)
}

func (m *Machine) handleRefusal(now time.Duration, attempt *Connection, refusal *wire.Refusal) {
	// Release 0001eadc opens only the first epoch of a grant. To the others its gateway says 401, its origin 400.
	isBadRequest := refusal.Code == wire.CodeBadRequest
	mayLackRanges := m.isLaterEpoch() && (isBadRequest || refusal.Code == wire.CodeUnauthorized)
	if attempt.Request.IsBackfill && (mayLackRanges || isBadRequest) { // release 5e76e0c answers 400 to any backfill
		m.failAttempt(now, attempt, refusal)
		return
	}
	if mayLackRanges && m.state == stateOpening {
		m.requestNextGrant(now, attempt.Relay)
		return
	}
	if isFinal(refusal) && m.state != stateHandingOff {
		m.finish(refusal)
		return
	}
	// Every relay would queue a newcomer. After a handoff, the current gateway reports what is final.
	isDecisive := isFinal(refusal) || m.state == stateOpening && refusal.Code == wire.CodeQueued
	m.race.RecordRefusal(attempt.Relay, refusal, isDecisive)
	if isDecisive {
		m.closeAttempts()
		m.endRound(now)
		return
	}
	if c := m.current; refusal.Reason == wire.ReasonSharedFault && c != nil && !c.isClosed {
		if m.state == stateResuming && !c.progress.isSilent(now) {
			c.progress.sharedUntil = now + sharedFaultTime
			m.stopRacing()
			return
		}
		c.sharesFault = true
		if m.sharedFaultCount++; m.sharedFaultCount >= maxSharedFaultCount {
			m.race.KeepCandidate(c.Relay)
			now = max(now, c.progress.lastHeard+reconnectDelay)
		}
	}
	if delay := m.pacing.refusalDelay; delay > 0 {
		now += delay/2 + time.Duration(m.random.Uint64()%uint64(delay))
	}
	m.failAttempt(now, attempt, nil)
}
