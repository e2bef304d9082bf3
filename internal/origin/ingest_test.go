package origin_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestSegmentIsVisibleBeforeSyncAndReportedAfter(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	resumeDisk := make(chan struct{})
	releaseDisk := sync.OnceFunc(func() { close(resumeDisk) })
	defer releaseDisk()
	hall.disk.SetHook(func(operation, _ string) error {
		if operation == "sync" {
			<-resumeDisk
		}
		return nil
	})
	broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	broadcast.sendSegment(0)
	parent.requireDelivery(segment.NewSequence(1, 0))
	// Segment 0 is neither stored nor missing while it waits for the sync.
	broadcast.Send(wire.Query{ID: broadcast.id, First: 0, Count: 3})
	if missing := receiveMessage[wire.Missing](broadcast.testLink); missing != (wire.Missing{ID: broadcast.id, First: 1, Count: 2}) {
		t.Fatalf("received %+v", missing)
	}
	releaseDisk()
	broadcast.requireStored(0)
}

func TestReportedSegmentsSurvivePowerLoss(t *testing.T) {
	shard := newShard(t)
	disk := storetest.NewDisk()
	for round := range uint32(4) {
		hall := shard.startHall("a", disk)
		hall.requireSegments("shop", 1, 10*round)
		hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume).storeSegments(10*round, 10*round+10)
		disk = hall.cutPower()
	}
}

func TestTakeoverFencesOlderEpoch(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	oldGateway := hall.dialIngest()
	old := oldGateway.open("shop", 1, wire.OpenAccepted)
	old.storeSegments(0, 1)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	parent.requireDelivery(segment.NewSequence(1, 0))

	current := hall.dialIngest().open("shop", 2, wire.OpenAccepted)
	old.requireOutcome(wire.OpenSuperseded)
	old.sendSegment(1)
	oldGateway.open("shop", 1, wire.OpenSuperseded, setResume)
	current.storeSegments(0, 1)
	parent.requireState(wire.StateLive, 2)
	parent.requireDelivery(segment.NewSequence(2, 0))
	if hall.hasSegments("shop", 1, 2) {
		t.Fatal("the fenced writer's segment was stored")
	}
}

func TestEpochFenceSurvivesPowerLoss(t *testing.T) {
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	hall.dialIngest().open("shop", 5, wire.OpenAccepted).storeSegments(0, 1)
	gateway := shard.startHall("a", hall.cutPower()).dialIngest()
	gateway.open("shop", 4, wire.OpenSuperseded, setResume)
	gateway.open("shop", 5, wire.OpenAccepted, setResume)
}

func TestTerminationFencesEpochDurably(t *testing.T) {
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	broadcast := hall.dialIngest().open("shop", 3, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 3)
	shard.UpdateView(func(view *topology.View) { view.Terminated = map[string]uint32{"shop": 3} })
	broadcast.requireOutcome(wire.OpenTerminated)
	parent.requireState(wire.StateEnded, 3)
	requireNoError(t, hall.Stop())
	shard.UpdateView(func(view *topology.View) { view.Terminated = nil })
	gateway := shard.startHall("a", hall.disk).dialIngest()
	gateway.open("shop", 3, wire.OpenSuperseded, setResume)
	gateway.open("shop", 4, wire.OpenAccepted)
}

// fixedCheckpoint is an origin.CheckpointSource.
type fixedCheckpoint topology.Checkpoint

func (c *fixedCheckpoint) GetCheckpoint() *topology.Checkpoint { return (*topology.Checkpoint)(c) }
func (*fixedCheckpoint) IsActivated() bool                     { return true }
func (*fixedCheckpoint) ReportNow()                            {}

func TestTerminationThatTheViewLacksFencesUnattachedGrant(t *testing.T) {
	checkpoint := &fixedCheckpoint{Shards: topology.ShardTable{Count: 1}, Terminations: map[string]uint32{"shop": 3}}
	checkpoint.DirectoryID, checkpoint.Version = "directory", 1
	setCheckpoint := func(options *origin.Options) { options.Checkpoints = checkpoint }
	gateway := newShard(t).startHall("a", storetest.NewDisk(), setCheckpoint).dialIngest()
	gateway.open("shop", 3, wire.OpenTerminated)
	gateway.open("shop", 4, wire.OpenAccepted)
}

