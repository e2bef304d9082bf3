package origin

import (
	"sync/atomic"
	"time"
)

const (
	// minPause is the time between two ticks from which the hall may have missed segments.
	minPause = 1500 * time.Millisecond
	// maxPeerExpiryTime is how long the directory may take to declare a lost peer silent, if it loses its leader too.
	maxPeerExpiryTime = 15 * time.Second
	// minSyncTime is how long repair may take to find what a hall that seems in sync has missed.
	minSyncTime = 4 * time.Second
)

// peerLag decides whether the peer may hold unacknowledged segments that this hall has missed. A hall
// that merely outlives its peer has missed none, so replay continues while one hall is down.
type peerLag struct {
	mayLackRecords atomic.Bool

	// These belong to the control loop.
	updatedAt, inSyncAt, outOfSyncAt time.Time
	wasPeerAlive                     bool
}

// peerObservation is the state of both halls at one tick.
type peerObservation struct {
	isPeerAlive, isInSync, isDiskFull bool
}

func (l *peerLag) addObservation(now time.Time, observed peerObservation) {
	wasPaused := l.wasPeerAlive && now.Sub(l.updatedAt) >= minPause
	l.updatedAt, l.wasPeerAlive = now, observed.isPeerAlive
	if observed.isInSync && !wasPaused && !observed.isDiskFull {
		l.inSyncAt = now
		if now.Sub(l.outOfSyncAt) >= minSyncTime {
			l.mayLackRecords.Store(false)
		}
		return
	}
	l.outOfSyncAt = now
	// Until it is first in sync, a hall vouches for nothing in any case.
	isCutOff := !l.inSyncAt.IsZero() && now.Sub(l.inSyncAt) > maxPeerExpiryTime
	if wasPaused || observed.isPeerAlive && (observed.isDiskFull || isCutOff) {
		l.mayLackRecords.Store(true)
	}
}
