package admission

import (
	"cmp"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// gatewayTiers are in the order in which broadcasters prefer them.
var gatewayTiers = [...]topology.Tier{topology.TierCentral, topology.TierCloud, topology.TierEdge}

// AdmitBroadcaster decides a broadcaster whose forwarding to both halls takes rate.
func (c *Controller) AdmitBroadcaster(now time.Time, client Client, rate float64, session ledger.Session) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := queueSize{rate: rate, broadcasterCount: 1}
	heldRate := c.ledger.GetEncoderRate(client.Stream)
	added := ledger.Cost{Kind: ledger.KindSeller, Rate: max(rate-heldRate, 0)}
	var fits, isBelowLimit bool
	arrivedAt := now.Add(-client.Waited)
	switch {
	case client.Resume && c.declinesSeller(&client):
		return Decision{Action: Decline, RetryAfter: declineRetryAfter}
	case client.Resume:
		if !c.acceptsResume(now, client) || !c.fits(c.getResumePriority(client, ledger.KindSeller), added) {
			return c.refuseResume(now, client, size)
		}
		fits = true
	case client.HasReservation && c.accepting && c.fits(c.getResumePriority(client, ledger.KindSeller), added):
		// It adds no load to the cluster, and its viewers wait for it.
		if target := c.drawGateway(client, rate, true); target != nil {
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
		fits = true
	case client.Early > 0:
		return c.repeatRefusal(now, client)
	default:
		// As with viewers, the last newcomer may extend beyond its limit.
		isBelowLimit = c.getFree(ledger.PrioritySeller)+heldRate > c.queue.sellers.sumEarlierRates(now, client.Stream, arrivedAt)
		fits = c.accepting && isBelowLimit && c.ledger.Fits(ledger.PriorityResume, added)
		if target := c.drawGateway(client, rate, fits); target != nil {
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
	}
	switch {
	case fits:
		entry := c.ledger.Open(now, client.Stream, ledger.Cost{Kind: ledger.KindSeller, Rate: rate})
		entry.Session = session
		c.recordFailover(&client)
		return Decision{Action: Admit, Entry: entry}
	case !c.accepting:
		return c.redirectOrDecline(client, maxJoinHops)
	}
	decision := c.enqueue(now, size, client)
	if !isBelowLimit { // one that is too large for the free capacity must not block the others
		c.queue.sellers.addSeller(waitingSeller{client.Stream, added.Rate, arrivedAt, now.Add(decision.RetryAfter + sellerRetryGrace)})
	}
	return decision
}

// drawGateway returns a better gateway for a new broadcaster, or nil. One that was redirected stays wherever it fits.
func (c *Controller) drawGateway(client Client, rate float64, fits bool) *peer {
	if client.Pinned || client.Hops >= maxJoinHops {
		return nil
	}
	for index, tier := range gatewayTiers {
		if fits && (tier == c.self.Tier || client.Hops > 0) {
			return nil
		}
		if candidates := &c.cluster.gateways[index]; candidates.getTotal() >= rate/2 {
			return candidates.draw(c.random)
		}
	}
	return nil
}

// AdmitEncoder opens the entry of a stock encoder of stream, or returns nil. Its publisher is admitted as a
// broadcaster.
// An encoder cannot be handed off, so a cloud relay takes none.
func (c *Controller) AdmitEncoder(now time.Time, stream string) *ledger.Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.self.Tier == topology.TierCloud || !c.accepting {
		return nil
	}
	return c.ledger.Open(now, stream, ledger.Cost{Kind: ledger.KindEncoder})
}

// OpenBacklog opens the entry of an encoder that an earlier process had admitted, so that a drain waits for its backlog.
func (c *Controller) OpenBacklog(now time.Time, stream string) *ledger.Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.Open(now, stream, ledger.Cost{Kind: ledger.KindEncoder})
}

// CountEncoders returns the number of open entries of AdmitEncoder for stream.
func (c *Controller) CountEncoders(stream string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.CountEncoders(stream)
}

// defaultTranscodeShare of the relay's cores is the default of GetTranscodeLimit.
const defaultTranscodeShare = 0.5

// AdmitTranscode opens the entry of a transcode that needs cores, if all transcodes then hold at most maxCores.
// One that replaces a transcode of replacedCores may take those in any case. The caller must call release once.
func (c *Controller) AdmitTranscode(now time.Time, cores, replacedCores, maxCores float64) (release func(), err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	free := min(c.ledger.GetFreeCores(ledger.PriorityOptional), maxCores-c.ledger.GetTotal(ledger.KindTranscode).Cores)
	if cores > max(free, replacedCores) {
		return nil, fmt.Errorf("transcoding needs %.2f cores, and %.2f are free for it", cores, max(free, 0))
	}
	entry := c.ledger.Open(now, "", ledger.Cost{Kind: ledger.KindTranscode, Cores: cores})
	return func() { c.Release(entry) }, nil
}

// GetTranscodeLimit returns configuredCores, or the default if that is 0.
func (c *Controller) GetTranscodeLimit(configuredCores float64) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(configuredCores, defaultTranscodeShare*c.ledger.GetCoreLimit())
}

// AdmitSubscription reports whether another relay may subscribe; call SetSubscriptions first. That duty outranks the
// others, which are moved away to free capacity, so only a relay that is nearly full refuses. The subscription may add
// up to streamRate, and as much again stays free for one whose cost is not known yet.
func (c *Controller) AdmitSubscription(streamRate float64, isResume bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.sealed:
		return false
	case isResume:
		return c.ledger.GetReserved()+2*streamRate < ledger.PaceShare*c.self.EgressRate
	}
	return c.ledger.Fits(ledger.PriorityResume, ledger.Cost{Kind: ledger.KindSubscriptions, Rate: max(2*streamRate, 1)})
}

// LargeSubscriptionShare of the link is the rate from which a few subscriptions that are admitted together could
// overbook it.
const LargeSubscriptionShare = 0.05

// GetEncoderStreams returns ledger.Ledger.GetEncoderStreams.
func (c *Controller) GetEncoderStreams() map[string]bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.GetEncoderStreams()
}
