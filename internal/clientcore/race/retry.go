package race

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// ErrNoAnswer is the cause of an attempt that timed out.
var ErrNoAnswer = errors.New("no answer")

const (
	// MaxResponseSize bounds the Body that a driver reads.
	MaxResponseSize = 16 << 10
	// maxHint keeps a wrong hint within the lifetime of a queue ticket.
	maxHint = 5 * time.Minute
	// lateWakeLimit is how late a timeout may be noticed before the client suspects its own
	// process, and also how long its driver may then read before the timeout applies.
	lateWakeLimit = 100 * time.Millisecond
)

// Response is the head of an HTTP response.
type Response struct {
	Status   int
	Location string
	// Body is the whole body, unless records follow.
	Body []byte
	// IsKeptAlive is true if the driver can send another request on the same socket.
	IsKeptAlive bool
}

// ParseRefusal returns the refusal in r's body. A response without one, such as a proxy's, counts as unavailable.
func (r Response) ParseRefusal() *wire.Refusal {
	refusal := &wire.Refusal{}
	if err := json.Unmarshal(r.Body, refusal); err != nil || refusal.Code == "" {
		return &wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf("HTTP status %d without a refusal body", r.Status)}
	}
	return refusal
}

// GetHint returns how long the outcome's refusal asks the client to wait, or 0.
func (o Outcome) GetHint() time.Duration {
	if o.Refusal == nil {
		return 0
	}
	return time.Duration(min(max(o.Refusal.RetryAfterMillis, 0), maxHint.Milliseconds())) * time.Millisecond
}

// DrawBackoff returns a uniform delay in the upper half of base << failureCount, which is capped at limit.
func DrawBackoff(random *rand.PCG, base, limit time.Duration, failureCount int) time.Duration {
	limit = min(base<<min(failureCount, 16), limit)
	return limit/2 + time.Duration(random.Uint64()%uint64(limit/2))
}

// ShuffleRelays returns a copy of relays in random order.
func ShuffleRelays(random *rand.PCG, relays []string) []string {
	relays = slices.Clone(relays)
	rand.New(random).Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	return relays
}

// Discovered returns a client's backup entries, and the entry relays that its driver has learned so far. It may be nil.
type Discovered func() []string

// List returns no relay if d is nil.
func (d Discovered) List() []string {
	if d == nil {
		return nil
	}
	return d()
}

// PauseGuard keeps a pause of the client's own process from being taken for a relay's silence.
// A timeout that is noticed late is postponed once, so that the driver can pass on what has arrived meanwhile.
type PauseGuard struct {
	isPostponed bool
	until       time.Duration
}

// Postpone returns when timeout applies.
func (g *PauseGuard) Postpone(timeout time.Duration) time.Duration { return max(timeout, g.until) }

// IsExpired reports whether timeout applies at now.
func (g *PauseGuard) IsExpired(now, timeout time.Duration) bool {
	if timeout = g.Postpone(timeout); timeout > now {
		return false
	}
	if g.isPostponed = !g.isPostponed && now-timeout > lateWakeLimit; g.isPostponed {
		g.until = now + lateWakeLimit
	}
	return !g.isPostponed
}

// RecordInput allows the next late timeout to be postponed again.
func (g *PauseGuard) RecordInput() { g.isPostponed = false }
