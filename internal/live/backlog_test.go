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
	clock time.Time

	flows     []*flow
	queue     []wire.Frame
	queueSize int
	credit    float64
	// delays has, by flow and segment index, the time from capture to the end of the write.
	delays   []map[uint32]time.Duration
	statuses []int // the number of flow 0's deliveries before each status
}

func newLimitedLink(flowCount int) *limitedLink {
	l := &limitedLink{clock: time.Unix(1000, 0)}
	l.backlog.link, l.backlog.now = l, func() time.Time { return l.clock }
	l.rate.Store(int64(flowCount * testSegmentSize))
	for id := range flowCount {
		l.flows, l.delays = append(l.flows, &flow{id: uint64(id)}), append(l.delays, map[uint32]time.Duration{})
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
		for id, f := range l.flows {
			if l.clock.Nanosecond() == int(time.Second)*id/len(l.flows) && !f.isClosed {
				l.sendDelivery(f, l.newEntry(), 0, 1+id*id*id/100, testSegmentSize, false)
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
	for factor, maxLossCount := range map[float64]int{1.1: maxTrimCount, 1.25: maxTrimCount, 4: 0} {
		l := newLimitedLink(20)
		l.run(3*time.Second, factor)
		l.run(2*time.Second, 0)
		if l.run(6*time.Second, factor); l.GetDelay() > time.Second {
			t.Errorf("factor %v: the backlog is %v old 6 s after the cut", factor, l.GetDelay())
		}
		l.run(2*time.Second, factor)
		for id := range l.flows {
			if count := l.countLosses(id, 1, 11); count > maxLossCount || id == 19 && count > 0 {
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
	if least, most := l.countLosses(0, 1, 26), l.countLosses(19, 1, 26); least < 10 || most > 0 {
		t.Errorf("the least watched flow lost %d segments and the most watched %d, expected 10 or more and 0",
			least, most)
	}
}

func TestStatusFollowsItsMediaAndAClosedFlowSendsNothing(t *testing.T) {
	l := newLimitedLink(10)
	l.run(1500*time.Millisecond, 0)
	l.sendStatus(l.flows[0], onAir)
	l.closeFlow(l.flows[5])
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
			if f := l.flows[random.IntN(10)]; random.IntN(4) == 0 && !f.isClosed {
				l.closeFlow(f)
			}
		}
		l.run(2*time.Second, 100)
		isQueued := func(f *flow) bool { return f.queuedCount != 0 || f.queuedSize != 0 }
		if len(l.frames) != 0 || l.size != 0 || slices.ContainsFunc(l.flows, isQueued) {
			t.Fatalf("seed %d: %d frames and %d bytes are left", seed, len(l.frames), l.size)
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

func TestPacedLinkTrimsOneSegmentAndSendsATenthMore(t *testing.T) {
	l := newLimitedLink(20)
	l.run(3*time.Second, 10)
	l.run(1400*time.Millisecond, 0)
	if !l.isStalled() {
		t.Error("a link that is cut does not count as stalled")
	}
	l.startPacing(l.clock)
	countSent := func() (count int) {
		for id := range l.flows {
			count += len(l.delays[id])
		}
		return count
	}
	before := countSent()
	if l.run(time.Second, 10); countSent()-before > 26 {
		t.Errorf("%d segments were sent in a second, expected 22 and those in the link's queue", countSent()-before)
	}
	l.run(7*time.Second, 10)
	for id := range l.flows {
		if count := l.countLosses(id, 1, 10); count > 1 || id == 19 && count > 0 {
			t.Errorf("flow %d lost %d segments", id, count)
		}
	}
}
