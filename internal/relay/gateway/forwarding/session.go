package forwarding

import (
	"cmp"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// How long admission waits for a reachable hall's answer once the other has accepted.
	openTimeout       = 1500 * time.Millisecond
	resumeOpenTimeout = 50 * time.Millisecond
	openPollInterval  = 25 * time.Millisecond

	// unreachableAcceptDelay is how long a gateway that reaches no hall delays the acceptance of a resume,
	// so that any gateway that does reach one answers first.
	unreachableAcceptDelay = 700 * time.Millisecond
	// continuationTimeout is how long the next epoch of a running show waits for a hall. Its broadcaster tries other
	// gateways meanwhile, and a refusal would keep it off the air for a newcomer's hint after the halls return.
	continuationTimeout = 10 * time.Second

	// sessionRefreshInterval is the period at which a broadcaster's ticket and fallbacks are renewed.
	sessionRefreshInterval = 15 * time.Second
)

// hallState is a session's state on one hall's current link.
type hallState struct {
	conn            Link // nil while there is no link
	isResume        bool // of the latest Open
	isAccepted      bool
	acknowledgesEnd bool // see wire.OpenResult
	held            heldFilter
	hasPartDemand   bool
	refusal         *wire.OpenResult // with wire.OpenFull
}

func (h *hallState) isReachable() bool { return h.isAccepted && isReachable(h.conn) }

// Session is one broadcaster's connection, and its attachment to both halls.
type Session struct {
	shard        *Shard
	addedShard   int      // see auth.Grant
	fencedShards []*Shard // set at admission
	id           uint64
	stream       string
	grant        string
	originGrant  string // grant, or its renewal
	broadcast    segment.Broadcast
	ladder       wire.LadderTerms
	cost         float64
	reservation  *reservation
	arrivedAt    time.Time // of the first request, by the queue ticket
	isResume     bool
	isBackfill   bool // see wire.IngestRequest
	// hasNoAlternative: a resume that follows no handoff, which is never refused because a hall is unreachable.
	hasNoAlternative bool
	wake             func()
	handoffs         handoffSchedule // owned by Shard.Tick
	refreshAt        time.Time       // owned by Poll
	handoffCount     int             // owned by Poll

	mutex           sync.Mutex
	isAdmitted      bool      // by the origins, on this connection or an earlier one
	receiver        *receiver // nil until the connection is upgraded
	halls           [hallCount]hallState
	tracker         ackTracker
	chunks          chunkLog
	failure         *wire.Refusal // ends the session
	closeReason     CloseReason   // "" while the session runs
	end             *pendingEnd   // nil until Close has followed an end record
	handoff         *wire.Handoff // not yet sent
	handoffAt       time.Time
	handoffReason   wire.HandoffReason // of the latest
	hasUpgradeOffer bool               // not yet sent
	cues            cueOutbox
	warning         string // see wire.IngestSession

	timeline        timeline.Writer
	isTimelineKnown bool          // a hall has stated it
	hallNumbers     media.Numbers // the highest of wire.OpenResult

	audience        int           // as a hall last reported it
	liveIndex       uint32        // of the latest segment that was forwarded punctually
	backlogLateness time.Duration // from which a chunk is not forwarded live; zero for no limit

	receivedCount uint64
	heardAt       time.Time
	polledAt      time.Time
	resendAt      time.Time // of the latest request, plus the delay for an oversized answer
}

// getAccountName returns the name under which s counts towards limits. Backfills take nothing from the epoch that is on air.
func (s *Session) getAccountName() string {
	if s.isBackfill {
		return s.stream + "/backfill"
	}
	return s.stream
}

// getReservedCost is cost, or for a backfill the share of it that it adds to the budget of resends after a shared fault.
func (s *Session) getReservedCost() float64 {
	if s.isBackfill {
		return sharedFaultShare * s.cost
	}
	return s.cost
}

// setLink voids everything that hall has said, and opens the broadcast on conn unless it is nil.
func (s *Session) setLink(hall int, conn Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tracker.resetHall(hall)
	s.openLocked(hall, conn)
}

func (s *Session) openLocked(hall int, conn Link) {
	s.halls[hall] = hallState{conn: conn, isResume: s.isAdmitted}
	if conn != nil {
		conn.Send(wire.Open{ID: s.id, Grant: s.originGrant, Broadcast: s.broadcast, Resume: s.isAdmitted, ArrivedAt: s.arrivedAt, Ladder: s.ladder, IsBackfill: s.isBackfill})
		s.repeatTimelineLocked(conn)
	}
}

