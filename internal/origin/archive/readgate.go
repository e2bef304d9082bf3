package archive

import (
	"errors"
	"sync"
	"time"
)

const (
	// maxReadCount reads for replay are in flight at once.
	maxReadCount = 256
	// The storage counts as stalled once reads have waited for readStallTime without one of them ending.
	readStallTime = time.Second
)

var errReadRefused = errors.New("earlier reads of the archive have yet to succeed")

// readGate admits one read at a time while the storage fails or stalls. Each waiting read holds one of a relay's few
// slots, which the segments on the halls' disks need too. The zero value admits reads.
type readGate struct {
	mutex        sync.Mutex
	readCount    int
	waitingSince time.Time // the start of the first read in flight, or the end of a later one that succeeded
	hasFailed    bool      // the latest read that ended
}

// startRead returns errReadRefused, or nil if finishRead must follow.
func (g *readGate) startRead(now time.Time) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isStalled := g.hasFailed || now.Sub(g.waitingSince) >= readStallTime
	if g.readCount == 0 {
		g.waitingSince = now
	} else if isStalled || g.readCount >= maxReadCount {
		return errReadRefused
	}
	g.readCount++
	return nil
}

func (g *readGate) finishRead(now time.Time, hasFailed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.readCount--
	if g.hasFailed = hasFailed; !hasFailed {
		g.waitingSince = now
	}
}
