package live

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testSegmentSize = 5000
	testStep        = 10 * time.Millisecond
)

// limitedLink is a Link in virtual time, with flowCount streams whose audience rises with their ID.
type limitedLink struct {
	Link
	backlog
	clock       time.Time
	getAudience func(id int) int

	streams   []*flow
	isClosed  map[*flow]bool
	queue     []wire.Frame
	queueSize int
	credit    float64
	// delays has, by flow and segment index, the time from capture to the end of the write.
	delays   []map[uint32]time.Duration
	statuses []int // the number of flow 0's deliveries before each status
}

func newLimitedLink(flowCount int) *limitedLink {
	l := &limitedLink{clock: time.Unix(1000, 0), isClosed: map[*flow]bool{}}
	l.backlog.link, l.backlog.now = l, func() time.Time { return l.clock }
	l.getAudience = func(id int) int { return 1 + id*id*id/100 }
	l.rate.Store(int64(flowCount * testSegmentSize))
	for id := range flowCount {
		l.streams, l.delays = append(l.streams, &flow{id: uint64(id)}), append(l.delays, map[uint32]time.Duration{})
	}
	return l
}

func (l *limitedLink) SetBacklog(link.Backlog)                {}
func (l *limitedLink) GetQueueSize() int                      { return l.queueSize }
func (l *limitedLink) Send(message wire.Message)              { l.SendWithPayload(message.AppendFrame(nil), nil) }
func (l *limitedLink) SendPartsSpaced(prefix, payload []byte) { l.SendWithPayload(prefix, payload) }

func (l *limitedLink) SendWithPayload(prefix, payload []byte) {
	frame := wire.Frame{Type: wire.Type(prefix[0]), Body: slices.Concat(prefix[wire.FrameHeaderSize:], payload)}
	l.queue, l.queueSize = append(l.queue, frame), l.queueSize+len(frame.Body)
}

// run captures a segment of each flow in every second, while the link carries factor times their rate.
func (l *limitedLink) run(duration time.Duration, factor float64) {
	for end := l.clock.Add(duration); l.clock.Before(end); {
		l.clock = l.clock.Add(testStep)
		for id, f := range l.streams {
			if l.clock.Nanosecond() == int(time.Second)*id/len(l.streams) && !l.isClosed[f] {
				l.sendDelivery(f, l.newEntry(), 0, l.getAudience(id), false)
			}
		}
		l.credit += factor * float64(l.rate.Load()) * testStep.Seconds()
		for len(l.queue) > 0 && l.credit >= float64(len(l.queue[0].Body)) {
			l.writeFrame()
			l.Refill()
		}
		if len(l.queue) == 0 {
			l.credit = 0
			if factor > 0 {
				l.Refill() // as after a heartbeat
			}
		}
	}
}

func (l *limitedLink) closeStream(f *flow) {
	l.isClosed[f] = true
	l.closeFlow(f)
}

func (l *limitedLink) newEntry() *Entry {
	header := segment.Segment{
		Sequence: segment.NewSequence(1, uint32(l.clock.Unix())), CaptureTime: l.clock,
		Payload: make([]byte, testSegmentSize-50),
	}
	return &Entry{Prefix: segment.NewSinglePart(header), EndedAt: l.clock}
}

func (l *limitedLink) writeFrame() {
	frame := l.queue[0]
	l.queue, l.queueSize, l.credit = l.queue[1:], l.queueSize-len(frame.Body), l.credit-float64(len(frame.Body))
	if frame.Type != wire.TypeDelivery {
		l.statuses = append(l.statuses, len(l.delays[0]))
		return
	}
	delivery, _ := wire.ParseDelivery(frame)
	l.delays[delivery.ID][delivery.Segment.Sequence.Index()] = l.clock.Sub(delivery.Segment.CaptureTime)
}

func (l *limitedLink) countSent() (count int) {
	for _, delays := range l.delays {
		count += len(delays)
	}
	return count
}

// countLosses returns the segments of a flow that were captured from second first to last, and never sent.
func (l *limitedLink) countLosses(id int, first, last uint32) (count int) {
	for index := 1000 + first; index <= 1000+last; index++ {
		if _, isSent := l.delays[id][index]; !isSent {
			count++
		}
	}
	return count
}

