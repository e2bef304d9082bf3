package publishing

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// A show sends what its uplink carries. A backlog that does not drain measures the uplink, and drops the renditions
// that do not fit. A probe adds them again, one at a time. journal/seller-uplinks.md has the measurements.
const (
	// The uplink is too slow at a queueing delay of slowDelay plus slowRoundTripCount round trips, which two
	// retransmissions do not reach, if it delivers less than the media's bitrate.
	slowDelay          = 400 * time.Millisecond
	slowRoundTripCount = 2
	// Half of that delay is enough while the uplink steadily delivers less than steadyRateFactor times the bitrate.
	steadyRateFactor = 0.75
	// A source below loweredRateFactor times its declared bitrate may have lowered its encoder for the uplink.
	loweredRateFactor = 0.9
	// A ladder fits an uplink that carries headroomFactor times its bitrate.
	headroomFactor = 1.25

	// The interval between probes doubles after a probe that fails, and twice after a drop within stableTime of a
	// probe that passed, which may have cost a segment.
	minProbeInterval      = 2 * time.Second
	maxProbeDoublingCount = 5
	stableTime            = time.Minute
	// dropRetryInterval separates two changes of the estimate, and two requests for a lower ladder.
	dropRetryInterval = time.Second

	// From longRoundTrip on, a show with renditions to drop does that instead of moving: a new connection costs three
	// round trips and a slow start. From veryLongRoundTrip on it starts with the lowest rendition, since slow start
	// alone would make its first segments late.
	longRoundTrip, veryLongRoundTrip = 50 * time.Millisecond, 150 * time.Millisecond
	// slowUplinkTime is how long the uplink counts as slow after a move has not helped, or after a backlog since then.
	slowUplinkTime = 30 * time.Second

	// bitrateAveragingTime of media covers the usual keyframe intervals.
	bitrateAveragingTime = 4 * time.Second
	// The estimate is at least minUplinkBitrate, and ignores a change of less than minEstimateChange.
	minUplinkBitrate  = 50_000
	minEstimateChange = 0.15
)

// uplinkState is what the epochs of a show know of their path.
type uplinkState struct {
	// isSlow: late confirmations are the uplink's, so another gateway would not help.
	isSlow    bool
	slowUntil time.Duration // see slowUplinkTime
	// Until movedUntil, a backlog shows that the latest move from a slow gateway has not helped.
	movedUntil time.Duration

	// bitrate is the estimate, in bit/s, or 0 while the uplink has carried all that was offered.
	bitrate float64
	// maxRenditionCount is how many of the lowest renditions fit, or 0 for all.
	maxRenditionCount int
	offered           bitrateMeter

	probe *uplinkProbe
	// failureCounts has the recent failures to send more than each number of renditions.
	failureCounts [segment.MaxRenditions + 1]int
	nextProbeAt   time.Duration
	raisedAt      time.Duration // when a probe last passed, or 0
	raisedCount   int           // of the renditions that were sent during that probe
	nextDropAt    time.Duration
}

// recordSlowMove notes that a slow connection has been replaced. isRepeated says that its predecessor had stalled too.
func (u *uplinkState) recordSlowMove(now time.Duration, isRepeated bool) {
	if u.movedUntil = now + slowUplinkTime; isRepeated {
		u.slowUntil = now + slowUplinkTime
	}
}

// bitrateMeter averages the bitrate of each rendition that the source writes, sent or not.
type bitrateMeter struct {
	sizes   []float64
	seconds float64
}

func (m *bitrateMeter) addChunk(chunk *segment.Chunk) {
	if len(m.sizes) != len(chunk.Parts) {
		*m = bitrateMeter{sizes: make([]float64, len(chunk.Parts))}
	}
	decay := math.Exp(-chunk.Duration.Seconds() / bitrateAveragingTime.Seconds())
	m.seconds = decay*m.seconds + chunk.Duration.Seconds()
	for index, part := range chunk.Parts {
		m.sizes[index] = decay*m.sizes[index] + float64(len(part))
	}
}

// sumBitrates returns the bit/s of the lowest count renditions.
func (m *bitrateMeter) sumBitrates(count int) (bitrate float64) {
	for _, size := range m.sizes[:min(count, len(m.sizes))] {
		bitrate += 8 * size / m.seconds
	}
	return bitrate
}

