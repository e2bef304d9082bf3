package edge

import (
	"cmp"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// IsRetriedHere reports whether the viewer has to wait. It then retries on the same connection, which spares a
// handshake.
func (o Outcome) IsRetriedHere() bool {
	return o.Refusal != nil && (o.Refusal.Code == wire.CodeQueued || o.Refusal.Code == wire.CodeUnknownStream)
}

// estimateStep is the unit of a queue ticket's Epoch, which is the wait that was estimated beyond its hint, plus one.
const estimateStep = 100 * time.Millisecond

func encodeEstimate(decision admission.Decision) uint16 {
	return uint16(min(max(decision.EstimatedWait-decision.RetryAfter, 0)/estimateStep+1, math.MaxUint16))
}

// getRemainingEstimate returns admission.Client.Estimate for the bearer of a queue ticket.
func getRemainingEstimate(ticket auth.Ticket, now time.Time) time.Duration {
	if ticket.Epoch == 0 {
		return 0
	}
	return cmp.Or(ticket.NotBefore.Sub(now)+time.Duration(ticket.Epoch-1)*estimateStep, 1)
}

// isEarly reports whether request comes before the hint of its queue ticket.
func (c *Core) isEarly(request *wire.WatchRequest) bool {
	if request.Ticket == "" {
		return false
	}
	now := c.now()
	ticket, err := c.Keys.VerifyTicket(request.Ticket, request.Stream, now)
	_, early := ticket.GetQueueTimes(now)
	return err == nil && ticket.Kind == auth.TicketQueue && early > 0
}
