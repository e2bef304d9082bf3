package publishing

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
)

var errReconnect = errors.New("the broadcaster has closed its connection for a new burst allowance")

// HasLiveBacklog reports whether Reconnect would keep a segment from being sent live that no hall is known to have.
func (s *Show) HasLiveBacklog() bool { return s.current.buffer.hasLiveBacklog() }

// Reconnect must be called between two segments. The next one is the first that a new connection sends live, so no
// gateway charges it and an earlier one to the same wire.BitrateLimiter.
func (s *Show) Reconnect(now time.Duration) {
	s.current.buffer.skipCompleteThrough(race.Never)
	if connection := s.current.current; connection != nil {
		s.HandleFailure(now, connection, errReconnect)
	}
}
