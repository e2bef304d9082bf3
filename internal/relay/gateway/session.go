package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// How long admission waits for a reachable hall's answer once the other has accepted.
	openTimeout       = 1500 * time.Millisecond
	resumeOpenTimeout = 50 * time.Millisecond
	openPollInterval  = 25 * time.Millisecond

	// hallLessResumeDelay is how long a gateway that reaches no hall holds a resume before it accepts,
	// so that any gateway that does reach one wins the broadcaster's race.
	hallLessResumeDelay = 700 * time.Millisecond

	// maxForwardLag stops a stalled link from collecting a burst, while the other hall is reachable.
	maxForwardLag = time.Second

	// minResendInterval bounds one broadcaster's resends to about three times its bitrate.
	minResendInterval = 320 * time.Millisecond
	// maxResendLag pauses resends while a link has a backlog.
	maxResendLag = link.DefaultHeartbeatInterval + 100*time.Millisecond
)

var (
	errShardFull       = errors.New("the stream's origin shard is full")
	errNoHall          = errors.New("this relay reaches neither hall of the stream's origin shard")
	errTooManySessions = fmt.Errorf("the stream has reached the limit of %d connections at this relay", maxSessionsPerStream)
	errShuttingDown    = errors.New("this relay is shutting down")
)

// hallState is a session's standing on one hall's current link.
type hallState struct {
	conn       *link.Conn // nil while there is no link
	isResume   bool       // of the latest Open
	isAccepted bool
	isFull     bool
	retryAfter time.Duration // the hall's hint, if isFull
	reason     string        // likewise
}

// session is one broadcaster's connection, and its attachment to both halls.
type session struct {
	shard       *shard
	id          uint64
	stream      string
	grant       string
	originGrant string // grant, or its renewal
	broadcast   segment.Broadcast
	cost        float64
	arrivedAt   time.Time // of the first request, by the queue ticket
	// hasNoAlternative: a resume that follows no handoff, which is never refused because a hall is unreachable.
	hasNoAlternative bool
	escape           escapeSchedule // owned by the shard's monitor
	wake             chan struct{}  // to the admitting handler, and then to the status writer

	mutex      sync.Mutex
	socket     net.Conn // nil until the connection is upgraded
	isAdmitted bool     // by the origins, on this connection or an earlier one
	halls      [hallCount]hallState
	tracker    ackTracker
	failure    *wire.Refusal // ends the session
	handoff    *wire.Handoff // not yet sent
	handoffAt  time.Time

	receivedCount uint64
	heardAt       time.Time
	resendAt      time.Time // of the latest request, plus the delay for an oversized answer
}

func (s *session) signal() { alarm.Signal(s.wake) }

// setLink voids everything that hall has said, and opens the broadcast on conn unless it is nil.
func (s *session) setLink(hall int, conn *link.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tracker.resetHall(hall)
	s.openLocked(hall, conn)
}

func (s *session) openLocked(hall int, conn *link.Conn) {
	s.halls[hall] = hallState{conn: conn, isResume: s.isAdmitted}
	if conn != nil {
		conn.Send(wire.Open{ID: s.id, Grant: s.originGrant, Broadcast: s.broadcast, Resume: s.isAdmitted, ArrivedAt: s.arrivedAt})
	}
}

func (s *session) handleOpenResult(hall int, result wire.OpenResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.halls[hall]
	state.isAccepted = result.Outcome == wire.OpenAccepted
	switch result.Outcome {
	case wire.OpenFull:
		state.isFull, state.retryAfter, state.reason = true, result.RetryAfter, result.Message
		if s.isAdmitted && !state.isResume { // the other hall admitted it while this one was slow
			s.openLocked(hall, state.conn)
		}
	case wire.OpenSuperseded:
		s.failLocked(s.shard.gateway.explainFencing(s.stream, s.broadcast.Epoch, result.Message))
	case wire.OpenTerminated:
		s.failLocked(newTerminationRefusal(s.stream, s.broadcast.Epoch))
	case wire.OpenInvalid:
		s.failLocked(&wire.Refusal{Code: wire.CodeBadRequest, Message: result.Message})
	}
	s.signal()
}

func (s *session) handleStored(hall int, stored wire.Stored) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isAcked, err := s.tracker.recordStored(hall, stored.Index, stored.Digest)
	if err != nil {
		s.failLocked(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
	} else if isAcked {
		s.shard.gateway.metrics.acks.Inc()
		s.signal()
	}
}

func (s *session) handleMissing(hall int, missing wire.Missing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tracker.recordMissing(hall, missing, time.Now()) {
		s.signal()
	}
}

