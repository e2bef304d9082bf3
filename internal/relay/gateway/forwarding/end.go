package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	endPollInterval = 50 * time.Millisecond
	// secondEndTimeout is how long an end that one hall has stored waits for the other.
	secondEndTimeout = 500 * time.Millisecond
	// endResultTimeout without a result stalls the connection, so that the broadcaster resumes and repeats its end.
	endResultTimeout = 3 * time.Second
	// endTimeout closes the connection. That would pass for an acknowledgement, so it follows the longest stall timeout.
	endTimeout = endResultTimeout + wire.IngestIdleTimeout
	// endRoundTrip allows for the path's own delay, which a link's staleness omits.
	endRoundTrip = 100 * time.Millisecond
)

// hallEnd is the progress of an end at one hall.
type hallEnd struct {
	conn     Link // nil if the hall was not sent the end, or has not stored it
	isStored bool
	// sendsNoResult: the hall runs release 0001eadc, so its heartbeats must show that it has read the end.
	sendsNoResult bool
}

// pendingEnd is an end record that has been passed on to the halls. Closing the broadcaster's connection
// acknowledges it.
type pendingEnd struct {
	halls  [hallCount]hallEnd
	sentAt time.Time // zero until the first poll or tick
}

// getAge returns the time since the first call.
func (e *pendingEnd) getAge(now time.Time) time.Duration {
	if e.sentAt.IsZero() {
		e.sentAt = now
	}
	return now.Sub(e.sentAt)
}

// getProgress reports whether a hall has the end, and whether a reachable one has yet to answer.
func (e *pendingEnd) getProgress(age time.Duration) (isStored, isAwaited bool) {
	for _, hall := range e.halls {
		if hall.conn == nil {
			continue
		}
		hasRead := hall.conn.GetStaleness()+hall.conn.GetPeerStaleness()+endRoundTrip < age
		if hall.isStored || hall.sendsNoResult && hasRead {
			isStored = true
		} else if isReachable(hall.conn) {
			isAwaited = true
		}
	}
	return isStored, isAwaited
}

// awaitEndResults must precede the Close of a session that has had an end record.
func (s *Shard) awaitEndResults(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ending[session.id] = session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.end = &pendingEnd{}
	for hall, state := range session.halls {
		session.end.halls[hall] = hallEnd{conn: state.conn, sendsNoResult: state.isAccepted && !state.acknowledgesEnd}
	}
	session.wake()
}

func (s *Shard) handleEndResult(hall int, frame wire.Frame) error {
	result, err := wire.ParseEndResult(frame)
	s.mutex.RLock()
	session := s.ending[result.ID]
	s.mutex.RUnlock()
	if err != nil || session == nil {
		return err
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if result.IsStored {
		session.end.halls[hall].isStored = true
	} else {
		session.end.halls[hall].conn = nil
	}
	session.wake()
	return nil
}

// expireEnds forgets the sessions whose end no longer waits for a result.
func (s *Shard) expireEnds(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, session := range s.ending {
		session.mutex.Lock()
		if session.end.getAge(now) > endTimeout {
			delete(s.ending, id)
		}
		session.mutex.Unlock()
	}
}

// pollEnd replaces Poll after an end record. Unless a hall may still store that, it sends nothing, so the broadcaster
// resumes and repeats its end.
func (s *Session) pollEnd(now time.Time, buffer []byte) (output Output, hasEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.end == nil {
		return Output{}, false
	}
	age := s.end.getAge(now)
	isStored, isAwaited := s.end.getProgress(age)
	isAcknowledged := isStored && (!isAwaited || age >= secondEndTimeout)
	if isAcknowledged || age > endTimeout {
		return Output{Records: buffer}, true
	}
	if isAwaited && age < endResultTimeout {
		buffer = (&wire.IngestStatus{ReceivedCount: s.receivedCount}).AppendFrame(buffer)
	}
	return Output{Records: buffer, Deadline: now.Add(endPollInterval)}, true
}

// makeClose returns the request that detaches s, with the segments that await their acknowledgement.
func (s *Session) makeClose(isEnded bool) wire.Close {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := wire.Close{ID: s.id, Ended: isEnded}
	for _, pending := range s.tracker.segments {
		request.LastUnacked = segment.NewSequence(s.broadcast.Epoch, pending.index)
		if isEnded {
			request.Unacked.Add(pending.index)
		}
	}
	return request
}
