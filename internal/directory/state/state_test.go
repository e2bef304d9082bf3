package state_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/placement"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func makeActivation(id string, tier topology.Tier, bootID, previousIncarnation uint64) state.Command {
	node := topology.Node{ID: id, Role: topology.RoleRelay, Tier: tier, Address: "host:1", EgressRate: 1}
	return state.Command{Activate: &state.Activation{Node: node, BootID: bootID, PreviousIncarnation: previousIncarnation}}
}

func makeSeal(id string, incarnation uint64) state.Command {
	return state.Command{Maintain: &state.Maintenance{Sealed: []state.Process{{NodeID: id, Incarnation: incarnation}}}}
}

func newState() *state.State {
	s := state.New()
	s.Apply(state.Command{Initialize: 2})
	return s
}

type step struct {
	command       state.Command
	expectedError error
	expectedState topology.NodeState // "" for no record
}

func runSteps(t *testing.T, id string, steps []step) {
	t.Helper()
	s := newState()
	for index, step := range steps {
		var actual topology.NodeState
		err := s.Apply(step.command).Err
		if node := s.Nodes[id]; node != nil {
			actual = node.State
		}
		if !errors.Is(err, step.expectedError) || actual != step.expectedState {
			t.Fatalf("step %d: state %q, error %v; expected state %q, error %v", index, actual, err, step.expectedState, step.expectedError)
		}
	}
}

func TestSealIsIrreversibleForCloudInstance(t *testing.T) {
	const id = "auto-1"
	automatic, operator := &state.Drain{NodeID: id, Cause: state.DrainByAutoscaler}, &state.Drain{NodeID: id, Cause: state.DrainByOperator}
	runSteps(t, id, []step{
		{makeActivation(id, topology.TierCloud, 1, 0), state.ErrInvalid, ""},
		{state.Command{RecordInstance: id}, nil, state.StateOrdered},
		{makeActivation(id, topology.TierCloud, 1, 0), nil, topology.StateActive},
		{state.Command{BarInstance: id}, state.ErrConflict, topology.StateActive},
		{state.Command{StartDrain: automatic}, nil, topology.StateDraining},
		{state.Command{CancelDrain: automatic}, nil, topology.StateActive},
		{state.Command{StartDrain: operator}, nil, topology.StateDraining},
		{state.Command{CancelDrain: automatic}, state.ErrConflict, topology.StateDraining},
		{makeSeal(id, 1), nil, topology.StateSealed},
		{state.Command{CancelDrain: operator}, state.ErrConflict, topology.StateSealed},
		{makeActivation(id, topology.TierCloud, 2, 1), state.ErrInvalid, topology.StateSealed},
		{makeActivation(id, topology.TierEdge, 2, 1), state.ErrInvalid, topology.StateSealed},
		{state.Command{RecordInstance: id}, state.ErrConflict, topology.StateSealed},
		{state.Command{RemoveInstance: id}, nil, ""},
		{makeActivation(id, topology.TierCloud, 2, 0), state.ErrInvalid, ""},
	})
}

func TestBarredInstanceNeverActivates(t *testing.T) {
	runSteps(t, "auto-1", []step{
		{state.Command{BarInstance: "auto-1"}, nil, state.StateBarred},
		{state.Command{RecordInstance: "auto-1"}, state.ErrConflict, state.StateBarred},
		{makeActivation("auto-1", topology.TierCloud, 1, 0), state.ErrInvalid, state.StateBarred},
	})
}

func TestRestartOfOwnedRelay(t *testing.T) {
	const id = "edge"
	runSteps(t, id, []step{
		{makeActivation(id, topology.TierEdge, 1, 0), nil, topology.StateActive},
		{state.Command{StartDrain: &state.Drain{NodeID: id, Cause: state.DrainByNode, Incarnation: 1}}, nil, topology.StateDraining},
		{makeActivation(id, topology.TierEdge, 2, 1), nil, topology.StateActive},
		// Delayed requests of the first process.
		{makeActivation(id, topology.TierEdge, 1, 0), state.ErrConflict, topology.StateActive},
		{state.Command{StartDrain: &state.Drain{NodeID: id, Cause: state.DrainByNode, Incarnation: 1}}, state.ErrConflict, topology.StateActive},
		{makeSeal(id, 1), nil, topology.StateActive},

		{state.Command{StartDrain: &state.Drain{NodeID: id, Cause: state.DrainByOperator}}, nil, topology.StateDraining},
		{makeActivation(id, topology.TierEdge, 3, 2), nil, topology.StateDraining},
		{makeSeal(id, 3), nil, topology.StateSealed},
		{makeActivation(id, topology.TierEdge, 3, 2), nil, topology.StateSealed},
		{makeActivation(id, topology.TierEdge, 4, 3), nil, topology.StateActive},
		{state.Command{RemoveInstance: id}, state.ErrInvalid, topology.StateActive},
	})
}

