package state_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

func makeRangeOpen(stream string) state.Command {
	return state.Command{Open: &state.Open{Stream: stream, EpochCount: 256}}
}

func TestOperatorsEndAndEverySuccessorAreAboveARange(t *testing.T) {
	s := createIdentifiedState(t)
	granted := applyCommands(t, s, makeRangeOpen("shop"))
	if granted.Epoch != 1 || granted.LastEpoch != 256 {
		t.Fatalf("the grant covers epochs %d to %d, expected 1 to 256", granted.Epoch, granted.LastEpoch)
	}
	restored := restoreCheckpoint(t, s, "second")
	finishAdoption(t, restored, map[string]uint32{"shop": 2})
	applyCommands(t, s, state.Command{End: &state.End{Stream: "shop"}})
	if endedEpoch := s.Terminated["shop"].Epoch; endedEpoch != granted.LastEpoch {
		t.Errorf("the operator has ended epoch %d, expected %d", endedEpoch, granted.LastEpoch)
	}
	for _, directory := range []*state.State{s, restored} {
		if epoch := applyCommands(t, directory, openShop).Epoch; epoch <= granted.LastEpoch {
			t.Errorf("the successor has epoch %d, expected one above %d", epoch, granted.LastEpoch)
		}
	}
}

func TestRangeStaysOnOneShard(t *testing.T) {
	s, name := createIdentifiedState(t), "shop-0"
	previous := applyCommands(t, s, makeRangeOpen(name))
	finishAdoption(t, s, map[string]uint32{name: previous.Epoch})
	applyCommands(t, s, state.Command{SetTargetShardCount: 2}, state.Command{Maintain: &state.Maintenance{AddedShard: 1}})
	applyCommands(t, s, state.Command{Maintain: &state.Maintenance{SavedShardVersion: s.Lineage.Version}})
	assignments, stayCount := s.GetShardTable().ListAssignments(name), 0
	for range 200 {
		next := applyCommands(t, s, makeRangeOpen(name))
		shard := assignments.FindShard(next.Epoch)
		if next.Epoch <= previous.LastEpoch || assignments.FindShard(next.LastEpoch) != shard {
			t.Fatalf("epochs %d to %d follow %d, with shards %+v", next.Epoch, next.LastEpoch, previous.LastEpoch, assignments)
		}
		if previous = next; shard == 0 {
			stayCount++
		}
	}
	if stayCount < 64 || stayCount == 200 {
		t.Errorf("the open show kept its shard for %d of 200 grants, expected at least 64 and then a move", stayCount)
	}
}
