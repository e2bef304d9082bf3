package playback

import (
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// The backoff applies when no relay gave a hint. It doubles up to maxBackoff, or maxResumeBackoff for an admitted viewer.
	minBackoff       = 100 * time.Millisecond
	maxBackoff       = 4 * time.Second
	maxResumeBackoff = time.Second
	// keptHedgeDelay replaces HedgeDelay for a retry at the relay that has refused, which is known to answer.
	keptHedgeDelay = time.Second
	// answerRoundTripCount is TCP, TLS 1.3 and the request, and one more for jitter and the relay's own upstream.
	answerRoundTripCount = 4
	// maxAnswerTime bounds the effect of a retransmitted SYN or a slow DNS lookup on a hedge.
	maxAnswerTime = time.Second
	// maxPinnedKeptCount bounds a pinned viewer's consecutive retries at one relay, which may not redirect it to free capacity.
	maxPinnedKeptCount = 8
)

// scheduleRound replaces the round by one that starts at the given instant.
func (m *Machine) scheduleRound(start time.Duration) {
	entries := append(race.ShuffleRelays(&m.random, m.config.Entries), m.config.Discovered.List()...)
	entries = append(entries, m.fallbacks...) // the only entry of a displaced viewer may be the relay that has failed
	switch {
	case m.isResuming && (m.failureCount > 1 || start < m.silent.replacedUntil):
		// If no relay has answered, the viewer's own network may be down. Its relay then still holds its capacity.
		m.race.ScheduleRound(start, []string{m.previousRelay}, m.fallbacks, entries)
	case m.isResuming:
		m.race.ScheduleRound(start, m.fallbacks, []string{m.previousRelay}, entries)
	case m.keptRelay != "":
		m.race.ScheduleRound(start, []string{m.keptRelay}, entries)
	default:
		m.race.ScheduleRound(start, entries)
	}
}

// advanceRound starts the next candidate or ends the round, if that is due.
func (m *Machine) advanceRound(now time.Duration) {
	for !m.isFinished && m.active == nil && m.race.NextStepAt <= now {
		if !m.race.HasCandidates() {
			m.endRound(now)
			return
		}
		isHedge := len(m.race.Attempts) > 0
		if isHedge {
			if dueAt := m.getAnswerTime(); now < dueAt {
				m.race.NextStepAt = dueAt
				return
			}
			if isAllowed, allowedAt := m.hedges.takeToken(now); !isAllowed {
				m.race.NextStepAt = allowedAt
				return
			}
		}
		relay, isDue := m.race.TakeCandidate(now, HedgeDelay)
		if !isDue { // every remaining candidate has an attempt
			m.hedges.addToken()
			continue
		}
		if relay == m.keptRelay {
			m.race.NextStepAt, m.keptRelay = now+keptHedgeDelay, ""
		}
		m.openAttempt(race.Attempt{Relay: relay, Target: m.config.Request.FormatTarget(), OpenedAt: now})
	}
}

// getAnswerTime returns when the newest attempt should have had its answer, or its TCP handshake if that is missing.
// On a long path, that can be later than HedgeDelay.
func (m *Machine) getAnswerTime() time.Duration {
	newest := &m.race.Attempts[len(m.race.Attempts)-1].Attempt
	if newest.ConnectTime == 0 {
		return newest.OpenedAt + m.latency.GetRoundTrip()*3/2
	}
	return newest.OpenedAt + min(answerRoundTripCount*newest.ConnectTime, maxAnswerTime)
}

