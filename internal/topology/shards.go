package topology

import (
	"fmt"
	"slices"
)

// ShardAddition records the groups that an added shard took over. It is never modified.
type ShardAddition struct {
	// FirstEpoch is above every epoch that had been issued. Lower epochs of Groups stay where they were.
	FirstEpoch uint32 `json:"first_epoch"`
	Groups     []int  `json:"groups"` // ascending
}

// ShardTable says which shard stores each epoch of each stream.
type ShardTable struct {
	Count int `json:"count"`
	// Additions describe the last shards, in order. The cluster was created with the others.
	Additions []ShardAddition `json:"additions,omitempty"`
}

// Assignment says that Shard stores a stream's epochs from FirstEpoch until the next assignment's.
type Assignment struct {
	Shard      int
	FirstEpoch uint32
}

// Assignments are those of one group. There is at least one, and both fields ascend.
type Assignments []Assignment

// GetShardTable returns the view's table.
func (v *View) GetShardTable() ShardTable { return ShardTable{v.ShardCount, v.ShardAdditions} }

// Validate returns an error if the table's other methods could not use it.
func (t ShardTable) Validate() error {
	if t.Count < 1 || t.Count > MaxShardCount {
		return fmt.Errorf("shard count %d is outside 1 to %d", t.Count, MaxShardCount)
	}
	if len(t.Additions) >= t.Count {
		return fmt.Errorf("%d shards cannot include %d additions", t.Count, len(t.Additions))
	}
	return nil
}

// ListAssignments returns the assignments of stream's group. The zero table has one shard.
func (t ShardTable) ListAssignments(stream string) Assignments {
	return t.listGroupAssignments(GetGroup(stream))
}

func (t ShardTable) listGroupAssignments(group int) Assignments {
	initialCount := max(t.Count-len(t.Additions), 1)
	assignments := Assignments{{Shard: group % initialCount}}
	for index, addition := range t.Additions {
		if _, isMoved := slices.BinarySearch(addition.Groups, group); isMoved {
			assignments = append(assignments, Assignment{initialCount + index, addition.FirstEpoch})
		}
	}
	return assignments
}

// ListGroups returns each shard's present groups, ascending.
func (t ShardTable) ListGroups() [][]int {
	groups := make([][]int, t.Count)
	for group := range GroupCount {
		shard := t.listGroupAssignments(group).GetLatest().Shard
		groups[shard] = append(groups[shard], group)
	}
	return groups
}

// AddShard returns the table with one more shard, which takes its share of the groups from the shards that have the most.
func (t ShardTable) AddShard(firstEpoch uint32) ShardTable {
	groups, addition := t.ListGroups(), ShardAddition{FirstEpoch: firstEpoch}
	for range GroupCount / (t.Count + 1) {
		largest := 0
		for shard := range groups {
			if len(groups[shard]) > len(groups[largest]) {
				largest = shard
			}
		}
		last := len(groups[largest]) - 1
		addition.Groups, groups[largest] = append(addition.Groups, groups[largest][last]), groups[largest][:last]
	}
	slices.Sort(addition.Groups)
	return ShardTable{t.Count + 1, append(slices.Clip(t.Additions), addition)}
}

// GetLatest returns the assignment of new shows.
func (a Assignments) GetLatest() Assignment { return a[len(a)-1] }

// DropBefore returns the assignment of epoch and the later ones.
func (a Assignments) DropBefore(epoch uint32) Assignments {
	for len(a) > 1 && a[1].FirstEpoch <= epoch {
		a = a[1:]
	}
	return a
}

// FindShard returns the shard that stores epoch.
func (a Assignments) FindShard(epoch uint32) int { return a.DropBefore(epoch)[0].Shard }

// GetShardMask has the bit of each assignment's shard.
func (a Assignments) GetShardMask() (mask uint64) {
	for _, assignment := range a {
		mask |= 1 << assignment.Shard
	}
	return mask
}

// ResolveShard returns the shard of an epoch whose grant names addedShard; see auth.Grant. A table that lacks the
// latest additions gives the same answer.
func (a Assignments) ResolveShard(addedShard int) int { return max(a[0].Shard, addedShard) }
