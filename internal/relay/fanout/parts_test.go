package fanout

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	partDuration    = 100 * time.Millisecond
	partsPerSegment = 10
)

// virtualEdge is a worker in virtual time, whose viewers' connections take every write at once.
type virtualEdge struct {
	testing.TB
	now      time.Time
	worker   *Worker
	stream   *live.Stream
	lastID   uint64
	partSize int
	// Segment i starts with a keyframe if i is a multiple of keyframeInterval.
	keyframeInterval int
}

func newVirtualEdge(t testing.TB, limiter *budget.Limiter) *virtualEdge {
	e, table := &virtualEdge{TB: t, now: start, partSize: 20, keyframeInterval: 1}, live.NewRelayTable(func(string) {})
	table.Now = func() time.Time { return e.now }
	e.worker, e.stream = NewWorker(table, delivery.NewWorker(limiter, table.Now)), table.Acquire(testStream)
	e.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 1}})
	for rendition := range uint8(2) {
		table.Subscribe(testStream, live.Lease{}, &virtualViewer{}).Request(rendition, 0) // so that the stream caches
	}
	return e
}

func (e *virtualEdge) run(duration time.Duration) {
	for end := e.now.Add(duration); ; {
		nextAt := e.worker.Step(e.now)
		if nextAt.IsZero() || nextAt.After(end) {
			e.now = end
			return
		}
		e.now = nextAt
	}
}

func (e *virtualEdge) getPayload(index, part int, rendition uint8) []byte {
	return fmt.Appendf(nil, "%*s", e.partSize, fmt.Sprint(index, part, rendition))
}

// deliverPart delivers the parts of segment index up to part, in both renditions. suffix alters their bytes.
func (e *virtualEdge) deliverPart(index, part int, suffix string) {
	cutter := segment.NewCutter(segment.Broadcast{Epoch: 1, Renditions: make([]segment.Rendition, 2)})
	var prefixes segment.PrefixSet
	for position := range part + 1 {
		prefixes, _ = cutter.Cut(&segment.Chunk{
			Anchor: segment.Anchor{Index: uint32(index), CaptureTime: getTime(float64(index))}, Offset: time.Duration(position) * partDuration,
			Duration: partDuration, Keyframe: position == 0 && index%e.keyframeInterval == 0,
			Parts: [][]byte{append(e.getPayload(index, position, 0), suffix...), append(e.getPayload(index, position, 1), suffix...)},
		})
	}
	for rendition := range prefixes {
		delivered := wire.NewDelivery(0, 0, &prefixes[rendition], 0)
		if err := e.stream.Deliver(e.now, &delivered, 0); err != nil {
			e.Fatal(err)
		}
	}
}

// streamParts delivers the parts from first to end-1, counted from the start of the broadcast, in real time.
func (e *virtualEdge) streamParts(first, end int) {
	for number := first; number < end; number++ {
		e.deliverPart(number/partsPerSegment, number%partsPerSegment, "")
		e.run(partDuration)
	}
}

// virtualViewer is a delivery.Socket and a Session. It checks promise 2 on what it is sent, across connections.
type virtualViewer struct {
	edge          *virtualEdge
	viewer        *Viewer
	connection    *delivery.Connection
	readErr       error
	isUnreachable bool
	closeReason   CloseReason
	position      Attachment // its cursor fields
	records       []string
	writes        []time.Time
	parts         []segment.Part
}

func (e *virtualEdge) attachViewer(hasParts bool) *virtualViewer {
	e.lastID++
	v := &virtualViewer{edge: e, position: Attachment{ID: e.lastID, Parts: hasParts}}
	v.connect(e)
	return v
}

func (v *virtualViewer) disconnect() {
	v.readErr = io.EOF
	v.edge.worker.Do(v.connection.HandleReady)
	v.readErr = nil
}

// connect joins at e, or resumes there.
func (v *virtualViewer) connect(e *virtualEdge) {
	if v.viewer != nil {
		v.disconnect()
	}
	attachment := v.position
	attachment.Session, attachment.Stream, attachment.Resumed = v, testStream, v.viewer != nil
	v.edge = e
	e.worker.Do(func() {
		v.connection, attachment.Exchange = e.worker.AddStream(v, netip.Addr{})
		attachment.Exchange.StartStream(nil, nil)
		e.worker.Attach(attachment)
	})
	e.run(0)
}

