package leader_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var scheduleCount = flag.Int("schedules", 500, "seeded schedules per test")

const stepDuration = 500 * time.Millisecond

// relay models the current process of one relay.
type relay struct {
	description         topology.Node
	bootID, incarnation uint64 // incarnation is 0 until the process knows of its activation
	running, cutOff     bool
	sealed, terminated  bool
	clientCount         int
	view                *topology.View
	heardAt             time.Duration
}

// simulatedCluster is a fleet, a leader and a log. Commands can be committed late, in any order and twice; so can terminations.
type simulatedCluster struct {
	random         *rand.Rand
	state          *state.State
	tracker        *leader.Tracker
	now, termStart time.Duration
	relays         []*relay
	delayed        []func()
	faulty         bool
	usedTokens     map[uint64]bool
	// leaseErrors and terminationErrors collect violations; terminationCount shows that the schedules reach termination.
	leaseErrors, terminationErrors []string
	terminationCount               int
}

func newSimulatedCluster(seed uint64) *simulatedCluster {
	w := &simulatedCluster{random: rand.New(rand.NewPCG(seed, 0)), state: state.New(), faulty: true, usedTokens: map[uint64]bool{}}
	w.state.Apply(state.Command{Initialize: 1})
	w.changeLeader()
	for index := range 7 {
		r := &relay{description: topology.Node{
			ID: fmt.Sprint("central-", index), Role: topology.RoleRelay, Tier: topology.TierCentral, Address: "host:1", EgressRate: 1e6,
		}}
		if index >= 3 {
			r.description.ID, r.description.Tier = fmt.Sprint("auto-", index), topology.TierCloud
			w.state.Apply(state.Command{RecordInstance: r.description.ID})
		}
		if w.relays = append(w.relays, r); index < 5 {
			w.restartRelay(r)
		}
	}
	return w
}

func (w *simulatedCluster) changeLeader() {
	w.tracker, w.termStart = leader.NewTracker(w.random), w.now
}

func (w *simulatedCluster) restartRelay(r *relay) {
	*r = relay{description: r.description, terminated: r.terminated, running: !r.terminated, bootID: w.random.Uint64(), heardAt: r.heardAt}
}

// submitCommand commits command now or later, and sometimes again.
func (w *simulatedCluster) submitCommand(command state.Command) {
	if w.faulty && w.random.IntN(3) == 0 {
		w.delayed = append(w.delayed, func() { w.applyCommand(command) })
		if w.random.IntN(2) == 0 {
			return
		}
	}
	w.applyCommand(command)
}

func (w *simulatedCluster) applyCommand(command state.Command) {
	before := w.state.Groups
	w.state.Apply(command)
	for group, slots := range w.state.Groups {
		for index, slot := range slots {
			previous := before[group][index]
			if slot == previous {
				continue
			}
			holder := w.state.Nodes[slot.Holder]
			if slot.Token <= previous.Token || w.usedTokens[slot.Token] ||
				slot.Holder != "" && (slots[1-index].Holder == slot.Holder || holder == nil || holder.State != topology.StateActive) {
				w.leaseErrors = append(w.leaseErrors, fmt.Sprintf("slot %+v became %+v beside %+v", previous, slot, slots[1-index]))
			}
			w.usedTokens[slot.Token] = true
		}
	}
}

func (w *simulatedCluster) injectEvent() {
	r := w.relays[w.random.IntN(len(w.relays))]
	id := r.description.ID
	switch w.random.IntN(14) {
	case 0:
		r.running, r.clientCount = false, 0
	case 1, 2, 3:
		w.restartRelay(r)
	case 4, 5:
		r.cutOff = !r.cutOff
	case 6:
		w.changeLeader()
	case 7, 8:
		w.submitCommand(state.Command{StartDrain: &state.Drain{NodeID: id, Cause: state.DrainByAutoscaler}})
	case 9:
		w.submitCommand(state.Command{StartDrain: &state.Drain{NodeID: id, Cause: state.DrainByOperator}})
	case 10:
		w.submitCommand(state.Command{CancelDrain: &state.Drain{NodeID: id, Cause: state.DrainByOperator}})
	case 11:
		if r.description.Tier == topology.TierCloud {
			w.submitCommand(state.Command{BarInstance: id})
		}
	default:
		if node := w.state.Nodes[id]; node != nil && node.Tier == topology.TierCloud && (node.State == topology.StateSealed || node.State == state.StateBarred) {
			w.delayed = append(w.delayed, func() { w.terminateRelay(r) })
		}
	}
}

func (w *simulatedCluster) terminateRelay(r *relay) {
	if r.clientCount > 0 {
		w.terminationErrors = append(w.terminationErrors, fmt.Sprintf("%s was terminated with %d clients", r.description.ID, r.clientCount))
	}
	r.running, r.terminated, r.clientCount = false, true, 0
	w.terminationCount++
	w.submitCommand(state.Command{RemoveInstance: r.description.ID})
}