func TestTerminationThatTheViewLacksEndsARunningBroadcast(t *testing.T) {
	var source checkpointSource
	hall := newShard(t).startHall("a", storetest.NewDisk(), func(options *origin.Options) { options.Checkpoints = &source })
	broadcast := hall.dialIngest().open("shop", 3, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 3)
	source.Store(makeTermination(3))
	broadcast.requireOutcome(wire.OpenTerminated)
	parent.requireState(wire.StateEnded, 3)
}

func TestRepeatIsReportedAndDifferentBytesAreRefused(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	broadcast.storeSegments(0, 1)
	broadcast.storeSegments(0, 1)
	different := makeSet("shop", 1, 0)
	different[1].Payload[100]++
	broadcast.sendSet(different, wire.ChunkPrefix{})
	broadcast.requireOutcome(wire.OpenInvalid)
	hall.requireSegments("shop", 1, 1)
}

func TestDifferentBytesAreNeverShown(t *testing.T) {
	// Each case leaves segment 0 on the disk of the returned hall, and not in its live cache.
	backfill := func(hall *testHall, count uint32) {
		broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
		for index := range count {
			broadcast.sendSet(makeSet("shop", 1, index), wire.ChunkPrefix{Backfill: true})
			broadcast.requireStored(index)
		}
	}
	for name, prepare := range map[string]func(*testHall) *testHall{
		"recent": func(hall *testHall) *testHall { backfill(hall, 1); return hall },
		"old":    func(hall *testHall) *testHall { backfill(hall, 40); return hall },
		"restarted": func(hall *testHall) *testHall {
			backfill(hall, 1)
			return hall.shard.startHall("a", hall.cutPower())
		},
		"repaired": func(hall *testHall) *testHall {
			backfill(hall.shard.startHall("b", storetest.NewDisk()), 1)
			waitUntil(hall.shard.t, "segment 0 is repaired", func() bool { return hall.hasSegments("shop", 1, 1) })
			return hall
		},
	} {
		t.Run(name, func(t *testing.T) {
			first := newShard(t).startHall("a", storetest.NewDisk())
			broadcast := first.dialIngest().open("shop", 1, wire.OpenAccepted)
			hall := prepare(first)
			if hall != first {
				broadcast = hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
			}
			healthy := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
			parent := hall.subscribe("shop")
			parent.requireState(wire.StateLive, 1)
			different := makeSet("shop", 1, 0)
			different[0].Payload[100]++
			broadcast.sendSet(different, wire.ChunkPrefix{})
			broadcast.requireOutcome(wire.OpenInvalid)
			healthy.sendSegment(40)
			parent.requireDelivery(segment.NewSequence(1, 40))
		})
	}
}

func TestInvalidBroadcastDoesNotDisturbOthers(t *testing.T) {
	shard := newShard(t)
	gateway := shard.startHall("a", storetest.NewDisk()).dialIngest()
	healthy := gateway.open("healthy", 1, wire.OpenAccepted)
	gateway.open("shop", 1, wire.OpenInvalid, func(request *wire.Open) { request.Grant = "not a grant" })
	gateway.open("shop", 1, wire.OpenInvalid, func(request *wire.Open) { request.Broadcast.Epoch = 2 })
	gateway.open("shop", 1, wire.OpenInvalid, func(request *wire.Open) { request.Broadcast.Renditions = nil })
	gateway.open("healthy", 1, wire.OpenInvalid, func(request *wire.Open) { request.Broadcast.Renditions[1].Bitrate++ })
	for _, set := range []segment.Set{makeSet("shop", 1, 0)[:1], makeSet("shop", 1, math.MaxUint32)} {
		invalid := gateway.open("shop", 1, wire.OpenAccepted)
		invalid.sendSet(set, wire.ChunkPrefix{})
		invalid.requireOutcome(wire.OpenInvalid)
	}
	truncated := gateway.open("shop", 1, wire.OpenAccepted)
	gateway.SendWithPayload(wire.ChunkPrefix{ID: truncated.id}.AppendPrefix(nil, 0), nil)
	truncated.requireOutcome(wire.OpenInvalid)
	shard.UpdateView(func(view *topology.View) { view.ShardCount = topology.MaxShardCount })
	gateway.open("shop", 1, wire.OpenInvalid)
	healthy.storeSegments(0, 2)
}

