package live

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var onAir = wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 1, Format: "test", Renditions: []segment.Rendition{{Name: "only", Bitrate: 8000}}}}

func publishSegment(stream *Stream, epoch, index uint32) {
	stream.PublishParts(segment.NewSingleParts(segment.Set{{Sequence: segment.NewSequence(epoch, index), Payload: make([]byte, 2000)}}), 0)
}

func admitAll(wire.Subscribe, Load) bool { return true }

// startOrigin serves stream "star", and returns a function that connects as a relay.
func startOrigin(t *testing.T) (*Stream, func(nodeID string) *link.Conn) {
	_, stream, dial := startServer(t, ServerOptions{Admit: admitAll})
	return stream, dial
}

func startServer(t *testing.T, serverOptions ServerOptions) (*Server, *Stream, func(nodeID string) *link.Conn) {
	directory := t.TempDir()
	if err := auth.CreateKeys(directory); err != nil {
		t.Fatal(err)
	}
	getOptions := func(role topology.Role, nodeID string) link.Options {
		keys, err := auth.LoadRoleKeys(directory, role)
		if err != nil {
			t.Fatal(err)
		}
		return link.Options{Keys: keys, NodeID: nodeID, Timeout: time.Minute}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	table, options := NewOriginTable(), getOptions(topology.RoleOrigin, "origin")
	server := NewServer(table, serverOptions)
	handler := link.Handler{Options: options, Roles: []topology.Role{topology.RoleRelay}, Serve: server.Serve}
	go link.Serve(t.Context(), listener, options.Keys, map[link.Service]link.Handler{link.ServiceLive: handler}, slog.New(slog.DiscardHandler))
	stream := table.Acquire("star")
	stream.SetStatus(onAir)
	return server, stream, func(nodeID string) *link.Conn {
		conn, err := link.Dial(t.Context(), listener.Addr().String(), topology.RoleOrigin, link.ServiceLive, getOptions(topology.RoleRelay, nodeID))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		t.Cleanup(cancel)
		context.AfterFunc(ctx, conn.Close)
		return conn
	}
}

func expectFrame(t *testing.T, conn *link.Conn, expected wire.Type) wire.Frame {
	t.Helper()
	frame, err := conn.Receive()
	if err != nil || frame.Type != expected {
		t.Fatalf("received frame type %d and error %v, expected type %d", frame.Type, err, expected)
	}
	return frame
}

func TestNewerTokenFencesTheOldHolder(t *testing.T) {
	stream, dial := startOrigin(t)
	publishSegment(stream, 1, 0)
	subscribe := func(conn *link.Conn, token uint64) {
		conn.Send(wire.Subscribe{ID: 1, Stream: "star", Slot: "7.0", Token: token})
		conn.Send(wire.Request{ID: 1})
		expectFrame(t, conn, wire.TypeStreamStatus)
		expectFrame(t, conn, wire.TypeDelivery)
	}
	old, successor := dial("old"), dial("successor")
	subscribe(old, 5)
	subscribe(successor, 6)
	publishSegment(stream, 1, 1)
	expectFrame(t, successor, wire.TypeDelivery)

	// The running subscription ends before the new segment, and a repeat is refused.
	old.Send(wire.Subscribe{ID: 2, Stream: "star", Slot: "7.0", Token: 5})
	for id := range uint64(2) {
		rejection, _ := wire.ParseRejection(expectFrame(t, old, wire.TypeRejection))
		if expected := (wire.Rejection{ID: id + 1, Token: 6, Holder: "successor"}); rejection != expected {
			t.Fatalf("received %+v, expected %+v", rejection, expected)
		}
	}
}

func TestHigherBitratesNeverOverbookAParent(t *testing.T) {
	const subscriberCount, limit = 5, 25000.0 // bytes per second: all five at first, and two after the rise
	server, stream, dial := startServer(t, ServerOptions{Admit: func(_ wire.Subscribe, load Load) bool { return load.LeasedRate+load.StreamRate < limit }})
	conn := dial("edge")
	for id := range uint64(subscriberCount) {
		conn.Send(wire.Subscribe{ID: id + 1, Stream: "star", Slot: "7.0", Token: 1, MayUseReserve: true})
		expectFrame(t, conn, wire.TypeStreamStatus)
	}
	server.ShedIncreases(func(Load) float64 { return 1 })
	if count := server.GetLoad().Subscriptions; count != subscriberCount {
		t.Fatalf("%d subscriptions are left although no bitrate rose, expected %d", count, subscriberCount)
	}

	raised := onAir
	raised.Broadcast.Epoch, raised.Broadcast.Renditions = 2, []segment.Rendition{{Name: "only", Bitrate: 80000}}
	stream.SetStatus(raised)
	server.ShedIncreases(func(load Load) float64 { return load.LeasedRate - limit })
	conn.Send(wire.Subscribe{ID: 100, Stream: "star", Slot: "7.0", Token: 1})
	for range subscriberCount {
		expectFrame(t, conn, wire.TypeStreamStatus)
	}
	for range 3 + 1 { // those that were shed, and the new one
		expectFrame(t, conn, wire.TypeRejection)
	}
	if load := server.GetLoad(); load.Subscriptions != 2 || load.LeasedRate > limit {
		t.Errorf("load is %+v, expected 2 subscriptions within %.0f B/s", load, limit)
	}
}

func TestLargeRequestBeyondTheLimitGetsNoCachedSegment(t *testing.T) {
	const largeRate, limit = 50000.0, 150000.0 // bytes per second: one subscription of the high rendition fits
	server, stream, dial := startServer(t, ServerOptions{Admit: admitAll, LargeRate: largeRate, GetIncreaseExcess: func(load Load) float64 { return load.LeasedRate - limit }})
	status, sequence := onAir, segment.NewSequence(2, 0)
	status.Broadcast.Epoch, status.Broadcast.Renditions = 2, []segment.Rendition{{Name: "low", Bitrate: 8000}, {Name: "high", Bitrate: 800000}}
	stream.SetStatus(status)
	stream.PublishParts(segment.NewSingleParts(segment.Set{{Sequence: sequence, Payload: make([]byte, 100)}, {Sequence: sequence, Rendition: 1, Payload: make([]byte, 2000)}}), 0)
	conn := dial("edge")
	for index, c := range []struct {
		rendition uint8
		expected  wire.Type
	}{{1, wire.TypeDelivery}, {1, wire.TypeRejection}, {0, wire.TypeDelivery}} {
		conn.Send(wire.Subscribe{ID: uint64(index + 1), Stream: "star", Slot: "7.0", Token: 1})
		conn.Send(wire.Request{ID: uint64(index + 1), Rendition: c.rendition})
		expectFrame(t, conn, wire.TypeStreamStatus)
		expectFrame(t, conn, c.expected)
	}
	if load := server.GetLoad(); load.Subscriptions != 2 || load.LeasedRate > limit {
		t.Errorf("load is %+v, expected 2 subscriptions within %.0f B/s", load, limit)
	}
}

type recordingSink struct{ indexes []uint32 }

func (*recordingSink) HandleStatus(wire.Status) {}
func (s *recordingSink) HandleSegment(entry *Entry) {
	s.indexes = append(s.indexes, entry.Sequence.Index())
}

func TestSubscriptionDeliversOnceAndRewinds(t *testing.T) {
	table, sink := NewOriginTable(), &recordingSink{}
	stream := table.Acquire("star")
	for index := range uint32(4) {
		publishSegment(stream, 2, index)
	}
	subscription := table.Subscribe("star", Lease{}, sink)
	subscription.Request(0, 0)
	publishSegment(stream, 2, 4)
	publishSegment(stream, 2, 4) // the other hall's copy
	publishSegment(stream, 1, 9) // a superseded broadcaster
	subscription.Request(0, segment.NewSequence(2, 0))
	subscription.Request(0, segment.NewSequence(2, 1))
	if expected := []uint32{3, 4, 1, 2}; !slices.Equal(sink.indexes, expected) {
		t.Fatalf("delivered %v, expected %v", sink.indexes, expected)
	}
}

// All viewers of a worker, and all edges of a parent, share one subscription with the client that sent the cursor.
func TestFutureCursorDoesNotBlockSubscription(t *testing.T) {
	table, sink := NewOriginTable(), &recordingSink{}
	stream := table.Acquire("star")
	table.Subscribe("star", Lease{}, sink).Request(0, segment.NewSequence(2, 1000))
	stream.PublishParts(segment.NewSingleParts(segment.Set{{Sequence: segment.NewSequence(2, 0)}}), time.Second)  // captured before the request
	stream.PublishParts(segment.NewSingleParts(segment.Set{{Sequence: segment.NewSequence(2, 1)}}), -time.Second) // and after it
	if expected := []uint32{1}; !slices.Equal(sink.indexes, expected) {
		t.Fatalf("delivered %v, expected %v", sink.indexes, expected)
	}
}

func TestMissStormIsOneDemandAndLeavesNoState(t *testing.T) {
	demandCount := 0
	table := NewRelayTable(func(string) { demandCount++ })
	var subscriptions []*Subscription
	for range 500 {
		subscription := table.Subscribe("star", Lease{}, &recordingSink{})
		subscription.Request(1, 0)
		subscriptions = append(subscriptions, subscription)
	}
	if demandCount != 2 {
		t.Fatalf("upstream was asked %d times, expected once for the stream and once for the rendition", demandCount)
	}
	for _, subscription := range subscriptions {
		subscription.Close()
	}
	if len(table.streams) != 0 {
		t.Fatalf("table keeps %d streams", len(table.streams))
	}
}

func TestSubscriptionLimitKeepsTheLink(t *testing.T) {
	_, connect := startOrigin(t)
	conn := connect("parent")
	const limit = maxSubscriptionsPerLink / 2
	for id := range uint64(limit + 1) {
		conn.Send(wire.Subscribe{ID: id, Stream: fmt.Sprint("unknown", id)})
	}
	conn.Send(wire.Subscribe{ID: limit + 1, Stream: "star", MayUseReserve: true})
	for range limit {
		expectFrame(t, conn, wire.TypeStreamStatus)
	}
	expectFrame(t, conn, wire.TypeRejection)
	expectFrame(t, conn, wire.TypeStreamStatus)
}

func TestExpiredNewestSegmentIsNotReplayed(t *testing.T) {
	for _, after := range []segment.Sequence{0, OldestCursor} {
		table, sink, now := NewOriginTable(), &recordingSink{}, time.Now()
		table.Now = func() time.Time { return now }
		stream := table.Acquire("star")
		publishSegment(stream, 1, 7)
		now = now.Add(3 * Retention)
		table.Subscribe("star", Lease{}, sink).Request(0, after)
		publishSegment(stream, 1, 19)
		if expected := []uint32{19}; !slices.Equal(sink.indexes, expected) {
			t.Errorf("after %v: delivered %v, expected %v", after, sink.indexes, expected)
		}
	}
}

func TestCopyOfCancelledRenditionIsNotCached(t *testing.T) {
	table, sink := NewRelayTable(func(string) {}), &recordingSink{}
	subscription, stream := table.Subscribe("star", Lease{}, sink), table.Acquire("star")
	subscription.Request(0, 0)
	subscription.Cancel(0)
	stream.TakeDemand(time.Now(), Linger{})
	publishSegment(stream, 1, 7)
	if subscription.Request(0, OldestCursor); len(sink.indexes) > 0 {
		t.Errorf("delivered %v, expected nothing", sink.indexes)
	}
}

func TestPeersAreToldWhatTheViewForbids(t *testing.T) {
	server, _, dial := startServer(t, ServerOptions{Admit: admitAll})
	server.FenceView(&topology.View{Revision: 3, Nodes: map[string]*topology.Node{"edge": {State: topology.StateSealed}}})
	conn := dial("edge")
	for _, expected := range []wire.AccessNotice{{Revision: 3, IsSealed: true}, {Revision: 4, RequiresToken: true}} {
		if actual, err := wire.ParseAccessNotice(expectFrame(t, conn, wire.TypeAccessNotice)); err != nil || actual != expected {
			t.Errorf("got %+v and error %v, expected %+v", actual, err, expected)
		}
		server.FenceView(&topology.View{Revision: 4, Policy: topology.Policy{Playback: topology.PlaybackToken}})
	}
}

// partRecorder has the first and the last part of each call.
type partRecorder struct {
	recordingSink
	spans [][2]int
}

func (r *partRecorder) HandleParts(entry *Entry, firstPart int) {
	r.spans = append(r.spans, [2]int{firstPart, len(entry.Boundaries) - 1})
}

// publishParts publishes the first partCount parts of segment 2:1, whose capture ended age ago.
func publishParts(stream *Stream, partCount int, age time.Duration) {
	prefix := segment.Prefix{Segment: segment.Segment{Sequence: segment.NewSequence(2, 1)}}
	for index := range partCount {
		prefix.Payload = append(prefix.Payload, 0)
		prefix.Boundaries = append(prefix.Boundaries, segment.Boundary{Size: index + 1})
	}
	stream.PublishParts(segment.PrefixSet{prefix}, age)
}

// A relay whose budget pays for no catch-up after a cut asks its new source with FutureCursor.
func TestFutureCursorGetsTheSegmentInProgressFromItsFirstPart(t *testing.T) {
	table, sink := NewOriginTable(), &partRecorder{}
	stream := table.Acquire("star")
	publishSegment(stream, 2, 0)
	publishParts(stream, 2, -time.Second)
	table.Subscribe("star", Lease{}, sink).RequestParts(0, FutureCursor)
	publishParts(stream, 3, -time.Second)
	if expected := [][2]int{{0, 1}, {2, 2}}; !slices.Equal(sink.spans, expected) {
		t.Fatalf("delivered the parts %v, expected %v", sink.spans, expected)
	}
}

// A parent that does not carry the stream yet receives the earlier parts only after the request.
func TestFutureCursorGetsTheFirstPartsThatArriveAfterTheRequest(t *testing.T) {
	table, sink := NewOriginTable(), &partRecorder{}
	table.Subscribe("star", Lease{}, sink).RequestParts(0, FutureCursor)
	stream := table.Acquire("star")
	publishParts(stream, 2, time.Second)
	publishParts(stream, 3, -time.Second)
	publishParts(stream, 4, -time.Second)
	if expected := [][2]int{{0, 2}, {3, 3}}; !slices.Equal(sink.spans, expected) {
		t.Fatalf("delivered the parts %v, expected %v", sink.spans, expected)
	}
}

func TestFutureCursorGetsAPartThatWasInFlightAtTheRequest(t *testing.T) {
	table, sink := NewOriginTable(), &partRecorder{}
	stream := table.Acquire("star")
	publishParts(stream, 2, time.Second)
	table.Subscribe("star", Lease{}, sink).RequestParts(0, FutureCursor)
	publishParts(stream, 3, time.Second)
	if expected := [][2]int{{0, 1}, {2, 2}}; !slices.Equal(sink.spans, expected) {
		t.Fatalf("delivered the parts %v, expected %v", sink.spans, expected)
	}
}
