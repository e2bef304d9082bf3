package forwarding

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
)

// A gateway resends at a share of its live rate: what the halls have room for, and after a shared fault at most
// sharedFaultShare. A broadcaster's buffer does not expire by age, so no share is too low; see journal/resends.md.
const (
	// All gateways' resends together take spareIngressShare of a hall's spare ingress. A hall counts them as used.
	spareIngressShare = 0.6
	minResendShare    = 0.005
	// The site's ingress reports no rate, so sharedFaultShare fits the budget of recovery, a tenth, even if that link is full.
	// It applies while a segment waits that went missing within sharedFaultWindow of late ingest.
	sharedFaultShare  = 0.08
	sharedFaultWindow = time.Minute
	// lateIngestPause covers the interval between two calls of JudgeInput.
	lateIngestPause = 500 * time.Millisecond
	// After a shared fault, slowedIngestShare applies for slowedIngestHoldTime once the resends fill the link.
	slowedIngestShare    = sharedFaultShare / 4
	slowedIngestHoldTime = time.Second

	// backlogGap without a segment to request separates two backlogs of a gateway.
	backlogGap = 10 * time.Second
	// minResendInterval bounds one broadcaster's resends to about three times its bitrate.
	minResendInterval = 3 * TickInterval
	// maxResendLag pauses resends while a link to a hall has a backlog.
	maxResendLag = link.DefaultHeartbeatInterval + 100*time.Millisecond
)

// hallLoad is a hall's ingress from all gateways, in wire bytes per second.
type hallLoad struct{ usedRate, spareRate float64 }

// newHallLoad takes the spare rate that a hall reports, and the rate of its whole link.
func newHallLoad(spareRate, ingressRate float64) hallLoad {
	return hallLoad{spareRate: spareRate, usedRate: max(budget.HallIngressShare*ingressRate-spareRate, 1)}
}

// computeResendShare returns the rate of resends as a share of the live rate, which is the same at every gateway.
// streamRate is what one stream sends to a hall: a hall with only a few streams may take one more.
func computeResendShare(loads []hallLoad, streamRate float64, followsSharedFault bool) float64 {
	share := math.Inf(1)
	for _, load := range loads {
		share = min(share, spareIngressShare*load.spareRate/load.usedRate)
		if followsSharedFault {
			share = min(share, max(sharedFaultShare, streamRate/load.usedRate))
		}
	}
	return max(share, minResendShare)
}

// resendCandidate is a session whose broadcaster has a segment that a hall needs.
type resendCandidate struct {
	session     *Session
	missingAt   time.Time
	isUrgent    bool
	requestedAt time.Time // of the session's previous request
}

// compareCandidates puts the urgent ones first. Each group takes turns, so that no broadcaster's wait for acks times out.
func compareCandidates(a, b resendCandidate) int {
	switch {
	case a.isUrgent == b.isUrgent:
		return a.requestedAt.Compare(b.requestedAt)
	case a.isUrgent:
		return -1
	}
	return 1
}

// requestResends spends one tick's budget on the sessions in turn. loads has the halls that are heard.
func (s *Shard) requestResends(now time.Time, loads []hallLoad) {
	sessions, liveRate, maxCost := s.appendSessions(nil), 0.0, 0.0
	if len(sessions) == 0 || len(loads) == 0 {
		return
	}
	var candidates []resendCandidate
	faultAt, followsSharedFault := s.gateway.input.sharedFaultAt.Load(), false
	for _, session := range sessions {
		liveRate, maxCost = liveRate+session.cost, max(maxCost, session.cost)
		if session.isBackfill { // it keeps the share that it had on air
			for hall := range loads {
				loads[hall].usedRate += session.cost / float64(hallCount)
			}
		}
		if candidate, isFound := session.findResendCandidate(now); isFound {
			candidates = append(candidates, candidate)
			followsSharedFault = followsSharedFault || isRecent(candidate.missingAt, faultAt, sharedFaultWindow)
		}
	}
	meanCost := liveRate / float64(len(sessions))
	startsBacklog := len(candidates) > 0 && now.Sub(s.backlogAt) > backlogGap
	if len(candidates) > 0 {
		s.backlogAt = now
	}
	if isRecent(now, faultAt, lateIngestPause) {
		// Live media needs the link. The debt keeps the gateways' first requests apart.
		s.resendCredit = -s.random.Float64() * meanCost
		return
	}
	followsSharedFault = followsSharedFault || isRecent(now, faultAt, sharedFaultWindow)
	share := computeResendShare(loads, meanCost/float64(hallCount), followsSharedFault)
	if followsSharedFault && isRecent(now, s.gateway.input.slowedAt.Load(), slowedIngestHoldTime) {
		share = min(share, slowedIngestShare)
	}
	slices.SortStableFunc(candidates, compareCandidates)
	if startsBacklog && !followsSharedFault && !candidates[0].isUrgent { // as above: a restart of the halls concerns every gateway
		s.resendCredit = min(s.resendCredit, -s.random.Float64()*meanCost)
	}
	// The remaining sessions would repay the last request of a much larger one too slowly.
	s.resendCredit = min(max(s.resendCredit, -maxCost), 0) + share*liveRate*TickInterval.Seconds()
	if allowance, _ := s.gateway.options.Limiter.GetAllowance(now); allowance <= 0 {
		return
	}
	for _, candidate := range candidates {
		if s.resendCredit > 0 && candidate.session.requestResend(now) {
			s.resendCredit -= candidate.session.cost
			s.gateway.metrics.resends.Inc()
		}
	}
}

func (s *Session) findResendCandidate(now time.Time) (candidate resendCandidate, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.findResendLocked(now)
	if pending == nil {
		return resendCandidate{}, false
	}
	// A broadcaster that sends nothing live is waiting for its last acks, and its user may not wait for long.
	isUrgent := pending.isAwaitedLive(now) || s.receiver.getOverdueTime(now) > maxInputDelay
	return resendCandidate{session: s, missingAt: pending.firstMissingAt, isUrgent: isUrgent, requestedAt: s.resendAt}, true
}

// requestResend reports whether the next status asks the broadcaster for a further segment.
func (s *Session) requestResend(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.findResendLocked(now)
	if pending != nil {
		s.tracker.addResend(pending, now)
		s.resendAt = now
		s.wake()
	}
	return pending != nil
}

func (s *Session) findResendLocked(now time.Time) *pendingSegment {
	if len(s.tracker.segments) == 0 || now.Sub(s.resendAt) < minResendInterval {
		return nil
	}
	var reachable [hallCount]bool
	for hall, state := range s.halls {
		if reachable[hall] = state.isReachable(); reachable[hall] && getLag(state.conn) >= maxResendLag {
			return nil
		}
	}
	pending := s.tracker.findResend(reachable, now)
	if pending != nil && !pending.isAwaitedLive(now) && s.receiver.isUplinkBusy(now) {
		return nil
	}
	return pending
}
