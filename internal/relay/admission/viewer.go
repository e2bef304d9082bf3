package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Redirect chains are bounded. A resume may search longer, since its alternative is a dropped session.
const (
	maxJoinHops   = 3
	maxResumeHops = 5
)

// declineRetryAfter is the hint for a client that should try another relay first.
const declineRetryAfter = 500 * time.Millisecond

// Client is what viewers' and broadcasters' requests have in common.
type Client struct {
	Resume    bool               // holds a valid resume ticket
	Handoff   wire.HandoffReason // with Resume: it is following a handoff, and can stay where it is
	Displaced bool               // with Resume: its relay closed it because its stream changed to higher bitrates
	Pinned    bool
	Hops      int
	Waited    time.Duration // since its first arrival, by its queue ticket
	Early     time.Duration // until the retry time of its queue ticket; 0 if punctual
}

// ViewerRequest is a viewer's request to attach.
type ViewerRequest struct {
	Client
	Stream         string
	Costs          []float64 // of each rendition, ascending; nil while this relay does not carry the stream
	Requested      int       // index into Costs
	Current        int       // with Resume: the lowest rendition that it may get
	AcceptLower    bool
	ExtraWriteRate float64 // see Reservation
	// TicketID is that of its queue ticket, or 0. AdmitViewer clears it, and Waited, if the ticket has admitted a viewer here.
	TicketID   uint64
	IsRepeated bool // an earlier call for this request returned Subscribe
}

// GetReservation returns what the viewer holds once admitted at rendition.
func (r *ViewerRequest) GetReservation(rendition int) Reservation {
	return Reservation{ExtraWriteRate: r.ExtraWriteRate}.Reprice(r.Costs, rendition, r.Requested)
}

// AdmitViewer decides a viewer's request. After Admit, the caller must call ReleaseViewer.
func (c *Controller) AdmitViewer(now time.Time, request *ViewerRequest) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount++
	c.intake.recordRequest(request)
	c.unanswered.recordRequest(request)
	if request.Resume {
		return c.admitResumingViewer(now, request)
	}
	c.tickets.checkRequest(now, request)
	decision := c.admitNewViewer(now, request)
	c.tickets.recordDecision(now, request, decision)
	return decision
}