func TestBacklogOfACutIsSentInFullOnlyByALinkWithRoom(t *testing.T) {
	for factor, lossLimit := range map[float64]int{1.1: 2, 1.25: 2, 4: 0} {
		l := newLimitedLink(20)
		l.run(3*time.Second, factor)
		l.run(2*time.Second, 0)
		if l.run(6*time.Second, factor); l.GetDelay() > time.Second {
			t.Errorf("factor %v: the backlog is %v old 6 s after the cut", factor, l.GetDelay())
		}
		l.run(2*time.Second, factor)
		for id := range l.streams {
			if count := l.countLosses(id, 1, 11); count > lossLimit || id == 19 && count > 0 {
				t.Errorf("factor %v: flow %d lost %d segments", factor, id, count)
			}
		}
	}
}

func TestShortLinkKeepsTheMostWatchedStreamOnTime(t *testing.T) {
	l := newLimitedLink(20)
	l.run(30*time.Second, 0.7)
	for id, delays := range l.delays {
		for index, delay := range delays {
			if delay > timing.MaxSegmentAge || id == 19 && delay > timing.MaxSegmentAge/2 {
				t.Errorf("segment %d of flow %d was sent after %v", index, id, delay)
			}
		}
	}
	tailCount, tailLossCount := 0, 0
	for id := range l.streams {
		if count := l.countLosses(id, 1, 26); l.getAudience(id) < minPopularAudience {
			tailCount, tailLossCount = tailCount+1, tailLossCount+count
		} else if count > 0 {
			t.Errorf("flow %d with %d viewers lost %d segments", id, l.getAudience(id), count)
		}
	}
	if tailLossCount < 10*tailCount {
		t.Errorf("the %d flows of the long tail lost %d segments, expected a mean of 10 or more", tailCount, tailLossCount)
	}
}

func TestFlowThatGetsNoCapacityExpiresAndSendsItsStatus(t *testing.T) {
	l := newLimitedLink(20)
	l.getAudience = func(id int) int { return []int{1, minPopularAudience, 100}[min(id, 2)] }
	l.run(20*time.Second, 0.7)
	l.sendStatus(l.streams[0], onAir)
	if l.run(4*time.Second, 0.7); l.GetDelay() > timing.MaxSegmentAge || len(l.statuses) != 1 {
		t.Errorf("the backlog is %v old and %d statuses were sent, expected 1", l.GetDelay(), len(l.statuses))
	}
}

func TestStatusFollowsItsMediaAndAClosedFlowSendsNothing(t *testing.T) {
	l := newLimitedLink(10)
	l.run(1500*time.Millisecond, 0)
	l.sendStatus(l.streams[0], onAir)
	l.closeStream(l.streams[5])
	if l.run(400*time.Millisecond, 10); !slices.Equal(l.statuses, []int{1}) || len(l.delays[5]) > 0 {
		t.Errorf("statuses followed %v deliveries, and the closed flow got %d; expected [1] and 0",
			l.statuses, len(l.delays[5]))
	}
}

func TestBacklogEmptiesAfterAnyRates(t *testing.T) {
	for seed := range uint64(30) {
		l, random := newLimitedLink(10), rand.New(rand.NewPCG(seed, 0))
		for range 10 {
			l.run(time.Duration(random.IntN(300))*testStep, float64(random.IntN(4))/2)
			if f := l.streams[random.IntN(10)]; random.IntN(4) == 0 && !l.isClosed[f] {
				l.closeStream(f)
			}
		}
		l.run(2*time.Second, 100)
		isQueued := func(f *flow) bool { return len(f.frames) != 0 }
		if len(l.flows) != 0 || slices.ContainsFunc(l.streams, isQueued) {
			t.Fatalf("seed %d: frames are left, and the heap has %d flows", seed, len(l.flows))
		}
	}
}

func TestResumeCursorPassesHolesThatAreGaps(t *testing.T) {
	start := time.Unix(1000, 0)
	var window Window
	for _, index := range []uint32{1, 3} {
		header := segment.Segment{Sequence: segment.NewSequence(1, index)}
		window = append(window, &Entry{Prefix: segment.NewSinglePart(header), ArrivedAt: start})
	}
	for elapsed, expectedIndex := range map[time.Duration]uint32{HoleTimeout - 1: 1, HoleTimeout: 3} {
		if cursor := window.GetResumeCursor(start.Add(elapsed)); cursor.After.Index() != expectedIndex {
			t.Errorf("after %v the cursor is %v, expected index %d", elapsed, cursor.After, expectedIndex)
		}
	}
}

