package live

import (
	"sync/atomic"
	"time"
)

const (
	// Links that are blocked for standingTime have a standing queue, which a segment's burst does not explain.
	// For relapseTime after that, any blocking counts.
	standingTime = 700 * time.Millisecond
	relapseTime  = 3 * time.Second
	// minBlockedCount links have a common cause. One alone may have a slow subscriber.
	minBlockedCount = 2
)

// priorityGate holds back the less watched streams on all links that leave the site.
type priorityGate struct {
	minPopularity atomic.Int64 // of the flows that may be sent
	// Server.mutex guards these.
	unblockedAt, standingAt time.Time
}

// holdsBack is false for a nil gate.
func (g *priorityGate) holdsBack(popularity int) bool {
	return g != nil && int64(popularity) < g.minPopularity.Load()
}

// update admits only flows of protectedPopularity while their links have a standing queue.
func (g *priorityGate) update(protectedPopularity int, isBlocked bool, now time.Time) {
	if !isBlocked || g.unblockedAt.IsZero() {
		g.unblockedAt = now
	}
	if now.Sub(g.unblockedAt) > standingTime {
		g.standingAt = now
	}
	if !isBlocked || now.Sub(g.standingAt) > relapseTime {
		protectedPopularity = 0
	}
	g.minPopularity.Store(int64(protectedPopularity))
}

// PrioritizeMostWatched holds back the other streams while most links of the most watched ones have a standing queue.
// The network divides a full link equally among connections, so the order within one link cannot give a popular stream
// what the long tail takes on the others. Call it several times a second.
func (s *Server) PrioritizeMostWatched() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	popularities, highest := map[*Peer]int{}, 0
	for peer := range s.peers {
		if peer.isOutsideSite() && peer.link.GetPeerState().Silence < maxSubscriberSilence {
			popularities[peer] = peer.findHighestPopularity()
			highest = max(highest, popularities[peer])
		}
	}
	protected := max(highest-1, 1) // an audience is reported only when it has doubled
	blockedCount, linkCount := 0, 0
	for peer, popularity := range popularities {
		if popularity < protected {
			continue
		}
		if linkCount++; peer.backlog.isBlocked(protected) {
			blockedCount++
		}
	}
	s.gate.update(protected, blockedCount >= minBlockedCount && 2*blockedCount > linkCount, s.table.Now())
}

func (p *Peer) findHighestPopularity() (highest int) {
	for _, each := range p.subscribers {
		highest = max(highest, computePopularity(int(each.subscription.audience.Load())))
	}
	return highest
}

// isBlocked reports whether media of at least minPopularity waits for the link, or would have to.
func (b *backlog) isBlocked(minPopularity int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.link.GetQueueSize() >= b.GetWindow() || len(b.flows) > 0 && b.flows[0].popularity >= minPopularity
}
