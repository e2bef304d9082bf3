package admission

import (
	"slices"
	"time"
)

// A resume does not show whether the viewer's relay or its own network has failed. A probe of that relay does.

const (
	// A peer is down if it refuses a probe, or answers none for minProbeTimeout and for probeTimeoutFactor times the
	// duration of another peer's answer. minProbeTimeout is below timing.ResumeHedgeDelay.
	minProbeTimeout    = 200 * time.Millisecond
	probeTimeoutFactor = 3
	// Viewers that return from an outage of their own congest their relays, which then lose probes. So a peer that has
	// answered for viewers that left it, within congestionTime, gets congestedProbeTimeout. So does every peer while
	// this relay has suddenly lost viewers without having paused, which no failure of other relays causes.
	congestionTime        = 4 * time.Second
	congestedProbeTimeout = 1250 * time.Millisecond
	// probeInterval is the least time between two probes of a peer. The second one makes up for a lost packet.
	probeInterval = 100 * time.Millisecond
	// recheckInterval is the time between the probes of a peer that is down, and that the view still lists.
	recheckInterval = time.Second
	// controlCount other peers are probed to show that this relay's own network works.
	controlCount = 2
)

// ProbeTimeout is how long a Prober waits for an answer. It covers one retransmission of a SYN.
const ProbeTimeout = 2 * time.Second

// Prober opens a connection to the link port at address, and reports whether the process there answers or the host
// refuses. It does not block, and calls report at most once, after it has returned.
type Prober func(address string, report func(now time.Time, isAnswered bool))

// probe is what this relay has lately found out about a peer.
type probe struct {
	peer      *peer
	startedAt time.Time // of the latest attempt
	// unansweredSince is the start of the first attempt after the latest answer, or zero if there is none.
	unansweredSince   time.Time
	isRefused, isDown bool

	namedAt   time.Time // by a viewer that has left it, or by the choice of a sample
	leftAt    time.Time // the same without samples
	clearedAt time.Time // when it last answered after leftAt
	cutOffAt  time.Time // when it last handed a viewer off for lack of an upstream
	// recoveredAt is when it last answered after being down.
	recoveredAt time.Time
	// sampleRate is the capacity of the part of its domain that it stands for, or 0 if it is not in a sample.
	sampleRate float64
}

// isPending reports whether the peer may yet turn out to be down.
func (p *probe) isPending() bool { return !p.isDown && !p.unansweredSince.IsZero() }

// isStale reports whether the peer's silence has neither been confirmed nor probed lately. It may date from an outage
// of this relay's own network.
func (p *probe) isStale(now time.Time) bool {
	return p.isPending() && now.Sub(p.startedAt) > recheckInterval
}

// probeTable has the probes in the order of their creation.
type probeTable struct {
	start    Prober // nil if this relay probes nobody
	probes   []*probe
	byPeerID map[string]*probe

	answeredAt     time.Time // by any peer
	answerDuration time.Duration
	controlledAt   time.Time
}

// SetProber must precede the first request. Without it, no peer is ever found down.
func (c *Controller) SetProber(start Prober) { c.probes.start = start }

func (t *probeTable) acquire(target *peer) *probe {
	if t.byPeerID[target.ID] == nil {
		added := &probe{peer: target}
		t.probes, t.byPeerID[target.ID] = append(t.probes, added), added
	}
	return t.byPeerID[target.ID]
}

func (t *probeTable) remove(isRemoved func(*probe) bool) {
	t.probes = slices.DeleteFunc(t.probes, func(p *probe) bool {
		if !isRemoved(p) {
			return false
		}
		delete(t.byPeerID, p.peer.ID)
		return true
	})
}

// startProbe does nothing within probeInterval of the previous attempt.
func (c *Controller) startProbe(now time.Time, p *probe) {
	t := &c.probes
	if t.start == nil || now.Sub(p.startedAt) < probeInterval {
		return
	}
	if p.unansweredSince.IsZero() || p.isStale(now) {
		p.unansweredSince, p.isRefused = now, false
	}
	p.startedAt = now
	t.start(p.peer.Address, func(reportedAt time.Time, isAnswered bool) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isAnswered {
			t.recordAnswer(p, now, reportedAt)
		} else {
			p.isRefused = !p.unansweredSince.IsZero()
		}
		c.updateProbes(reportedAt)
	})
}

