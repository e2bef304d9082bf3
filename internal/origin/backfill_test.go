package origin_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// checkpointSource activates the origin with its first checkpoint.
type checkpointSource struct {
	atomic.Pointer[topology.Checkpoint]
}

func (s *checkpointSource) GetCheckpoint() *topology.Checkpoint { return s.Load() }
func (s *checkpointSource) IsActivated() bool                   { return s.Load() != nil }
func (s *checkpointSource) ReportNow()                          {}

func makeTermination(epoch uint32) *topology.Checkpoint {
	ended := &topology.Checkpoint{Shards: topology.ShardTable{Count: 1}, Terminations: map[string]uint32{"shop": epoch}}
	ended.DirectoryID, ended.Version = "directory", uint64(epoch)+1
	return ended
}

func setBackfill(request *wire.Open) { request.IsBackfill = true }

func TestOperatorsEndSparesTheBackfillOfAnEarlierShow(t *testing.T) {
	laterShow := history.EncodeDescription("shop", new(makeBroadcast(2)), 2)
	revoked := makeTermination(2)
	revoked.Revocations = map[string]int64{"shop": 1}
	for name, test := range map[string]struct {
		records    []*store.Record
		checkpoint *topology.Checkpoint
		expected   wire.OpenOutcome
	}{
		"clean end":         {[]*store.Record{history.EncodeMarker("shop", 1, history.EndIndex)}, makeTermination(2), wire.OpenAccepted},
		"later show":        {[]*store.Record{laterShow}, makeTermination(2), wire.OpenAccepted},
		"same show":         {[]*store.Record{history.EncodeDescription("shop", new(makeBroadcast(2)), 1)}, makeTermination(2), wire.OpenTerminated},
		"ended before that": {[]*store.Record{laterShow}, makeTermination(1), wire.OpenTerminated},
		"both ended":        {[]*store.Record{laterShow, history.EncodeMarker("shop", 1, history.TerminationIndex)}, makeTermination(2), wire.OpenTerminated},
		"revoked":           {[]*store.Record{laterShow}, revoked, wire.OpenTerminated},
	} {
		t.Run(name, func(t *testing.T) {
			var source checkpointSource
			source.Store(test.checkpoint)
			disk := writeLogFile(t, storetest.NewDisk(), slices.Concat(makeBroadcastRecords(1, 0), test.records)...)
			hall := newShard(t).startHall("a", disk, func(options *origin.Options) { options.Checkpoints = &source })
			if backfill := hall.dialIngest().open("shop", 1, test.expected, setBackfill); test.expected == wire.OpenAccepted {
				backfill.storeSegments(0, 1)
			}
		})
	}
}

func TestBackfillWaitsUntilTheHallKnowsTheOperatorsEnds(t *testing.T) {
	var source checkpointSource
	shard := newShard(t)
	gateway := shard.startHall("a", storetest.NewDisk(), func(options *origin.Options) { options.Checkpoints = &source }).dialIngest()
	gateway.open("shop", 2, wire.OpenAccepted)
	request, err := shard.Keys.NewOpen(100, "shop", makeBroadcast(1))
	requireNoError(t, err)
	setBackfill(&request)
	gateway.Send(request)
	gateway.open("other", 1, wire.OpenAccepted)
	source.Store(makeTermination(1))
	testBroadcast{gateway, request.ID, "shop", 1}.requireOutcome(wire.OpenTerminated)
}

func TestBackfillWithoutAResumeTicketNeedsAnEpochThatHasBeenOnAir(t *testing.T) {
	gateway := newShard(t).startHall("a", storetest.NewDisk()).dialIngest()
	gateway.open("shop", 1, wire.OpenAccepted)
	gateway.open("shop", 2, wire.OpenInvalid, setBackfill)
	gateway.open("shop", 1, wire.OpenAccepted, setBackfill).storeSegments(0, 1)
}