func TestExtraSlotTokenRisesAfterDeletion(t *testing.T) {
	s := newState()
	s.Apply(makeActivation("c0", topology.TierCentral, 1, 0))
	moveSlot := func(holder string) []topology.Slot {
		s.Apply(state.Command{Maintain: &state.Maintenance{Moves: []placement.Move{{Stream: "star", Holder: holder}}}})
		return s.HotStreams["star"]
	}
	first := moveSlot("c0")[0]
	if slots := moveSlot(""); slots != nil {
		t.Fatalf("slots %+v, expected none", slots)
	}
	if view, err := s.ComputeDelta(0).ApplyTo(nil); err != nil || view.LastToken <= first.Token {
		t.Fatalf("view %+v (error %v) does not fence token %d", view, err, first.Token)
	}
	if second := moveSlot("c0")[0]; second.ID != first.ID || second.Token <= first.Token {
		t.Fatalf("slot %+v followed %+v", second, first)
	}
}

func TestTerminationsAndHistoryAreBounded(t *testing.T) {
	s := newState()
	for index := range 4700 {
		name := fmt.Sprint("stream-", index)
		s.Apply(state.Command{Open: &state.Open{Stream: name}})
		s.Apply(state.Command{End: &state.End{Stream: name}})
	}
	delta := s.ComputeDelta(1)
	if delta.Base != 0 || len(delta.Terminated) != 1024 || delta.Terminated["stream-4699"] != 1 {
		t.Fatalf("delta has base %d and %d terminations, expected a whole view with the latest 1024", delta.Base, len(delta.Terminated))
	}
}

