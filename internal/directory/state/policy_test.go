package state_test

import (
	"errors"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestReservePolicyNeedsEveryReplicaAndAKnownValue(t *testing.T) {
	s, err := state.DecodeSnapshot([]byte(`{"version":3,"shard_count":1}`))
	if err != nil {
		t.Fatal(err)
	}
	newChange := func(reserve topology.Reserve) state.Command {
		return state.Command{ChangePolicy: &state.PolicyChange{Reserve: &reserve}}
	}
	if err := s.CheckVersion(newChange(topology.ReserveDomain)); !errors.Is(err, state.ErrUnavailable) {
		t.Errorf("before the upgrade the error is %v, expected %v", err, state.ErrUnavailable)
	}
	s.Apply(state.Command{Upgrade: state.Version4})
	if err := s.Apply(newChange("region")).Err; !errors.Is(err, state.ErrInvalid) {
		t.Errorf("for an unknown value the error is %v, expected %v", err, state.ErrInvalid)
	}
	if err := s.Apply(newChange(topology.ReserveDomain)).Err; err != nil || s.Policy.Reserve != topology.ReserveDomain {
		t.Errorf("error %v and reserve %q, expected none and %q", err, s.Policy.Reserve, topology.ReserveDomain)
	}
}
