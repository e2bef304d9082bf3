package live

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// After a cut that most subscribers share, their backlogs would fill the shared queue together. A connection that then
// loses its retransmission is silent for a second more. Each link is therefore paced, and its backlog trimmed at once.
const (
	paceFactor = 1.1
	paceTime   = 4 * time.Second
	// maxCreditTime covers the interval between two heartbeats, after each of which the link asks for more.
	maxCreditTime = timing.LinkHeartbeatInterval + timing.LinkWriteSpacing
)

// PaceLinks limits every present link to paceFactor times the rate of its subscriptions, from now for paceTime.
func (s *Server) PaceLinks(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer := range s.peers {
		peer.backlog.startPacing(now)
	}
}

// isStalled reports whether media waits, and the link has written nothing for timing.LinkStalenessLimit.
func (b *backlog) isStalled() bool {
	if b.GetDelay() <= timing.LinkStalenessLimit {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.now().Sub(b.drain.refilledAt) > timing.LinkStalenessLimit
}

func (b *backlog) startPacing(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacedUntil, b.pacedRate = now.Add(paceTime), b.rate.Load()
}

// isPacedLocked ends the pacing once the subscriber has moved half of its streams away, or doubled them.
// It then had other sources, so the fault was this node's own.
func (b *backlog) isPacedLocked(now time.Time) bool {
	if rate := b.rate.Load(); 2*rate <= b.pacedRate || rate >= 2*b.pacedRate {
		b.pacedUntil = time.Time{}
	}
	return now.Before(b.pacedUntil)
}

// hasCreditLocked reports whether the pace allows a further frame. A stall earns no credit.
func (b *backlog) hasCreditLocked(now time.Time) bool {
	if !b.isPacedLocked(now) {
		b.credit = 0
		return true
	}
	if elapsed := now.Sub(b.creditedAt); elapsed > timing.LinkStalenessLimit {
		b.credit = 0
	} else {
		b.credit += int(paceFactor * float64(b.convertToSize(elapsed)))
	}
	b.credit, b.creditedAt = min(b.credit, b.convertToSize(maxCreditTime)), now
	return b.credit >= 0
}
