package forwarding

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	endPollInterval = 50 * time.Millisecond
	// endRoundTrip allows for the path's own delay, which a link's staleness omits.
	endRoundTrip = 100 * time.Millisecond
)

// pendingEnd is an end record that has been passed on to the halls. Closing the broadcaster's connection says that it
// is delivered, so that waits until a hall's heartbeats show that it has read the link up to then.
type pendingEnd struct {
	links  [hallCount]Link // that took it
	sentAt time.Time       // zero until the first poll
}

func (e *pendingEnd) isConfirmed(now time.Time) bool {
	return slices.ContainsFunc(e.links[:], func(conn Link) bool {
		return conn != nil && conn.GetStaleness()+conn.GetPeerStaleness()+endRoundTrip < now.Sub(e.sentAt)
	})
}

// listLinks returns the links on which a hall has been asked to open s.
func (s *Session) listLinks() (links [hallCount]Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for hall, state := range s.halls {
		links[hall] = state.conn
	}
	return links
}

// awaitEndConfirmation makes Poll wait for the halls to read an end that has been sent on links.
func (s *Session) awaitEndConfirmation(links [hallCount]Link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.end = &pendingEnd{links: links}
	s.wake()
}

// pollEnd replaces Poll after an end record. Without a reachable hall it sends nothing, so the broadcaster resumes and
// repeats its end.
func (s *Session) pollEnd(now time.Time, buffer []byte) (output Output, hasEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.end == nil {
		return Output{}, false
	} else if s.end.sentAt.IsZero() {
		s.end.sentAt = now
	}
	if s.end.isConfirmed(now) || now.Sub(s.end.sentAt) > wire.IngestIdleTimeout {
		return Output{Records: buffer}, true
	}
	if slices.ContainsFunc(s.end.links[:], isReachable) {
		buffer = (&wire.IngestStatus{ReceivedCount: s.receivedCount}).AppendFrame(buffer)
	}
	return Output{Records: buffer, Deadline: now.Add(endPollInterval)}, true
}