func (v *virtualViewer) Write(_, data []byte, _ bool, _ *[]byte) (int, error) {
	v.writes = append(v.writes, v.edge.now)
	reader := wire.NewFrameReader(bytes.NewReader(data))
	for frame, err := reader.ReadFrame(); err == nil; frame, err = reader.ReadFrame() {
		v.handleRecord(frame)
	}
	return len(data), nil
}

func (v *virtualViewer) handleRecord(frame wire.Frame) {
	p := &v.position
	var part segment.Part
	switch frame.Type {
	case wire.TypeGap:
		gap, _ := wire.ParseGap(frame.Body)
		if gap.First != p.After+1 || gap.Last < gap.First {
			v.edge.Fatalf("gap %+v follows %v", gap, p.After)
		}
		p.After, p.PartCount, p.PartChecksum = gap.Last, 0, 0
		v.records = append(v.records, fmt.Sprintf("gap %d-%d", gap.First.Index(), gap.Last.Index()))
		return
	case wire.TypePart:
		part, _ = wire.ParsePart(frame.Body)
		v.records = append(v.records, fmt.Sprintf("%d.%d", part.Sequence.Index(), part.Index))
	case wire.TypeSegment:
		whole, _ := wire.ParseSegment(frame.Body)
		part = new(segment.NewSinglePart(whole)).GetPart(0)
		v.records = append(v.records, fmt.Sprint("segment ", part.Sequence.Index()))
	default:
		names := map[wire.Type]string{
			wire.TypeHeartbeat: "heartbeat", wire.TypeEnd: "end",
			wire.TypeSession: "session", wire.TypeHandoff: "handoff",
		}
		v.records = append(v.records, names[frame.Type])
		return
	}
	if p.After != 0 && part.Sequence != p.After+1 || int(part.Index) != p.PartCount || part.Index > 0 && part.Rendition != p.PartRendition ||
		segment.ExtendChecksum(p.PartChecksum, part.Payload) != part.Checksum {
		v.edge.Fatalf("part %d of %v in rendition %d does not continue %+v", part.Index, part.Sequence, part.Rendition, *p)
	}
	p.After, p.PartCount, p.PartChecksum, p.PartRendition = part.Sequence-1, int(part.Index)+1, part.Checksum, part.Rendition
	if v.parts = append(v.parts, part); part.Last {
		p.After, p.PartCount, p.PartChecksum = part.Sequence, 0, 0
	}
}

// expectRecords compares and clears the records, without heartbeats.
func (v *virtualViewer) expectRecords(expected string) {
	v.edge.Helper()
	actual := ""
	for _, record := range v.records {
		if record != "heartbeat" {
			actual += record + ", "
		}
	}
	if v.records = nil; actual != expected+", " && actual+expected != "" {
		v.edge.Errorf("records are %q, expected %q", actual, expected)
	}
}

func (*virtualViewer) Flush() (int, error)                         { return 0, nil }
func (*virtualViewer) GetUnsentSize() int                          { return 0 }
func (*virtualViewer) GetBacklog() int                             { return 0 }
func (*virtualViewer) GetBusyTime() time.Duration                  { return 0 }
func (v *virtualViewer) Read([]byte) (int, error)                  { return 0, v.readErr }
func (v *virtualViewer) IsPeerUnreachable() bool                   { return v.isUnreachable }
func (*virtualViewer) IsReceiverFull() bool                        { return false }
func (*virtualViewer) TuneForLongPath()                            {}
func (*virtualViewer) Close(bool)                                  {}
func (v *virtualViewer) HandleAttach(viewer *Viewer)               { v.viewer = viewer }
func (*virtualViewer) HandleLateWrite(time.Time, bool)             {}
func (*virtualViewer) HandleBroadcast(*Viewer, *segment.Broadcast) {}
func (v *virtualViewer) Release(reason CloseReason)                { v.closeReason = reason }
func (*virtualViewer) HandleStatus(wire.Status)                    {}
func (*virtualViewer) HandleSegment(*live.Entry)                   {}

func TestOneCacheServesPartsAndSegments(t *testing.T) {
	e := newVirtualEdge(t, nil)
	parts, whole := e.attachViewer(true), e.attachViewer(false)
	e.streamParts(0, 3)
	parts.expectRecords("0.0, 0.1, 0.2")
	whole.expectRecords("")
	e.streamParts(3, 11)
	parts.expectRecords("0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.0")
	whole.expectRecords("segment 0")
	if whole.parts[0].Checksum != parts.parts[9].Checksum {
		t.Error("the segment's bytes are not those of its parts")
	}
}

