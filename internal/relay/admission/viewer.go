package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Redirect chains are bounded. A resume may search longer, since its alternative is a dropped session.
const (
	maxJoinHops    = 3
	maxResumeHops  = 5
	maxOutsideHops = 2
)

// declineRetryAfter is the hint for a client that should try another relay first.
const declineRetryAfter = 500 * time.Millisecond

// Client is what viewers' and broadcasters' requests have in common.
type Client struct {
	Stream    string
	Resume    bool               // holds a valid resume ticket
	Handoff   wire.HandoffReason // with Resume: it is following a handoff, and can stay where it is
	Displaced bool               // with Resume: its relay closed it because its stream changed to higher bitrates
	// Previous, with Resume, is the relay that it is leaving. The hints list a failed relay for seconds, so a redirect prefers any other.
	Previous Tag
	// MayHaveLeftCloud: it is an HLS player that has failed over, perhaps from a cloud relay that served its segments.
	MayHaveLeftCloud bool
	Pinned           bool
	// CanOverflow: a Queue decision sends it to a CDN, so it is not counted as waiting.
	CanOverflow bool
	Hops        int
	Waited      time.Duration // since its first arrival, by its queue ticket
	Early       time.Duration // until the retry time of its queue ticket; 0 if punctual
	Estimate    time.Duration // what remains of the wait that its queue ticket was told; 0 if that is not known
	// HasReservation: a broadcaster with a new grant for a stream that is on air, at no higher bitrate.
	HasReservation bool
}

// ViewerRequest is a viewer's request to attach.
type ViewerRequest struct {
	Client
	Cost        ledger.Cost // its Rate and Deficit follow from Rates
	Rates       []float64   // of each rendition, ascending; nil while this relay does not carry the stream
	Requested   int         // index into Rates
	Current     int         // with Resume: the lowest rendition that it may get
	AcceptLower bool
	// Unavailable has the renditions that this relay does not receive, if its parent is too full to add any.
	Unavailable segment.RenditionSet
	// IsParentExhausted says that Unavailable holds for a stream with a crowd too.
	IsParentExhausted bool
	// Entry is changed by Admit, instead of a new one being opened. It is that of an HLS session's playlists, or nil.
	Entry *ledger.Entry
	// ReplacesSession says that the viewer's previous connection is still attached here, and is about to be closed.
	ReplacesSession bool
	// TicketID is that of its queue ticket, or 0. AdmitViewer clears it, and Waited, if the ticket has been used here.
	TicketID uint64
	// IsRevocable says that its reservation would give way to other newcomers, so it takes none of theirs.
	IsRevocable bool
	IsRepeated  bool // an earlier call for this request returned Subscribe
}

// findAvailableRendition returns preferred, or if that is unavailable, the lowest available rendition up to the requested one.
func (r *ViewerRequest) findAvailableRendition(preferred int) int {
	for index := 0; index <= r.Requested && r.Unavailable.Has(preferred); index++ {
		if !r.Unavailable.Has(index) {
			return index
		}
	}
	return preferred
}

// getCost returns what the viewer would hold at rendition. Until Rates are known, that is a typical viewer's rate.
func (c *Controller) getCost(request *ViewerRequest, rendition int) ledger.Cost {
	if request.Rates == nil {
		return ledger.Cost{Kind: request.Cost.Kind, Rate: c.ledger.GetTypicalRate()}
	}
	return request.Cost.Reprice(request.Rates, rendition, request.Requested)
}

// AdmitViewer decides a viewer's request.
func (c *Controller) AdmitViewer(now time.Time, request *ViewerRequest) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A queued client retries on its connection.
	if !request.IsRepeated && (request.Hops > 0 || request.Waited == 0) {
		c.ledger.RecordConnection(request.Hops > 0 && !request.Resume)
	}
	c.unanswered.recordRequest(request)
	if request.Rates != nil {
		c.ledger.RecordViewerRequest(c.getCost(request, request.Requested))
	}
	c.exemptCrowd(request)
	if request.Resume {
		return c.admitResumingViewer(now, request)
	}
	c.tickets.checkRequest(now, request)
	decision := c.admitNewViewer(now, request)
	c.tickets.recordDecision(now, request, decision)
	return decision
}

// exemptCrowd clears request.Unavailable for a stream with a crowd. Its one subscription puts this relay's capacity to
// use, and the directory gives such a stream further holders.
func (c *Controller) exemptCrowd(request *ViewerRequest) {
	if request.Unavailable == 0 {
		return
	}
	streamHash := topology.HashString(request.Stream)
	if request.Handoff == wire.HandoffRebalance && !request.IsRepeated && request.Unavailable.Has(request.Requested) {
		for range moveRequestWeight {
			c.popularity.record(streamHash)
		}
	}
	if c.popularity.hasCrowd(streamHash) && !request.IsParentExhausted {
		request.Unavailable = 0
	}
}

