package origin_test

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testTimeout = 20 * time.Second

var requireNoError = testutil.RequireNoError

var waitUntil = testutil.WaitUntil

func makeBroadcast(epoch uint32) segment.Broadcast {
	return segment.Broadcast{Epoch: epoch, Format: segment.FormatSynthetic, Renditions: []segment.Rendition{{Name: "low", Bitrate: 8000}, {Name: "high", Bitrate: 24000}}}
}

// makeSet returns the segment that the test broadcaster of stream sends.
func makeSet(stream string, epoch, index uint32) (set segment.Set) {
	for rendition, description := range makeBroadcast(epoch).Renditions {
		next := segment.Segment{
			Sequence: segment.NewSequence(epoch, index), Rendition: uint8(rendition), Independent: true,
			CaptureTime: time.Unix(1_800_000_000+int64(index), 0), Duration: time.Second, Payload: make([]byte, description.Bitrate/8),
		}
		synthetic.NewKey(topology.HashString(stream), next.Sequence, next.Rendition).Fill(next.Payload, 0)
		next.Checksum = segment.ComputeChecksum(next.Payload)
		set = append(set, next)
	}
	return set
}

type testShard struct {
	*origintest.Shard
	t *testing.T
}

func newShard(t *testing.T) testShard {
	t.Parallel()
	keyDirectory := t.TempDir()
	requireNoError(t, auth.CreateKeys(keyDirectory))
	keys, err := origintest.LoadKeys(keyDirectory)
	requireNoError(t, err)
	return testShard{origintest.NewShard(keys), t}
}

type testHall struct {
	*origintest.Hall
	shard testShard
	name  string
	disk  *storetest.Disk
}

func (s testShard) startHall(name string, disk *storetest.Disk, modifiers ...func(*origin.Options)) *testHall {
	options := origin.Options{FileSystem: disk, Store: store.Options{FileRecords: 16, CommitInterval: time.Millisecond, ReserveBytes: 1 << 20}}
	// Other processes on the machine must not fill the hall.
	options.ReadResources = func(now time.Time) resource.Sample { return resource.Sample{At: now, CoreLimit: 64} }
	for _, modify := range modifiers {
		modify(&options)
	}
	hall, err := s.StartHall(name, options)
	requireNoError(s.t, err)
	s.t.Cleanup(func() { hall.Stop() })
	return &testHall{hall, s, name, disk}
}

// cutPower stops the hall and returns its disk without the writes that were unsynced.
func (h *testHall) cutPower() *storetest.Disk {
	defer h.Stop()
	return h.disk.CopyAfterPowerLoss(nil)
}

func (h *testHall) dialHistory() *history.Client {
	client, err := history.Dial(h.shard.t.Context(), h.Address, h.shard.Keys.Relay)
	requireNoError(h.shard.t, err)
	h.shard.t.Cleanup(client.Close)
	return client
}

func (h *testHall) waitUntilCaughtUp() {
	client := h.dialHistory()
	waitUntil(h.shard.t, "hall "+h.name+" has caught up", func() bool {
		status, err := client.GetStatus(h.shard.t.Context())
		requireNoError(h.shard.t, err)
		return status.CaughtUp
	})
}

// readAvailability returns the answers for indexes 0 to count-1. Wrong bytes fail the test.
func (h *testHall) readAvailability(stream string, epoch, count uint32) (answers []history.Availability) {
	t, client := h.shard.t, h.dialHistory()
	defer client.Close()
	first, last := segment.NewSequence(epoch, 0), segment.NewSequence(epoch, math.MaxUint32)
	requireNoError(t, client.ReadSegments(t.Context(), stream, first, last, history.AllRenditions, func(result history.Result) error {
		if len(answers) < int(count) && result.First != first+segment.Sequence(len(answers)) {
			return errors.New("results are not contiguous")
		}
		if result.Availability == history.Present && !reflect.DeepEqual(result.Set, makeSet(stream, epoch, result.First.Index())) {
			return errors.New("segment " + result.First.String() + " has different content")
		}
		for index := result.First.Index(); index <= result.Last.Index() && index < count; index++ {
			answers = append(answers, result.Availability)
		}
		return nil
	}))
	return answers
}