func TestNewcomerStartsAtTheLatestKeyframe(t *testing.T) {
	for keyframeInterval, expectedIndex := range map[int]uint32{1: 5, 2: 4, 10: 5} {
		e := newVirtualEdge(t, nil)
		e.keyframeInterval = keyframeInterval
		e.streamParts(0, 53)
		v := e.attachViewer(true)
		if len(v.parts) != 53-10*int(expectedIndex) || v.parts[0].Sequence.Index() != expectedIndex || len(v.writes) != 1 {
			t.Errorf("keyframe interval %d: got %v in %d writes, expected all from segment %d in 1", keyframeInterval, v.records, len(v.writes), expectedIndex)
		}
	}
}

func TestResumeInsideASegmentAtARelayThatGotItWhole(t *testing.T) {
	first, second := newVirtualEdge(t, nil), newVirtualEdge(t, nil)
	v := first.attachViewer(true)
	first.streamParts(0, 7)
	second.deliverPart(0, 9, "")
	v.records = nil
	v.position.Rendition = 1 // the new relay grants a higher rendition
	v.connect(second)
	second.streamParts(10, 11)
	if v.expectRecords("0.7, 0.8, 0.9, 1.0"); v.parts[9].Rendition != 0 || v.parts[10].Rendition != 1 {
		t.Error("the rendition did not change between the segments")
	}
}

func TestHalfShownSegmentIsMarked(t *testing.T) {
	for name, test := range map[string]struct {
		abandon  func(e *virtualEdge, v *virtualViewer)
		expected string
	}{
		"the rest arrives within the hole timeout": {func(e *virtualEdge, _ *virtualViewer) {
			e.streamParts(10, 12)
			e.streamParts(9, 10)
		}, "0.8, 0.9, 1.0, 1.1"},
		"the rest never arrives": {func(e *virtualEdge, _ *virtualViewer) {
			e.streamParts(10, 11)
			e.run(timing.HoleTimeout + holePollDelay)
		}, "gap 0-0, 1.0"},
		"the broadcast ends": {func(e *virtualEdge, _ *virtualViewer) {
			e.stream.SetStatus(wire.Status{State: wire.StateExpired, Broadcast: segment.Broadcast{Epoch: 1}})
			e.run(0)
		}, "gap 0-0, end"},
		"other bytes complete it": {func(e *virtualEdge, _ *virtualViewer) {
			e.deliverPart(0, 9, "other")
			e.streamParts(10, 11)
		}, "gap 0-0, 1.0"},
		"the next relay has other bytes": {func(e *virtualEdge, v *virtualViewer) {
			other := newVirtualEdge(e.TB, nil)
			other.deliverPart(0, 9, "other")
			v.connect(other)
			other.streamParts(10, 11)
		}, "gap 0-0, 1.0"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newVirtualEdge(t, nil)
			v := e.attachViewer(true)
			e.streamParts(0, 8)
			v.records = nil
			test.abandon(e, v)
			v.expectRecords(test.expected)
		})
	}
}

func TestSilenceOfAPartViewerIsShort(t *testing.T) {
	e := newVirtualEdge(t, nil)
	v := e.attachViewer(true)
	if e.streamParts(0, 15); len(v.writes) != 15 {
		t.Errorf("15 parts took %d writes", len(v.writes))
	}
	e.run(3 * time.Second)
	for index, wroteAt := range append(v.writes[1:], e.now) {
		if silence := wroteAt.Sub(v.writes[index]); silence > timing.PartHeartbeatInterval {
			t.Fatalf("silence lasted %v, limit %v", silence, timing.PartHeartbeatInterval)
		}
	}
}

func TestHeartbeatWaitsForTheLastWakeUp(t *testing.T) {
	e := newVirtualEdge(t, nil)
	v := e.attachViewer(false)
	e.run(3 * wire.HeartbeatInterval)
	if len(v.writes) < 3 {
		t.Fatalf("%d heartbeats were sent in 3 intervals", len(v.writes))
	}
	if silence := v.writes[1].Sub(v.writes[0]); silence < wire.HeartbeatInterval-budget.WakeInterval || silence > wire.HeartbeatInterval {
		t.Errorf("the silence lasted %v, expected at most one wake interval less than %v", silence, wire.HeartbeatInterval)
	}
}