func (c *Controller) admitNewViewer(now time.Time, request *ViewerRequest) Decision {
	if request.Early > 0 {
		return c.repeatRefusal(now, request.Client)
	}
	requestedRate, rendition := c.getCost(request, request.Requested).Rate, request.Requested
	mayLower := request.AcceptLower && !c.settings.DisableAdmitLow
	if mayLower && c.getFree(ledger.PriorityUpgrade) < requestedRate+c.ledger.GetViewerTotal().Deficit {
		rendition = 0
	}
	if mayLower {
		rendition = request.findAvailableRendition(rendition)
	}
	cost, streamHash := c.getCost(request, rendition), topology.HashString(request.Stream)
	if !request.IsRepeated {
		c.popularity.record(streamHash)
		c.queue.allStreams.recordArrival(request.Waited, cost.Rate)
		if !c.popularity.isDominant(streamHash) {
			c.queue.smallStreams.recordArrival(request.Waited, cost.Rate)
		}
	}
	mayRedirect := !request.Pinned && request.Hops < maxJoinHops
	isCold := request.Rates == nil && !c.popularity.isHot(streamHash)
	if isCold && mayRedirect && request.Hops == 0 && c.self.Tier == topology.TierEdge {
		if target := c.findGatherTarget(streamHash, cost.Rate); target != nil {
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
	}

	// The viewers of other streams pass those of dominant streams, and have a little capacity of their own.
	priority, isItsTurn := ledger.PriorityNewcomer, c.queue.smallStreams.hasWaitedEnough(request.Waited)
	if c.popularity.isDominant(streamHash) {
		priority, isItsTurn = ledger.PriorityCrowd, c.queue.allStreams.hasWaitedEnough(request.Waited)
	}
	isAdmitted := isAdmissionDisabled || isItsTurn && c.hasCapacityForNewcomer(priority, cost, request.Rates != nil, 0)
	isRevoking := !isAdmitted && isItsTurn && !request.IsRevocable && c.revocable.rate > 0 &&
		c.hasCapacityForNewcomer(priority, cost, request.Rates != nil, c.getRevocableRate())
	// Without Rates it subscribes to the status alone, which may show that the stream is not on air.
	isAdmitted = (isAdmitted || isRevoking) && (request.Rates == nil || !request.Unavailable.Has(rendition))
	switch {
	case c.accepting && isAdmitted && request.Rates == nil:
		return Decision{Action: Subscribe}
	case c.accepting && isAdmitted:
		if request.Waited > 0 {
			c.queue.served += requestedRate
		}
		if isRevoking {
			c.revocable.takenRate += cost.Rate
		}
		decision := c.reserveViewer(now, request, rendition)
		c.ledger.RecordNewcomer()
		return decision
	case mayRedirect && (isItsTurn || !c.accepting):
		if target := c.drawSpillTarget(cost.Rate); target != nil {
			c.forecast.spilled += requestedRate
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
	}
	if !c.accepting {
		return c.redirectOrDecline(request.Client, maxJoinHops)
	}
	if request.CanOverflow {
		return Decision{Action: Queue, RetryAfter: minRetryAfter}
	}
	// Waiting elsewhere costs a second connection, so only a first attempt or one of the oldest tickets does. A stock HLS
	// player always returns to the address that it was given.
	if mayRedirect && request.Hops == 0 && request.Cost.Kind == ledger.KindViewer {
		var target *peer
		if request.Waited == 0 {
			target = c.drawQueueTarget()
		} else if priority == ledger.PriorityCrowd || !c.popularity.hasDominantStream() {
			target = c.drawTransferTarget(request.Waited, cost.Rate)
		}
		if target != nil {
			return Decision{Action: Redirect, URL: target.PublicURL}
		}
	}
	return c.enqueue(now, queueSize{rate: requestedRate, viewerCount: 1}, request.Client)
}

// hasCapacityForNewcomer asks the same capacity of every rendition, or cheap ones would always overtake expensive ones.
// The last newcomer may therefore extend beyond the limit of priority.
func (c *Controller) hasCapacityForNewcomer(priority ledger.Priority, cost ledger.Cost, isCostKnown bool, revocableRate float64) bool {
	free, requiredRate := c.getFree(priority)+revocableRate, max(c.ledger.GetTypicalRate(), cost.Rate/2)
	if priority == ledger.PriorityNewcomer && c.popularity.hasDominantStream() {
		// The typical rate is then the dominant stream's, and can exceed all that is kept for the others.
		keptRate := c.getSmallStreamRate()
		if isCostKnown {
			requiredRate = min(requiredRate, max(keptRate/2, cost.Rate))
		} else {
			requiredRate = min(requiredRate, keptRate/2)
			cost.Rate = requiredRate
		}
	}
	if free <= 0 || free < requiredRate {
		return false
	}
	return c.ledger.Fits(ledger.PriorityResume, cost)
}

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
	}
	return c.reserveViewer(now, request, rendition)
}

// acceptsResume reports whether an admitted client may come here if it fits. One that its own relay still serves gains
// nothing at a relay that is not steady, and would be moved again.
func (c *Controller) acceptsResume(now time.Time, client Client) bool {
	isServed := client.Handoff != "" && client.Handoff != wire.HandoffUpstreamLost
	return c.accepting && (!isServed || c.ledger.IsSteady(now))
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

// redirectOrDecline redirects a client that this relay cannot take, or declines it at the end of its chain.
func (c *Controller) redirectOrDecline(client Client, maxHops int) Decision {
	target := c.drawResumeTarget(client.Previous)
	switch {
	case target == nil, client.Pinned, client.Hops >= maxHops:
		return Decision{Action: Decline, RetryAfter: declineRetryAfter}
	case client.Resume:
		return Decision{Action: Redirect, URL: target.GetResumeURL()}
	}
	return Decision{Action: Redirect, URL: target.PublicURL}
}

func (c *Controller) reserveViewer(now time.Time, request *ViewerRequest, rendition int) Decision {
	entry, cost := request.Entry, c.getCost(request, rendition)
	if entry == nil {
		entry = c.ledger.Open(now, request.Stream, cost)
	} else {
		c.ledger.Change(now, entry, cost)
	}
	return Decision{Action: Admit, Entry: entry, Rendition: rendition}
}