// GetUplinkBitrate returns the bit/s that the uplink is known to carry, or 0 if it has never been too slow.
func (s *Show) GetUplinkBitrate() uint64 { return uint64(s.uplink.bitrate) }

// limitToUplink returns the renditions of ladder that the uplink carries.
func (s *Show) limitToUplink(ladder []segment.Rendition) []segment.Rendition {
	if count := s.uplink.maxRenditionCount; count > 0 && count < len(ladder) {
		return ladder[:count]
	}
	return ladder
}

func (s *Show) mayDropRenditions() bool {
	request := &s.config.Request
	return request.Ladder.AcceptLower && !s.config.IgnoresUplink && len(request.Broadcast.Renditions) > 1
}

// chooseFirstLadder precedes the response that brings the show's first grant.
func (s *Show) chooseFirstLadder(now time.Duration, attempt *Connection) {
	var latency race.LatencyEstimator
	latency.RecordResponse(now, &attempt.Attempt)
	first := s.current
	if !s.mayDropRenditions() || latency.GetRoundTrip() < veryLongRoundTrip || len(first.buffer.segments) > 0 {
		return
	}
	s.uplink.maxRenditionCount = 1
	request, whole := &first.config.Request, &s.config.Request.Broadcast
	request.Broadcast.Renditions = s.limitToUplink(whole.Renditions)
	request.Broadcast.Omitted = whole.Renditions[len(request.Broadcast.Renditions):]
	request.Ladder.AcceptLower, request.Ladder.FullBitrate = false, whole.SumBitrates()
}

// reviewUplink precedes the Write of chunk, which has a part for every rendition.
func (s *Show) reviewUplink(now time.Duration, chunk *segment.Chunk) {
	uplink, c := &s.uplink, s.current.current
	uplink.offered.addChunk(chunk)
	isSending := s.phase == phaseOnAir && s.previous == nil && c != nil && !c.isClosed
	if uplink.probe != nil && (!isSending || uplink.probe.connection != c) {
		uplink.probe = nil
	}
	if !isSending {
		return
	}
	mediaBitrate := uplink.offered.sumBitrates(len(s.GetRenditions()))
	hasMoved := now < uplink.movedUntil
	isStillSlow := hasMoved && c.transit.isSlowerThan(mediaBitrate, minQueueDelay)
	if isStillSlow || now < uplink.slowUntil && c.transit.isBacklogged() {
		uplink.slowUntil = now + slowUplinkTime
	}
	prefersDrop := s.mayDropRenditions() && (c.transit.roundTrip >= longRoundTrip || hasMoved)
	uplink.isSlow = prefersDrop || uplink.maxRenditionCount > 0 || now < uplink.slowUntil
	if s.config.IgnoresUplink {
		return
	}
	if s.isDropRequested() && !c.transit.isBacklogged() { // it was a stall, and the uplink has caught up
		s.CancelLadder()
	}
	if isExceeded := len(s.limitToUplink(s.GetRenditions())) < len(s.GetRenditions()); isExceeded && s.next == nil {
		s.setMaxRenditionCount(len(s.GetRenditions())) // the drop was cancelled or refused
	}
	if uplink.probe == nil && isTooSlow(&c.transit, mediaBitrate) && now >= uplink.nextDropAt {
		s.lowerEstimate(now, c)
	} else {
		s.advanceProbe(now, c, chunk.Duration, mediaBitrate)
	}
}

func isTooSlow(transit *transitMeter, mediaBitrate float64) bool {
	maxDelay := slowDelay + slowRoundTripCount*transit.roundTrip
	isSteadilyShort := transit.isSteady() && transit.isSlowerThan(steadyRateFactor*mediaBitrate, maxDelay/2)
	return isSteadilyShort || transit.isSlowerThan(mediaBitrate, maxDelay)
}

// paceBackfills keeps the segments of earlier epochs from delaying the live ones.
func (s *Show) paceBackfills() {
	c := s.current.current
	isHeld := s.phase == phaseOnAir && s.uplink.isSlow && c != nil && c.transit.isBacklogged()
	for _, backfill := range s.backfills {
		wasHeld := backfill.isHeld
		if backfill.isHeld = isHeld; wasHeld && !isHeld {
			backfill.requestOutput()
		}
	}
}

