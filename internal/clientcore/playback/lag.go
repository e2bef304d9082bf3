package playback

import (
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// maxLag is the lag at the end of a record at which a viewer moves.
	maxLag = time.Second
	// A move within a record discards its bytes. So it needs minTransferTime of evidence, and a projected lag
	// of maxProjectedLag, at which the record would miss timing.DeliveryDeadline.
	minTransferTime = time.Second
	maxProjectedLag = 2 * time.Second

	// The interval between moves doubles twice per move, from minMoveInterval to maxMoveInterval.
	minMoveInterval = 4 * time.Second
	maxMoveInterval = 4 * time.Minute
	// ownLinkInterval is the least interval after a move that was accepted. Lag at two relays points to the viewer's own link.
	ownLinkInterval = 30 * time.Second

	// From longRoundTrip on, the viewer's own link is the likelier cause of lag. It then accumulates only once the
	// session's records have arrived minSurplus faster than they play.
	longRoundTrip = 45 * time.Millisecond
	minSurplus    = time.Second
	// Gaps lower the surplus to no less than -maxGapDeficit, so a path that has recovered shows that within seconds.
	maxGapDeficit = 5 * time.Second
)

// lagMonitor detects a connection that carries media more slowly than it plays, although bytes keep arriving. It
// counts only time within records, so it needs no wall clock, and a broadcaster that is late moves nobody.
type lagMonitor struct {
	// lag is by how much the transfer of recent records has exceeded their duration.
	lag time.Duration
	// transferTime is that of the record being read, so far.
	transferTime time.Duration
	// surplus is by how much the duration of the session's records has exceeded their transfer. It stops at minSurplus.
	surplus time.Duration

	nextMoveAt time.Duration
	// moveCount counts moves since the last time without one for maxMoveInterval after nextMoveAt.
	moveCount int
	isMoving  bool
}

// addTransferTime counts the interval between two reads within a record. If it exceeds the silence timeout, which
// did not fire, the driver was not reading.
func (l *lagMonitor) addTransferTime(interval time.Duration) {
	if interval <= timing.RecordSilenceTimeout {
		l.transferTime += interval
	}
}

// recordPiece notes that receivedSize of size bytes of a record that lasts duration have arrived, and reports
// whether the viewer is falling behind.
func (l *lagMonitor) recordPiece(duration, roundTrip time.Duration, receivedSize, size int) (isLate bool) {
	if receivedSize == size {
		if l.surplus < minSurplus {
			l.surplus += duration - l.transferTime
		}
		if roundTrip < longRoundTrip || l.surplus >= minSurplus {
			l.lag = max(l.lag+l.transferTime-duration, 0)
		}
		l.transferTime = 0
		return l.lag > maxLag
	}
	projected := float64(l.transferTime) * float64(size) / float64(max(receivedSize, 1))
	return l.transferTime >= minTransferTime && projected > float64(maxProjectedLag+duration-l.lag)
}

// recordGap counts a skip for the viewer's backlog against a session that has not yet kept up. The transfer times alone
// leave out the wait for each record's first byte, which on a full path is a large share of a part's duration.
func (l *lagMonitor) recordGap(gap segment.Gap) {
	if gap.Reason == segment.GapSlowConsumer && l.surplus < minSurplus && l.surplus > -maxGapDeficit {
		l.surplus = max(l.surplus-timing.NominalSegmentDuration, -maxGapDeficit)
	}
}

// isPathFull reports whether a long path has so far carried the session more slowly than it plays.
func (l *lagMonitor) isPathFull(roundTrip time.Duration) bool {
	return roundTrip >= longRoundTrip && l.surplus < 0
}

func (l *lagMonitor) isMoveDue(now time.Duration) bool { return now >= l.nextMoveAt }

// recordMove returns the number of recent moves before this one.
func (l *lagMonitor) recordMove(now time.Duration, random *rand.PCG) (earlierCount int) {
	if now-l.nextMoveAt > maxMoveInterval {
		l.moveCount = 0
	}
	earlierCount = l.moveCount
	l.nextMoveAt = now + race.DrawBackoff(random, minMoveInterval, maxMoveInterval, 2*earlierCount)
	l.moveCount, l.isMoving = earlierCount+1, true
	return earlierCount
}

// recordAccept starts the measurement of a new connection.
func (l *lagMonitor) recordAccept(now time.Duration) {
	if l.isMoving {
		l.nextMoveAt = max(l.nextMoveAt, now+ownLinkInterval)
	}
	l.lag, l.transferTime, l.isMoving = 0, 0, false
}