// endRound schedules the next round after the hint or a backoff.
func (m *Machine) endRound(now time.Duration) {
	outcome, attempts := m.race.Outcome, m.race.Attempts
	if len(attempts) > 0 {
		newest := &attempts[len(attempts)-1].Attempt
		waitTime := m.latency.GetSetupTime(newest)
		// A relay that is merely slow may still spare an admitted viewer the queue.
		if m.isResuming && outcome.Refusal != nil {
			waitTime = max(waitTime, HandoffTimeout)
		}
		if limit := newest.OpenedAt + waitTime; now < limit {
			m.race.NextStepAt = limit
			return
		}
	}
	m.dropSilent()
	if refusal := outcome.Refusal; refusal != nil {
		request := &m.config.Request
		isUnauthorized := refusal.Code == wire.CodeUnauthorized
		if refusal.Code == wire.CodeBadRequest || isUnauthorized && request.Ticket == "" {
			m.finish(refusal)
			return
		}
		if refusal.Ticket != "" || isUnauthorized {
			request.Ticket, m.isResuming = refusal.Ticket, false
		}
	}
	delay := outcome.GetHint()
	if delay <= 0 {
		m.failureCount++
		delay = m.drawBackoff()
	} else if m.failureCount = min(m.failureCount, 2); m.config.RetryInterval > 0 {
		delay = m.config.RetryInterval
	}
	if outcome.Refusal == nil && outcome.Failure == nil {
		outcome.Failure = race.ErrNoAnswer
	}
	m.wasRefused = outcome.Refusal != nil
	m.observer.OnWait(delay, outcome.Relay, outcome.Refusal, outcome.Failure)
	m.scheduleRound(now + delay)
}

func (m *Machine) drawBackoff() time.Duration {
	limit := maxBackoff
	if m.isResuming {
		limit = maxResumeBackoff
	}
	return race.DrawBackoff(&m.random, minBackoff, limit, m.failureCount)
}

// failAttempt closes an attempt and lets the next candidate start at once.
func (m *Machine) failAttempt(now time.Duration, attempt *Connection, cause error) {
	m.closeAttempt(attempt)
	if m.active != nil {
		m.declineHandoff(now)
		return
	}
	m.race.RecordFailure(now, attempt.Relay, cause)
}

// HandleResponse reports the answer to an attempt. A 200 is an accept only once
// HandleData has delivered the session record.
func (m *Machine) HandleResponse(now time.Duration, attempt *Connection, response Response) {
	if attempt.isClosed || attempt == m.active || response.Status == http.StatusOK {
		return
	}
	m.latency.RecordResponse(now, &attempt.Attempt)
	switch {
	case response.Status == http.StatusTemporaryRedirect:
		m.followRedirect(now, attempt, response.Location)
	case m.active != nil:
		m.failAttempt(now, attempt, nil)
	default:
		m.hedges.addToken()
		m.handleRefusal(now, attempt, response)
	}
	m.advanceRound(now)
}

func (m *Machine) followRedirect(now time.Duration, attempt *Connection, location string) {
	next, isValid, err := m.race.ResolveRedirect(now, attempt, location, m.config.Entries[0])
	if !isValid {
		m.failAttempt(now, attempt, err)
		return
	}
	m.closeAttempt(attempt)
	m.openAttempt(next)
}

func (m *Machine) handleRefusal(now time.Duration, attempt *Connection, response Response) {
	m.dropSilent()
	refusal := response.ParseRefusal()
	if refusal.Code == wire.CodeEnded && m.previousRelay != "" {
		if gap := refusal.Gap; gap != nil {
			m.observer.OnGap(segment.Gap{First: gap.First, Last: gap.Last, Reason: segment.GapUnavailable})
		}
		m.finish(nil)
		return
	}
	m.observer.OnRefusal(attempt.Relay, refusal)
	m.failAttempt(now, attempt, nil)
	// The first refusal after a round without one replaces its backoff, unless an admitted viewer has fallbacks to try.
	isBetweenRounds := !m.race.IsStarted()
	isDecisive := !m.isResuming && refusal.Code != wire.CodeUnavailable // for a newcomer every relay would say the same
	bringsFirstTicket := isDecisive && refusal.Ticket != "" && m.config.Request.Ticket == ""
	if isBetweenRounds && (m.wasRefused && !bringsFirstTicket || m.isResuming && len(m.fallbacks) > 0) {
		return
	}
	m.race.RecordRefusal(attempt.Relay, refusal, isDecisive)
	if !isDecisive {
		if isBetweenRounds && len(m.race.Attempts) == 0 {
			m.endRound(now)
		}
		return
	}
	m.keptCount++
	isRetriedHere := response.IsKeptAlive || refusal.Code == wire.CodeQueued
	if m.config.Request.Pinned {
		isRetriedHere = response.IsKeptAlive && m.keptCount%maxPinnedKeptCount != 0
	}
	if isRetriedHere {
		m.keptRelay = attempt.Relay
	}
	m.closeAttempts()
	m.endRound(now)
}
