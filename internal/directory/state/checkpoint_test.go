package state_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func applyCommands(t *testing.T, s *state.State, commands ...state.Command) (last state.Result) {
	t.Helper()
	for _, command := range commands {
		if last = s.Apply(command); last.Err != nil {
			t.Fatal(last.Err)
		}
	}
	return last
}

func makeCheckpoint(t *testing.T, s *state.State, stored *topology.Checkpoint) *topology.Checkpoint {
	t.Helper()
	report := topology.CheckpointReport{CheckpointID: stored.GetID(), IsMergeable: true}
	checkpoint, err := s.MakeCheckpoint(scan.NoLock{}, report)
	if err != nil {
		t.Fatal(err)
	}
	return checkpoint
}

func restoreFile(t *testing.T, checkpoint *topology.Checkpoint, directoryID string) *state.State {
	t.Helper()
	restored, err := state.Restore(checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	applyCommands(t, restored, state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: directoryID}})
	return restored
}

func restoreCheckpoint(t *testing.T, lost *state.State, directoryID string) *state.State {
	return restoreFile(t, makeCheckpoint(t, lost, nil), directoryID)
}

func createIdentifiedState(t *testing.T) *state.State {
	s, identity := state.New(), &state.Identity{ClusterID: "cluster", DirectoryID: "first"}
	applyCommands(t, s, state.Command{Initialize: 1}, state.Command{Upgrade: state.LatestVersion})
	applyCommands(t, s, state.Command{Identify: identity})
	return s
}

func makeOriginActivation(hall string, stored topology.CheckpointID, highestEpoch uint32) state.Command {
	node := topology.Node{ID: hall, Role: topology.RoleOrigin, Hall: hall, Address: "origin:1"}
	return state.Command{Activate: &state.Activation{Node: node, Checkpoint: stored, HighestEpoch: highestEpoch}}
}

// finishAdoption does what the leader does once the origins have reported onAir.
func finishAdoption(t *testing.T, restored *state.State, onAir map[string]uint32) {
	update := &state.ShowUpdate{Adopted: onAir, EndsAdoption: true}
	for name, epoch := range onAir {
		started := state.Event{Type: state.EventStarted, Stream: name, Show: 1, Epoch: epoch}
		update.Changes = append(update.Changes, state.ShowChange{Event: started})
	}
	applyCommands(t, restored, makeOriginActivation("a", topology.CheckpointID{}, 0), state.Command{UpdateShows: update})
}

var openShop = state.Command{Open: &state.Open{Stream: "shop", TokenIssuedAt: 1}}

func TestEpochsAndTokensRiseThroughRestores(t *testing.T) {
	s := createIdentifiedState(t)
	for _, directoryID := range []string{"second", "third"} {
		restored := restoreCheckpoint(t, s, directoryID)
		var highest uint32
		for range 5000 { // after the checkpoint
			highest = applyCommands(t, s, openShop).Epoch
		}
		if restored.Apply(openShop).Err == nil {
			t.Fatal("an epoch was issued before an origin had joined")
		}
		finishAdoption(t, restored, nil)
		if epoch := applyCommands(t, restored, openShop).Epoch; epoch <= highest || restored.LastToken < s.LastToken+1<<31 {
			t.Fatalf("epoch %d follows %d, and token %d follows %d", epoch, highest, restored.LastToken, s.LastToken)
		}
		s = restored
	}
}

func TestEpochsExceedWhatAnyOriginHasStored(t *testing.T) {
	lost := createIdentifiedState(t)
	mistaken, repeated := restoreCheckpoint(t, lost, "mistaken"), restoreCheckpoint(t, lost, "repeated")
	finishAdoption(t, mistaken, nil)
	stored, unattached := applyCommands(t, mistaken, openShop).Epoch, applyCommands(t, mistaken, openShop).Epoch
	applyCommands(t, repeated, makeOriginActivation("b", topology.CheckpointID{}, stored))
	finishAdoption(t, repeated, nil)
	if epoch := applyCommands(t, repeated, openShop).Epoch; epoch <= unattached {
		t.Errorf("epoch %d follows %d", epoch, unattached)
	}
}

func TestRestoreNeedsEveryOriginThatIsNotLostAndOneDisk(t *testing.T) {
	file := makeCheckpoint(t, createIdentifiedState(t), nil)
	kept, empty := file.CheckpointID, topology.CheckpointID{}
	for _, c := range []struct {
		disks        []topology.CheckpointID
		missingCount int
		isConfirmed  bool
	}{
		{[]topology.CheckpointID{kept}, 0, false}, {[]topology.CheckpointID{kept, empty}, 0, true},
		{[]topology.CheckpointID{kept}, 1, true}, {[]topology.CheckpointID{empty}, 1, false},
		{[]topology.CheckpointID{empty, empty}, 0, false}, {[]topology.CheckpointID{empty, empty}, 2, true},
	} {
		file.MissingOriginCount = c.missingCount
		restored := restoreFile(t, file, "second")
		for index, stored := range c.disks {
			applyCommands(t, restored, makeOriginActivation(topology.Halls[index], stored, 0))
		}
		if err := restored.CheckConfirmation(); (err == nil) != c.isConfirmed {
			t.Errorf("%+v gives error %v", c, err)
		}
	}
}

