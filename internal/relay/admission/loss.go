package admission

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A large loss is one of several relays whose viewers need most of the cluster's free capacity. Those viewers resume
// seconds before the view shows the loss, so each relay probes the relays that their tickets name.
// See journal/large-losses.md and journal/peer-probes.md.

const (
	// usableCapacityShare of the free capacity is found in time by ordinary resumes, with random fallbacks and stale hints.
	usableCapacityShare = 2.0 / 3
	// fittingCapacityShare of it is what the resumes of a large loss can fill at their renditions. The rest is in pieces
	// smaller than a viewer, or carries their catch-up and their playlists.
	fittingCapacityShare = 0.8
	// A search of minFailedHops relays shows that the estimate of the free capacity was too high.
	minFailedHops = 3
	// maxSampleCount relays of a failure domain are probed once two of it are in doubt.
	maxSampleCount = 16
	// By detectionTime after a failure its viewers have resumed, and the hints have them.
	detectionTime = 6 * time.Second
	// largeLossTime is how long a large loss lasts after the latest resume from one of its relays.
	largeLossTime = 10 * time.Second
	// cutOffTime is how long a relay counts as cut off after its latest handoff for a lost upstream.
	cutOffTime = 2 * time.Second
	// Such a relay answers probes, so no sample shows the others that are cut off. It stands for cutOffFactor relays.
	cutOffFactor = 2
)

// A viewer whose Verdict is pending asks again every VerdictPollInterval, for at most VerdictTimeout.
const (
	VerdictPollInterval = 20 * time.Millisecond
	VerdictTimeout      = 500 * time.Millisecond
)

// Verdict says whether a viewer that has left its relay may be lowered.
type Verdict uint8

// VerdictPending means that the answer depends on probes that are under way.
const (
	VerdictKeep Verdict = iota
	VerdictPending
	VerdictLower
)

// lossState is what one relay knows of the present failures of others, besides its probes.
type lossState struct {
	// hasOutsideRelay says that the view has an edge or a cloud relay.
	hasOutsideRelay bool
	// capacity is what the cluster had free for resumes at capacityAt, before the present failures.
	capacity   float64
	capacityAt time.Time
	// outsideRate is the links of the other edges and cloud relays at that time.
	outsideRate float64

	largeLossEndsAt time.Time
	// hasSearchFailed says that a viewer of the present large loss has been redirected minFailedHops times.
	hasSearchFailed bool
}

func (s *lossState) isLargeLoss(now time.Time) bool { return now.Before(s.largeLossEndsAt) }

func (c *Controller) advanceLoss(now time.Time) {
	isLargeLoss := c.loss.isLargeLoss(now)
	c.loss.hasSearchFailed = c.loss.hasSearchFailed && isLargeLoss
	c.probes.remove(func(p *probe) bool {
		isPartOfLoss := isLargeLoss && p.isDown
		return !isPartOfLoss && now.Sub(p.namedAt) > detectionTime && (p.isDown || now.Sub(p.startedAt) > ProbeTimeout)
	})
	c.updateProbes(now)
	c.recheckPeers(now)
}

// observeView keeps the peers that view shows as failed, since viewers may still name them, and forgets the failures of
// those that have returned. It must precede the update of the peers.
func (c *Controller) observeView(view *topology.View) {
	isAlive := func(p *peer) bool { return view.Nodes[p.ID] != nil && view.Nodes[p.ID].Alive }
	c.probes.remove(func(p *probe) bool { return c.cluster.peersByID[p.peer.ID] == nil && isAlive(p.peer) })
	c.loss.hasOutsideRelay = c.self.Tier != topology.TierCentral
	for _, p := range c.cluster.peers {
		c.loss.hasOutsideRelay = c.loss.hasOutsideRelay || p.Tier != topology.TierCentral
		if !isAlive(p) {
			c.probes.acquire(p).namedAt = c.tickedAt
		}
	}
}

