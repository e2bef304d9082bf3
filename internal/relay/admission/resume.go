package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (c *Controller) admitResumingViewer(now time.Time, request *ViewerRequest) Decision {
	rendition := c.selectResumeRendition(request)
	cost := c.getCost(request, rendition)
	reserved, needsReservation := rendition, request.MustReserve
	if request.Handoff == wire.HandoffRebalance {
		reserved, needsReservation = request.Requested, true
		// It is moved in order to be upgraded, at a keyframe, which the new relay waits for like any upgrade.
		cost = c.getCost(request, request.Requested)
	}
	size, priority := queueSize{rate: cost.Rate, viewerCount: 1}, c.getResumePriority(request.Client, ledger.KindViewer)
	isUnavailable := needsReservation && request.Unavailable.Has(reserved)
	switch {
	case isUnavailable, !c.acceptsResume(now, request.Client), c.prefersWithheld(request, cost.Rate):
		return c.refuseResume(now, request.Client, size)
	case c.fitsResume(request, priority, cost):
	case priority == ledger.PriorityResume && request.isUnserved() && c.loss.isLargeLoss(now):
		if refusal, isRefused := c.screenInLargeLoss(now, request, cost); isRefused {
			return refusal
		}
	default:
		return c.refuseResume(now, request.Client, size)
	}
	if request.Rates == nil || needsReservation && request.Unreserved.Has(reserved) {
		return Decision{Action: Subscribe, Rendition: reserved}
	}
	c.forecast.lastDemand += request.Rates[request.Requested] // a viewer that moves is no growth in demand
	if !request.ReplacesSession {
		c.resumeCount++
		c.recordFailover(&request.Client)
	}
	decision := c.reserveViewer(now, request, rendition)
	if decision.Entry.IsLowered {
		c.renewDisplacedHold()
	}
	return decision
}

func (c *Controller) fitsResume(request *ViewerRequest, priority ledger.Priority, cost ledger.Cost) bool {
	switch {
	case request.ReplacesSession:
		return c.ledger.GetFree(ledger.PriorityLastResort) >= 0
	case request.Entry != nil:
		return c.fitsChange(priority, request.Entry.Cost, cost)
	}
	return c.fits(priority, cost)
}

// isUnserved reports whether an admitted client gets no media at its own relay.
func (c *Client) isUnserved() bool { return c.Handoff == "" || c.Handoff == wire.HandoffUpstreamLost }

// selectResumeRendition returns what the viewer already has, which is all that the reserve is for. A large loss lowers
// that, and then sets request.Cost.IsLowered. One without AcceptLower gets its requested rendition if an upgrade fits.
func (c *Controller) selectResumeRendition(request *ViewerRequest) int {
	current := min(request.Current, request.Requested)
	switch {
	case request.AcceptLower && request.MayBeLowered && current > 0 && !request.ReplacesSession:
		request.Cost.IsLowered = true
		return 0
	case request.AcceptLower, current == request.Requested, request.Unavailable.Has(request.Requested):
		return current
	case c.fits(ledger.PriorityUpgrade, c.getCost(request, request.Requested)):
		return request.Requested
	}
	return current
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
		if size.viewerCount > 0 && !client.Displaced {
			return c.enqueueDisplaced(now, size)
		}
		return c.enqueue(now, size, Client{})
	}
	hasHealthyChance := client.Hops == 0 && c.cluster.outsideSite.getTotal() > size.rate
	if size.viewerCount > 0 && client.Handoff != wire.HandoffOverload && !hasHealthyChance {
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
