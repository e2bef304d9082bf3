package admission

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// AdmitBroadcaster decides a broadcaster whose forwarding to both halls costs
// cost. After Admit, the caller must call ReleaseBroadcaster.
func (c *Controller) AdmitBroadcaster(now time.Time, client Client, cost float64) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount++
	entry := queueSize{rate: cost, broadcasterCount: 1}
	if client.Resume {
		if decision, fits := c.decideResume(now, client, entry, c.limits.broadcaster); !fits {
			return decision
		}
		return c.reserveBroadcaster(cost)
	}
	if client.Early > 0 {
		return c.repeatRefusal(now, client)
	}
	fits := c.accepting && c.getFreeCapacity(c.limits.broadcaster) > 0 && c.hasResourcesForBroadcaster(cost) && c.getReserved()+cost <= c.limits.resume
	if !client.Pinned && client.Hops < maxJoinHops {
		// Try the tiers in order of preference. A redirected broadcaster stays wherever it fits.
		for index, tier := range [...]topology.Tier{topology.TierCentral, topology.TierCloud, topology.TierEdge} {
			if fits && (tier == c.self.Tier || client.Hops > 0) {
				break
			}
			// A relay that overflows has just shown the hint about its own tier to be stale.
			if candidates := &c.cluster.gateways[index]; candidates.getTotal() >= cost/2 && (client.Hops < 2 || tier != c.self.Tier || tier == topology.TierEdge) {
				return Decision{Action: Redirect, URL: candidates.draw(c.random).PublicURL}
			}
		}
	}
	switch {
	case fits:
		return c.reserveBroadcaster(cost)
	case !c.accepting:
		return c.redirectOrDecline(client, maxJoinHops)
	}
	return c.enqueue(now, entry, client.Waited)
}

func (c *Controller) reserveBroadcaster(cost float64) Decision {
	c.gatewayRate += cost
	c.broadcasterCount++
	return Decision{Action: Admit}
}

// ReleaseBroadcaster frees an admitted broadcaster's reservation.
func (c *Controller) ReleaseBroadcaster(cost float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.gatewayRate -= cost
	if c.broadcasterCount--; c.broadcasterCount == 0 {
		c.gatewayRate = 0 // discard rounding errors
	}
}

// AdmitEncoder counts a stock encoder as a client, which prevents Seal even after its publisher has moved to another
// gateway. An encoder cannot be handed off, so a cloud relay takes none. After true, the caller must call ReleaseEncoder.
func (c *Controller) AdmitEncoder() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.self.Tier == topology.TierCloud || !c.accepting {
		return false
	}
	c.encoderCount++
	return true
}

// ReleaseEncoder ends an AdmitEncoder.
func (c *Controller) ReleaseEncoder() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.encoderCount--
}

// AdmitSubscription reports whether another relay may subscribe while the parent
// duty costs parentRate. That duty outranks the others, which are moved away to
// free capacity, so only a link that is nearly full refuses. The subscription may add
// up to streamRate, and as much again stays free for one whose cost is not known yet.
func (c *Controller) AdmitSubscription(parentRate, streamRate float64, isResume bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parentRate = parentRate
	if c.sealed || c.resources.GetExcessShare(c.getLoad(), 1) > 0 && !isResume {
		return false
	}
	if isResume {
		return c.getReserved()+2*streamRate < PaceShare*c.self.EgressRate
	}
	return c.getReserved()+2*streamRate < fillShare*c.linkRate
}

// LargeSubscriptionShare of the link is the rate from which a few subscriptions that are admitted together could overbook it.
const LargeSubscriptionShare = 0.05

// GetIncreaseExcess returns how far the reserved rate is above what higher bitrates may take; it is negative below that.
func (c *Controller) GetIncreaseExcess() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getReserved() - c.limits.displaced
}

// PickGatewayFallbacks is PickFallbacks for a broadcaster, which should first try another central relay.
func (c *Controller) PickGatewayFallbacks() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	urls := c.pickFallbacks()
	central := c.cluster.gateways[0].draw(c.random)
	if central == nil || len(urls) == 0 {
		return urls
	}
	if index := slices.Index(urls, central.GetResumeURL()); index >= 0 {
		urls[index] = urls[0]
	}
	urls[0] = central.GetResumeURL()
	return urls
}
