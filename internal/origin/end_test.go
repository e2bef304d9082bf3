package origin_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (l *testLink) requireEnd(t *testing.T, last segment.Sequence) {
	t.Helper()
	if status := receiveMessage[wire.StreamStatus](l); status.State != wire.StateEnded || status.LastSequence != last {
		t.Fatalf("the stream has state %d and last sequence %v, expected the end at %v", status.State, status.LastSequence, last)
	}
}

func TestSubscriberLearnsOfAStoredEnd(t *testing.T) {
	records := append(makeBroadcastRecords(1, 3), history.EncodeMarker("shop", 1, history.EndIndex))
	parent := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), records...)).subscribe("shop")
	parent.requireState(wire.StateUnknown, 0)
	parent.requireEnd(t, segment.NewSequence(1, 2))
}

func TestEndCoversWhatABackfillHasAskedAbout(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	ended := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	ended.Send(wire.Close{ID: ended.id, Ended: true})
	parent.requireEnd(t, 0)
	backfill := hall.dialIngest().open("shop", 1, wire.OpenAccepted, func(request *wire.Open) { request.IsBackfill = true })
	backfill.Send(wire.Query{ID: backfill.id, First: 5, Count: 20})
	parent.requireEnd(t, segment.NewSequence(1, 24))
}

func TestEndOfAnEmptyEpochCoversTheEarlierOne(t *testing.T) {
	hall := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), slices.Concat(makeBroadcastRecords(1, 3), makeBroadcastRecords(2, 0))...))
	ended := hall.dialIngest().open("shop", 3, wire.OpenAccepted, setResume)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 3)
	ended.Send(wire.Close{ID: ended.id, Ended: true})
	parent.requireEnd(t, segment.NewSequence(1, 2))
}

func TestStoredEndOfAnEmptyEpochCoversTheEarlierOne(t *testing.T) {
	records := append(slices.Concat(makeBroadcastRecords(1, 3), makeBroadcastRecords(2, 0)), history.EncodeMarker("shop", 2, history.EndIndex))
	parent := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), records...)).subscribe("shop")
	parent.requireState(wire.StateUnknown, 0)
	parent.requireEnd(t, segment.NewSequence(1, 2))
}

func TestOpenResultNamesTheEndedEpoch(t *testing.T) {
	gateway := newShard(t).startHall("a", storetest.NewDisk()).dialIngest()
	ended := gateway.open("shop", 1, wire.OpenAccepted, setResume)
	gateway.Send(wire.Close{ID: ended.id, Ended: true})
	request, err := gateway.shard.Keys.NewOpen(9, "shop", makeBroadcast(2))
	requireNoError(t, err)
	gateway.Send(request)
	if result := receiveMessage[wire.OpenResult](gateway); result.EndedEpoch != 1 {
		t.Errorf("got %+v, expected EndedEpoch 1", result)
	}
}

func TestEndCoversUnackedSegmentsAfterARestart(t *testing.T) {
	shard, last := newShard(t), segment.NewSequence(1, 9)
	hall := shard.startHall("a", storetest.NewDisk())
	ended := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	ended.storeSegments(0, 2)
	ended.Send(wire.Close{ID: ended.id, Ended: true, LastUnacked: last})
	ended.open("other", 1, wire.OpenAccepted).storeSegments(0, 1) // the log is written in order
	parent := shard.startHall("a", hall.cutPower()).subscribe("shop")
	parent.requireState(wire.StateUnknown, 0)
	parent.requireEnd(t, last)
}

func TestListingHasTheShowThatFollowsAnUnlistedEnd(t *testing.T) {
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	nameFirstShow := func(request *wire.Open) {
		grant, err := shard.Keys.Directory.SignGrant(auth.Grant{Stream: "shop", Epoch: request.Broadcast.Epoch, Show: 1})
		requireNoError(t, err)
		request.Grant, request.Resume = grant, true
	}
	ended := hall.dialIngest().open("shop", 1, wire.OpenAccepted, nameFirstShow)
	ended.Send(wire.Close{ID: ended.id, Ended: true})
	ended.open("shop", 2, wire.OpenAccepted, nameFirstShow).storeSegments(0, 1)
	listing, err := hall.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
	requireNoError(t, err)
	if len(listing.Broadcasts) != 1 || listing.Broadcasts[0].Show != 2 {
		t.Errorf("the hall lists %+v, expected only epoch 2, in show 2", listing.Broadcasts)
	}
}

func TestAdmittedBroadcasterEndsItsShowWithoutAChunk(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	ended := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	ended.Send(wire.Query{ID: ended.id})
	ended.Send(wire.Close{ID: ended.id, Ended: true})
	parent.requireEnd(t, 0)
}

func TestRestartedHallReportsTheStoredEndsOfOpenShows(t *testing.T) {
	shard := newShard(t)
	shard.InputlessShows = []string{"absent", "shop"}
	records := append(makeBroadcastRecords(1, 3), history.EncodeMarker("shop", 1, history.EndIndex))
	hall := shard.startHall("a", writeLogFile(t, storetest.NewDisk(), records...))
	waitForEnds := func(expected map[string]topology.StoredEnd) {
		waitUntil(t, fmt.Sprint("the stored ends are ", expected), func() bool { return maps.Equal(hall.GetReport(true).StoredEnds, expected) })
	}
	waitForEnds(map[string]topology.StoredEnd{"absent": {}, "shop": {LastEpoch: 1, EndedEpoch: 1}})
	hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume).storeSegments(3, 4)
	waitForEnds(map[string]topology.StoredEnd{"absent": {}, "shop": {LastEpoch: 1}})
}

