package topology

import (
	"fmt"
	"testing"
)

func TestAddedShardTakesAnEqualShareAndNoStoredEpoch(t *testing.T) {
	for _, initialCount := range []int{1, 2, 3, 7} {
		for table := (ShardTable{Count: initialCount}); table.Count < MaxShardCount; {
			firstEpoch := uint32(100 * table.Count)
			grown := table.AddShard(firstEpoch)
			for shard, groups := range grown.ListGroups() {
				if excess := len(groups) - GroupCount/grown.Count; excess < 0 || excess > 1 {
					t.Fatalf("shard %d of %d has %d groups", shard, grown.Count, len(groups))
				}
			}
			for index := range 200 {
				name := fmt.Sprint("seller", index)
				before, after := table.ListAssignments(name), grown.ListAssignments(name)
				if after.FindShard(1) != GetShard(name, initialCount) || after.FindShard(firstEpoch-1) != before.GetLatest().Shard {
					t.Fatalf("stored epochs of %q moved: %v became %v", name, before, after)
				}
				if shard := after.FindShard(firstEpoch); shard != before.GetLatest().Shard && (shard != table.Count || before.ResolveShard(shard) != shard) {
					t.Fatalf("new epochs of %q go to shard %d of %d", name, shard, grown.Count)
				}
			}
			table = grown
		}
	}
}
