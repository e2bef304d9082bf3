package healthscore

import "time"

// HeartbeatMode is what a relay tells a viewer whose next segment is overdue.
type HeartbeatMode uint8

const (
	// HeartbeatsUsual keep the viewer waiting.
	HeartbeatsUsual HeartbeatMode = iota
	// HeartbeatsPrompt are more frequent at first, so that the viewer notices a stall of the relay sooner.
	HeartbeatsPrompt
	// HeartbeatsOff lets the viewer fail over. A relay that is short of CPU still manages heartbeats when it no longer
	// reads its sources.
	HeartbeatsOff
)

// promptCostFactor bounds the writes of a second with prompt heartbeats, in multiples of the usual ones.
const promptCostFactor = 3

// HeartbeatPolicy is the result of one tick. It needs no further tick to notice that the next is overdue. The zero value
// always has HeartbeatsUsual.
type HeartbeatPolicy struct {
	mode   HeartbeatMode
	endsAt time.Time
}

// GetMode returns the mode at now.
func (p *HeartbeatPolicy) GetMode(now time.Time) HeartbeatMode {
	if !p.endsAt.IsZero() && !now.Before(p.endsAt) {
		return HeartbeatsOff
	}
	return p.mode
}

// GetHeartbeatPolicy follows the Observe of evidence. hasAlternative says that another relay has capacity for resumes.
func (m *Monitor) GetHeartbeatPolicy(evidence *Evidence, hasAlternative bool) HeartbeatPolicy {
	policy := HeartbeatPolicy{endsAt: m.observedAt.Add(m.interval + disturbingDelay)}
	isEjected := m.hasLostCapacity && m.GetFactor() == 0
	switch {
	case !hasAlternative || m.hint.IsFaultShared:
		return HeartbeatPolicy{}
	case isEjected && (evidence.IsShortOfCPU || evidence.NeededCores > evidence.Cores):
		policy.mode = HeartbeatsOff
	case promptCostFactor*evidence.NeededCores < evidence.Cores:
		policy.mode = HeartbeatsPrompt
	}
	return policy
}
