package origin_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func storeInHalls(stream string, first, end uint32, halls ...*testHall) {
	for _, hall := range halls {
		broadcast := hall.dialIngest().open(stream, 1, wire.OpenAccepted, setResume)
		broadcast.storeSegments(first, end)
		broadcast.Close()
	}
}

func requireAnswers(t *testing.T, hall *testHall, stream string, expected ...history.Availability) {
	t.Helper()
	if actual := hall.readAvailability(stream, 1, uint32(len(expected))); !slices.Equal(actual, expected) {
		t.Fatalf("hall %s answers %v, expected %v", hall.name, actual, expected)
	}
}

func TestEmptyDiskIsRefilledFromPeer(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	storeInHalls("long", 0, 1500, a, b)
	// More ranges than one inventory page holds.
	sparse := b.dialIngest().open("sparse", 7, wire.OpenAccepted)
	for index := uint32(0); index < 2400; index += 2 {
		sparse.sendSegment(index)
	}
	for index := uint32(0); index < 2400; index += 2 {
		sparse.requireStored(index)
	}
	a.Stop()
	a = shard.startHall("a", storetest.NewDisk())
	a.waitUntilCaughtUp()
	b.Stop()
	a.requireSegments("long", 1, 1500)
	if answers := a.readAvailability("sparse", 7, 2400); !slices.Equal(answers, slices.Repeat([]history.Availability{history.Present, history.NotYet}, 1200)) {
		t.Fatalf("the sparse stream has answers %v", answers)
	}
	a.dialIngest().open("sparse", 6, wire.OpenSuperseded, setResume)
}

func TestOldDiskAnswersUnknownUntilCaughtUp(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	storeInHalls("shop", 0, 1, a, b)
	oldDisk := a.disk.CopyAfterPowerLoss(nil)
	storeInHalls("shop", 1, 2, a, b)
	a.Stop()
	peerDisk := b.cutPower()

	a = shard.startHall("a", oldDisk)
	requireAnswers(t, a, "shop", history.Present, history.Unknown, history.Unknown)
	broadcast := a.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	if broadcast.requireMissing(1, 2).Repairable {
		t.Fatal("a hall without its peer calls a segment repairable")
	}
	shard.startHall("b", peerDisk)
	a.waitUntilCaughtUp()
	requireAnswers(t, a, "shop", history.Present, history.Present, history.NotYet)
	broadcast.Send(wire.Query{ID: broadcast.id, First: 1, Count: 1})
	broadcast.requireStored(1)
}

func TestDoubleRestartConvergesOnUnion(t *testing.T) {
	shard := newShard(t)
	a := shard.startHall("a", storetest.NewDisk())
	storeInHalls("shop", 0, 40, a)
	diskA := a.cutPower()
	b := shard.startHall("b", storetest.NewDisk())
	storeInHalls("shop", 30, 70, b)
	diskB := b.cutPower()
	for _, hall := range []*testHall{shard.startHall("a", diskA), shard.startHall("b", diskB)} {
		hall.waitUntilCaughtUp()
		hall.requireSegments("shop", 1, 70)
	}
}

func TestHallLearnsSegmentsTakeoverAndEndFromPeer(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	a.waitUntilCaughtUp()
	old := a.dialIngest().open("taken", 1, wire.OpenAccepted)
	storeInHalls("ended", 0, 1, a)
	waitUntil(t, "the broadcast is interrupted", func() bool {
		return slices.ContainsFunc(a.GetReport(true).Streams, func(s topology.StreamReport) bool { return s.Interrupted })
	})
	parent := a.subscribe("ended")
	parent.requireState(wire.StateInterrupted, 1)

	b.dialIngest().open("taken", 2, wire.OpenAccepted).storeSegments(0, 3)
	ended := b.dialIngest().open("ended", 1, wire.OpenAccepted, setResume)
	ended.storeSegments(1, 2)
	ended.Send(wire.Close{ID: ended.id, Ended: true})

	old.requireOutcome(wire.OpenSuperseded)
	waitUntil(t, "hall a has the segments", func() bool { return a.hasSegments("taken", 2, 3) && a.hasSegments("ended", 1, 2) })
	// The repaired segment is never shown as live.
	parent.requireDelivery(segment.NewSequence(1, 0))
	parent.requireState(wire.StateEnded, 1)
}

func TestEndCoversTheSegmentsOfALaterBackfill(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	ended, lastUnacked := hall.dialIngest().open("shop", 1, wire.OpenAccepted), segment.NewSequence(1, 9)
	ended.storeSegments(0, 1)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	parent.requireDelivery(segment.NewSequence(1, 0))
	ended.Send(wire.Close{ID: ended.id, Ended: true, LastUnacked: lastUnacked})
	if status := receiveMessage[wire.StreamStatus](parent); status.State != wire.StateEnded || status.LastSequence != lastUnacked {
		t.Errorf("the stream has state %d and last sequence %v, expected the end at %v", status.State, status.LastSequence, lastUnacked)
	}
}

func TestCorruptRecordIsRepairedFromPeer(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	storeInHalls("shop", 0, 3, a, b)
	a.waitUntilCaughtUp()
	a.disk.ModifyFiles(func(_ string, data []byte) []byte {
		if offset := bytes.Index(data, makeSet("shop", 1, 1)[1].Payload); offset >= 0 {
			data[offset+500] ^= 1
		}
		return data
	})
	requireAnswers(t, a, "shop", history.Present, history.Unknown, history.Present)
	waitUntil(t, "the record is repaired", func() bool { return a.hasSegments("shop", 1, 3) })
	b.Stop()
	a.Stop()
	shard.startHall("a", a.disk).requireSegments("shop", 1, 3)
}