func TestFullLinkRefusesOnlyNewBroadcasts(t *testing.T) {
	// 85% of the ingress has capacity for two broadcasts of 4,532 bytes/s.
	hall := newShard(t).startHall("a", storetest.NewDisk(), func(options *origin.Options) { options.Node.IngressRate = 15000 })
	gateway := hall.dialIngest()
	first := gateway.open("first", 1, wire.OpenAccepted)
	gateway.open("second", 1, wire.OpenAccepted)
	gateway.open("third", 1, wire.OpenFull)
	gateway.Send(wire.Close{ID: first.id})
	gateway.open("third", 1, wire.OpenFull)
	takeover := gateway.open("first", 2, wire.OpenAccepted)
	gateway.Send(wire.Close{ID: takeover.id, Ended: true})
	gateway.open("third", 1, wire.OpenAccepted)
	gateway.open("resumed", 1, wire.OpenAccepted, setResume)
	if report := hall.GetReport(true); report.Broadcasters != 3 || len(report.Streams) != 3 || report.Free != 0 || report.GatewayRate <= report.Limit {
		t.Fatalf("report is %+v", report)
	}
}

func TestStatusFollowsAttachments(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateUnknown, 0)
	first := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	parent.requireState(wire.StateLive, 1)
	first.Close()
	parent.requireState(wire.StateInterrupted, 1)
	second := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	parent.requireState(wire.StateLive, 1)
	// An attempt that the other hall refused must not end the broadcast that is on air.
	refused := second.open("shop", 1, wire.OpenAccepted)
	second.Send(wire.Close{ID: refused.id, Ended: true})
	second.storeSegments(0, 1)
	parent.requireDelivery(segment.NewSequence(1, 0))
	second.Send(wire.Close{ID: second.id, Ended: true})
	parent.requireState(wire.StateEnded, 1)
}

func TestBackfillAndStaleSegmentsAreStoredButNotShown(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	for index, prefix := range []wire.ChunkPrefix{{Backfill: true}, {Age: 5 * time.Second}, {}} {
		broadcast.sendSet(makeSet("shop", 1, uint32(index)), prefix)
		broadcast.requireStored(uint32(index))
	}
	parent.requireDelivery(segment.NewSequence(1, 2))
}

// To the origin, a pause of its own process looks like bytes that were held in its socket.
func TestPauseIsAddedToSegmentAge(t *testing.T) {
	const pauseDuration = 900 * time.Millisecond
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	var paused pausableWriter
	broadcast := shard.dial(startProxy(t, hall.Address, &paused), link.ServiceIngest).open("shop", 1, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	paused.Lock()
	broadcast.sendSegment(0)
	time.Sleep(pauseDuration)
	paused.Unlock()
	if age := parent.requireDelivery(segment.NewSequence(1, 0)).Age; age < pauseDuration/2 {
		t.Fatalf("a segment that was held for %v has age %v", pauseDuration, age)
	}
}

type pausableWriter struct {
	sync.Mutex
	destination io.Writer
}

func (w *pausableWriter) Write(data []byte) (int, error) {
	w.Lock()
	defer w.Unlock()
	return w.destination.Write(data)
}

// startProxy forwards one connection to address, through inbound in that direction.
func startProxy(t *testing.T, address string, inbound *pausableWriter) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close(); server.Close() })
	inbound.destination = server
	go func() {
		if client, err := listener.Accept(); err == nil {
			defer client.Close()
			go io.Copy(inbound, client)
			io.Copy(client, server)
		}
	}()
	return listener.Addr().String()
}

