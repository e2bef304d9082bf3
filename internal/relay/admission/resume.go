package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (c *Controller) admitResumingViewer(now time.Time, request *ViewerRequest) Decision {
	// The reserve is for what the viewer already has. More is an upgrade, which one without AcceptLower gets at once if it fits.
	rendition := min(request.Current, request.Requested)
	isRequestedAvailable := !request.Unavailable.Has(request.Requested)
	if rendition < request.Requested && !request.AcceptLower && isRequestedAvailable && c.fits(ledger.PriorityUpgrade, c.getCost(request, request.Requested)) {
		rendition = request.Requested
	}
	cost := c.getCost(request, rendition)
	if request.Handoff == wire.HandoffRebalance {
		// It is moved in order to be upgraded, at a keyframe, which the new relay waits for like any upgrade.
		cost = c.getCost(request, request.Requested)
	}
	priority := c.getResumePriority(request.Client, ledger.KindViewer)
	var fits bool
	switch {
	case request.Handoff == wire.HandoffRebalance && !isRequestedAvailable:
	case request.ReplacesSession:
		fits = c.ledger.GetFree(ledger.PriorityLastResort) >= 0
	case request.Entry != nil:
		fits = c.fitsChange(priority, request.Entry.Cost, cost)
	default:
		fits = c.fits(priority, cost)
	}
	switch {
	case !fits || !c.acceptsResume(now, request.Client):
		return c.refuseResume(now, request.Client, queueSize{rate: cost.Rate, viewerCount: 1})
	case request.Rates == nil:
		return Decision{Action: Subscribe}
	}
	c.forecast.lastDemand += request.Rates[request.Requested] // a viewer that moves is no growth in demand
	if !request.ReplacesSession {
		c.resumeCount++
		c.recordFailover(&request.Client)
	}
	return c.reserveViewer(now, request, rendition)
}

// acceptsResume reports whether an admitted client may come here if it fits.
func (c *Controller) acceptsResume(now time.Time, client Client) bool {
	return c.accepting && c.isHealthyEnough(now, &client)
}

// getResumePriority returns the priority of an admitted client of kind, which is KindViewer or KindSeller. One that can
// stay where it is gets only capacity that it would keep.
func (c *Controller) getResumePriority(client Client, kind ledger.Kind) ledger.Priority {
	isCentralViewer := c.self.Tier == topology.TierCentral && kind == ledger.KindViewer
	switch {
	case client.Handoff == wire.HandoffRebalance && kind == ledger.KindSeller:
		return ledger.PrioritySeller
	case client.Handoff == wire.HandoffRebalance:
		return ledger.PriorityBalance
	case client.Handoff == wire.HandoffDrain, client.Handoff == wire.HandoffOverload && isCentralViewer:
		return ledger.PriorityDrain
	case client.Displaced:
		return ledger.PriorityDisplaced
	case c.isLastHop(client):
		return ledger.PriorityLastResort
	}
	return ledger.PriorityResume
}

// isLastHop reports whether an admitted client cannot be redirected.
func (c *Controller) isLastHop(client Client) bool {
	return client.Pinned || client.Hops >= maxResumeHops || len(c.cluster.peers) == 0
}

// refuseResume answers an admitted client that does not fit.
func (c *Controller) refuseResume(now time.Time, client Client, size queueSize) Decision {
	switch {
	case client.Handoff == wire.HandoffRebalance, client.Handoff == wire.HandoffDrain:
		return Decision{Action: Decline, RetryAfter: declineRetryAfter}
	case c.isLastHop(client) && c.accepting && client.Handoff == "":
		return c.enqueue(now, size, Client{})
	}
	if size.viewerCount > 0 && client.Handoff != wire.HandoffOverload {
		if target := c.drawWithheldTarget(&client, size.rate); target != nil {
			return Decision{Action: Redirect, URL: target.GetResumeURL()}
		}
	}
	// The hints about the other tiers may be stale, so only a viewer's first hops avoid the central one.
	avoidsSite := size.viewerCount > 0 && client.Hops < maxOutsideHops && !client.Pinned
	if outside := &c.cluster.outsideSite; avoidsSite && outside.getTotal() > size.rate {
		isEligible := func(p *peer) bool {
			return computeTag(p.hash) != client.Previous && (!client.MayHaveLeftCloud || p.Tier != topology.TierCloud)
		}
		if target := outside.drawMatching(c.random, isEligible); target != nil {
			return Decision{Action: Redirect, URL: target.GetResumeURL()}
		}
	}
	if client.Handoff == wire.HandoffOverload && size.viewerCount > 0 {
		// If every relay is overloaded, a longer search would only multiply the handshakes.
		return Decision{Action: Decline, RetryAfter: declineRetryAfter}
	}
	return c.redirectOrDecline(client, maxResumeHops)
}
