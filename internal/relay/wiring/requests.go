package wiring

import (
	"net/url"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
)

// ServeSession answers x if it belongs to a running session, whose own budget limits it, and reports whether it does.
// It and ServeRequest need the lock of x's worker, and do not block.
func (r *Relay) ServeSession(x *delivery.Exchange) bool { return r.HLS.ServeSession(x) }

// ServeRequest answers x if it is a join or a request of an HLS player, and reports whether it is.
func (r *Relay) ServeRequest(x *delivery.Exchange) bool {
	return r.Edge.ServeViewer(x) || r.HLS.ServeJoin(x) || r.HLS.ServeResource(x)
}

// HasSession reports whether a request for target proves that the cluster has admitted its client.
func (r *Relay) HasSession(target string) bool {
	return hasSession(r.options.Keys, target, r.options.Now())
}

// hasSession reports whether target has a valid ticket of an admitted client: in its ticket parameter, or in the path
// of an HLS resource. A relay without the ticket key takes any ticket for valid: it serves nobody, and an admitted
// client must get its refusal at once, not after a redirect to the entry port and another handshake.
func hasSession(keys *auth.Keys, target string, now time.Time) bool {
	path, rawQuery, _ := strings.Cut(target, "?")
	path, isStream := strings.CutPrefix(path, "/v1/streams/")
	stream, resourcePath, _ := strings.Cut(path, "/")
	encoded, voucher := hls.FindTicket(target)
	if encoded == "" {
		query, _ := url.ParseQuery(rawQuery) // the handler refuses a malformed one
		encoded = query.Get("ticket")
	}
	switch {
	case !isStream || encoded == "":
		return false
	case !keys.HasTicketKey():
		return true
	case resourcePath == "ingest":
		return forwarding.IsResumeTicket(keys, encoded, stream, now)
	}
	ticket, err := keys.VerifyVouchedTicket(encoded, voucher, stream, now)
	return err == nil && ticket.Kind != auth.TicketQueue
}