// stepRelay admits clients while the relay's view says active, hands them off while it says draining, and reports.
func (w *simulatedCluster) stepRelay(r *relay) {
	id := r.description.ID
	if r.incarnation != 0 && !r.sealed {
		switch self := r.view.Nodes[id]; {
		case self != nil && self.State == topology.StateActive:
			r.clientCount = min(r.clientCount+1, 3)
		case r.clientCount > 0 && !r.cutOff:
			r.clientCount--
		case r.clientCount == 0:
			r.sealed = true
		}
	}
	if r.cutOff {
		return
	}
	if node := w.state.Nodes[id]; r.incarnation == 0 && (node == nil || node.BootID != r.bootID) {
		activation := state.Activation{Node: r.description, BootID: r.bootID}
		if node != nil {
			activation.PreviousIncarnation = node.Incarnation
		}
		w.submitCommand(state.Command{Activate: &activation})
	}
	node := w.state.Nodes[id]
	if node == nil || node.BootID != r.bootID {
		if r.incarnation != 0 {
			w.leaseErrors = append(w.leaseErrors, id+" was displaced by a dead process")
		}
		return
	}
	var revision uint64
	if r.view != nil {
		revision = r.view.Revision
	}
	w.tracker.RecordHeartbeat(node, revision, topology.Report{Sealed: r.sealed, Subscriptions: 1}, true, w.now-w.termStart)
	r.incarnation, r.heardAt = node.Incarnation, w.now
	if revision != w.state.Revision {
		r.view, _ = w.state.ComputeDelta(revision).ApplyTo(r.view)
	}
}

func (w *simulatedCluster) runStep() {
	w.now += stepDuration
	for _, r := range w.relays {
		if r.running {
			w.stepRelay(r)
		}
	}
	if len(w.delayed) > 0 && (!w.faulty || w.random.IntN(2) == 0) {
		index := w.random.IntN(len(w.delayed))
		action := w.delayed[index]
		w.delayed = slices.Delete(w.delayed, index, index+1)
		action()
	}
	maintenance := w.tracker.PlanMaintenance(w.state, w.now-w.termStart)
	for _, r := range w.relays {
		silence := w.now - max(r.heardAt, w.termStart)
		if silence < leader.LeaseDuration && slices.ContainsFunc(maintenance.Silent, func(p state.Process) bool { return p.NodeID == r.description.ID }) {
			w.leaseErrors = append(w.leaseErrors, fmt.Sprintf("the lease of %s expired after %s", r.description.ID, silence))
		}
	}
	if !maintenance.IsEmpty() {
		w.submitCommand(state.Command{Maintain: &maintenance})
	}
}

func runFaults(seed uint64) *simulatedCluster {
	w := newSimulatedCluster(seed)
	for range 50 {
		for range w.random.IntN(3) {
			w.injectEvent()
		}
		w.runStep()
	}
	for w.faulty = false; len(w.delayed) > 0; {
		w.runStep()
	}
	return w
}

func TestLeasesAndTokensUnderRandomSchedules(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*scheduleCount) {
		w := runFaults(seed)
		// Two central relays return; whatever else is down stays down.
		for _, r := range w.relays[:2] {
			w.applyCommand(state.Command{CancelDrain: &state.Drain{NodeID: r.description.ID, Cause: state.DrainByOperator}})
			w.restartRelay(r)
		}
		for range (leader.MassSilenceLimit + leader.FirstLeaseDuration + 5*time.Second) / stepDuration {
			w.runStep()
		}
		if len(w.leaseErrors) > 0 {
			t.Fatalf("seed %d: %s", seed, w.leaseErrors[0])
		}
		for _, slots := range w.state.Groups {
			for _, slot := range slots {
				if !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.description.ID == slot.Holder && r.running && !r.cutOff && !r.sealed }) {
					t.Fatalf("seed %d: slot %+v has no working holder", seed, slot)
				}
			}
		}
		w.stepRelay(w.relays[0])
		if expected, _ := w.state.ComputeDelta(0).ApplyTo(nil); !reflect.DeepEqual(w.relays[0].view, expected) {
			t.Fatalf("seed %d: the view built from deltas differs from the whole view", seed)
		}
	}
}

func TestTerminationNeverFindsClients(t *testing.T) {
	t.Parallel()
	terminationCount := 0
	for seed := range uint64(*scheduleCount) {
		w := runFaults(seed)
		if len(w.terminationErrors) > 0 {
			t.Fatalf("seed %d: %s", seed, w.terminationErrors[0])
		}
		terminationCount += w.terminationCount
	}
	t.Logf("%d terminations in %d schedules", terminationCount, *scheduleCount)
	if terminationCount < *scheduleCount/4 {
		t.Fatal("too few terminations to show anything")
	}
}
