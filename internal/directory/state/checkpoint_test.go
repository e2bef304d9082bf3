package state_test

import (
	"errors"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var originActivation = state.Command{Activate: &state.Activation{Node: topology.Node{ID: "origin", Role: topology.RoleOrigin, Hall: "a", Address: "origin:1"}}}

func applyCommands(t *testing.T, s *state.State, commands ...state.Command) (last state.Result) {
	t.Helper()
	for _, command := range commands {
		if last = s.Apply(command); last.Err != nil {
			t.Fatal(last.Err)
		}
	}
	return last
}

func restoreCheckpoint(t *testing.T, lost *state.State, directoryID string) *state.State {
	t.Helper()
	checkpoint, err := lost.MakeCheckpoint()
	if err != nil {
		t.Fatal(err)
	}
	restored, err := state.Restore(checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	applyCommands(t, restored, state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: directoryID}})
	return restored
}

func createIdentifiedState(t *testing.T) *state.State {
	s := state.New()
	applyCommands(t, s, state.Command{Initialize: 1}, state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "first"}})
	return s
}

func TestEpochsAndTokensRiseThroughRestores(t *testing.T) {
	s, open := createIdentifiedState(t), state.Command{Open: &state.Open{Stream: "shop"}}
	for _, directoryID := range []string{"second", "third"} {
		restored := restoreCheckpoint(t, s, directoryID)
		var highest uint32
		for range 5000 { // after the checkpoint
			highest = applyCommands(t, s, open).Epoch
		}
		if restored.Apply(open).Err == nil {
			t.Fatal("an epoch was issued before an origin had joined")
		}
		if epoch := applyCommands(t, restored, originActivation, open).Epoch; epoch <= highest || restored.LastToken < s.LastToken+1<<31 {
			t.Fatalf("epoch %d follows %d, and token %d follows %d", epoch, highest, restored.LastToken, s.LastToken)
		}
		s = restored
	}
}

func TestRestoredDirectoryRefusesOriginsThatKnowMore(t *testing.T) {
	restored := restoreCheckpoint(t, restoreCheckpoint(t, createIdentifiedState(t), "second"), "third")
	for stored, isAccepted := range map[topology.CheckpointID]bool{
		{}: true, {DirectoryID: "first", Version: 1}: true, {DirectoryID: "second", Version: 2}: true, {DirectoryID: "third", Version: 3}: true,
		{DirectoryID: "first", Version: 2}: false, {DirectoryID: "third", Version: 4}: false, {DirectoryID: "other", Version: 1}: false,
	} {
		if err := restored.Apply(state.Command{Activate: &state.Activation{Node: originActivation.Activate.Node, Checkpoint: stored}}).Err; (err == nil) != isAccepted {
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
	applyCommands(t, restored, originActivation, state.Command{Maintain: &state.Maintenance{Recovery: &state.Recovery{IsFinished: true}}})
	if err := activateRelay(orphan); !errors.Is(err, state.ErrInvalid) {
		t.Errorf("after the recovery, an unknown instance activates with error %v", err)
	}
	applyCommands(t, restored, state.Command{BarInstance: orphan})
}