func TestFullDiskWithholdsReportsAndKeepsVideoLive(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	broadcast := a.dialIngest().open("shop", 1, wire.OpenAccepted)
	parent := a.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	a.disk.SetCapacity(1 << 19)
	waitUntil(t, "the origin reports no capacity", func() bool { return a.GetReport(false).Free == 0 })

	broadcast.sendSegment(0)
	storeInHalls("shop", 0, 1, b)
	parent.requireDelivery(segment.NewSequence(1, 0))
	broadcast.open("newcomer", 1, wire.OpenFull)
	waitUntil(t, "the write has failed", func() bool { return a.GetReport(false).AckBacklog == 0 })
	broadcast.requireMissing(0, 1)

	a.disk.SetCapacity(1 << 30)
	waitUntil(t, "repair has supplied the segment", func() bool { return a.hasSegments("shop", 1, 1) })
	broadcast.open("newcomer", 1, wire.OpenAccepted)
}

func TestExpiredSegmentIsGoneAndNotCopiedAgain(t *testing.T) {
	shard := newShard(t)
	setRetention := func(options *origin.Options) { options.Store.RetainFor = time.Nanosecond }
	a := shard.startHall("a", storetest.NewDisk(), setRetention)
	storeInHalls("shop", 0, 40, a)
	waitUntil(t, "segment 0 has expired", func() bool { return a.readAvailability("shop", 1, 1)[0] == history.Gone })
	a.Stop()
	b := shard.startHall("b", storetest.NewDisk())
	storeInHalls("shop", 0, 40, b)
	a = shard.startHall("a", a.disk)
	a.waitUntilCaughtUp()
	requireAnswers(t, a, "shop", history.Gone)
}

func TestHistoryListsBroadcastsAndOmitsUnselectedPayloads(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	first := hall.dialIngest().open("shop", 2, wire.OpenAccepted)
	first.storeSegments(3, 6)
	first.Send(wire.Close{ID: first.id, Ended: true})
	empty := first.open("shop", 4, wire.OpenAccepted)
	first.Send(wire.Close{ID: empty.id})
	first.open("shop", 9, wire.OpenAccepted).storeSegments(0, 1)
	expected := []history.BroadcastInfo{
		{Broadcast: makeBroadcast(9), SegmentCount: 1, StartTime: makeSet("shop", 9, 0)[0].CaptureTime},
		{Broadcast: makeBroadcast(2), Ended: true, SegmentCount: 3, FirstIndex: 3, LastIndex: 5, StartTime: makeSet("shop", 2, 3)[0].CaptureTime},
	}
	client := hall.dialHistory()
	for highestEpoch, expected := range map[uint32][]history.BroadcastInfo{0: expected, 8: expected[1:], 1: nil} {
		listing, err := client.ListBroadcasts(t.Context(), "shop", highestEpoch)
		if difference := cmp.Diff(history.Listing{Broadcasts: expected}, listing); err != nil || difference != "" {
			t.Fatalf("up to epoch %d: %v\n%s", highestEpoch, err, difference)
		}
	}
	var results []history.Result
	sequence, set := segment.NewSequence(2, 4), makeSet("shop", 2, 4)
	requireNoError(t, client.ReadSegments(t.Context(), "shop", sequence, sequence, 1<<1, func(result history.Result) error {
		results = append(results, result)
		return nil
	}))
	set[0].Payload = nil
	if difference := cmp.Diff([]history.Result{{First: sequence, Last: sequence, Set: set, Sizes: []int{1000, 3000}}}, results); difference != "" {
		t.Fatal(difference)
	}
}

// Each round loses one disk, or the unsynced writes of both, while segments are in flight.
func TestAcknowledgedSegmentsSurviveRandomFailures(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			shard, random := newShard(t), rand.New(rand.NewPCG(seed, 3))
			halls := []*testHall{shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())}
			oldDisks := []*storetest.Disk{storetest.NewDisk(), storetest.NewDisk()}
			var ackedCount uint32
			for range 6 {
				end := ackedCount + 1 + random.Uint32N(30)
				for _, hall := range halls {
					broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
					for index := ackedCount; index < end; index++ {
						broadcast.storeSegments(index, index+1)
					}
					for index := range random.Uint32N(10) {
						broadcast.sendSegment(end + index)
					}
				}
				ackedCount = end
				disks := []*storetest.Disk{halls[0].disk.CopyAfterPowerLoss(random), halls[1].disk.CopyAfterPowerLoss(random)}
				failedHall := random.IntN(2)
				nextOldDisk := disks[failedHall].CopyAfterPowerLoss(nil)
				disks[failedHall] = []*storetest.Disk{disks[failedHall], oldDisks[failedHall], storetest.NewDisk()}[random.IntN(3)]
				oldDisks[failedHall] = nextOldDisk
				halls[0].Stop()
				halls[1].Stop()
				halls = []*testHall{shard.startHall("a", disks[0]), shard.startHall("b", disks[1])}
				for _, hall := range halls {
					hall.waitUntilCaughtUp()
					hall.requireSegments("shop", 1, ackedCount)
				}
			}
		})
	}
}
