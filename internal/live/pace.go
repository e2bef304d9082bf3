package live

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// paceFactor applies to the subscriptions' cost, which includes headers. The payload is thus a tenth faster than live.
	paceFactor = 1.05
	// The factor rises by paceRise each second, so that a backlog of maxPacedDelay clears well before maxPaceTime.
	paceRise = 0.02
	// Pacing outlasts a cut, and then a late backlog, by paceTime. It ends at most maxPaceTime after the cut.
	paceTime    = 3 * time.Second
	maxPaceTime = 12 * time.Second
	// maxCreditTime covers the interval between two heartbeats, after each of which the link asks for more.
	maxCreditTime = timing.LinkHeartbeatInterval + timing.LinkWriteSpacing
)

// pacer limits a link to paceFactor times its rate after a cut that most links share. Their backlogs would fill the
// shared queue together, and a connection that loses its retransmission there is silent for a further second.
type pacer struct {
	cutAt, activeUntil time.Time
	initialRate        float64 // of the subscriptions, in bytes per second
	credit             float64 // bytes that the link may send, as of creditedAt
	creditedAt         time.Time
}

func (p *pacer) isActive(now time.Time) bool { return now.Before(p.activeUntil) }

// observeDelay extends the pacing while the link's oldest frame has waited too long.
func (p *pacer) observeDelay(delay time.Duration, now time.Time) {
	if p.isActive(now) && delay > timing.LinkStalenessLimit && now.Sub(p.cutAt) < maxPaceTime-paceTime {
		p.activeUntil = now.Add(paceTime)
	}
}

// hasCredit reports whether a link whose subscriptions cost rate bytes per second may send a further frame.
// A stall earns no credit.
func (p *pacer) hasCredit(rate float64, now time.Time) bool {
	// A subscriber that has halved or doubled its rate has other sources, so the fault was this node's own.
	if 2*rate <= p.initialRate || rate >= 2*p.initialRate {
		p.activeUntil = time.Time{}
	}
	elapsed := now.Sub(p.creditedAt)
	p.creditedAt = now
	if !p.isActive(now) || elapsed > timing.LinkStalenessLimit {
		p.credit = 0
	} else {
		factor := paceFactor + paceRise*now.Sub(p.cutAt).Seconds()
		p.credit = min(p.credit+factor*rate*elapsed.Seconds(), rate*maxCreditTime.Seconds())
	}
	return p.credit >= 0
}

// PaceLinks paces every present link, from now for at least paceTime.
func (s *Server) PaceLinks(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer := range s.peers {
		peer.backlog.startPacing(now)
	}
}

func (b *backlog) startPacing(now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pacer.cutAt, b.pacer.activeUntil = now, now.Add(paceTime)
	b.pacer.initialRate = float64(b.rate.Load())
}

// isStalled reports whether media waits, and the link has written nothing for timing.LinkStalenessLimit.
func (b *backlog) isStalled() bool {
	now := b.now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return min(b.getDelayLocked(now), now.Sub(b.refilledAt)) > timing.LinkStalenessLimit
}