func (c *Controller) admitNewViewer(now time.Time, request *ViewerRequest) Decision {
	if request.Early > 0 {
		return c.repeatRefusal(now, request.Client)
	}
	streamHash := topology.HashString(request.Stream)
	rendition, cost, requestedCost := request.Requested, c.meanCost, c.meanCost
	if request.Costs != nil {
		requestedCost = request.Costs[rendition]
		c.recordRequestedCost(requestedCost)
		if request.AcceptLower && !c.settings.DisableAdmitLow && c.getUpgradeCapacity() < requestedCost+c.deficit {
			rendition = 0
		}
		cost = request.Costs[rendition]
	}
	if !request.IsRepeated {
		c.popularity.record(streamHash)
		c.queue.recordArrival(request.Waited, cost)
	}
	mayRedirect := !request.Pinned && request.Hops < maxJoinHops
	if request.Costs == nil && mayRedirect && request.Hops == 0 && !c.popularity.isHot(streamHash) && c.self.Tier == topology.TierEdge {
		if target := c.findGatherTarget(streamHash, cost); target != nil {
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
	}

	// The queue orders the viewers of dominant streams. Other streams pass it, and have a little capacity of their own.
	capacity, hasWaitedEnough := c.getJoinCapacity(), c.queue.hasWaitedEnough(request.Waited)
	if !c.popularity.isDominant(streamHash) {
		capacity, hasWaitedEnough = capacity+c.limits.smallStream-c.limits.viewer, true
		capacity = min(capacity, c.getFreeCapacity(c.limits.smallStream))
	}
	// The same capacity is asked of every rendition, or cheap ones would always overtake expensive ones.
	fits := capacity > 0 && capacity >= max(c.meanCost, cost/2) && c.getFreeCapacity(c.limits.resume) >= min(cost, c.meanCost) &&
		c.getReserved()+cost <= c.limits.resume && c.joinTokens > 0
	switch {
	case c.accepting && (isAdmissionDisabled || hasWaitedEnough && fits):
		if request.Costs == nil {
			return Decision{Action: Subscribe}
		}
		c.joinTokens -= cost
		return c.reserveViewer(request, rendition)
	case mayRedirect && (hasWaitedEnough || !c.accepting):
		if target := c.drawSpillTarget(cost); target != nil {
			c.spilled += requestedCost
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
	}
	if !c.accepting {
		return c.redirectOrDecline(request.Client, maxJoinHops)
	}
	return c.enqueue(now, queueSize{rate: requestedCost, viewerCount: 1}, request.Waited)
}

func (c *Controller) admitResumingViewer(now time.Time, request *ViewerRequest) Decision {
	rendition, cost := min(request.Current, request.Requested), c.meanCost
	if request.Costs != nil {
		requestedCost := request.Costs[request.Requested]
		c.recordRequestedCost(requestedCost)
		// A viewer is moved by rebalancing in order to be upgraded.
		if !request.AcceptLower || request.Handoff == wire.HandoffRebalance {
			rendition = request.Requested
		}
		cost = request.Costs[rendition]
	}
	if decision, fits := c.decideResume(now, request.Client, queueSize{rate: cost, viewerCount: 1}, c.limits.viewer); !fits {
		return decision
	}
	if request.Costs == nil {
		return Decision{Action: Subscribe}
	}
	// Rendition changes at a keyframe, which the new relay waits for like any upgrade.
	if request.AcceptLower {
		rendition = min(request.Current, request.Requested)
	}
	c.lastDemand += request.Costs[request.Requested] // a viewer that moves is no growth in demand
	return c.reserveViewer(request, rendition)
}

// decideResume reports whether an admitted client fits here, and otherwise what
// it should do. A rebalancing handoff may fill the link only up to joinLimit.
func (c *Controller) decideResume(now time.Time, client Client, entry queueSize, joinLimit float64) (decision Decision, fits bool) {
	limit := c.limits.resume
	lastResort := client.Pinned || client.Hops >= maxResumeHops || len(c.cluster.peers) == 0
	switch {
	case client.Handoff == wire.HandoffRebalance:
		limit = joinLimit
	case client.Handoff == wire.HandoffDrain:
		limit = c.limits.drain
	case client.Displaced:
		limit = c.limits.displaced
	case lastResort:
		limit = lastResortShare * c.linkRate
	}
	switch {
	case c.accepting && c.getFreeCapacity(limit) >= min(entry.rate, c.meanCost) && c.getReserved()+entry.rate <= limit:
		return Decision{}, true
	case client.Handoff == wire.HandoffRebalance || client.Handoff == wire.HandoffDrain:
		return Decision{Action: Decline, RetryAfter: declineRetryAfter}, false
	case lastResort && c.accepting && client.Handoff == "":
		return c.enqueue(now, entry, 0), false
	}
	return c.redirectOrDecline(client, maxResumeHops), false
}

// redirectOrDecline redirects a client that this relay cannot take, or declines it at the end of its chain.
func (c *Controller) redirectOrDecline(client Client, maxHops int) Decision {
	if target := c.drawResumeTarget(); target != nil && !client.Pinned && client.Hops < maxHops {
		if client.Resume {
			return Decision{Action: Redirect, URL: target.GetResumeURL()}
		}
		return Decision{Action: Redirect, URL: target.PublicURL}
	}
	return Decision{Action: Decline, RetryAfter: declineRetryAfter}
}

// repeatRefusal answers a retry that came before its hint. The client is already counted in some relay's queue.
func (c *Controller) repeatRefusal(now time.Time, client Client) Decision {
	retryAfter := min(client.Early, maxRetryAfter)
	return Decision{Action: Queue, RetryAfter: retryAfter, EstimatedWait: c.estimateWait(now, client.Waited, retryAfter)}
}

func (c *Controller) reserveViewer(request *ViewerRequest, rendition int) Decision {
	c.changeReservation(Reservation{}, request.GetReservation(rendition))
	c.viewerCount++
	return Decision{Action: Admit, Rendition: rendition}
}

func (c *Controller) recordRequestedCost(cost float64) {
	if c.meanCost == 0 {
		c.meanCost = cost
	}
	c.meanCost += (cost - c.meanCost) / 64
}