func (l *testLink) requireStoredEnd(id uint64) {
	l.shard.t.Helper()
	waitUntil(l.shard.t, "the hall answers the end", func() bool { return len(l.endResults) > 0 })
	if result := <-l.endResults; result != (wire.EndResult{ID: id, IsStored: true}) {
		l.shard.t.Fatalf("got %+v, expected a stored end of ID %d", result, id)
	}
}

func TestHallReportsABackfillThatConnectsAfterARestart(t *testing.T) {
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	waitForRecording := func(missingCount int, hasGrown bool) {
		t.Helper()
		expected := topology.RecordingReport{Stream: "shop", Show: 1, Epoch: 1, MissingCount: missingCount, HasGrown: hasGrown}
		waitUntil(t, fmt.Sprintf("the hall reports %+v", expected), func() bool {
			return slices.ContainsFunc(hall.GetReport(true).Recordings, func(report topology.RecordingReport) bool {
				report.GrowthAge = 0
				return report == expected
			})
		})
	}
	ended := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	ended.storeSegments(0, 2)
	unacked := wire.IndexRanges{{First: 1, Count: 3}}
	ended.Send(wire.Close{ID: ended.id, Ended: true, LastUnacked: segment.NewSequence(1, 3), Unacked: unacked})
	ended.requireStoredEnd(ended.id)
	waitForRecording(2, false)

	hall = shard.startHall("a", hall.cutPower())
	backfill := hall.dialIngest().open("shop", 1, wire.OpenAccepted, func(request *wire.Open) { request.IsBackfill = true })
	waitForRecording(2, false)
	backfill.storeSegments(2, 3)
	waitForRecording(1, true)
	backfill.storeSegments(3, 4)
	waitForRecording(0, true)
}

func TestAnnouncedEndSurvivesAPowerLoss(t *testing.T) { checkEndDurability(t, false) }

func TestResumeThatOnlyEndsIsNotReportedAsInput(t *testing.T) { checkEndDurability(t, true) }

func checkEndDurability(t *testing.T, isResumed bool) {
	shard := newShard(t)
	shard.InputlessShows = []string{"shop"}
	hall := shard.startHall("a", storetest.NewDisk())
	broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	broadcast.storeSegments(0, 1)
	if isResumed {
		broadcast.Send(wire.Close{ID: broadcast.id})
		broadcast = broadcast.open("shop", 1, wire.OpenAccepted, setResume)
	}
	diskResumed := make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(diskResumed) })
	defer resumeDisk()
	var isSyncing atomic.Bool
	hall.disk.SetHook(func(operation, _ string) error {
		if operation == "sync" {
			isSyncing.Store(true)
			<-diskResumed
		}
		return nil
	})
	broadcast.Send(wire.Close{ID: broadcast.id, Ended: true})
	waitUntil(t, "the hall syncs the end", isSyncing.Load)
	report := hall.GetReport(true)
	isReported := report.EndedEpochs["shop"] != 0 || report.StoredEnds["shop"].EndedEpoch != 0 || len(report.Streams) != 1
	if isReported || report.Streams[0].Interrupted != isResumed || len(broadcast.endResults) > 0 {
		t.Fatalf("before the sync, the hall has sent %d results and reports %+v", len(broadcast.endResults), report)
	}
	resumeDisk()
	broadcast.requireStoredEnd(broadcast.id)
	if epoch := hall.GetReport(true).EndedEpochs["shop"]; epoch != 1 {
		t.Fatalf("the ended epoch is %d, expected 1", epoch)
	}
	restarted := shard.startHall("a", hall.cutPower())
	waitUntil(t, "the end is looked up", func() bool { return restarted.GetReport(true).StoredEnds["shop"].EndedEpoch == 1 })
}

func TestRepeatedEndIsAcknowledged(t *testing.T) {
	gateway := newShard(t).startHall("a", storetest.NewDisk()).dialIngest()
	for range 2 {
		ended := gateway.open("shop", 1, wire.OpenAccepted, setResume)
		gateway.Send(wire.Close{ID: ended.id, Ended: true})
		gateway.requireStoredEnd(ended.id)
	}
}

func TestEndFencesTheBackfillsOfItsRangeAfterTheNextShowBegins(t *testing.T) {
	shard := newShard(t)
	gateway := shard.startHall("a", storetest.NewDisk()).dialIngest()
	grant, err := shard.Keys.Directory.SignGrant(auth.Grant{Stream: "shop", Epoch: 1, LaterEpochCount: 255, Show: 1})
	requireNoError(t, err)
	ended := gateway.open("shop", 1, wire.OpenAccepted, setResume, func(request *wire.Open) { request.Grant = grant })
	gateway.Send(wire.Close{ID: ended.id, Ended: true})
	gateway.requireStoredEnd(ended.id)
	openBackfill := func(id uint64) wire.OpenOutcome {
		ladder := wire.LadderTerms{Continues: 1}
		gateway.Send(wire.Open{ID: id, Grant: grant, Broadcast: makeBroadcast(2), Ladder: ladder, IsBackfill: true})
		return receiveMessage[wire.OpenResult](gateway).Outcome
	}
	if outcome := openBackfill(100); outcome != wire.OpenSuperseded {
		t.Fatalf("before the next show, the outcome is %d, expected OpenSuperseded", outcome)
	}
	next := gateway.open("shop", 257, wire.OpenAccepted, setResume)
	if outcome := openBackfill(101); outcome != wire.OpenSuperseded {
		t.Fatalf("during the next show, the outcome is %d, expected OpenSuperseded", outcome)
	}
	gateway.Send(wire.Close{ID: next.id, Ended: true})
	gateway.requireStoredEnd(next.id)
	if outcome := openBackfill(102); outcome != wire.OpenSuperseded {
		t.Fatalf("after the next show, the outcome is %d, expected OpenSuperseded", outcome)
	}
}