func (s *Session) handleOpenResultLocked(_ time.Time, hall int, result wire.OpenResult) {
	state := &s.halls[hall]
	state.isAccepted, state.acknowledgesEnd = result.Outcome == wire.OpenAccepted, result.AcknowledgesEnd
	s.hallNumbers.Sequence = max(s.hallNumbers.Sequence, result.FirstNumber)
	s.hallNumbers.Discontinuity = max(s.hallNumbers.Discontinuity, result.FirstDiscontinuity)
	s.cues.endedEpoch = max(s.cues.endedEpoch, result.EndedEpoch)
	switch result.Outcome {
	case wire.OpenAccepted:
		if result.Message != "" {
			s.warning = result.Message
		}
	case wire.OpenFull:
		state.refusal = &result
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
	s.wake()
}

// logWarning makes a hall's warning an event of the stream.
func (s *Session) logWarning() {
	s.mutex.Lock()
	warning := s.warning
	s.mutex.Unlock()
	if warning != "" {
		s.shard.gateway.options.Logger.Warn("bitrates exceed the capacity", "stream", s.stream, "epoch", s.broadcast.Epoch, "reason", warning)
	}
}

func (s *Session) handleStoredLocked(_ time.Time, hall int, stored wire.Stored) {
	isAcked, err := false, s.chunks.checkDigest(segment.NewSequence(s.broadcast.Epoch, stored.Index), len(s.broadcast.Renditions), stored.Digest)
	if err == nil {
		isAcked, err = s.tracker.recordStored(hall, stored)
	}
	if err != nil {
		s.failLocked(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
	} else if isAcked {
		s.chunks.removeSegment(stored.Index)
		s.shard.gateway.metrics.acks.Inc()
		s.wake()
	}
}

func (s *Session) handlePartDemandLocked(_ time.Time, hall int, demand wire.PartDemand) {
	s.halls[hall].hasPartDemand, s.audience = demand.IsActive, demand.Audience
}

func (s *Session) handleUpgradeOfferLocked(time.Time, int, wire.UpgradeOffer) {
	s.hasUpgradeOffer = true
	s.wake()
}

func (s *Session) hasPartDemandLocked() bool {
	return s.halls[0].hasPartDemand || s.halls[1].hasPartDemand
}

func (s *Session) handleMissingLocked(now time.Time, hall int, missing wire.Missing) {
	s.tracker.recordMissing(hall, missing, now)
}

// fail ends the session with an error record. The first failure stands.
func (s *Session) fail(failure *wire.Refusal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failLocked(failure)
}

func (s *Session) failLocked(failure *wire.Refusal) {
	if s.failure == nil {
		s.failure = failure
		s.wake()
	}
}

func (s *Session) requestHandoff(now time.Time, handoff wire.Handoff) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.receiver != nil && s.failure == nil {
		s.handoff, s.handoffAt, s.handoffReason = &handoff, now, handoff.Reason
		s.shard.gateway.metrics.handoffs.WithLabelValues(string(handoff.Reason)).Inc()
		s.wake()
	}
}

// admissionVerdict is the halls' answer to an attachment. The zero value means that it is still awaited.
type admissionVerdict struct {
	isAdmitted bool
	failure    *wire.Refusal
	err        *admissionError
	retryAfter time.Duration // above 0 if err is a full hall's
}

// decideAdmission admits the session once every reachable hall, and at least one, has accepted the broadcast.
func (s *Session) decideAdmission(now time.Time, elapsed time.Duration) admissionVerdict {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return admissionVerdict{failure: s.failure}
	}
	isAccepted, isAwaited := false, false
	var refusal *wire.OpenResult // the one with the shortest hint, so that no hall drops the broadcaster from its queue
	for _, state := range s.halls {
		switch {
		case state.refusal != nil && !s.isAdmitted:
			if refusal == nil || state.refusal.RetryAfter < refusal.RetryAfter {
				refusal = state.refusal
			}
		case state.conn == nil:
			isAwaited = isAwaited || now.Sub(s.shard.createdAt) < connectTimeout
		case isReachable(state.conn):
			isAccepted, isAwaited = isAccepted || state.isAccepted, isAwaited || !state.isAccepted
		}
	}
	switch {
	case refusal != nil:
		return admissionVerdict{
			err: &admissionError{"origin_" + refusal.Limit.String(), refusal.Message}, retryAfter: min(max(refusal.RetryAfter, minOriginHint), maxOriginHint),
		}
	case isAwaited && elapsed < openTimeout && !(isAccepted && s.isAdmitted && elapsed >= resumeOpenTimeout):
		return admissionVerdict{}
	case !isAccepted && !s.isAdmitted && !s.isBackfill && s.ladder.Continues != 0 && elapsed < continuationTimeout:
		return admissionVerdict{}
	case !isAccepted && !s.hasNoAlternative:
		return admissionVerdict{err: errNoHall}
	case !isAccepted && elapsed < unreachableAcceptDelay:
		return admissionVerdict{}
	}
	s.isAdmitted, s.heardAt, s.receiver = true, now, newReceiver(s, now)
	return admissionVerdict{isAdmitted: true}
}