func TestEdgeFencesNobody(t *testing.T) {
	server := NewServer(NewOriginTable(), ServerOptions{Admit: admitAll})
	subscribe := func(tier topology.Tier, token uint64) {
		encoded := wire.Subscribe{ID: 1, Stream: "star", Slot: "7.0", Token: token}.AppendFrame(nil)
		frame := wire.Frame{Type: wire.TypeSubscribe, Body: encoded[wire.FrameHeaderSize:]}
		if err := server.AddPeer(string(tier), tier, newLimitedLink(1)).HandleFrame(frame); err != nil {
			t.Fatal(err)
		}
	}
	subscribe(topology.TierCentral, 5)
	subscribe(topology.TierEdge, 1<<40)
	if slot := server.Fence(topology.Slot{ID: "7.0"}); slot.Token != 5 || server.GetLoad().Subscriptions != 2 {
		t.Errorf("the slot is %+v with %d subscriptions, expected token 5 and 2", slot, server.GetLoad().Subscriptions)
	}
}

func TestPacedLinkSendsATenthMoreAndTrimsOnlyALongBacklog(t *testing.T) {
	for stall, lossLimit := range map[time.Duration]int{1400 * time.Millisecond: 0, 2400 * time.Millisecond: 1} {
		l := newLimitedLink(20)
		l.getAudience = func(id int) int { return 1 + id/19*minPopularAudience }
		l.run(3*time.Second, 10)
		if l.run(stall, 0); !l.isStalled() {
			t.Errorf("stall %v: the link does not count as stalled", stall)
		}
		l.startPacing(l.clock)
		for second := range 8 {
			before := l.countSent()
			if l.run(time.Second, 10); l.countSent()-before > 26 {
				t.Errorf("stall %v: %d segments were sent in second %d, expected 22 and those in the link's queue",
					stall, l.countSent()-before, second)
			}
		}
		if l.run(5*time.Second, 10); l.GetDelay() > 0 {
			t.Errorf("stall %v: the backlog is %v old 13 s after the cut", stall, l.GetDelay())
		}
		for id := range l.streams {
			if count := l.countLosses(id, 1, 15); count > lossLimit || id == 19 && count > 0 {
				t.Errorf("stall %v: flow %d lost %d segments", stall, id, count)
			}
		}
	}
}

func TestPacedLinkWithoutSpareCapacityIsTrimmed(t *testing.T) {
	l := newLimitedLink(20)
	l.run(3*time.Second, 10)
	l.run(1200*time.Millisecond, 0)
	l.startPacing(l.clock)
	if l.run(7*time.Second, 1); l.GetDelay() > timing.LinkStalenessLimit {
		t.Errorf("the backlog is %v old 7 s after the cut", l.GetDelay())
	}
}

func TestTrimSparesAFlowThatHasLostASegmentUpstream(t *testing.T) {
	start := time.Unix(1000, 0)
	for elapsed, expectedCount := range map[time.Duration]int{minTrimInterval: 3, minTrimInterval + 1: 1} {
		f := new(flow)
		f.recordArrival(segment.NewSequence(1, 1), start)
		for _, index := range []uint32{3, 3, 4} {
			entry := &Entry{Prefix: segment.NewSinglePart(segment.Segment{Sequence: segment.NewSequence(1, index)})}
			f.recordArrival(entry.Sequence, start)
			f.frames = append(f.frames, outgoing{entry: entry, queuedAt: start})
		}
		b := backlog{flows: flowHeap{f}}
		if b.trimLocked(minTrimInterval, start.Add(elapsed)); len(f.frames) != expectedCount {
			t.Errorf("%d frames are left %v after the loss, expected %d", len(f.frames), elapsed, expectedCount)
		}
	}
}

func TestLinkThatIsLateByItselfCatchesUpWithoutLoss(t *testing.T) {
	l := newLimitedLink(20)
	l.run(3*time.Second, 1.45)
	l.run(1400*time.Millisecond, 0)
	l.run(8*time.Second, 1.45)
	for id := range l.streams {
		if count := l.countLosses(id, 1, 10); count > 0 {
			t.Errorf("flow %d lost %d segments", id, count)
		}
	}
}
