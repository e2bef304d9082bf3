package control

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
)

// GatewayCapacity is the forwarding.Capacity that puts the gateway duty under the relay's one budget.
type GatewayCapacity struct {
	Admission *admission.Controller
	Now       func() time.Time
}

// Admit implements forwarding.Capacity.
func (c GatewayCapacity) Admit(request forwarding.Request) forwarding.Decision {
	decision := c.Admission.AdmitBroadcaster(c.Now(), admission.Client{
		Resume: request.Resume, Handoff: request.Handoff, Pinned: request.Pinned, Hops: request.Hops, Waited: request.Waited, Early: request.Early,
	}, request.Cost)
	return forwarding.Decision{
		Admit: decision.Action == admission.Admit, Unavailable: decision.Action == admission.Decline,
		RedirectURL: decision.URL, RetryAfter: decision.RetryAfter, EstimatedWait: decision.EstimatedWait,
	}
}

// Release implements forwarding.Capacity.
func (c GatewayCapacity) Release(cost float64) { c.Admission.ReleaseBroadcaster(cost) }

// PickFallbacks implements forwarding.Capacity.
func (c GatewayCapacity) PickFallbacks() []string { return c.Admission.PickGatewayFallbacks() }

// HandleBroadcasterTimeout delays the seal for a broadcaster of stream that the gateway has closed for silence.
func (c *Core) HandleBroadcasterTimeout(now time.Time, stream string) { c.timedOut.add(stream, now) }
