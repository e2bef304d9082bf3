package state_test

import (
	"errors"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var (
	activateEdge = state.Command{Activate: &state.Activation{
		Node: topology.Node{ID: "edge", Role: topology.RoleRelay, Tier: topology.TierEdge, Address: "edge:1", EgressRate: 1},
	}}
	operatorDrain = &state.Drain{NodeID: "edge", Cause: state.DrainByOperator}
)

func TestGrantAfterOperatorEndNamesNewShow(t *testing.T) {
	s, open := createIdentifiedState(t), state.Command{Open: &state.Open{Stream: "shop", NamesShow: true}}
	if result := applyCommands(t, s, open, open, state.Command{End: &state.End{Stream: "shop"}}, open, open); result.Show != 3 {
		t.Errorf("epoch %d has show %d, expected 3", result.Epoch, result.Show)
	}
}

func TestOperatorDrainOutlastsRestore(t *testing.T) {
	lost := createIdentifiedState(t)
	applyCommands(t, lost, activateEdge)
	for _, command := range []state.Command{{StartDrain: operatorDrain}, {CancelDrain: operatorDrain}} {
		applyCommands(t, lost, command)
		restored := restoreCheckpoint(t, lost, "second")
		applyCommands(t, restored, activateEdge)
		if actual, expected := restored.Nodes["edge"].State, lost.Nodes["edge"].State; actual != expected {
			t.Errorf("the relay is %s after the restore, expected %s", actual, expected)
		}
	}
}

func TestEventNumbersRiseThroughRestore(t *testing.T) {
	lost := createIdentifiedState(t)
	finishAdoption(t, lost, map[string]uint32{"shop": 1})
	if restored := restoreCheckpoint(t, lost, "second"); restored.FirstEvent < lost.FirstEvent {
		t.Errorf("events continue at %d, expected at least %d", restored.FirstEvent, lost.FirstEvent)
	}
}

func TestRelayThatShutsDownCannotBeUndrained(t *testing.T) {
	s, shutdown := createIdentifiedState(t), &state.Drain{NodeID: "edge", Cause: state.DrainByNode, Incarnation: 1}
	applyCommands(t, s, activateEdge, state.Command{StartDrain: operatorDrain}, state.Command{StartDrain: shutdown})
	if err := s.Apply(state.Command{CancelDrain: operatorDrain}).Err; !errors.Is(err, state.ErrConflict) {
		t.Errorf("error %v, expected ErrConflict", err)
	}
}

func TestRevocationDoesNotCountAsRetirementOfCertificates(t *testing.T) {
	s := createIdentifiedState(t)
	for index, withdrawal := range []state.Withdrawal{{NodeID: "a", MayBeUnknown: true}, {SharedCertificates: true}, {NodeID: "b", MayBeUnknown: true}} {
		if applyCommands(t, s, state.Command{Withdraw: &withdrawal}); s.AwaitsCertificateRetirement != (index == 0) {
			t.Errorf("after %+v, AwaitsCertificateRetirement is %t", withdrawal, s.AwaitsCertificateRetirement)
		}
	}
}

func TestUndrainAppliesToSuccessorOfKilledProcess(t *testing.T) {
	s, shutdown := createIdentifiedState(t), &state.Drain{NodeID: "edge", Cause: state.DrainByNode, Incarnation: 1}
	restart := *activateEdge.Activate
	restart.BootID, restart.PreviousIncarnation = 2, 1
	applyCommands(t, s, activateEdge, state.Command{StartDrain: operatorDrain}, state.Command{StartDrain: shutdown},
		state.Command{Maintain: &state.Maintenance{Silent: []state.Process{{NodeID: "edge", Incarnation: 1}}}},
		state.Command{CancelDrain: operatorDrain})
	before := s.Nodes["edge"].State
	applyCommands(t, s, state.Command{Activate: &restart})
	if after := s.Nodes["edge"].State; before != topology.StateDraining || after != topology.StateActive {
		t.Errorf("the silent process is %s and its successor %s, expected draining and active", before, after)
	}
}

func TestDrainFromBeforeTheUpgradeOutlastsRestore(t *testing.T) {
	lost := state.New()
	applyCommands(t, lost, state.Command{Initialize: 1}, state.Command{Upgrade: state.Version2},
		state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "first"}},
		activateEdge, state.Command{StartDrain: operatorDrain}, state.Command{Upgrade: state.Version3})
	restored := restoreCheckpoint(t, lost, "second")
	if applyCommands(t, restored, activateEdge); restored.Nodes["edge"].State != topology.StateDraining {
		t.Errorf("the relay is %s after the restore, expected draining", restored.Nodes["edge"].State)
	}
}
