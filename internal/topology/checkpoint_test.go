package topology

import (
	"slices"
	"testing"
)

func TestMergedCheckpointHasWhatAnEarlierReleaseDropped(t *testing.T) {
	makeCheckpoint := func(version uint64, drains ...string) *Checkpoint {
		checkpoint := &Checkpoint{Lineage: Lineage{CheckpointID: CheckpointID{"directory", version}}}
		if len(drains) > 0 {
			checkpoint.HasVersion3Fields, checkpoint.OperatorDrains = true, drains
			checkpoint.Events = SavedEvents{Receivers: map[string]uint64{"hook": 0}, Batches: []EventBatch{{End: version}}}
		}
		return checkpoint
	}
	for _, partialVersion := range []uint64{5, 6} {
		merged, _ := MergeCheckpoints([]*Checkpoint{makeCheckpoint(partialVersion), makeCheckpoint(5, "edge"), nil, makeCheckpoint(4, "undrained")})
		if merged.Version != partialVersion || !slices.Equal(merged.OperatorDrains, []string{"edge"}) || len(merged.Events.Batches) != 1 {
			t.Errorf("got %+v, expected version %d with the drain and the events of version 5", merged, partialVersion)
		}
	}
}
