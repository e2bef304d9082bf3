package leader_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestLoadsCarryTheMedianOfSynchronizedClocksAndTheReserveInUse(t *testing.T) {
	const clusterTime = 1_800_000_000_000
	f := newFleet(7)
	// One synchronized clock is an outlier, and the new processes are the majority.
	for index, clock := range []int64{clusterTime, clusterTime, clusterTime + 900_000, 5, 5, 5, 5} {
		report := topology.Report{ClusterTime: clock, IsClockSynchronized: index < 3, ReserveUsed: 10, Refill: 3}
		f.tracker.RecordHeartbeat(f.state.Nodes[f.ids[index]], f.state.Revision, report, false, f.now)
	}
	f.runFor(leader.MaintenanceInterval, nil)
	reply, err := f.tracker.AnswerHeartbeat(f.state, topology.RoleRelay, &protocol.Heartbeat{NodeID: f.ids[0], BootID: 1}, f.now)
	if err != nil {
		t.Fatal(err)
	}
	loads, expected := reply.Loads.Expand(time.Time{}), time.UnixMilli(clusterTime).Add(leader.MaintenanceInterval)
	if !loads.ClusterTime.Equal(expected) || loads.ReserveUsed != 70 || loads.Refill != 21 || loads.Relays[1].Refill != 3 {
		t.Fatalf("loads = %+v, expected the time %v, ReserveUsed 70 and Refill 21", loads, expected)
	}
}