// recordAnswer notes that p has answered the attempt of startedAt. A slow answer of a peer that has stalled says
// nothing about the network, and must not extend the timeouts of the others.
func (t *probeTable) recordAnswer(p *probe, startedAt, now time.Time) {
	if now.Sub(p.leftAt) < ProbeTimeout && !p.isDown {
		p.clearedAt = now
	}
	if p.isDown {
		p.recoveredAt = now
	}
	p.unansweredSince, p.isRefused, p.isDown = time.Time{}, false, false
	duration, hasStalled := now.Sub(startedAt), startedAt.Before(p.recoveredAt) || p.peer.isDemoted()
	if !hasStalled || probeTimeoutFactor*duration <= minProbeTimeout {
		t.answeredAt, t.answerDuration = now, duration
	}
}

// updateProbes finds the peers that are down. That takes an answer from another peer after the probe has begun, since
// this relay may itself be cut off, or have been paused.
func (c *Controller) updateProbes(now time.Time) {
	t := &c.probes
	for _, p := range t.probes {
		switch silence := now.Sub(p.unansweredSince); {
		case !p.isPending(), !p.isRefused && silence < probeInterval:
		case p.isStale(now):
			p.unansweredSince, p.isRefused = time.Time{}, false
		case t.answeredAt.Before(p.unansweredSince):
			c.startControlProbes(now, p)
		case p.isRefused || silence >= c.getProbeTimeout(p):
			p.isDown = true
			c.cluster.removeTarget(p.peer)
		}
	}
}

func (c *Controller) getProbeTimeout(p *probe) time.Duration {
	timeout := max(minProbeTimeout, probeTimeoutFactor*c.probes.answerDuration)
	hasUnexplainedLoss := c.hasSuddenLoss() && !c.health.monitor.IsBetweenPauses(c.tickedAt)
	if p.unansweredSince.Sub(p.clearedAt) < congestionTime || hasUnexplainedLoss {
		return max(timeout, congestedProbeTimeout)
	}
	return timeout
}

// mayBeDownSoon reports whether a viewer that waits for its verdict could see p's probe time out.
func (c *Controller) mayBeDownSoon(now time.Time, p *probe) bool {
	return p.isPending() && c.getProbeTimeout(p)-now.Sub(p.unansweredSince) <= VerdictTimeout
}

// startControlProbes prefers peers of another failure domain than that of unanswered.
func (c *Controller) startControlProbes(now time.Time, unanswered *probe) {
	t := &c.probes
	if now.Sub(t.controlledAt) < probeInterval || now.Sub(unanswered.namedAt) > recheckInterval {
		return
	}
	t.controlledAt = now
	rank := func(candidate *peer) int {
		if known := t.byPeerID[candidate.ID]; known != nil && !known.unansweredSince.IsZero() {
			return rankIneligible
		}
		return candidate.CountSharedRisks(unanswered.peer.Node)
	}
	for range controlCount {
		if control := c.cluster.fallbacks.drawBest(c.random, rank); control != nil {
			c.startProbe(now, t.acquire(control))
		}
	}
}

// recheckPeers finds a peer that has returned before the view has shown its failure.
func (c *Controller) recheckPeers(now time.Time) {
	for _, p := range c.probes.probes {
		if p.isDown && c.cluster.peersByID[p.peer.ID] != nil && now.Sub(p.startedAt) >= recheckInterval {
			c.startProbe(now, p)
		}
	}
}

// removeTarget sends no client to p before the next hint. The hints list a failed relay for seconds, and then as the
// only one with a reserve.
func (k *cluster) removeTarget(p *peer) {
	for _, targets := range k.listHintedPools() {
		targets.remove(p)
	}
}

// IsDown reports whether the relay with nodeID answers no probe, although the view may not show that yet.
func (c *Controller) IsDown(nodeID string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.probes.isDown(nodeID)
}

func (t *probeTable) isDown(nodeID string) bool {
	p := t.byPeerID[nodeID]
	return p != nil && p.isDown
}