// observeCapacity notes the rate of the resumes that would fit in the whole cluster according to loads.
func (c *Controller) observeCapacity(loads *topology.Loads) {
	s := &c.loss
	hasFailures := slices.ContainsFunc(c.probes.probes, func(p *probe) bool {
		return p.isDown || loads.ReceivedAt.Sub(p.cutOffAt) < cutOffTime
	})
	if hasFailures && loads.ReceivedAt.Sub(s.capacityAt) < detectionTime {
		return
	}
	capacity := loads.Refill - loads.ReserveUsed
	s.outsideRate = 0
	for _, p := range c.cluster.peers {
		if p.Tier != topology.TierCentral {
			capacity += (p.shares[ledger.PriorityLastResort] - p.shares[ledger.PriorityBalance]) * p.EgressRate
			s.outsideRate += p.EgressRate
		}
	}
	for _, load := range loads.Relays {
		if p := c.cluster.peersByID[load.NodeID]; p != nil && p.Tier == topology.TierCentral {
			capacity += max(loads.SiteLink.LimitResumeRate(load.ReserveFree)-load.Refill, 0)
		}
	}
	s.capacity, s.capacityAt = capacity, loads.ReceivedAt
}

// hasLostRelay reports whether an admitted client has left another relay because it got no media there.
func (c *Controller) hasLostRelay(client *Client) bool {
	isFromPeer := client.Previous != 0 && client.Previous != c.GetTag()
	return client.isUnserved() && !client.Displaced && isFromPeer && !c.isExplainedByParents(client)
}

// JudgeFailover says whether an admitted viewer may resume at a lower rendition. That takes the failure of the relay
// that it has left, and of others, whose viewers do not all fit at their renditions.
func (c *Controller) JudgeFailover(now time.Time, client *Client) Verdict {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if client.Handoff == wire.HandoffOverload {
		return c.judgeAttrition(now, client, nil)
	}
	if !c.hasLostRelay(client) || client.Handoff == wire.HandoffUpstreamLost && !c.isMainStream(client.Stream) {
		return VerdictKeep
	}
	verdict := VerdictKeep
	for _, left := range c.probeLeftRelays(now, client) {
		verdict = max(verdict, c.judgeLoss(now, client, left), c.judgeAttrition(now, client, left))
	}
	return verdict
}

// isMainStream reports whether stream has dominantShare of this relay's viewers. A relay that has lost only the upstream
// of a smaller one is not cut off: a short link sheds those first.
func (c *Controller) isMainStream(stream string) bool {
	viewerCount := c.ledger.GetTotal(ledger.KindViewer, ledger.KindHLS).Count
	return float64(c.ledger.CountStreamViewers(stream)) > dominantShare*float64(viewerCount)
}

// probeLeftRelays returns the probe of the relay that client has left, or several if those relays share its tag.
func (c *Controller) probeLeftRelays(now time.Time, client *Client) (named []*probe) {
	isNamed := func(p *peer) bool { return computeTag(p.hash) == client.Previous }
	for _, p := range c.cluster.peers {
		if isNamed(p) {
			c.probes.acquire(p)
		}
	}
	for _, p := range c.probes.probes {
		if isNamed(p.peer) {
			named = append(named, p)
		}
	}
	for _, p := range named {
		if p.namedAt, p.leftAt = now, now; client.Handoff == wire.HandoffUpstreamLost {
			p.cutOffAt = now
			continue
		}
		if c.startProbe(now, p); p.isPending() {
			c.sampleDomain(now, p)
		}
	}
	c.updateProbes(now)
	return named
}

// sampleDomain probes relays of the failure domain of named, if another one there has not answered either. That shows
// the size of the loss before most of its viewers have come.
func (c *Controller) sampleDomain(now time.Time, named *probe) {
	isInDomain := func(p *peer) bool { return p.CountSharedRisks(named.peer.Node) > 0 }
	unansweredCount := 0
	for _, p := range c.probes.probes {
		switch {
		case !isInDomain(p.peer):
		case p.sampleRate > 0 && now.Sub(p.startedAt) < recheckInterval:
			return
		case !p.unansweredSince.IsZero():
			unansweredCount++
		}
	}
	if unansweredCount < 2 {
		return
	}
	members := slices.DeleteFunc(slices.Clone(c.cluster.peers), func(p *peer) bool { return !isInDomain(p) })
	sampleCount := min(len(members), maxSampleCount)
	c.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for index, member := range members {
		if index < sampleCount {
			p := c.probes.acquire(member)
			p.namedAt, p.sampleRate = now, c.getViewerCapacity(member)*float64(len(members))/float64(sampleCount)
			c.startProbe(now, p)
		} else if p := c.probes.byPeerID[member.ID]; p != nil {
			p.sampleRate = 0
		}
	}
}

