package delivery

import (
	"math"
	"time"
)

// BBR estimates the path's rate from what it has delivered. Live media leaves the path idle most of the time, so the
// estimate settles near the media's bitrate, and a few losses can make it a tenth of that. It then rises by only a
// quarter in eight round trips. So BBR is started again; see journal/phone-paths.md.
const (
	// It is restarted, at most once in restartInterval, if it paces below minPacedShare of what the media needs.
	restartInterval = time.Second
	minPacedShare   = 0.75
	// A connection that keeps up is restarted after refreshInterval. That also prevents the pause in which BBR measures
	// the round trip every 10 s, which a connection without a queue does not need.
	refreshInterval = 4 * time.Second
)

// pacedSocket is a Socket that knows its pacing rate.
type pacedSocket interface{ IsPacedBelow(rate float64) bool }

// tuneForMedia must precede the update of the probe by media.
func (c *Connection) tuneForMedia(media Media) {
	if c.isTuned && c.needsRestart(media) {
		c.isTuned, c.probe.restartedAt = false, c.worker.now
	}
	c.tuneSocket()
}

// tuneSocket leaves a connection whose round trip is not measured yet to a later call.
func (c *Connection) tuneSocket() {
	if c.isTuned || c.isClosed() {
		return
	}
	if _, isMeasured := c.socket.(measuredSocket); !isMeasured || c.measurePath().MinRoundTrip > 0 {
		c.isTuned, c.probe.tunedAt = true, c.worker.now
		c.socket.TuneForLongPath()
	}
}

// needsRestart reports whether BBR should forget its estimate before media.
func (c *Connection) needsRestart(media Media) bool {
	p := &c.probe
	if p.hasParts && !media.IsPart { // a player of parts requests a segment when it has fallen behind
		return true
	}
	socket, isPaced := c.socket.(pacedSocket)
	now := c.worker.now
	if !isPaced || c.isClosed() || media.Size == 0 || now.Sub(p.restartedAt) <= restartInterval {
		return false
	}
	slack := slackByClass[ClassSegment]
	if media.IsPart {
		slack = slackByClass[ClassPart]
	}
	minRate := minPacedShare * float64(media.Size) / slack.Seconds()
	// An HLS player that BBR holds back has a backlog at each probe, and none at its next request.
	if now.Sub(p.tunedAt) > refreshInterval && (p.backlog == 0 || c.socket.GetBacklog() <= backlogFloor) {
		minRate = math.Inf(1)
	} else if p.backlog > 0 {
		// The path may be full. Its client then gets no more than a new connection would give it.
		minRate = min(minRate, c.measurePath().GetInitialRate())
	}
	return socket.IsPacedBelow(minRate)
}
