package playback

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	maxRedirects = 5
	// The backoff applies when no relay gave a hint.
	minBackoff, maxBackoff = 100 * time.Millisecond, time.Second
	// maxHint keeps a wrong hint within the lifetime of a queue ticket.
	maxHint = 5 * time.Minute
)

// round is one pass over the candidates of a join or resume. Its attempts race,
// and those still unanswered at its end stay open until they time out.
type round struct {
	// candidates lists the relays not yet tried.
	candidates []string
	// nextStepAt is when the next candidate starts, or else when the round ends.
	nextStepAt time.Duration
	isStarted  bool
	// refusal, from refusingRelay, is the one to wait on if nobody accepts.
	refusal       *wire.Refusal
	refusingRelay string
	failure       error
}

// scheduleRound replaces the round by one that starts at the given instant.
func (m *Machine) scheduleRound(start time.Duration) {
	candidates := slices.Clone(m.config.Entries)
	rand.New(&m.random).Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if m.isResuming {
		ordered := slices.Concat(m.fallbacks, []string{m.previousRelay}, candidates)
		candidates = ordered[:0]
		for _, relay := range ordered {
			if !slices.Contains(candidates, relay) {
				candidates = append(candidates, relay)
			}
		}
	}
	m.round = round{candidates: candidates, nextStepAt: start}
}

// advanceRound starts the next candidate or ends the round, if that is due.
func (m *Machine) advanceRound(now time.Duration) {
	for !m.isFinished && m.active == nil && m.round.nextStepAt <= now {
		if len(m.round.candidates) == 0 {
			m.endRound(now)
			return
		}
		relay := m.round.candidates[0]
		m.round.candidates, m.round.isStarted = m.round.candidates[1:], true
		if !m.hasAttempt(relay) {
			m.openAttempt(now, relay, m.config.Request.FormatTarget(), 0)
			m.round.nextStepAt = now + HedgeDelay
		}
	}
}

// hasAttempt prevents two requests to one relay, where the later would replace the earlier.
func (m *Machine) hasAttempt(relay string) bool {
	return slices.ContainsFunc(m.attempts, func(attempt *Connection) bool { return attempt.Relay == relay })
}

// endRound schedules the next round after the hint or a backoff.
func (m *Machine) endRound(now time.Duration) {
	ended := m.round
	// A relay that is merely slow may still spare an admitted viewer the queue.
	if count := len(m.attempts); count > 0 && m.isResuming && ended.refusal != nil {
		if limit := m.attempts[count-1].openedAt + HandoffTimeout; now < limit {
			m.round.nextStepAt = limit
			return
		}
	}
	var delay time.Duration
	if refusal := ended.refusal; refusal != nil {
		request := &m.config.Request
		isUnauthorized := refusal.Code == wire.CodeUnauthorized
		if refusal.Code == wire.CodeBadRequest || isUnauthorized && request.Ticket == "" {
			m.finish(refusal)
			return
		}
		if refusal.Ticket != "" || isUnauthorized {
			request.Ticket, m.isResuming = refusal.Ticket, false
		}
		if refusal.RetryAfterMillis > 0 {
			delay = time.Duration(min(refusal.RetryAfterMillis, maxHint.Milliseconds())) * time.Millisecond
		}
	}
	if delay <= 0 {
		m.failureCount++
		delay = m.drawBackoff()
	} else if m.config.RetryInterval > 0 {
		delay = m.config.RetryInterval
	}
	if ended.refusal == nil && ended.failure == nil {
		ended.failure = errNoAnswer
	}
	m.observer.OnWait(delay, ended.refusingRelay, ended.refusal, ended.failure)
	m.scheduleRound(now + delay)
}

func (m *Machine) drawBackoff() time.Duration {
	limit := min(minBackoff<<min(m.failureCount, 8), maxBackoff)
	return limit/2 + time.Duration(m.random.Uint64()%uint64(limit/2))
}

// failAttempt closes an attempt and lets the next candidate start at once.
func (m *Machine) failAttempt(now time.Duration, attempt *Connection, cause error) {
	m.closeAttempt(attempt)
	if m.active != nil {
		m.declineHandoff(now)
		return
	}
	if cause != nil {
		m.round.failure = fmt.Errorf("%s: %w", attempt.Relay, cause)
	}
	if m.round.isStarted && (len(m.round.candidates) > 0 || len(m.attempts) == 0) {
		m.round.nextStepAt = now
	}
}

// HandleResponse reports the answer to an attempt. A 200 is an accept only once
// HandleData has delivered the session record.
func (m *Machine) HandleResponse(now time.Duration, attempt *Connection, response Response) {
	switch {
	case attempt.isClosed || attempt == m.active || response.Status == http.StatusOK:
		return
	case m.active != nil:
		m.failAttempt(now, attempt, nil)
	case response.Status == http.StatusTemporaryRedirect:
		m.followRedirect(now, attempt, response.Location)
	default:
		m.handleRefusal(now, attempt, response)
	}
	m.advanceRound(now)
}

func (m *Machine) followRedirect(now time.Duration, attempt *Connection, location string) {
	pathStart := strings.LastIndex(location, "/v1/streams/")
	if pathStart < 0 || !m.isAllowedURL(location) || attempt.redirectCount == maxRedirects {
		m.failAttempt(now, attempt, fmt.Errorf("redirect %d has an invalid location or exceeds the limit of %d", attempt.redirectCount+1, maxRedirects))
		return
	}
	relay := strings.Clone(location[:pathStart])
	if relay != attempt.Relay && m.hasAttempt(relay) {
		m.failAttempt(now, attempt, nil)
		return
	}
	m.closeAttempt(attempt)
	m.openAttempt(now, relay, location[pathStart:], attempt.redirectCount+1)
}

// isAllowedURL keeps the tokens of a viewer that entered by HTTPS off plain HTTP.
func (m *Machine) isAllowedURL(url string) bool {
	return strings.HasPrefix(url, "https://") || strings.HasPrefix(url, "http://") && !strings.HasPrefix(m.config.Entries[0], "https://")
}

func (m *Machine) handleRefusal(now time.Duration, attempt *Connection, response Response) {
	refusal := &wire.Refusal{}
	if err := json.Unmarshal(response.Body, refusal); err != nil || refusal.Code == "" {
		refusal = &wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf("HTTP status %d without a refusal body", response.Status)}
	}
	if refusal.Code == wire.CodeEnded && m.previousRelay != "" {
		if gap := refusal.Gap; gap != nil {
			m.observer.OnGap(segment.Gap{First: gap.First, Last: gap.Last, Reason: segment.GapUnavailable})
		}
		m.finish(nil)
		return
	}
	m.observer.OnRefusal(attempt.Relay, refusal)
	m.failAttempt(now, attempt, nil)
	if !m.round.isStarted {
		return // the attempt is from an earlier round
	}
	// For a newcomer every relay would say the same.
	isDecisive := !m.isResuming && refusal.Code != wire.CodeUnavailable
	if held := m.round.refusal; isDecisive || held == nil || rankRefusal(refusal) >= rankRefusal(held) {
		m.round.refusal, m.round.refusingRelay = refusal, attempt.Relay
	}
	if isDecisive {
		m.closeAttempts()
		m.endRound(now)
	}
}

// rankRefusal prefers a queue ticket to a bare hint, and a hint to none.
func rankRefusal(refusal *wire.Refusal) int {
	switch {
	case refusal.Ticket != "":
		return 2
	case refusal.RetryAfterMillis > 0:
		return 1
	}
	return 0
}
