package replica_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/replicatest"
)

var scheduleCount = flag.Int("schedules", 600, "seeded schedules per replica count")

// history is the order in which any replica ever applied commands.
type history struct {
	commands     []uint64
	proposeCount uint64
}

// counter is an application that fails if its nth command differs from any other replica's nth command.
type counter struct {
	history *history
	count   uint64
}

func (c *counter) Apply(data []byte) error {
	command := binary.BigEndian.Uint64(data)
	if c.count == uint64(len(c.history.commands)) {
		c.history.commands = append(c.history.commands, command)
	}
	if expected := c.history.commands[c.count]; command != expected {
		return fmt.Errorf("command %d is %d, but %d was committed there", c.count, command, expected)
	}
	c.count++
	return nil
}

func (c *counter) EncodeSnapshot() ([]byte, error) {
	return binary.AppendUvarint(nil, c.count), nil
}

func (c *counter) RestoreSnapshot(data []byte) error {
	c.count, _ = binary.Uvarint(data)
	return nil
}

// ConfirmRead panics on a stale read. id is the number of commands that were committed when the read began.
func (c *counter) ConfirmRead(id []byte) {
	if committed := binary.BigEndian.Uint64(id); c.count < committed {
		panic(fmt.Sprintf("read confirmed at %d commands, but %d were committed before it", c.count, committed))
	}
}

type fixture struct {
	*replicatest.Cluster
	history *history
}

func newFixture(seed uint64, replicaCount int) fixture {
	history := new(history)
	return fixture{replicatest.NewCluster(seed, replicaCount, func() replicatest.Application {
		return &counter{history: history}
	}), history}
}

// runLoad sends a proposal and a read to every leader at each tick.
func (f fixture) runLoad(tickCount int) {
	for range tickCount {
		for _, leader := range f.FindLeaders() {
			f.history.proposeCount++
			_ = leader.Core.Propose(leader.Core.Status().Term, binary.BigEndian.AppendUint64(nil, f.history.proposeCount))
			id := binary.BigEndian.AppendUint64(nil, uint64(len(f.history.commands)))
			_ = leader.Core.RequestRead(binary.BigEndian.AppendUint64(id, f.history.proposeCount))
		}
		f.RunTicks(1)
	}
}

// checkRecovery ends all faults and expects new commits and equal state on every replica.
func (f fixture) checkRecovery() error {
	f.Heal()
	committed := len(f.history.commands)
	f.runLoad(70)
	f.RunTicks(5)
	if f.Err() != nil {
		return f.Err()
	}
	if len(f.history.commands) == committed {
		return fmt.Errorf("no commit after healing")
	}
	for index, member := range f.Members {
		count, phase := member.Application.(*counter).count, member.Core.Status().Phase
		if count != uint64(len(f.history.commands)) || phase != replica.PhaseCaughtUp {
			return fmt.Errorf("replica %d is %s with %d of %d commands", index+1, phase, count, len(f.history.commands))
		}
	}
	return nil
}

func runSchedule(seed uint64, replicaCount int, injectFault func(*replicatest.Cluster)) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
		}
	}()
	cluster := newFixture(seed, replicaCount)
	cluster.runLoad(10)
	for range 30 {
		injectFault(cluster.Cluster)
		cluster.runLoad(cluster.Random.IntN(4) * cluster.Random.IntN(8))
	}
	return cluster.checkRecovery()
}

