// Package race tries one request at several relays, with staggered starts. The viewer and the
// publisher both use it to join, resume and follow a handoff. It performs no I/O and reads no
// clock: instants are durations since any fixed point of a monotonic clock.
package race

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// Never is later than every instant.
const Never = time.Duration(math.MaxInt64)

const maxRedirects = 5

// Attempt is one HTTP request. A client embeds it in its connection type.
type Attempt struct {
	// Relay is the base URL, and Target the path and query, of the request.
	Relay, Target string
	// Handle belongs to the driver.
	Handle any
	// ConnectTime is how long the TCP connection took to open. The driver sets it; it stays 0 on a kept connection.
	ConnectTime time.Duration

	OpenedAt      time.Duration
	redirectCount int
}

func (a *Attempt) getAttempt() *Attempt { return a }

// Connection is a pointer to a struct that embeds Attempt.
type Connection interface {
	comparable
	getAttempt() *Attempt
}

// Outcome is what a round in which no relay accepted has learned.
type Outcome struct {
	// Refusal, from Relay, is the most informative one, or nil if no relay answered.
	Refusal *wire.Refusal
	Relay   string
	// Failure is the latest transport error.
	Failure error
}

// Race holds the unanswered attempts, and the current round: one pass over a list of candidates.
// An attempt may outlive its round. The zero value has neither attempts nor candidates.
type Race[C Connection] struct {
	// Attempts is in the order of OpenedAt, and has at most one per relay, since a relay
	// replaces a session's earlier request by the later.
	Attempts []C
	// NextStepAt is when the next candidate starts, or when the round may end if none is left.
	NextStepAt time.Duration
	Outcome    Outcome

	candidates []string
	isStarted  bool
}

// ScheduleRound replaces the round by one that tries the concatenated lists, without repeats, from start.
func (r *Race[C]) ScheduleRound(start time.Duration, lists ...[]string) {
	*r = Race[C]{Attempts: r.Attempts, NextStepAt: start}
	for _, list := range lists {
		for _, relay := range list {
			if !slices.Contains(r.candidates, relay) {
				r.candidates = append(r.candidates, relay)
			}
		}
	}
}

// IsStarted reports whether the round has taken a candidate. Until then, every attempt is from an earlier round.
func (r *Race[C]) IsStarted() bool { return r.isStarted }

// HasCandidates reports whether the round has relays that it has not tried.
func (r *Race[C]) HasCandidates() bool { return len(r.candidates) > 0 }

// TakeCandidate returns the relay that is due at now, if any, and makes the next step due stagger later.
func (r *Race[C]) TakeCandidate(now, stagger time.Duration) (relay string, isDue bool) {
	for r.NextStepAt <= now && len(r.candidates) > 0 {
		relay, r.candidates, r.isStarted = r.candidates[0], r.candidates[1:], true
		if !r.HasAttempt(relay) {
			r.NextStepAt = now + stagger
			return relay, true
		}
	}
	return "", false
}

// KeepCandidate removes every untried relay but the given one from the round.
func (r *Race[C]) KeepCandidate(relay string) {
	r.candidates = slices.DeleteFunc(r.candidates, func(other string) bool { return other != relay })
}

// HasAttempt reports whether a request to relay is unanswered.
func (r *Race[C]) HasAttempt(relay string) bool {
	return slices.ContainsFunc(r.Attempts, func(c C) bool { return c.getAttempt().Relay == relay })
}

// Remove takes attempt out of the race. The caller closes or keeps it.
func (r *Race[C]) Remove(attempt C) {
	r.Attempts = slices.DeleteFunc(r.Attempts, func(other C) bool { return other == attempt })
}

// GetTimeout returns when the oldest attempt has been unanswered for timeout as latency extends it, or Never.
func (r *Race[C]) GetTimeout(latency *LatencyEstimator, timeout time.Duration) time.Duration {
	if len(r.Attempts) == 0 {
		return Never
	}
	oldest := r.Attempts[0].getAttempt()
	return oldest.OpenedAt + latency.ExtendTimeout(oldest, timeout)
}

// RecordFailure notes that the removed attempt at relay failed, and makes the next step due at nextStepAt.
// cause may be nil.
func (r *Race[C]) RecordFailure(nextStepAt time.Duration, relay string, cause error) {
	if cause != nil {
		r.Outcome.Failure = fmt.Errorf("%s: %w", relay, cause)
	}
	if r.isStarted && (len(r.candidates) > 0 || len(r.Attempts) == 0) {
		r.NextStepAt = nextStepAt
	}
}

// RecordRefusal makes refusal the round's outcome if isDecisive, or unless an earlier one is more informative.
func (r *Race[C]) RecordRefusal(relay string, refusal *wire.Refusal, isDecisive bool) {
	if held := r.Outcome.Refusal; isDecisive || held == nil || rankRefusal(refusal) >= rankRefusal(held) {
		r.Outcome.Refusal, r.Outcome.Relay = refusal, relay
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

// ResolveRedirect returns the attempt that replaces from, which location redirects. isValid is false if there is none;
// err is then nil only if another attempt is already at that relay. entry is as for IsAllowedURL.
func (r *Race[C]) ResolveRedirect(now time.Duration, from C, location, entry string) (next Attempt, isValid bool, err error) {
	previous, pathStart := from.getAttempt(), strings.LastIndex(location, "/v1/streams/")
	if pathStart < 0 || !IsAllowedURL(location, entry) || previous.redirectCount == maxRedirects {
		return next, false, fmt.Errorf("redirect %d has an invalid location or exceeds the limit of %d", previous.redirectCount+1, maxRedirects)
	}
	next = Attempt{Relay: strings.Clone(location[:pathStart]), Target: location[pathStart:], OpenedAt: now, redirectCount: previous.redirectCount + 1}
	return next, next.Relay == previous.Relay || !r.HasAttempt(next.Relay), nil
}

// IsAllowedURL keeps the tokens of a client whose first entry is an HTTPS URL off plain HTTP.
func IsAllowedURL(url, entry string) bool {
	return strings.HasPrefix(url, "https://") || strings.HasPrefix(url, "http://") && !strings.HasPrefix(entry, "https://")
}

// FilterAllowedURLs returns a new slice of the urls that IsAllowedURL accepts.
func FilterAllowedURLs(urls []string, entry string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return !IsAllowedURL(url, entry) })
}
