package relay

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
)

// gatewayCapacity puts the gateway duty under the relay's one budget.
type gatewayCapacity struct{ admission *admission.Controller }

func (c gatewayCapacity) Admit(request forwarding.Request) forwarding.Decision {
	decision := c.admission.AdmitBroadcaster(time.Now(), admission.Client{
		Resume: request.Resume, Handoff: request.Handoff, Pinned: request.Pinned, Hops: request.Hops, Waited: request.Waited, Early: request.Early,
	}, request.Cost)
	return forwarding.Decision{
		Admit: decision.Action == admission.Admit, Unavailable: decision.Action == admission.Decline,
		RedirectURL: decision.URL, RetryAfter: decision.RetryAfter, EstimatedWait: decision.EstimatedWait,
	}
}

func (c gatewayCapacity) Release(cost float64) {
	c.admission.ReleaseBroadcaster(cost)
}

func (c gatewayCapacity) PickFallbacks() []string {
	return c.admission.PickGatewayFallbacks()
}