// judgeLoss begins or extends a large loss if left is part of one.
func (c *Controller) judgeLoss(now time.Time, client *Client, left *probe) Verdict {
	s, cutOffDomain := &c.loss, c.findCutOffDomain(now)
	hasFailed := func(p *probe) bool {
		return p.isDown || now.Sub(p.cutOffAt) < cutOffTime && p.peer.GetFailureDomain() == cutOffDomain
	}
	mayHaveFailed := func(p *probe) bool { return hasFailed(p) || c.mayBeDownSoon(now, p) }
	if lostRate := c.sumLostRate(hasFailed); hasFailed(left) && !c.holdsShareOf(lostRate) {
		s.hasSearchFailed = s.hasSearchFailed || client.Hops >= minFailedHops
		if s.hasSearchFailed || s.isLargeLoss(now) || lostRate > usableCapacityShare*s.capacity {
			c.extendLargeLoss(now)
		}
		if s.hasSearchFailed || lostRate > fittingCapacityShare*s.capacity {
			return VerdictLower
		}
	}
	if rate := c.sumLostRate(mayHaveFailed); mayHaveFailed(left) && !c.holdsShareOf(rate) &&
		rate > fittingCapacityShare*s.capacity {
		return VerdictPending
	}
	return VerdictKeep
}

// holdsShareOf reports whether lostRate would fit with ease if every edge had as much free as this relay. The hints
// show no capacity at relays that are unsteady, as all are after a fault of the site's link.
func (c *Controller) holdsShareOf(lostRate float64) bool {
	if lostRate == 0 || isCentral(&c.self) {
		return lostRate == 0
	}
	freeShare := c.ledger.GetFree(ledger.PriorityResume) / c.self.EgressRate
	return lostRate <= usableCapacityShare*freeShare*c.loss.outsideRate
}

// findCutOffDomain returns the failure domain of the relays that hand viewers off for a lost upstream, or "" if there
// is only one, or if they are in several domains. Their upstream has then failed, and not they.
func (c *Controller) findCutOffDomain(now time.Time) (domain string) {
	cutOffCount := 0
	for _, p := range c.probes.probes {
		if now.Sub(p.cutOffAt) >= cutOffTime {
			continue
		}
		if domain != "" && domain != p.peer.GetFailureDomain() {
			return ""
		}
		domain = p.peer.GetFailureDomain()
		cutOffCount++
	}
	if cutOffCount < 2 {
		return ""
	}
	return domain
}

// sumLostRate returns the capacity of the relays for which isLost holds, or 0 if those are fewer than two. A domain's
// sample stands for all of it. What the relays had free themselves is part of lossState.capacity too.
func (c *Controller) sumLostRate(isLost func(*probe) bool) float64 {
	type domainRates struct{ known, sampled float64 }
	domains, lostCount := map[string]domainRates{}, 0
	for _, p := range c.probes.probes {
		if isLost(p) {
			domain := p.peer.GetFailureDomain()
			rates := domains[domain]
			rates.known += c.getViewerCapacity(p.peer)
			if rates.sampled += p.sampleRate; p.unansweredSince.IsZero() {
				rates.sampled += cutOffFactor * c.getViewerCapacity(p.peer)
			}
			domains[domain] = rates
			lostCount++
		}
	}
	if lostCount < 2 {
		return 0
	}
	var totalRate int64 // an integer, so that the order of the map does not change the sum
	for _, rates := range domains {
		totalRate += int64(max(rates.known, rates.sampled))
	}
	return float64(totalRate)
}

// isUnusable reports whether p is down, or in a large loss cut off, although the view may not show that yet.
func (c *Controller) isUnusable(p *peer) bool {
	known := c.probes.byPeerID[p.ID]
	if known == nil {
		return false
	}
	return known.isDown || c.loss.isLargeLoss(c.tickedAt) && c.tickedAt.Sub(known.cutOffAt) < cutOffTime
}

// getViewerCapacity returns the rate that the failure of p takes from viewers. Beside other relays, a central one has
// few of them.
func (c *Controller) getViewerCapacity(p *peer) float64 {
	if p.Tier == topology.TierCentral && c.loss.hasOutsideRelay {
		return 0
	}
	return p.shares[ledger.PriorityLastResort] * p.EgressRate
}
