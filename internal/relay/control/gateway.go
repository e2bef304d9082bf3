package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// GatewayCapacity is the forwarding.Capacity that puts the gateway duty under the relay's one budget.
type GatewayCapacity struct {
	Admission *admission.Controller
	Now       func() time.Time
}

// Admit implements forwarding.Capacity.
func (c GatewayCapacity) Admit(request forwarding.Request) forwarding.Decision {
	client := admission.Client{
		Stream: request.Stream, Resume: request.Resume, Handoff: request.Handoff,
		Pinned: request.Pinned, Hops: request.Hops, Waited: request.Waited, Early: request.Early,
		Previous: admission.Tag(request.PreviousTag), HasReservation: request.HasReservation,
	}
	session, decision := sellerSession{request.Move, c.Now}, admission.Decision{Action: admission.Admit}
	if request.IsReplacement {
		decision.Entry = c.Admission.AdmitReplacement(c.Now(), request.Stream, request.Cost, session)
	}
	if decision.Entry == nil {
		decision = c.Admission.AdmitBroadcaster(c.Now(), client, request.Cost, session)
	}
	return forwarding.Decision{
		Admit: decision.Action == admission.Admit, Release: func() { c.Admission.Release(decision.Entry) },
		Resize:      func(cost float64) { c.Admission.ResizeBroadcaster(c.Now(), decision.Entry, cost) },
		Unavailable: decision.Action == admission.Decline,
		RedirectURL: decision.URL, RetryAfter: decision.RetryAfter, EstimatedWait: decision.EstimatedWait,
	}
}

// sellerSession is the ledger.Session of a broadcaster.
type sellerSession struct {
	move func(time.Time, wire.Handoff)
	now  func() time.Time
}

func (s sellerSession) CanMove(wire.HandoffReason) bool { return true }
func (s sellerSession) Move(handoff wire.Handoff)       { s.move(s.now(), handoff) }

// PickFallbacks implements forwarding.Capacity.
func (c GatewayCapacity) PickFallbacks() []string { return c.Admission.PickGatewayFallbacks() }

// HandleBroadcasterTimeout delays the seal for a broadcaster of stream that the gateway has closed for silence.
func (c *Core) HandleBroadcasterTimeout(now time.Time, stream string) { c.timedOut.add(stream, now) }