// fail ends the session with an error record. The first failure stands.
func (s *session) fail(failure *wire.Refusal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failLocked(failure)
}

func (s *session) failLocked(failure *wire.Refusal) {
	if s.failure == nil {
		s.failure = failure
		s.signal()
	}
}

// canHandOff reports whether s is connected and was not asked to move within handoffRetryInterval.
func (s *session) canHandOff(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.socket != nil && s.failure == nil && now.Sub(s.handoffAt) >= handoffRetryInterval
}

func (s *session) requestHandoff(handoff wire.Handoff) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.socket != nil {
		s.handoff, s.handoffAt = &handoff, time.Now()
		s.shard.gateway.metrics.handoffs.WithLabelValues(string(handoff.Reason)).Inc()
		s.signal()
	}
}

// waitForHalls returns nil once every reachable hall, and at least one, has accepted the broadcast.
func (s *session) waitForHalls(ctx context.Context) error {
	ticker := time.NewTicker(openPollInterval)
	defer ticker.Stop()
	for start := time.Now(); ; {
		if isDecided, err := s.decideAdmission(time.Since(start)); isDecided {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.wake:
		case <-ticker.C:
		}
	}
}

func (s *session) decideAdmission(elapsed time.Duration) (isDecided bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return true, s.failure
	}
	isAccepted, isAwaited := false, false
	for _, state := range s.halls {
		switch {
		case state.isFull && !s.isAdmitted:
			return true, errShardFull
		case state.conn == nil:
			isAwaited = isAwaited || time.Since(s.shard.createdAt) < connectGrace
		case isReachable(state.conn):
			isAccepted, isAwaited = isAccepted || state.isAccepted, isAwaited || !state.isAccepted
		}
	}
	if isAwaited && elapsed < openTimeout && !(isAccepted && s.isAdmitted && elapsed >= resumeOpenTimeout) {
		return false, nil
	}
	if !isAccepted && s.hasNoAlternative {
		return elapsed >= hallLessResumeDelay, nil
	} else if !isAccepted {
		return true, errNoHall
	}
	s.isAdmitted = true
	return true, nil
}

// getRetryHint returns the shortest hint of a full hall, so that no hall drops the broadcaster from its queue, and a hall's reason.
func (s *session) getRetryHint() (hint time.Duration, reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hint = maxOriginHint
	for _, state := range s.halls {
		if state.isFull {
			hint, reason = min(hint, state.retryAfter), state.reason
		}
	}
	return max(hint, minOriginHint), reason
}

// forwardedChunk is a chunk on its way to the halls. Links copy it when it is sent.
type forwardedChunk struct {
	prefix      wire.ChunkPrefix
	encoded     []byte
	endsSegment bool
}

// AppendFrame implements wire.Message.
func (c *forwardedChunk) AppendFrame(buffer []byte) []byte {
	return append(c.prefix.AppendPrefix(buffer, len(c.encoded)), c.encoded...)
}

// forwardLocked queues message on each hall's link, except where skip is set. It never blocks.
func (s *session) forwardLocked(message *forwardedChunk, skip [hallCount]bool) {
	for hall, state := range s.halls {
		if state.conn == nil || skip[hall] || getLag(state.conn) > maxForwardLag && isReachable(s.halls[1-hall].conn) {
			continue
		}
		// An origin can do nothing with a segment before its last chunk.
		if message.endsSegment {
			state.conn.SendLazily(message)
		} else {
			state.conn.SendDeferred(message)
		}
	}
}

// takeStatusLocked sends the queries that are due, and returns the next status for the broadcaster.
func (s *session) takeStatusLocked(now time.Time) (status wire.IngestStatus) {
	status.ReceivedCount = s.receivedCount
	status.Acked, status.Live = s.tracker.takeReports()
	if len(s.tracker.segments) == 0 {
		return status
	}
	var reachable [hallCount]bool
	mayResend := now.Sub(s.resendAt) >= minResendInterval
	for hall, state := range s.halls {
		if reachable[hall] = state.isAccepted && isReachable(state.conn); reachable[hall] {
			mayResend = mayResend && getLag(state.conn) < maxResendLag
			for _, span := range s.tracker.takeQueries(hall, now) {
				state.conn.SendLazily(wire.Query{ID: s.id, First: span.First, Count: span.Count})
			}
		}
	}
	status.Resend = s.tracker.takeResend(reachable, now, func() bool { return mayResend && s.shard.reserveResend(now, int(s.cost)/hallCount) })
	if len(status.Resend) > 0 {
		s.resendAt = now
		s.shard.gateway.metrics.resends.Inc()
	}
	return status
}