// lowerEstimate takes the rate that c delivers, and drops the renditions that do not fit it.
func (s *Show) lowerEstimate(now time.Duration, c *Connection) {
	uplink := &s.uplink
	delivered, _ := c.transit.getBitrate()
	if delivered = max(delivered, minUplinkBitrate); math.Abs(delivered-uplink.bitrate) > minEstimateChange*delivered {
		uplink.bitrate = delivered
	}
	if uplink.raisedAt > 0 && now-uplink.raisedAt < stableTime {
		uplink.failureCounts[uplink.raisedCount] += 2
	} else if uplink.raisedAt > 0 {
		clear(uplink.failureCounts[:])
	}
	uplink.raisedAt, uplink.nextDropAt = 0, now+dropRetryInterval

	sentCount := len(s.GetRenditions())
	uplink.scheduleProbe(now, sentCount)
	if !s.mayDropRenditions() || s.isDropRequested() {
		return
	}
	count := max(sentCount-1, 1)
	for count > 1 && headroomFactor*uplink.offered.sumBitrates(count) > delivered {
		count--
	}
	s.setMaxRenditionCount(count)
	uplink.scheduleProbe(now, count)
	if s.isAutomatic {
		s.CancelLadder()
	}
	if s.next == nil && count < sentCount {
		s.requestAutomaticLadder(LadderRequest{IsWithdrawal: true})
	}
}

// scheduleProbe sets the time of the next probe, beside sentCount renditions.
func (u *uplinkState) scheduleProbe(now time.Duration, sentCount int) {
	u.nextProbeAt = now + minProbeInterval<<min(u.failureCounts[sentCount], maxProbeDoublingCount)
}

// getProbeTarget returns the bitrate to test next, or 0.
func (s *Show) getProbeTarget(mediaBitrate float64) float64 {
	uplink, sentCount := &s.uplink, len(s.GetRenditions())
	maxTarget := float64(s.current.config.Request.Broadcast.SumBitrates())
	if mediaBitrate < loweredRateFactor*maxTarget {
		maxTarget *= headroomFactor
	}
	switch {
	case s.next != nil:
		return 0
	case s.isLow() && sentCount == uplink.maxRenditionCount:
		return headroomFactor * uplink.offered.sumBitrates(sentCount+1)
	case uplink.bitrate > 0 && uplink.bitrate < maxTarget:
		return min(headroomFactor*max(uplink.bitrate, mediaBitrate), maxTarget)
	}
	return 0
}

// advanceProbe starts a probe when one is due, and acts on its result.
func (s *Show) advanceProbe(now time.Duration, c *Connection, chunkDuration time.Duration, mediaBitrate float64) {
	uplink := &s.uplink
	if uplink.probe == nil {
		isDue := now >= uplink.nextProbeAt && !c.transit.isBacklogged() && c.transit.confirmedCount > 0
		if target := s.getProbeTarget(mediaBitrate); isDue && target > 0 {
			uplink.probe = newUplinkProbe(now, c, mediaBitrate, target)
		}
		return
	}
	sentCount := len(s.GetRenditions())
	switch probe := uplink.probe; probe.advance(now, chunkDuration, mediaBitrate) {
	case probeFailed:
		uplink.failureCounts[sentCount]++
		uplink.scheduleProbe(now, sentCount)
		uplink.probe, uplink.nextDropAt = nil, now+dropRetryInterval
	case probePassed:
		uplink.probe, uplink.nextProbeAt, uplink.raisedAt = nil, now+minProbeInterval, now
		uplink.bitrate, uplink.raisedCount = probe.targetBitrate, sentCount
		s.addRendition()
	}
}

// addRendition follows a probe that has passed.
func (s *Show) addRendition() {
	if sentCount := len(s.GetRenditions()); s.uplink.maxRenditionCount == sentCount {
		s.setMaxRenditionCount(sentCount + 1)
		s.startUpgrade(false)
	}
}

func (s *Show) setMaxRenditionCount(count int) {
	s.uplink.maxRenditionCount = count
	if count >= len(s.config.Request.Broadcast.Renditions) {
		s.uplink.maxRenditionCount = 0
	}
}