func (h *testHall) hasSegments(stream string, epoch, count uint32) bool {
	return slices.Equal(h.readAvailability(stream, epoch, count), make([]history.Availability, count))
}

func (h *testHall) requireSegments(stream string, epoch, count uint32) {
	h.shard.t.Helper()
	if !h.hasSegments(stream, epoch, count) {
		h.shard.t.Fatalf("hall %s answers %v for %s epoch %d", h.name, h.readAvailability(stream, epoch, count), stream, epoch)
	}
}

// testLink is a gateway's or a parent's connection. It delivers decoded messages in order.
type testLink struct {
	held           atomic.Pointer[wire.HeldParts]      // the latest
	timelineUpdate atomic.Pointer[wire.TimelineUpdate] // the latest
	*link.Conn
	shard      testShard
	messages   chan any
	endResults chan wire.EndResult
	nextID     uint64
}

func (s testShard) dial(address string, service link.Service) *testLink {
	conn, err := s.Keys.DialAsRelay(s.t.Context(), address, service)
	requireNoError(s.t, err)
	s.t.Cleanup(conn.Close)
	l := &testLink{Conn: conn, shard: s, messages: make(chan any, 4096), endResults: make(chan wire.EndResult, 4096)}
	go func() {
		for {
			frame, err := conn.Receive()
			if err != nil {
				l.messages <- err
				return
			}
			if frame.Type == wire.TypeHeldParts {
				held, _ := wire.ParseHeldParts(frame)
				l.held.Store(&held)
				continue
			}
			if frame.Type == wire.TypeEndResult {
				result, _ := wire.ParseEndResult(frame)
				l.endResults <- result
				continue
			}
			if frame.Type == wire.TypeTimeline {
				update, _ := wire.ParseTimelineUpdate(frame)
				l.timelineUpdate.Store(&update)
				continue
			}
			frame.Body = bytes.Clone(frame.Body) // the link reuses its buffer
			l.messages <- decodeMessage(frame)
		}
	}()
	return l
}

func (h *testHall) dialIngest() *testLink { return h.shard.dial(h.Address, link.ServiceIngest) }

// subscribe requests the lowest rendition of stream.
func (h *testHall) subscribe(stream string) *testLink {
	l := h.shard.dial(h.Address, link.ServiceLive)
	l.Send(wire.Subscribe{ID: 1, Stream: stream, Slot: "1.0", Token: 1})
	l.Send(wire.Request{ID: 1, After: 1})
	return l
}

func decodeMessage(frame wire.Frame) (message any) {
	var err error
	switch frame.Type {
	case wire.TypeOpenResult:
		message, err = wire.ParseOpenResult(frame)
	case wire.TypeStored:
		message, err = wire.ParseStored(frame)
	case wire.TypeMissing:
		message, err = wire.ParseMissing(frame)
	case wire.TypeStreamStatus:
		message, err = wire.ParseStreamStatus(frame)
	case wire.TypeDelivery:
		message, err = wire.ParseDelivery(frame)
	case wire.TypePartDemand:
		message, err = wire.ParsePartDemand(frame)
	case wire.TypeRejection:
		message, err = wire.ParseRejection(frame)
	}
	if err != nil {
		return err
	}
	return message
}

// receiveMessage returns the next message, which must have type T.
func receiveMessage[T any](l *testLink) (message T) {
	l.shard.t.Helper()
	select {
	case next := <-l.messages:
		message, isExpectedType := next.(T)
		if !isExpectedType {
			l.shard.t.Fatalf("received %T %+v, expected %v", next, next, reflect.TypeFor[T]())
		}
		return message
	case <-time.After(testTimeout):
		l.shard.t.Fatalf("timeout waiting for %v", reflect.TypeFor[T]())
	}
	return message
}

func (l *testLink) requireState(expected wire.StreamState, epoch uint32) {
	l.shard.t.Helper()
	if status := receiveMessage[wire.StreamStatus](l); status.State != expected || status.Broadcast.Epoch != epoch {
		l.shard.t.Fatalf("stream has state %d in epoch %d, expected %d in epoch %d", status.State, status.Broadcast.Epoch, expected, epoch)
	}
}