func TestRandomFaultsNeverLoseCommittedEntries(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*scheduleCount) {
				if err := runSchedule(seed, replicaCount, (*replicatest.Cluster).InjectFault); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// Half of the faults are orderly stops, whose disks are often backed up and so return when they are old.
func TestRandomStopsNeverLoseCommittedEntries(t *testing.T) {
	t.Parallel()
	injectFault := func(cluster *replicatest.Cluster) {
		if cluster.Random.IntN(2) == 0 {
			cluster.InjectFault()
			return
		}
		index := cluster.Random.IntN(3)
		member := cluster.Members[index]
		member.Stop((index + 1 + cluster.Random.IntN(2)) % 3)
		if cluster.Random.IntN(2) == 0 {
			member.BackUpDisk()
		}
		member.Restart(replicatest.DiskKept)
	}
	for seed := range uint64(*scheduleCount) {
		if err := runSchedule(seed, 3, injectFault); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestStoppedReplicaRejoinsWithItsWitness(t *testing.T) {
	cluster := newFixture(1, 3)
	cluster.runLoad(20)
	cluster.Members[0].Core = nil
	for _, index := range []int{1, 1, 2} {
		cluster.Members[index].Stop(3 - index)
		cluster.Members[index].Restart(replicatest.DiskKept)
		committedCount := len(cluster.history.commands)
		if cluster.runLoad(40); len(cluster.history.commands) == committedCount {
			t.Fatalf("two of three replicas commit nothing after a restart of replica %d", index+1)
		}
	}
	if err := cluster.checkRecovery(); err != nil {
		t.Fatal(err)
	}
}

func TestFollowerThatHasNotHeardTheOtherFindsAWitness(t *testing.T) {
	cluster := newFixture(1, 3)
	cluster.runLoad(20)
	leader := int(cluster.FindLeaders()[0].Core.Status().Leader - 1)
	restarted, other := cluster.Members[(leader+1)%3], (leader+2)%3
	cluster.Isolate(cluster.Members[other])
	restarted.Stop(leader)
	restarted.Restart(replicatest.DiskKept)
	cluster.runLoad(3)
	cluster.Heal()
	cluster.runLoad(3)
	cluster.Members[leader].Core = nil
	restarted.Stop(other)
	restarted.Restart(replicatest.DiskKept)
	if cluster.runLoad(40); len(cluster.FindLeaders()) == 0 {
		t.Error("the two followers have elected no leader")
	}
}

// A backup of a stopped replica has its StopRecord. The replica then commits with one peer, and returns on that backup
// when it reaches only the other.
func TestOldStopRecordDoesNotElectStalePeer(t *testing.T) {
	for _, staleIndex := range []int{1, 2} {
		cluster := newFixture(1, 3)
		cluster.runLoad(20)
		restarted := cluster.Members[0]
		restarted.Stop(1)
		restarted.BackUpDisk()
		restarted.Restart(replicatest.DiskKept)
		cluster.runLoad(20)
		cluster.Isolate(cluster.Members[staleIndex])
		cluster.runLoad(40)
		cluster.Heal()
		cluster.Isolate(cluster.Members[3-staleIndex])
		restarted.Restart(replicatest.DiskOld)
		if cluster.runLoad(100); len(cluster.FindLeaders()) != 0 {
			t.Fatalf("replica %d and an old disk have elected a leader", staleIndex+1)
		}
		if err := cluster.checkRecovery(); err != nil {
			t.Fatal(err)
		}
	}
}

// The leader and one follower commit; that follower loses its disk while the leader is cut off.
func TestReplicaWithLostDiskDoesNotElectStalePeer(t *testing.T) {
	for _, disk := range []replicatest.Disk{replicatest.DiskOld, replicatest.DiskEmpty} {
		cluster := newFixture(1, 3)
		cluster.runLoad(20)
		leaderIndex := int(cluster.FindLeaders()[0].Core.Status().Leader - 1)
		follower, stale := cluster.Members[(leaderIndex+1)%3], cluster.Members[(leaderIndex+2)%3]
		follower.BackUpDisk()
		cluster.Isolate(stale)
		cluster.runLoad(10)
		cluster.Heal()
		cluster.Isolate(cluster.Members[leaderIndex])
		follower.Restart(disk)
		cluster.runLoad(100)
		if leaders := cluster.FindLeaders(); len(leaders) != 0 {
			t.Fatalf("disk %d: a leader was elected without the only replica that has all committed entries", disk)
		}
		if err := cluster.checkRecovery(); err != nil {
			t.Fatalf("disk %d: %v", disk, err)
		}
	}
}

// In a group of five, the leader still counts an acknowledgement from a process that has since lost its disk, and
// the restarted process never hears from that leader.
func TestAcknowledgementOfEarlierIncarnationIsNotCounted(t *testing.T) {
	cluster := newFixture(1, 5)
	cluster.runLoad(20)
	cluster.RunTicks(3)
	leader := int(cluster.FindLeaders()[0].Core.Status().Leader - 1)
	restarted, late := (leader+1)%5, (leader+2)%5
	for peer := range 5 {
		cluster.Blocked[leader][peer] = peer != restarted
	}
	committed := len(cluster.history.commands)
	cluster.runLoad(1)
	cluster.Isolate(cluster.Members[leader])
	cluster.Members[restarted].Restart(replicatest.DiskOld)
	cluster.RunTicks(2)
	if phase := cluster.Members[restarted].Core.Status().Phase; phase < replica.PhaseCatchingUp {
		t.Fatalf("restarted replica is %s, expected an open gate", phase)
	}
	cluster.Blocked[leader][late], cluster.Blocked[late][leader] = false, false
	cluster.RunTicks(4)
	if len(cluster.history.commands) != committed {
		t.Fatal("an entry that only two of five disks hold was committed")
	}
	if err := cluster.checkRecovery(); err != nil {
		t.Fatal(err)
	}
}

func TestEmptyDisksNeverFormCluster(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		cluster := newFixture(1, replicaCount)
		for _, member := range cluster.Members {
			member.Restart(replicatest.DiskEmpty)
		}
		cluster.runLoad(200)
		if len(cluster.FindLeaders()) != 0 || cluster.Err() != nil {
			t.Fatalf("%d empty replicas: %d leaders, error %v", replicaCount, len(cluster.FindLeaders()), cluster.Err())
		}
	}
}

func TestReplacedFollowerCatchesUpWithoutElection(t *testing.T) {
	cluster := newFixture(1, 3)
	cluster.runLoad(80)
	before := cluster.FindLeaders()[0].Core.Status()
	cluster.Members[before.Leader%3].Restart(replicatest.DiskEmpty)
	if err := cluster.checkRecovery(); err != nil {
		t.Fatal(err)
	}
	if after := cluster.FindLeaders()[0].Core.Status(); after != before {
		t.Fatalf("leader status changed from %+v to %+v", before, after)
	}
}

func TestFailoverTakesUnderTwoSeconds(t *testing.T) {
	const runCount = 500
	slowCount, totalTicks, maxTicks := 0, 0, 0
	for seed := range uint64(runCount) {
		cluster := newFixture(seed, 3+2*int(seed%2))
		cluster.runLoad(40)
		cluster.FindLeaders()[0].Paused = true
		ticks := 0
		for ; len(cluster.FindLeaders()) == 0 && ticks < 100; ticks++ {
			cluster.RunTicks(1)
		}
		totalTicks, maxTicks = totalTicks+ticks, max(maxTicks, ticks)
		if ticks > 20 {
			slowCount++
		}
	}
	t.Logf("failover: mean %.1f ticks, maximum %d, %d of %d over 20", float64(totalTicks)/runCount, maxTicks, slowCount, runCount)
	if slowCount > runCount/10 || maxTicks > 50 {
		t.Fatal("expected 90% of failovers within 20 ticks and all within 50")
	}
}
