package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// Resends use what live media leaves of every link between a broadcaster and the halls. Their rate is a share of the
// live rate, which rises while those links have room and falls while one of them queues; see journal/resends.md.
const (
	// In a tick the share rises by resendGain plus resendGrowth of itself, times the halls' ratio of spare to used
	// ingress. At most maxResendSpareRatio counts: a link before the halls may have less room, which only its queue shows.
	resendGain          = 0.01
	resendGrowth        = 0.03
	maxResendSpareRatio = 0.5
	// In a tick with a queue, the share is multiplied by resendBackoff. It then settles below 2%.
	resendBackoff = 0.7
	// minQueueDelay is the delay, above the least that the link to a hall has had, from which it queues.
	// It exceeds the 46 ms that a full relay keeps in the queue of its own link.
	minQueueDelay = 50 * time.Millisecond

	// minResendInterval bounds one broadcaster's resends to about three times its bitrate.
	minResendInterval = 3 * TickInterval
)

// resendBudget paces the requests to one shard's broadcasters. It reads no clock.
type resendBudget struct {
	share   float64 // of the live rate
	credit  float64 // wire bytes; a request may overdraw it
	spentAt time.Time
}

// resendConditions is what a gateway knows of the links in one tick. Rates are in wire bytes per second to both halls.
type resendConditions struct {
	liveRate, maxRate float64
	spareRatio        float64 // of the fuller hall's spare ingress to that in use, resends included
	isQueueing        bool
}

// refill is called once in each TickInterval.
func (b *resendBudget) refill(now time.Time, c resendConditions) {
	spareRatio := min(c.spareRatio, maxResendSpareRatio)
	// Beyond the room that the halls report, only a share that is in use has been tested against the links.
	isUntested := b.credit >= 0 && b.share > spareRatio/2
	isStale := isUntested && now.Sub(b.spentAt) > timing.NominalSegmentDuration
	isEmpty := c.liveRate < 1 // as after a cut that has closed every session
	if c.isQueueing || isStale || isEmpty || b.share*c.liveRate > c.maxRate {
		b.share *= resendBackoff
	}
	if !isUntested {
		b.share += (resendGain + resendGrowth*min(b.share, 1)) * spareRatio
	}
	b.credit = min(b.credit, 0) + b.share*c.liveRate*TickInterval.Seconds()
}

func (b *resendBudget) spend(now time.Time, wireSize float64) {
	b.credit -= wireSize
	b.spentAt = now
}

// requestResends spends the budget on the sessions in turn, so that all backlogs shrink from their oldest end together.
func (s *Shard) requestResends(now time.Time) {
	sessions := s.appendSessions(nil)
	for range sessions {
		if s.resends.credit <= 0 {
			return
		}
		s.resendPosition = (s.resendPosition + 1) % len(sessions)
		if cost, isRequested := sessions[s.resendPosition].requestResend(now); isRequested {
			s.resends.spend(now, cost)
			s.gateway.input.resentAt.Store(&now)
			s.gateway.metrics.resends.Inc()
		}
	}
}

// requestResend reports whether the next status asks the broadcaster for a further segment.
func (s *Session) requestResend(now time.Time) (cost float64, isRequested bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.tracker.segments) == 0 || now.Sub(s.resendAt) < minResendInterval {
		return 0, false
	}
	var reachable [hallCount]bool
	for hall, state := range s.halls {
		reachable[hall] = state.isReachable()
	}
	if !s.tracker.chooseResend(reachable, now) {
		return 0, false
	}
	if !s.isResendPaid {
		cost = s.cost
	}
	s.resendAt, s.isResendPaid = now, false
	s.wake()
	return cost, true
}