func (l *testLink) requireDelivery(expected segment.Sequence) wire.Delivery {
	l.shard.t.Helper()
	delivery := receiveMessage[wire.Delivery](l)
	if delivery.Segment.Sequence != expected {
		l.shard.t.Fatalf("received segment %v, expected %v", delivery.Segment.Sequence, expected)
	}
	return delivery
}

// testBroadcast is one ID on one ingest connection.
type testBroadcast struct {
	*testLink
	id     uint64
	stream string
	epoch  uint32
}

func (l *testLink) open(stream string, epoch uint32, expected wire.OpenOutcome, modifiers ...func(*wire.Open)) testBroadcast {
	l.shard.t.Helper()
	l.nextID++
	request, err := l.shard.Keys.NewOpen(l.nextID, stream, makeBroadcast(epoch))
	requireNoError(l.shard.t, err)
	for _, modify := range modifiers {
		modify(&request)
	}
	l.Send(request)
	broadcast := testBroadcast{l, request.ID, stream, epoch}
	broadcast.requireOutcome(expected)
	return broadcast
}

func setResume(request *wire.Open) { request.Resume = true }

func (b testBroadcast) requireOutcome(expected wire.OpenOutcome) {
	b.shard.t.Helper()
	if result := receiveMessage[wire.OpenResult](b.testLink); result.ID != b.id || result.Outcome != expected {
		b.shard.t.Fatalf("%s epoch %d (ID %d): got %+v, expected outcome %d", b.stream, b.epoch, b.id, result, expected)
	}
}

// sendSet sends set as two chunks.
func (b testBroadcast) sendSet(set segment.Set, prefix wire.ChunkPrefix) {
	prefix.ID = b.id
	for half := range 2 {
		chunk := segment.Chunk{
			Anchor: segment.Anchor{Index: set[0].Sequence.Index(), CaptureTime: set[0].CaptureTime},
			Offset: time.Duration(half) * time.Second / 2, Duration: time.Second / 2, Keyframe: half == 0,
		}
		for _, rendition := range set {
			chunk.Parts = append(chunk.Parts, rendition.Payload[half*len(rendition.Payload)/2:(half+1)*len(rendition.Payload)/2])
		}
		b.SendWithPayload(origintest.AppendChunkFrame(nil, prefix, &chunk), nil)
	}
}

func (b testBroadcast) sendSegment(index uint32) {
	b.sendSet(makeSet(b.stream, b.epoch, index), wire.ChunkPrefix{})
}

func (b testBroadcast) makeReport(index uint32) wire.Stored {
	record := history.EncodeSegment(b.stream, makeSet(b.stream, b.epoch, index))
	return wire.Stored{ID: b.id, Index: index, Digest: record.Digest, PayloadHash: segment.HashPayloads(record.Parts)}
}

func (b testBroadcast) requireStored(index uint32) {
	b.shard.t.Helper()
	expected := b.makeReport(index)
	if stored := receiveMessage[wire.Stored](b.testLink); stored != expected {
		b.shard.t.Fatalf("received %+v, expected %+v", stored, expected)
	}
}

// storeSegments sends the indexes first to end-1, and waits for one report of each. A segment that repair
// has already copied is reported at once, and so ahead of earlier ones that wait for a commit.
func (b testBroadcast) storeSegments(first, end uint32) {
	b.shard.t.Helper()
	isExpected := map[wire.Stored]bool{}
	for index := first; index < end; index++ {
		b.sendSegment(index)
		isExpected[b.makeReport(index)] = true
	}
	for len(isExpected) > 0 {
		stored := receiveMessage[wire.Stored](b.testLink)
		if !isExpected[stored] {
			b.shard.t.Fatalf("received %+v, expected one report of each index from %d to %d", stored, first, end-1)
		}
		delete(isExpected, stored)
	}
}

// requireMissing queries a range that must be missing as a whole.
func (b testBroadcast) requireMissing(first, count uint32) wire.Missing {
	b.shard.t.Helper()
	b.Send(wire.Query{ID: b.id, First: first, Count: count})
	missing := receiveMessage[wire.Missing](b.testLink)
	if missing.First != first || missing.Count != count {
		b.shard.t.Fatalf("received %+v, expected %d segments from %d", missing, count, first)
	}
	return missing
}
