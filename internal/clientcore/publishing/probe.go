package publishing

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A probe's rate grows by probeGrowth in each second without a backlog, so that it overshoots a narrow uplink by
	// little.
	probeGrowth = 1.3
	// It passes at the first status without a backlog after minProbeHold at its target, and fails after maxProbeHold.
	minProbeHold, maxProbeHold = 3 * time.Second, 5 * time.Second
	// It fails at once at a queueing delay of probeDelay plus probeRoundTripShare round trips.
	probeDelay          = 200 * time.Millisecond
	probeRoundTripShare = 1.5
	// It also fails after a backlog of any size that lasts maxProbeBacklogTime.
	maxProbeBacklogTime = 1500 * time.Millisecond
	// minProbeBitrate is the least rate from which a probe grows.
	minProbeBitrate = 100_000
)

type probeResult uint8

const (
	probeRunning probeResult = iota
	probePassed
	probeFailed
)

// uplinkProbe tests a higher bitrate by adding padding to the live chunks. Unlike media, padding can stop at any
// moment, and leaves nothing that has to be stored.
type uplinkProbe struct {
	connection     *Connection
	bitrate        float64 // of media and padding together
	targetBitrate  float64
	advancedAt     time.Duration
	backloggedTime time.Duration // of the present backlog
	reachedAt      time.Duration // when bitrate became targetBitrate, or 0
}

func newUplinkProbe(now time.Duration, connection *Connection, mediaBitrate, targetBitrate float64) *uplinkProbe {
	bitrate := max(mediaBitrate, minProbeBitrate)
	return &uplinkProbe{connection: connection, bitrate: bitrate, targetBitrate: targetBitrate, advancedAt: now}
}

// advance follows a chunk of chunkDuration. While the probe runs, it queues that chunk's padding.
func (p *uplinkProbe) advance(now, chunkDuration time.Duration, mediaBitrate float64) probeResult {
	c := p.connection
	maxDelay := probeDelay + time.Duration(probeRoundTripShare*float64(c.transit.roundTrip))
	hasReachedTarget := p.reachedAt > 0
	isBehind := c.transit.queueDelay > maxDelay || p.backloggedTime > maxProbeBacklogTime
	switch {
	case isBehind || now-c.progress.lastHeard > maxStatusGap:
		return probeFailed
	case hasReachedTarget && c.progress.lastHeard-p.reachedAt >= minProbeHold && !c.transit.isBacklogged():
		return probePassed
	case hasReachedTarget && now-p.reachedAt > maxProbeHold:
		return probeFailed
	}
	// A source that catches up writes faster than real time.
	seconds := min(chunkDuration, now-p.advancedAt).Seconds()
	if p.advancedAt = now; !c.transit.isBacklogged() {
		p.bitrate *= math.Pow(probeGrowth, seconds)
		p.backloggedTime = 0
	} else {
		p.backloggedTime += chunkDuration
	}
	p.bitrate = min(p.bitrate, p.targetBitrate)
	if p.bitrate == p.targetBitrate && !hasReachedTarget {
		p.reachedAt = now
	}
	maxPaddingBitrate := wire.IngestPaddingFactor * float64(c.Request.Broadcast.SumBitrates())
	c.paddingSize = int(min(max(p.bitrate-mediaBitrate, 0), maxPaddingBitrate) * seconds / 8)
	return probeRunning
}
