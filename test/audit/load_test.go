package audit

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const rampDuration = 5 * time.Second

var (
	// Every one of changingLadders keeps the lowest rendition, so that no change raises a viewer's bitrate.
	changingLadders = []ladder{
		fullLadder, newLadder(64000, 0, 400000), fullLadder, newLadder(64000, 160000), newLadder(64000),
	}
	fullLadder      = newLadder(64000, 160000, 400000)
	increasedLadder = newLadder(96000, 240000, 600000)
)

// sellers describes the broadcasters of a scenario, one for each stream.
type sellers struct {
	streamCount     int
	ladderCount     int // the first ones change their ladder every few seconds
	takeoverCount   int // the next ones are taken over while live, every second time at higher bitrates
	restartingCount int // the last ones open a new epoch every 12 s, after an end record every second time
}

// audience describes viewers that arrive within rampDuration, and join again after each end.
type audience struct {
	viewerCount int
	isVideo     bool
	hotStream   int
	// hotShare of the viewers watch hotStream, and the others follow a Zipf-like distribution.
	hotShare, lowerShare, hlsShare float64
	// meanStay, unless 0, is the time after its admission at which a newcomer replaces a viewer. All are then native.
	meanStay time.Duration
}

func formatStreamName(index int) string { return fmt.Sprint("stream-", index) }

// startAudience returns at once. The viewers leave when ctx ends.
func (s *scenarioRun) startAudience(ctx context.Context, a audience) {
	streamCount, formatName := s.sellers.streamCount, formatStreamName
	if a.isVideo {
		streamCount, formatName = len(encoderSettings), formatVideoStreamName
	}
	for range a.viewerCount {
		random, streamIndex := s.newRandom(s.createClientName("audience")), a.hotStream
		if random.Float64() >= a.hotShare {
			streamIndex = int(math.Pow(float64(streamCount), random.Float64())) % streamCount
		}
		stream, acceptsLower := formatName(streamIndex), random.Float64() < a.lowerShare
		s.loadClients.Go(func() {
			waitForDuration(ctx, time.Duration(random.Int64N(int64(rampDuration))))
			if a.meanStay == 0 && random.Float64() < a.hlsShare {
				s.playInSuccession(ctx, stream, acceptsLower, random)
			} else {
				s.watchInSuccession(ctx, stream, acceptsLower, a.meanStay, random)
			}
		})
	}
}

// watchInSuccession runs one native viewer after another until ctx ends.
func (s *scenarioRun) watchInSuccession(
	ctx context.Context, stream string, acceptsLower bool, meanStay time.Duration, random *rand.Rand,
) {
	class, requestsParts, usesHTTP2 := classNormal, random.IntN(2) == 0, s.usesTLS && random.IntN(2) == 0
	if acceptsLower {
		class = classFlexible
	}
	for ctx.Err() == nil {
		sessionContext, leave := context.WithCancel(ctx)
		v := s.createViewer(stream, class, len(renditionNames)-1, "")
		v.requestsParts, v.usesHTTP2 = requestsParts, usesHTTP2
		if meanStay != 0 {
			v.onAccept = sync.OnceFunc(func() { time.AfterFunc(time.Duration(random.Int64N(int64(2*meanStay))), leave) })
		}
		s.activeViewers.Store(v, nil)
		v.watchStream(sessionContext)
		s.activeViewers.Delete(v)
		leave()
	}
}

// playInSuccession runs one HLS session after another until ctx ends.
func (s *scenarioRun) playInSuccession(ctx context.Context, stream string, acceptsLower bool, random *rand.Rand) {
	const lowLatencyShare = 0.6
	isLowLatency := isVideoStream(stream) && random.Float64() < lowLatencyShare
	for ctx.Err() == nil {
		session := &hlsSession{
			cluster: s.cluster, name: s.createClientName("player"), stream: stream, class: classLiveHLS,
			acceptsLower: acceptsLower, isLowLatency: isLowLatency,
		}
		session.playStream(ctx, random)
	}
}

// broadcastInSuccession runs the epochs of one stream. When s.loadContext ends, they end and wait for their acks.
func (s *scenarioRun) broadcastInSuccession(streamIndex int) {
	random := s.newRandom(formatStreamName(streamIndex))
	waitForDuration(s.loadContext, time.Duration(random.Int64N(int64(time.Second))))
	var incoming *ladderChange
	for count := 0; s.loadContext.Err() == nil; count++ {
		p := s.createPublisher(formatStreamName(streamIndex), fullLadder)
		p.incoming, p.ackTimeout = incoming, 30*time.Second
		successorDue, offAir := make(chan struct{}), make(chan struct{})
		expectsTakeover := false
		switch {
		case streamIndex >= s.sellers.streamCount-s.sellers.restartingCount:
			p.segmentLimit, p.omitsEnd = 12, count%2 == 0
		case streamIndex < s.sellers.ladderCount:
			p.ladder, p.outgoing = changingLadders[count%len(changingLadders)], &ladderChange{due: successorDue}
		case streamIndex < s.sellers.ladderCount+s.sellers.takeoverCount:
			airTime := 5*time.Second + time.Duration(random.Int64N(int64(5*time.Second)))
			p.onAccept, expectsTakeover = func() { time.AfterFunc(airTime, func() { close(successorDue) }) }, true
			if count%2 == 1 {
				p.ladder, p.raise = increasedLadder, raiseFitting
			}
		}
		s.loadClients.Go(func() { s.broadcastEpoch(p, expectsTakeover, offAir) })
		select {
		case <-successorDue:
			incoming = p.outgoing
		case <-offAir:
			if incoming != nil && incoming.captureStart.Load() != nil {
				incoming = nil
			}
		}
	}
}

// broadcastEpoch closes offAir before it backfills.
func (s *scenarioRun) broadcastEpoch(p *publisher, expectsTakeover bool, offAir chan<- struct{}) {
	defer context.AfterFunc(s.loadContext, func() { p.shouldEnd.Store(true) })()
	p.publishStream(s.clientContext, s.loadContext)
	if p.outgoing != nil {
		p.outgoing.captureStart.Store(new(p.getCaptureEnd()))
	}
	switch outcome := p.getOutcome(); {
	case outcome == outcomeFinished, outcome == outcomeContinued, outcome == outcomeLeft, outcome == outcomeStopped:
	case outcome == "superseded" && expectsTakeover:
	default:
		p.addOwnEvent(event{Kind: kindRejected, Sequence: p.epoch.Load() << 32, Detail: outcome})
		waitForDuration(s.loadContext, time.Second)
		close(offAir)
		return
	}
	close(offAir)
	p.sendBackfill(s.clientContext)
}
