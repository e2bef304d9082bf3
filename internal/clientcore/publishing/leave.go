package publishing

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
)

// If every segment is acknowledged, the wait for a gateway to close the connection after the end record lasts
// Config.AckTimeout, within these bounds. maxEndTimeout allows for a resume.
const endTimeout, maxEndTimeout = 500 * time.Millisecond, 5 * time.Second

// queuedEndTimeout is how long the end waits for an epoch that is queued. That epoch is then only stored, and the show
// ends by its timeout.
const queuedEndTimeout = 10 * time.Second

// showPhase only rises.
type showPhase uint8

const (
	phaseOnAir      showPhase = iota
	phaseSuspending           // the last segments are on their way to viewers
	phaseEnding               // likewise, and the end record follows
	phaseEnded                // the gateway has yet to close the connection
	phaseOffAir               // only backfills remain
)

// End sends the end record once the last segments have had time to reach viewers. It does not wait for a backlog, which
// is stored afterwards, until IsDone.
func (s *Show) End(now time.Duration) { s.startLeaving(now, phaseEnding) }

// Suspend is End without the end record.
func (s *Show) Suspend(now time.Duration) { s.startLeaving(now, phaseSuspending) }

func (s *Show) startLeaving(now time.Duration, phase showPhase) {
	if s.phase == phaseOnAir {
		s.CancelLadder()
		s.phase, s.leftAt = phase, now
		s.applyTransitions(now)
	}
	if s.isStoring {
		s.CancelLadder()
		s.isStoring, s.leftAt = false, now
		s.retireEpoch(now, s.current)
	}
}

// CancelAckWait follows End or Suspend, and gives up the unacknowledged segments. An end record is still sent.
func (s *Show) CancelAckWait(now time.Duration) {
	s.config.AckTimeout = 0
	s.applyTransitions(now)
}

// IsDone reports whether the show is off the air, and every segment is acknowledged or lost. No event follows.
func (s *Show) IsDone() bool { return s.phase == phaseOffAir && !s.isStoring && len(s.backfills) == 0 }

// getPhaseDeadline returns when to call advancePhase, or race.Never.
func (s *Show) getPhaseDeadline() time.Duration {
	if s.phase == phaseOnAir || s.phase == phaseOffAir {
		return race.Never
	}
	isAcked := s.countSendable() == 0
	switch current := s.current; {
	case s.phase == phaseEnded && isAcked:
		return s.endedAt + min(max(s.config.AckTimeout, endTimeout), maxEndTimeout)
	case s.phase == phaseEnded:
		return max(s.endedAt+endTimeout, s.getAckDeadline())
	case !isAcked && !current.canBackfill(): // only its admission can store it
		return s.getAckDeadline()
	case s.phase == phaseSuspending:
		return s.leftAt + s.getLeaveTimeout()
	case current.state == stateAttached || current.state == stateHandingOff:
		return max(s.leftAt, current.current.connectedAt) + s.getLeaveTimeout()
	case !isAcked && !current.isAccepted() && current.wasQueued:
		return min(s.leftAt+queuedEndTimeout, s.getAckDeadline())
	case isAcked && current.state == stateResuming:
		return s.leftAt
	case isAcked: // only a gateway can pass on the end
		return s.leftAt + min(handoverTimeout, s.config.AckTimeout)
	}
	return s.getAckDeadline()
}

func (s *Show) getLeaveTimeout() time.Duration {
	timeout := s.current.getHandoverTimeout()
	if s.previous != nil {
		timeout = max(timeout, s.previous.getHandoverTimeout())
	}
	return min(timeout, s.config.AckTimeout)
}

func (s *Show) advancePhase(now time.Duration) {
	if s.phase == phaseEnded {
		s.current.Stop()
		return
	}
	if s.previous != nil && len(s.current.buffer.segments) == 0 { // an epoch without a chunk cannot end the show
		s.current.Stop()
		s.current, s.previous = s.previous, nil
	} else if s.previous != nil {
		s.finishHandover(now)
	}
	if s.phase == phaseSuspending {
		s.current.Stop()
		return
	}
	s.phase, s.endedAt = phaseEnded, now
	s.current.End()
}

// leaveAir follows the end of the current epoch's machine.
func (s *Show) leaveAir(now time.Duration) {
	previous, current := s.previous, s.current
	if s.phase == phaseOnAir {
		s.leftAt = now
		s.isStoring = s.config.StoresAfterTakeover && current.isSuperseded() && current.canBackfill()
	}
	s.CancelLadder()
	s.phase, s.previous, s.refusal = phaseOffAir, nil, current.refusal
	s.observer.OnFinish(current.getLatestRelay(), current.refusal)
	if previous != nil {
		s.retireEpoch(now, previous)
	}
	if !s.isStoring {
		s.retireEpoch(now, current)
	}
}

// Stop is Machine.Stop.
func (s *Show) Stop() {
	for e := range s.listEpochs {
		e.Stop()
	}
	s.previous, s.next, s.backfills, s.phase = nil, nil, nil, phaseOffAir
	s.isStoring = false
}
