package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func makeOrders(orders topology.RecordingOrders) *topology.Checkpoint {
	checkpoint := &topology.Checkpoint{Shards: topology.ShardTable{Count: 1}}
	checkpoint.DirectoryID, checkpoint.Version = "directory", 2
	checkpoint.Deletions = map[string]topology.Deletion{"shop": {Version: 2, Orders: &orders}}
	return checkpoint
}

func TestClipIsRepairedBelowWhatHasExpired(t *testing.T) {
	shard, records := newShard(t), slices.Concat(makeBroadcastRecords(1, 12), makeBroadcastRecords(2, 2))
	a := shard.startHall("a", writeLogFile(t, storetest.NewDisk(), records...), func(options *origin.Options) {
		options.Store.RetainFor = time.Nanosecond
	})
	waitUntil(t, "the segments have expired", func() bool {
		return a.readAvailability("shop", 2, 1)[0] == history.Gone
	})
	a.Stop()

	var source checkpointSource
	clip := segment.Span{First: segment.NewSequence(1, 1), Last: segment.NewSequence(1, 2)}
	source.Store(makeOrders(topology.RecordingOrders{Clips: []topology.Recording{{Show: 1, Span: clip}}}))
	setSource := func(options *origin.Options) { options.Checkpoints = &source }
	shard.startHall("b", writeLogFile(t, storetest.NewDisk(), records...), setSource)
	a = shard.startHall("a", a.disk, setSource)
	a.waitUntilCaughtUp()
	requireAnswers(t, a, "shop", history.Gone, history.Present, history.Present, history.Gone)
	listing, err := a.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
	if err != nil || len(listing.Broadcasts) != 1 || len(listing.Broadcasts[0].Broadcast.Renditions) == 0 {
		t.Errorf("the listing is %+v and %v, expected the clip's epoch with its description", listing, err)
	}
	date := makeSet("shop", 1, 2)[0].CaptureTime
	found, err := a.dialHistory().FindDate(t.Context(), "shop", clip.First, segment.NewSequence(1, 11), date)
	if err != nil || found.Sequence != clip.Last {
		t.Errorf("the search by date found %+v and %v, expected %v", found, err, clip.Last)
	}
}

func TestDeletedShowTakesNoBackfillAndSparesTheOthers(t *testing.T) {
	var source checkpointSource
	deleted := []topology.Recording{{Show: 2, Span: segment.NewEpochSpan(2, 2)}}
	source.Store(makeOrders(topology.RecordingOrders{DeletedShows: deleted}))
	records := slices.Concat(makeBroadcastRecords(1, 2), makeBroadcastRecords(2, 2), makeBroadcastRecords(3, 2))
	hall := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), records...), func(options *origin.Options) {
		options.Checkpoints = &source
	})
	for epoch, expected := range map[uint32]history.Availability{1: history.Present, 2: history.Gone,
		3: history.Present} {
		if actual := hall.readAvailability("shop", epoch, 1)[0]; actual != expected {
			t.Errorf("epoch %d is %v, expected %v", epoch, actual, expected)
		}
	}
	hall.dialIngest().open("shop", 2, wire.OpenTerminated, setBackfill)
	hall.dialIngest().open("shop", 1, wire.OpenAccepted, setBackfill).storeSegments(2, 3)
}