// FuzzApply checks that any decodable command leaves a state that survives a snapshot unchanged.
func FuzzApply(f *testing.F) {
	f.Add([]byte(`{"v":1,"open":{"stream":"star","issued":5}}`))
	f.Add([]byte(`{"v":1,"maintain":{"moves":[{"Stream":"star","Index":2,"Holder":"c0"},{"Group":256,"Index":-1}]}}`))
	f.Add([]byte(`{"v":1,"add_sale":{"sale":{"id":"a","stream":"s","opens":"2027-01-01T00:00:00Z","ends":"2027-01-02T00:00:00+02:00","expected_viewers":1}}}`))
	f.Add([]byte(`{"v":1,"activate":{"node":{"id":"o","role":"origin","hall":"a","shard":1,"address":"h:1"}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		command, err := state.DecodeCommand(data)
		if err != nil {
			return
		}
		if _, err := state.EncodeCommand(command); err != nil {
			return // such a command is never proposed
		}
		s := newState()
		s.Apply(makeActivation("c0", topology.TierCentral, 1, 0))
		s.Apply(command)
		first, err := s.EncodeSnapshot()
		if err != nil {
			t.Fatal(err)
		}
		restored, err := state.DecodeSnapshot(first)
		if err != nil {
			t.Fatal(err)
		}
		if second, _ := restored.EncodeSnapshot(); !bytes.Equal(first, second) {
			t.Fatal("the restored state has a different snapshot")
		}
		captured, err := s.CaptureSnapshot()()
		if err != nil || !s.HasVersion(state.Version4) && !bytes.Equal(first, captured) {
			t.Fatalf("the captured snapshot differs, with error %v", err)
		}
	})
}

func TestCapturedSnapshotHasNoLaterChange(t *testing.T) {
	for _, version := range []int{state.Version3, state.Version4} {
		s := newState()
		s.Apply(state.Command{Upgrade: version})
		s.Apply(state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "directory"}})
		runShow := func(stream string, bootID uint64) {
			started := state.Event{Type: state.EventStarted, Stream: stream, Show: 1, Epoch: 1}
			changes := []state.ShowChange{{Event: started}}
			for _, command := range []state.Command{
				makeActivation("c0", topology.TierCentral, bootID, bootID-1),
				{Open: &state.Open{Stream: stream, NamesShow: true}},
				{UpdateShows: &state.ShowUpdate{Changes: changes, Receivers: []string{"shop"}}},
				{DeleteRecordings: &stream},
			} {
				if err := s.Apply(command).Err; err != nil {
					t.Fatal(err)
				}
			}
		}
		runShow("before", 1)
		expected, _ := s.EncodeSnapshot()
		encode := s.CaptureSnapshot()
		runShow("after", 2)
		data, err := encode()
		if isJSON := bytes.HasPrefix(data, []byte("{")); err != nil || isJSON != (version == state.Version3) {
			t.Fatalf("version %d: the snapshot starts with %.2q, error %v", version, data, err)
		}
		restored, err := state.DecodeSnapshot(data)
		if err != nil {
			t.Fatal(err)
		}
		if actual, _ := restored.EncodeSnapshot(); !bytes.Equal(actual, expected) {
			t.Errorf("version %d: got %s, expected %s", version, actual, expected)
		}
	}
}

// FuzzDecodeSnapshot checks that the encoding of any accepted snapshot is canonical.
func FuzzDecodeSnapshot(f *testing.F) {
	f.Add([]byte(`{"version":1,"nodes":{"a":{"id":"a"}}}`))
	f.Add([]byte(`{"version":1,"policy":{"playback":""}}`))
	s := newState()
	s.Apply(makeActivation("c0", topology.TierCentral, 1, 0))
	seed, err := s.EncodeSnapshot()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := state.DecodeSnapshot(data)
		if err != nil {
			return
		}
		first, err := decoded.EncodeSnapshot()
		if err != nil {
			return // a time that JSON cannot represent
		}
		restored, err := state.DecodeSnapshot(first)
		if err != nil {
			t.Fatal(err)
		}
		if second, _ := restored.EncodeSnapshot(); !bytes.Equal(first, second) {
			t.Fatal("the restored state has a different snapshot")
		}
	})
}

func TestRelaySettingOnlyTightensPlaybackPolicy(t *testing.T) {
	s, err := state.DecodeSnapshot([]byte(`{"version":1,"shard_count":1}`)) // as the first release wrote it
	if err != nil {
		t.Fatal(err)
	}
	strict := makeActivation("a", topology.TierEdge, 1, 0)
	strict.Activate.Node.RequiresPlaybackToken = true
	setPublic := state.Command{ChangePolicy: &state.PolicyChange{Playback: new(topology.PlaybackPublic)}}
	var view *topology.View
	for index, step := range []struct {
		command       state.Command
		expectedError error
		expected      topology.Playback
	}{
		{makeActivation("b", topology.TierEdge, 1, 0), nil, topology.PlaybackPublic},
		{strict, nil, topology.PlaybackToken},
		{makeActivation("c", topology.TierCloud, 1, 0), nil, topology.PlaybackToken},
		{setPublic, state.ErrConflict, topology.PlaybackToken},
		{makeActivation("a", topology.TierEdge, 2, 2), nil, topology.PlaybackToken},
		{state.Command{ChangePolicy: &state.PolicyChange{Playback: new(topology.Playback(""))}}, state.ErrInvalid, topology.PlaybackToken},
		{state.Command{ChangePolicy: &state.PolicyChange{CDNURL: new(`https://cdn"/`)}}, state.ErrInvalid, topology.PlaybackToken},
		{state.Command{ChangePolicy: &state.PolicyChange{CDNURL: new("https://cdn.example.com")}}, nil, topology.PlaybackToken},
		{setPublic, nil, topology.PlaybackPublic},
	} {
		base := s.Revision
		commandErr := s.Apply(step.command).Err
		if view, err = s.ComputeDelta(base).ApplyTo(view); err != nil || !errors.Is(commandErr, step.expectedError) || view.Policy.Playback != step.expected {
			t.Fatalf("step %d: errors %v and %v, view %+v; expected error %v and playback %q", index, commandErr, err, view, step.expectedError, step.expected)
		}
	}
}

// A relay sets its rack by default, and a replica of release 0001eadc stops at an unknown field.
func TestActivationWithARackWaitsForEveryReplica(t *testing.T) {
	s, command := newState(), makeActivation("edge", topology.TierEdge, 1, 0)
	command.Activate.Node.Rack = "10.0.0.7"
	for _, version := range []int{state.Version3, state.Version4} {
		s.Apply(state.Command{Upgrade: version})
		if err := s.CheckVersion(command); errors.Is(err, state.ErrUnavailable) != (version == state.Version3) {
			t.Errorf("version %d: error %v", version, err)
		}
	}
}
