package edge

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// canOverflow reports whether the viewer goes to the CDN instead of the queue.
func (c *Core) canOverflow(request *wire.WatchRequest) bool {
	return request.CDN != "" && c.Overflow.GetCDNURL() != ""
}

// hasCDNCopy reports whether the CDN's sources can serve the viewer.
func (c *Core) hasCDNCopy(request *wire.WatchRequest, status *wire.Status, now time.Time) bool {
	return request.CDN == wire.CDNReturning || c.Overflow.HasCopy(request.Stream, listPlayable(request, status), now)
}

// listPlayable returns the renditions up to the requested one, or none if status has no broadcast.
func listPlayable(request *wire.WatchRequest, status *wire.Status) []segment.Rendition {
	return status.Broadcast.Renditions[:ResolveRendition(&status.Broadcast, request.Rendition)+1]
}

// offerCDN adds the CDN's URL to join.overflowRefusal. That needs the stream's status, so it may return the
// zero Outcome.
func (c *Core) offerCDN(join *Join, status *wire.Status) Outcome {
	request, query := join.Request, &join.query
	switch {
	case status.State == wire.StatePending && !query.IsRepeated:
		query.IsRepeated = true
		return Outcome{}
	case status.State == wire.StatePending:
		return Outcome{Refusal: join.overflowRefusal}
	case !status.State.IsOnAir() && query.Resume: // it keeps its ticket, and learns of the end at its retry
		return Outcome{Refusal: join.overflowRefusal}
	case !status.State.IsOnAir():
		return c.refuseUnknownStream(join)
	case request.CDN != wire.CDNReturning && !c.Overflow.TryOfferCopy(request.Stream, listPlayable(request, status), c.now()):
		return Outcome{Refusal: join.overflowRefusal}
	}
	join.overflowRefusal.CDN = c.Overflow.FormatURL(request.Stream, status)
	join.broadcast = status.Broadcast
	query.Requested = ResolveRendition(&join.broadcast, request.Rendition)
	if request.CDN != wire.CDNReturning {
		rate := computeRates(join.broadcast.Renditions, false)[query.Requested]
		c.Overflow.AddViewer(request.Stream, status, rate, !join.StaysAtCDN)
	}
	return Outcome{Refusal: join.overflowRefusal}
}

// GetOverflowTerms returns the broadcast and the requested rendition of a viewer whose refusal names the CDN.
func (j *Join) GetOverflowTerms() (renditions []segment.Rendition, requested int) {
	return j.broadcast.Renditions, j.query.Requested
}
