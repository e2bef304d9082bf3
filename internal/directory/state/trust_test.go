package state

import (
	"errors"
	"reflect"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestLaunchTokenIsSpentOnOneKey(t *testing.T) {
	s := New()
	enroll := func(key string) error {
		return s.Apply(Command{Enroll: &Enrollment{NodeID: "auto-1", PublicKey: []byte(key)}}).Err
	}
	if enroll("first") == nil {
		t.Error("an instance that was never ordered has enrolled")
	}
	for range 2 { // a launch and an enrollment are repeated when their answers are lost
		testutil.RequireNoError(t, s.Apply(Command{RecordInstance: "auto-1"}).Err)
		testutil.RequireNoError(t, enroll("first"))
		testutil.RequireNoError(t, s.Apply(Command{RecordInstance: "auto-1"}).Err)
		if err := enroll("second"); !errors.Is(err, ErrConflict) {
			t.Errorf("a second key gives %v, expected ErrConflict", err)
		}
	}
}

func TestRevocationReachesViewsAndSurvivesARestore(t *testing.T) {
	s := New()
	edge := topology.Node{
		ID: "edge-1", Role: topology.RoleRelay, Tier: topology.TierEdge, Address: "edge:1", EgressRate: 1,
	}
	for _, command := range []Command{
		{Initialize: 1}, {Identify: &Identity{ClusterID: "cluster", DirectoryID: "directory"}}, {Upgrade: LatestVersion},
		{Activate: &Activation{Node: edge, BootID: 1}},
	} {
		testutil.RequireNoError(t, s.Apply(command).Err)
	}
	if err := s.Apply(Command{Withdraw: &Withdrawal{NodeID: "edge-l"}}).Err; !errors.Is(err, ErrNotFound) {
		t.Errorf("a mistyped ID gives %v, expected ErrNotFound", err)
	}
	view, err := s.ComputeDelta(0).ApplyTo(nil)
	testutil.RequireNoError(t, err)
	for range 2 {
		testutil.RequireNoError(t, s.Apply(Command{Withdraw: &Withdrawal{NodeID: edge.ID}}).Err)
	}
	expected := topology.Trust{Generation: 1, RevokedIDs: []string{edge.ID}}
	view, err = s.ComputeDelta(view.Revision).ApplyTo(view)
	if testutil.RequireNoError(t, err); !reflect.DeepEqual(view.Trust, expected) || view.Nodes[edge.ID] != nil {
		t.Errorf("the view has %+v and nodes %v, expected %+v and none", view.Trust, view.Nodes, expected)
	}
	if s.Apply(Command{Activate: &Activation{Node: edge, BootID: 2}}).Err == nil {
		t.Error("the revoked node has activated again")
	}
	checkpoint, err := s.MakeCheckpoint(scan.NoLock{}, topology.CheckpointReport{})
	testutil.RequireNoError(t, err)
	restored, err := Restore(checkpoint)
	if testutil.RequireNoError(t, err); !reflect.DeepEqual(restored.Trust, expected) {
		t.Errorf("the restored directory has %+v, expected %+v", restored.Trust, expected)
	}
}
