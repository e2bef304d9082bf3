package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// Request asks the relay for egress capacity for one broadcaster's connection.
type Request struct {
	Stream string
	// Move asks the admitted broadcaster to move. It stays, with Cost reserved, until the target has accepted it.
	Move    func(now time.Time, handoff wire.Handoff)
	Cost    float64            // wire bytes per second; see budget.ComputeGatewayCost
	Resume  bool               // the broadcaster is admitted and has a valid resume ticket
	Handoff wire.HandoffReason // set if the resume follows a handoff, so the broadcaster still has another connection
	// PreviousTag, with Resume, is the Options.RelayTag of the gateway that issued its ticket, or 0.
	PreviousTag uint16
	Pinned      bool          // do not redirect
	Hops        int           // redirects so far
	Waited      time.Duration // since the first arrival, by the queue ticket
	Early       time.Duration // what remains of the queue ticket's hint; 0 for a punctual retry
	// HasReservation, without Resume: its stream is on air, at no lower bitrate than it declares.
	HasReservation bool
	// IsReplacement: the same broadcaster's previous epoch has just given up all of Cost here.
	IsReplacement bool
}

// Decision answers a Request. If it neither admits nor redirects, it queues.
type Decision struct {
	Admit         bool // Cost is reserved until Release is called
	Release       func()
	Resize        func(cost float64) // replaces the reserved Cost, without a check
	RedirectURL   string             // base URL of another relay
	RetryAfter    time.Duration      // hint for a queued broadcaster
	EstimatedWait time.Duration
	Unavailable   bool // in place of queueing: this relay cannot serve (draining, not activated), another may
}

// Capacity is the relay's admission control. Its methods are called concurrently and must not block.
type Capacity interface {
	Admit(Request) Decision
	// PickFallbacks returns base URLs of other relays for one broadcaster to resume at, in the order to try them.
	PickFallbacks() []string
}