// Output is the result of Session.Poll.
type Output struct {
	Records []byte // to write to the broadcaster
	// Deadline is the time of the next Poll, unless wake is called earlier. If it is zero, Records are the last.
	Deadline time.Time
	// HasError: the last record is an error, which the broadcaster needs time to read before the connection is closed.
	HasError bool
}

// Poll appends to buffer the records that are due, with a status until the end record. Calls must not overlap.
func (s *Session) Poll(now time.Time, buffer []byte) Output {
	if output, hasEnded := s.pollEnd(now, buffer); hasEnded {
		return output
	}
	g := s.shard.gateway
	hasStaleTicket := s.refreshAt.Add(-sessionRefreshInterval).Before(g.options.Keys.TicketClock.GetAdjustmentTime())
	if hasStaleTicket || !now.Before(s.refreshAt) {
		buffer, s.refreshAt = g.makeSessionRecord(s, now).AppendFrame(buffer), now.Add(sessionRefreshInterval)
	}
	s.mutex.Lock()
	s.discountPauseLocked(now)
	buffer = s.takeStatusLocked(now).AppendFrame(buffer)
	buffer = s.cues.takeRecords(buffer)
	if s.hasUpgradeOffer {
		buffer, s.hasUpgradeOffer = wire.AppendFrameHeader(buffer, wire.TypeIngestUpgrade, 0), false
	}
	handoff, failure, isTimedOut := s.handoff, s.failure, now.Sub(s.heardAt) > wire.IngestIdleTimeout
	s.handoff = nil
	if isTimedOut && failure == nil {
		s.closeReason = cmp.Or(s.closeReason, closeIdleTimeout)
	}
	silence, stallDuration := s.receiver.meter.takeStallChange(now)
	s.mutex.Unlock()
	s.logStall(silence, stallDuration)

	if handoff != nil {
		// A broadcaster that has not followed a handoff may be behind a firewall that blocks the resume port.
		if s.handoffCount++; s.handoffCount%2 == 0 && g.options.GetEntryURL != nil {
			handoff.URL = g.options.GetEntryURL(handoff.URL)
		}
		buffer = wire.AppendJSONFrame(buffer, wire.TypeIngestHandoff, handoff)
	}
	if isTimedOut && g.options.HandleTimeout != nil {
		g.options.HandleTimeout(s.stream)
	}
	switch {
	case failure != nil:
		g.options.Logger.Info("broadcast stopped", "stream", s.stream, "epoch", s.broadcast.Epoch, "code", failure.Code, "reason", failure.Message)
		g.metrics.refusals.WithLabelValues(failure.Code, failure.Code).Inc()
		return Output{Records: wire.AppendJSONFrame(buffer, wire.TypeIngestError, failure), HasError: true}
	case isTimedOut:
		return Output{Records: buffer}
	}
	// The driver may round the deadline up to its grid.
	return Output{Records: buffer, Deadline: now.Add(wire.IngestStatusInterval - budget.WakeInterval)}
}

// Close detaches the session from the halls and releases its capacity. It must be called exactly once.
// After an end record, Poll may go on, and then ends once the halls have stored that end.
func (s *Session) Close(reason CloseReason) {
	s.mutex.Lock()
	if s.failure != nil {
		reason = CloseReason(s.failure.Code)
	}
	reason = cmp.Or(s.closeReason, reason)
	s.mutex.Unlock()
	s.recordClosing(reason)
	s.shard.gateway.metrics.closes.WithLabelValues(string(reason)).Inc()
	if reason == closeFinished {
		s.shard.awaitEndResults(s)
	}
	s.shard.gateway.finishSession(s, reason == closeFinished)
}

// takeStatusLocked sends the queries that are due, and returns the next status for the broadcaster.
func (s *Session) takeStatusLocked(now time.Time) wire.IngestStatus {
	for hall, state := range s.halls {
		if len(s.tracker.segments) > 0 && state.isReachable() {
			for _, span := range s.tracker.takeQueries(hall, now) {
				state.conn.SendLazily(wire.Query{ID: s.id, First: span.First, Count: span.Count})
			}
		}
	}
	status := s.tracker.takeReports()
	status.ReceivedCount, status.IsPrompt, status.Audience = s.receivedCount, s.hasPartDemandLocked(), uint64(s.audience)
	return status
}