func endOtherStreams(t *testing.T, s *state.State) {
	for index := range 1100 { // more than a view holds
		name := fmt.Sprint("other-", index)
		applyCommands(t, s, state.Command{Open: &state.Open{Stream: name}}, state.Command{End: &state.End{Stream: name}})
	}
}

func TestRestoreKeepsTerminations(t *testing.T) {
	s := createIdentifiedState(t)
	applyCommands(t, s, openShop, openShop, state.Command{End: &state.End{Stream: "shop", RevokeAt: 5}})
	endOtherStreams(t, s)
	restored := restoreCheckpoint(t, s, "second")
	if epoch := makeCheckpoint(t, restored, nil).Terminations["shop"]; epoch != 2 {
		t.Errorf("the revoked stream is ended up to epoch %d, expected 2", epoch)
	}
	if epoch := restored.ComputeDelta(0).Terminated["other-1099"]; epoch != 1 {
		t.Errorf("the view has the latest ended stream with epoch %d, expected 1", epoch)
	}
}

func TestOriginGetsATerminationThatHasLeftTheViewSinceItsCheckpoint(t *testing.T) {
	s := createIdentifiedState(t)
	applyCommands(t, s, openShop, openShop)
	stored := makeCheckpoint(t, s, nil)
	applyCommands(t, s, state.Command{End: &state.End{Stream: "shop"}})
	endOtherStreams(t, s)
	if epoch := makeCheckpoint(t, s, stored).Merge(stored).Terminations["shop"]; epoch != 2 {
		t.Errorf("the stream is ended up to epoch %d, expected 2", epoch)
	}
}

func TestOpenShowKeepsItsShardThroughRestores(t *testing.T) {
	s, name := createIdentifiedState(t), "shop-0"
	open := state.Command{Open: &state.Open{Stream: name}}
	onAir := applyCommands(t, s, open).Epoch
	finishAdoption(t, s, map[string]uint32{name: onAir})
	applyCommands(t, s, state.Command{SetTargetShardCount: 2}, state.Command{Maintain: &state.Maintenance{AddedShard: 1}})
	assignments, highest := s.GetShardTable().ListAssignments(name), onAir
	if len(assignments) != 2 {
		t.Fatalf("the group of %q has not moved", name)
	}
	other := state.Command{Open: &state.Open{Stream: "shop-1"}}
	pendingEpoch := applyCommands(t, s, other).Epoch
	applyCommands(t, s, state.Command{Maintain: &state.Maintenance{SavedShardVersion: s.Lineage.Version}})
	if savedEpoch := applyCommands(t, s, other).Epoch; pendingEpoch != 1 || savedEpoch != assignments[1].FirstEpoch {
		t.Fatalf("a new show has epoch %d before the origins have saved the addition, and %d after", pendingEpoch, savedEpoch)
	}
	for restoreCount := 1; restoreCount <= 12; restoreCount++ {
		restored := restoreCheckpoint(t, s, fmt.Sprint(restoreCount))
		for range 40 { // grants that are never attached, and that the checkpoint lacks
			highest = applyCommands(t, s, open).Epoch
		}
		s = restored
		finishAdoption(t, s, map[string]uint32{name: onAir})
		onAir = applyCommands(t, s, open).Epoch
		if shard := assignments.FindShard(onAir); onAir <= highest || (shard == 0) != (restoreCount <= 10) {
			t.Fatalf("after %d restores, epoch %d on shard %d follows %d", restoreCount, onAir, shard, highest)
		}
	}
}