func TestResumedViewerGetsFrequentHeartbeatsUntilItsFirstMedia(t *testing.T) {
	e := newVirtualEdge(t, nil)
	v := e.attachViewer(false)
	v.connect(e)
	countWrites := func() int {
		previousCount := len(v.writes)
		e.run(4 * timing.PartHeartbeatInterval)
		return len(v.writes) - previousCount
	}
	if count := countWrites(); count < 4 {
		t.Errorf("%d heartbeats were sent before the first segment, expected 4 or more", count)
	}
	e.streamParts(0, 2*partsPerSegment)
	if count := countWrites(); count > 2 {
		t.Errorf("%d heartbeats were sent after it, expected at most 2", count)
	}
}

// 100 viewers use 80% of the link. 15 newcomers then need the bytes of 1.2 s of the remainder.
func TestCatchUpYieldsToOtherViewers(t *testing.T) {
	const partSize = 1000
	e := newVirtualEdge(t, budget.NewLimiter(125*partsPerSegment*float64(budget.GetWireSize(partSize+wire.PartOverhead))))
	e.partSize = partSize
	var viewers, newcomers []*virtualViewer
	for range 100 {
		viewers = append(viewers, e.attachViewer(true))
	}
	e.streamParts(0, 19)
	for range 15 {
		newcomers = append(newcomers, e.attachViewer(true))
	}
	for number := 19; number < 40; number++ {
		e.streamParts(number, number+1)
		for _, v := range viewers {
			if len(v.parts) < number {
				t.Fatalf("a viewer has %d parts 100 ms after %d have arrived", len(v.parts), number+1)
			}
		}
	}
	for _, v := range newcomers {
		if len(v.parts) != 30 {
			t.Fatalf("a newcomer has %d parts, expected 30", len(v.parts))
		}
	}
}

// Two relays lose, repeat and reorder parts, and sometimes get other bytes. virtualViewer checks every record.
func TestPartsKeepOrderAcrossResumes(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		edges := []*virtualEdge{newVirtualEdge(t, nil), newVirtualEdge(t, nil)}
		v := edges[0].attachViewer(true)
		for number := range 100 {
			for _, e := range edges {
				if delivered := max(number-random.IntN(15)*(random.IntN(8)/7), 0); random.IntN(8) > 0 {
					e.deliverPart(delivered/partsPerSegment, delivered%partsPerSegment, "x"[:random.IntN(40)/39])
				}
				e.run(partDuration)
			}
			if random.IntN(12) == 0 {
				v.position.Rendition = uint8(random.IntN(2))
				v.connect(edges[random.IntN(2)])
			}
		}
		edges[0].streamParts(100, 120)
		if edges[1].streamParts(100, 120); v.position.After != segment.NewSequence(1, 11) || len(v.parts) < 40 {
			t.Fatalf("seed %d: the viewer is at %v with %d parts", seed, v.position.After, len(v.parts))
		}
	}
}

func TestHeartbeatsEndWithinABatch(t *testing.T) {
	e := newVirtualEdge(t, nil)
	first, second := e.attachViewer(false), e.attachViewer(false)
	countWrites := func() int { return len(first.writes) + len(second.writes) }
	e.worker.GetHeartbeatMode = func(time.Time) healthscore.HeartbeatMode {
		if countWrites() > 0 {
			return healthscore.HeartbeatsOff
		}
		return healthscore.HeartbeatsUsual
	}
	if e.run(2 * wire.HeartbeatInterval); countWrites() != 1 {
		t.Errorf("%d heartbeats were sent, expected 1", countWrites())
	}
}

func TestOverdueSegmentIsFollowedByHeartbeatsOfTheRelaysMode(t *testing.T) {
	for mode, expectedCount := range map[healthscore.HeartbeatMode]int{
		healthscore.HeartbeatsUsual: 2, healthscore.HeartbeatsPrompt: 3, healthscore.HeartbeatsOff: 0,
	} {
		e := newVirtualEdge(t, nil)
		e.worker.GetHeartbeatMode = func(time.Time) healthscore.HeartbeatMode { return mode }
		v := e.attachViewer(false)
		e.run(2*wire.HeartbeatInterval + timing.PartHeartbeatInterval)
		if len(v.writes) != expectedCount {
			t.Errorf("mode %d: %d heartbeats were sent, expected %d", mode, len(v.writes), expectedCount)
		}
	}
}