func TestFailedSyncStopsOriginWithoutReport(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	broadcast.storeSegments(0, 1)
	hall.disk.SetHook(func(operation, _ string) error { return map[string]error{"sync": syscall.EIO}[operation] })
	broadcast.sendSegment(1)
	receiveMessage[error](broadcast.testLink)
	if err := hall.Stop(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Serve returned %v", err)
	}
}

func TestViewFencesSubscription(t *testing.T) {
	shard := newShard(t)
	parent := shard.startHall("a", storetest.NewDisk()).subscribe("shop")
	parent.requireState(wire.StateUnknown, 0)
	shard.UpdateView(func(view *topology.View) {
		view.Groups[1] = []topology.Slot{{ID: "1.0", Holder: "successor", Token: 2}}
	})
	if rejection := receiveMessage[wire.Rejection](parent); rejection.Token != 2 {
		t.Fatalf("received %+v", rejection)
	}
}

func TestViewWithoutSlotFencesItsLastHolder(t *testing.T) {
	shard := newShard(t)
	shard.UpdateView(func(view *topology.View) {
		view.LastToken, view.HotStreams = 3, map[string][]topology.Slot{"shop": {{ID: "1.0", Holder: "relay", Token: 1}}}
	})
	parent := shard.startHall("a", storetest.NewDisk()).subscribe("shop")
	parent.requireState(wire.StateUnknown, 0)
	shard.UpdateView(func(view *topology.View) { view.LastToken, view.HotStreams = 4, nil })
	for id := range uint64(2) {
		if rejection := receiveMessage[wire.Rejection](parent); rejection != (wire.Rejection{ID: id + 1, Token: 4}) {
			t.Fatalf("received %+v, expected token 4 and no holder for subscription %d", rejection, id+1)
		}
		// The second of these has a grant that is newer than the origin's view.
		parent.Send(wire.Subscribe{ID: id + 2, Stream: "shop", Slot: "1.0", Token: 1 + 4*id})
	}
	parent.requireState(wire.StateUnknown, 0)
}

func TestRateLimitSpansConnectionsAndEpochs(t *testing.T) {
	const connectionCount, segmentsPerConnection = 20, 5
	hall := newShard(t).startHall("a", storetest.NewDisk())
	startedAt := time.Now()
	hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	var last testBroadcast
	for connection := range uint32(connectionCount) {
		last = hall.dialIngest().open("shop", 1+connection/2, wire.OpenAccepted)
		last.storeSegments(connection*segmentsPerConnection, (connection+1)*segmentsPerConnection)
	}
	limit := 11 + int(1.01*time.Since(startedAt).Seconds())
	last.Send(wire.Close{ID: last.id, Ended: true})
	shownCount := 0
	for isEnded := false; !isEnded; {
		switch message := receiveMessage[any](parent).(type) {
		case wire.Delivery:
			shownCount++
		case wire.StreamStatus:
			isEnded = message.State == wire.StateEnded
		}
	}
	if shownCount < 10 || shownCount > limit {
		t.Errorf("%d of %d segments were shown, expected 10 to %d", shownCount, connectionCount*segmentsPerConnection, limit)
	}
}

func TestBusyOriginReadsOldAndNewLinks(t *testing.T) {
	const streamCount = 250 // enough for read batching
	hall := newShard(t).startHall("a", storetest.NewDisk(), func(options *origin.Options) { options.Node.IngressRate = 1e9 })
	gateway := hall.dialIngest()
	first := gateway.open("first", 1, wire.OpenAccepted)
	for index := range streamCount {
		gateway.open(fmt.Sprint("shop", index), 1, wire.OpenAccepted)
	}
	time.Sleep(time.Second / 2) // two periods of the control loop
	first.storeSegments(0, 2)
	hall.dialIngest().open("last", 1, wire.OpenAccepted).storeSegments(0, 2)
}
