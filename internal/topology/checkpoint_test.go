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

func TestLaterCheckpointOfAnEarlierReleaseKeepsTheDrains(t *testing.T) {
	makeCheckpoint := func(version uint64, drains ...string) *Checkpoint {
		return &Checkpoint{Lineage: Lineage{CheckpointID: CheckpointID{"directory", version}}, HasVersion3Fields: len(drains) > 0, OperatorDrains: drains}
	}
	followed := makeCheckpoint(6).Merge(makeCheckpoint(5, "edge"))
	merged, _ := MergeCheckpoints([]*Checkpoint{makeCheckpoint(7), followed, makeCheckpoint(4, "undrained")})
	if followed.HasVersion3Fields || !slices.Equal(merged.OperatorDrains, []string{"edge"}) {
		t.Errorf("the origin has %+v, and the restore gets the drains %q, expected those of version 5", followed, merged.OperatorDrains)
	}
}

func TestLoweredRevocationOutranksThatOfAnEarlierRelease(t *testing.T) {
	const loweredTime, futureTime = 1000, 90_000
	lowered := &Checkpoint{
		Lineage: Lineage{CheckpointID: CheckpointID{"directory", 5}}, HasVersion3Fields: true,
		Revocations: map[string]int64{"shop": loweredTime}, RevokedIssueTimes: map[string]int64{"shop": futureTime},
	}
	// A later version may have another revocation, which futureTime hides.
	for version, expected := range map[uint64]int64{4: loweredTime, 5: loweredTime, 6: futureTime} {
		unlowered := &Checkpoint{Lineage: Lineage{CheckpointID: CheckpointID{"directory", version}}, Revocations: map[string]int64{"shop": futureTime}}
		for _, checkpoints := range [][]*Checkpoint{{lowered, unlowered}, {unlowered, lowered}} {
			if merged, _ := MergeCheckpoints(checkpoints); merged.Revocations["shop"] != expected {
				t.Errorf("beside version %d, the revocation is %d, expected %d", version, merged.Revocations["shop"], expected)
			}
		}
	}
}
