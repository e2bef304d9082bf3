package agent

import (
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// The known leader has twice the time of its latest answer, within these bounds, before the other replicas are
	// asked too. A fixed delay would multiply the heartbeats just when the leader is slow.
	minHedgeDelay = 400 * time.Millisecond
	maxHedgeDelay = 2 * time.Second
	// roundTimeout ends the attempts for one heartbeat, whose report is stale by then.
	roundTimeout = 3 * time.Second
	// Within a round a replica is asked again after retryInterval, or after outageRetryInterval if the last round failed.
	retryInterval       = 250 * time.Millisecond
	outageRetryInterval = 750 * time.Millisecond
	// An edge waits at least retryIntervalPerNode for each node of its view, up to its heartbeat interval. A search
	// then costs a replica no more than leading does.
	retryIntervalPerNode = 2 * time.Millisecond
)

// RefusalError is a 4xx answer, which a retry would not change.
type RefusalError struct {
	StatusCode int
	Message    string
}

func (e *RefusalError) Error() string { return "the directory refused: " + e.Message }

// IsFinal reports whether a request that ended with err, which may be nil, was answered by the leader.
func IsFinal(err error) bool {
	_, isRefused := errors.AsType[*RefusalError](err)
	return err == nil || isRefused
}

// minSurgeViewerCount more viewers, on top of a quarter more, bring the report of streams forward.
const minSurgeViewerCount = 5

// leaderSearch is the state of a round: the attempts to deliver one heartbeat to whichever replica leads.
type leaderSearch struct {
	leaderIndex         int
	roundCount          int
	isInOutage          bool
	reportedViewerCount int // as of the latest heartbeat with streams
	// answerDelay is how long the leader took for its latest answer, unless that came from a search.
	answerDelay time.Duration

	heartbeat *protocol.Heartbeat // nil between rounds
	startedAt time.Time
	// retryAt is, by replica, when to ask it next. It is zero while its answer is awaited.
	retryAt         []time.Time
	isHedged        bool // an attempt has failed
	failure         error
	hasLeaderFailed bool // an attempt at leaderIndex has

	nextRoundAt time.Time
	isReportDue bool
}

// Attempt is one heartbeat for one replica. It is void once its round has ended.
type Attempt struct {
	ReplicaIndex int
	Heartbeat    *protocol.Heartbeat
}

// Outcome says what Session.HandleReply has learned.
type Outcome struct {
	// IsAnswered: the replica is the leader. HasChanged: the view, the loads or the activation are new.
	IsAnswered, HasChanged bool
	// Err is set if the directory refuses the process's first activation for good, as it does for a sealed cloud instance.
	Err error
}

// GetLeaderIndex returns the replica that last answered as the leader.
func (s *Session) GetLeaderIndex() int { return s.search.leaderIndex }

// RequestReport makes the next heartbeat due without waiting for its interval.
func (s *Session) RequestReport() { s.search.isReportDue = true }

// EndExpiredRound gives up a heartbeat that no leader has answered within roundTimeout, and reports whether it did.
func (s *Session) EndExpiredRound(now time.Time) bool {
	r := &s.search
	if r.heartbeat == nil || now.Sub(r.startedAt) < roundTimeout {
		return false
	}
	s.endRound(errors.Join(fmt.Errorf("no directory leader answered within %s", roundTimeout), r.failure))
	return true
}

// Advance returns the attempts to start now, and when to call it again. Call it after every other method too.
func (s *Session) Advance(now time.Time, reporter topology.Reporter) (attempts []Attempt, deadline time.Time) {
	r := &s.search
	s.EndExpiredRound(now)
	if r.heartbeat == nil {
		if now.Before(r.nextRoundAt) && !r.isReportDue {
			return nil, r.nextRoundAt
		}
		r.heartbeat = s.makeHeartbeat(reporter, r.roundCount%heartbeatsPerStreamReport == 0)
		r.startedAt, r.isHedged, r.failure, r.isReportDue = now, false, nil, false
		r.hasLeaderFailed = false
		r.roundCount++
		if viewerCount := r.heartbeat.Report.Viewers; r.heartbeat.HasStreams {
			r.reportedViewerCount = viewerCount
		} else if viewerCount >= r.reportedViewerCount*5/4+minSurgeViewerCount {
			r.roundCount, r.isReportDue = 0, true // the leader learns at once which stream surges
		}
		for index := range r.retryAt {
			r.retryAt[index] = now.Add(min(max(2*r.answerDelay, minHedgeDelay), maxHedgeDelay))
		}
		r.retryAt[r.leaderIndex] = now
	}
	deadline = r.startedAt.Add(roundTimeout)
	for index, retryAt := range r.retryAt {
		switch {
		case retryAt.IsZero():
		case !now.Before(retryAt):
			attempts, r.retryAt[index] = append(attempts, Attempt{index, r.heartbeat}), time.Time{}
		case retryAt.Before(deadline):
			deadline = retryAt
		}
	}
	return attempts, deadline
}

// HandleReply takes the result of attempt: reply, or else err. It ignores a void attempt.
func (s *Session) HandleReply(now time.Time, attempt Attempt, reply *protocol.HeartbeatReply, err error) (outcome Outcome) {
	r := &s.search
	if attempt.Heartbeat != r.heartbeat {
		return outcome
	}
	if err == nil && reply.Revision < r.heartbeat.Revision {
		err = fmt.Errorf("replica %d is at revision %d, behind this node's %d", attempt.ReplicaIndex+1, reply.Revision, r.heartbeat.Revision)
	}
	if !IsFinal(err) {
		s.scheduleRetry(now, attempt.ReplicaIndex, err)
		return outcome
	}
	if r.answerDelay = 0; attempt.ReplicaIndex == r.leaderIndex && !r.hasLeaderFailed {
		r.answerDelay = now.Sub(r.startedAt)
	}
	r.leaderIndex, outcome.IsAnswered = attempt.ReplicaIndex, true
	retryNow := false
	if err == nil {
		outcome.HasChanged, retryNow, err = s.applyReply(now, r.heartbeat, reply)
	} else if !s.wasActivated {
		outcome.Err = fmt.Errorf("activate node %q: %w", s.description.ID, err)
	}
	r.isReportDue = r.isReportDue || retryNow
	s.endRound(err)
	return outcome
}

// scheduleRetry follows a failed attempt. The first failure of a round starts the other replicas at once.
func (s *Session) scheduleRetry(now time.Time, replicaIndex int, err error) {
	r, interval := &s.search, retryInterval
	for index, retryAt := range r.retryAt {
		if !r.isHedged && retryAt.After(now) {
			r.retryAt[index] = now
		}
	}
	if r.isInOutage {
		interval = outageRetryInterval
	}
	if view := s.GetView(); view != nil && s.description.Tier == topology.TierEdge {
		interval = max(interval, min(time.Duration(len(view.Nodes))*retryIntervalPerNode, edgeHeartbeatInterval))
	}
	r.hasLeaderFailed = r.hasLeaderFailed || replicaIndex == r.leaderIndex
	r.retryAt[replicaIndex], r.isHedged, r.failure = now.Add(s.addJitter(interval)), true, err
}

func (s *Session) endRound(err error) {
	r := &s.search
	if err != nil {
		s.isViewSettled.Store(true)
	}
	if r.isInOutage != (err != nil) {
		r.isInOutage = err != nil
		s.logger.Info("directory reachability changed", "reachable", err == nil, "error", err)
	}
	r.heartbeat, r.nextRoundAt = nil, r.startedAt.Add(s.addJitter(s.getInterval()))
}