// TestOriginMergesChangesIntoTheWholeCheckpoint compares a directory that prunes with one that does not.
func TestOriginMergesChangesIntoTheWholeCheckpoint(t *testing.T) {
	random, s, unpruned := rand.New(rand.NewPCG(1, 1)), createIdentifiedState(t), createIdentifiedState(t)
	stored, largestCount := makeCheckpoint(t, s, nil), 0
	for step := range 3 * state.KeptDeletionCount / 2 {
		name := fmt.Sprint("seller-", random.IntN(4*state.KeptDeletionCount))
		open := &state.Open{Stream: name, TokenIssuedAt: int64(step + 1)}
		commands := []state.Command{{Open: open}, {DeleteRecordings: &name}}
		if step%7 == 0 {
			commands = append(commands, state.Command{End: &state.End{Stream: name, RevokeAt: int64(step + 1)}})
		}
		if step%5000 == 0 {
			sale := state.Sale{ID: name, Stream: name, Opens: time.Unix(1, 0), Ends: time.Unix(2, 0), ExpectedViewers: 1}
			commands = append(commands, state.Command{AddSale: &state.SaleAddition{Sale: sale}})
		}
		applyCommands(t, s, commands...)
		applyCommands(t, unpruned, commands...)
		if step%300 == 299 {
			sent := makeCheckpoint(t, s, stored)
			stored, largestCount = sent.Merge(stored), max(largestCount, len(sent.Deletions), len(sent.Revocations))
			applyCommands(t, s, state.Command{Maintain: &state.Maintenance{ErasedVersion: stored.Version}})
		}
	}
	expected := makeCheckpoint(t, unpruned, nil)
	page, err := unpruned.MakeCheckpoint(scan.NoLock{}, topology.CheckpointReport{
		CheckpointID: expected.GetID(), IsMergeable: true, MissingDeletions: expected.GetMissingDeletions(),
	})
	if err != nil {
		t.Fatal(err)
	}
	expected = expected.ApplyDeletionPage(page)
	for name, epoch := range expected.Terminations {
		if stored.Terminations[name] != epoch {
			t.Fatalf("%q is ended up to epoch %d, expected %d", name, stored.Terminations[name], epoch)
		}
	}
	if expected.Terminations = maps.Clone(stored.Terminations); !reflect.DeepEqual(stored, expected) {
		t.Errorf("the origin has %d deletions and omits %v, expected the %d of the whole checkpoint",
			len(stored.Deletions), stored.OmittedDeletions, len(expected.Deletions))
	}
	if len(s.Deletions) != state.KeptDeletionCount || largestCount > 500 {
		t.Errorf("the directory keeps %d deletions, and sent up to %d at once", len(s.Deletions), largestCount)
	}
}

func TestRestoredDirectoryRefusesOriginsThatKnowMore(t *testing.T) {
	restored := restoreCheckpoint(t, restoreCheckpoint(t, createIdentifiedState(t), "second"), "third")
	for stored, isAccepted := range map[topology.CheckpointID]bool{
		{}: true, {DirectoryID: "first", Version: 1}: true, {DirectoryID: "second", Version: 2}: true, {DirectoryID: "third", Version: 3}: true,
		{DirectoryID: "first", Version: 2}: false, {DirectoryID: "third", Version: 4}: false, {DirectoryID: "other", Version: 1}: false,
	} {
		if err := restored.Apply(makeOriginActivation("a", stored, 0)).Err; (err == nil) != isAccepted {
			t.Errorf("an origin with %+v gets error %v", stored, err)
		}
	}
}

func TestRestoredDirectoryAdoptsRunningCloudRelays(t *testing.T) {
	restored := restoreCheckpoint(t, createIdentifiedState(t), "second")
	const running, orphan = "auto-1", "auto-2"
	activateRelay := func(id string) error {
		node := topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierCloud, Address: "relay:1", PublicURL: "http://relay", EgressRate: 1}
		return restored.Apply(state.Command{Activate: &state.Activation{Node: node}}).Err
	}
	if barError, activationError := restored.Apply(state.Command{BarInstance: running}).Err, activateRelay(running); !errors.Is(barError, state.ErrConflict) || activationError != nil {
		t.Fatalf("during the recovery, a bar gives %v and an activation %v", barError, activationError)
	}
	finishAdoption(t, restored, nil)
	applyCommands(t, restored, state.Command{Maintain: &state.Maintenance{Recovery: &state.Recovery{IsFinished: true}}})
	if err := activateRelay(orphan); !errors.Is(err, state.ErrInvalid) {
		t.Errorf("after the recovery, an unknown instance activates with error %v", err)
	}
	applyCommands(t, restored, state.Command{BarInstance: orphan})
}

func TestRestoreKeepsTheEnrolledKey(t *testing.T) {
	const id = "auto-1"
	node := topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierCloud, Address: "cloud:1", EgressRate: 1}
	activation := state.Command{Activate: &state.Activation{Node: node}}
	s := createIdentifiedState(t)
	stored := makeCheckpoint(t, s, nil)
	applyCommands(t, s, state.Command{RecordInstance: id}, state.Command{Enroll: &state.Enrollment{NodeID: id, PublicKey: []byte("key")}}, activation)
	for _, directoryID := range []string{"second", "third"} { // the instance does not reach the second
		if stored.GetID() != s.Lineage.CheckpointID {
			stored = makeCheckpoint(t, s, stored).Merge(stored)
		}
		s = restoreFile(t, stored, directoryID)
	}
	if applyCommands(t, s, activation); string(s.Nodes[id].EnrolledKey) != "key" {
		t.Errorf("the adopted instance has enrolled key %q, so a rotation cannot renew its certificate", s.Nodes[id].EnrolledKey)
	}
}
