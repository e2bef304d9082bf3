// Package replicatest simulates a Raft group of replica.Core in one goroutine, with a seeded lossy network, pauses,
// partitions, crashes during disk writes, and old and empty disks. One seed always gives the same schedule.
package replicatest

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Application is the replicated state of one simulated process.
type Application interface {
	Apply(data []byte) error
	EncodeSnapshot() ([]byte, error)
	RestoreSnapshot(data []byte) error
	ConfirmRead(id []byte)
}

// Disk selects what a restarted replica finds.
type Disk int

// The disk conditions.
const (
	DiskKept Disk = iota
	DiskOld       // as of the last Member.BackUpDisk
	DiskEmpty
)

// stepsPerTick is the number of message hops in one replica.TickInterval.
const stepsPerTick = 3

var errPowerLoss = errors.New("simulated power loss during a write")

// Member is one replica and its disk.
type Member struct {
	Core        *replica.Core // nil while the process is down
	Application Application
	Paused      bool
	// DataLost is true from the loss of a disk until the replica has caught up.
	DataLost bool

	cluster       *Cluster
	id            uint8
	disk, backup  replica.Update
	failNextWrite bool
	// pendingSnapshot is the result of the encoding that encodingCore has started, if that is still Core.
	pendingSnapshot []byte
	encodingCore    *replica.Core
}

type packet struct {
	envelope replica.Envelope
	dueStep  int
}

// Cluster is the simulated group.
type Cluster struct {
	Members []*Member // at index ID-1
	Random  *rand.Rand
	// Blocked[from-1][to-1] drops envelopes in one direction.
	Blocked [replica.MaxReplicas][replica.MaxReplicas]bool
	// Unreliable enables loss, duplication and long delays.
	Unreliable bool
	// TickCount is the simulated time.
	TickCount int

	newApplication func() Application
	packets        []packet
	step           int
	leaders        map[uint64]*replica.Core
	err            error
}

// NewCluster starts replicaCount bootstrapped replicas. newApplication is called at every process start.
func NewCluster(seed uint64, replicaCount int, newApplication func() Application) *Cluster {
	cluster := &Cluster{
		Random: rand.New(rand.NewPCG(seed, 0)), newApplication: newApplication, leaders: map[uint64]*replica.Core{},
	}
	for index := range replicaCount {
		disk := replica.NewBootstrapUpdate(replicaCount)
		cluster.Members = append(cluster.Members, &Member{cluster: cluster, id: uint8(index + 1), disk: disk, backup: disk})
	}
	cluster.Heal()
	return cluster
}

// Err returns the first failure: an error from a Core or an Application, or two leaders in one term.
func (c *Cluster) Err() error { return c.err }

func (c *Cluster) recordError(err error) {
	if c.err == nil && err != nil {
		c.err = fmt.Errorf("tick %d: %w", c.TickCount, err)
	}
}

// FindLeaders returns the running members that consider themselves leading. Deposed leaders are included.
func (c *Cluster) FindLeaders() (leaders []*Member) {
	for _, member := range c.Members {
		if member.Core != nil && !member.Paused && member.Core.Status().Leading {
			leaders = append(leaders, member)
		}
	}
	return leaders
}

// RunTicks advances the simulation.
func (c *Cluster) RunTicks(tickCount int) {
	for range tickCount {
		c.TickCount++
		for range stepsPerTick {
			c.runStep()
		}
	}
}

func (c *Cluster) runStep() {
	c.step++
	c.packets = slices.DeleteFunc(c.packets, func(packet packet) bool {
		receiver := c.Members[packet.envelope.To-1]
		if packet.dueStep > c.step || receiver.Paused {
			return false
		}
		if receiver.Core != nil {
			packet.envelope.Message = proto.CloneOf(packet.envelope.Message)
			receiver.Core.Receive(packet.envelope)
		}
		return true
	})
	for index, member := range c.Members {
		if member.Core == nil || member.Paused {
			continue
		}
		if (c.step+index)%stepsPerTick == 0 {
			member.Core.Tick()
		}
		member.flushCore()
	}
}

// Heal ends all faults and starts every stopped replica.
func (c *Cluster) Heal() {
	c.Blocked, c.Unreliable = [replica.MaxReplicas][replica.MaxReplicas]bool{}, false
	for _, member := range c.Members {
		member.Paused, member.failNextWrite = false, false
		if member.Core == nil {
			member.Restart(DiskKept)
		}
	}
}

// Isolate blocks all traffic between member and its peers.
func (c *Cluster) Isolate(member *Member) {
	for index := range c.Members {
		c.Blocked[member.id-1][index], c.Blocked[index][member.id-1] = true, true
	}
}

// InjectFault applies one random fault or repair. At most a minority has lost data at any time.
func (c *Cluster) InjectFault() {
	member := c.Members[c.Random.IntN(len(c.Members))]
	if leaders := c.FindLeaders(); len(leaders) > 0 && c.Random.IntN(3) == 0 {
		member = leaders[0]
	}
	switch c.Random.IntN(16) {
	case 0:
		member.Core = nil
	case 1:
		member.failNextWrite = true
	case 2, 3, 4, 5:
		member.Restart(c.drawDisk(member))
	case 6:
		member.Paused = true
	case 7, 8:
		c.Isolate(member)
	case 9:
		for range len(c.Members) {
			c.Blocked[c.Random.IntN(len(c.Members))][c.Random.IntN(len(c.Members))] = true
		}
	case 10:
		member.BackUpDisk()
	case 11:
		for _, member := range c.Members {
			member.Restart(c.drawDisk(member))
		}
	default:
		c.Heal()
		c.Unreliable = c.Random.IntN(2) == 0
	}
}

func (c *Cluster) drawDisk(member *Member) Disk {
	lostCount := 1
	for _, other := range c.Members {
		if other != member && other.DataLost {
			lostCount++
		}
	}
	if lostCount > len(c.Members)/2 {
		return DiskKept
	}
	return Disk(c.Random.IntN(3))
}

// BackUpDisk records the contents that DiskOld restores.
func (m *Member) BackUpDisk() { m.backup = m.disk }

// Stop ends the process in order, with the replica at witnessIndex as its witness if that answers within a tick.
func (m *Member) Stop(witnessIndex int) {
	if m.Paused = false; m.Core != nil && m.Core.ProbeWitnesses() {
		m.cluster.RunTicks(1)
	}
	if m.Core != nil {
		m.disk = MergeUpdate(m.disk, replica.Update{Stop: m.Core.MakeStopRecord(uint8(witnessIndex + 1))})
	}
	m.Core = nil
}

// Restart replaces the process.
func (m *Member) Restart(disk Disk) {
	switch disk {
	case DiskOld:
		m.disk, m.DataLost = m.backup, true
	case DiskEmpty:
		m.disk, m.DataLost = replica.Update{}, true
	}
	core, err := replica.NewCore(replica.Config{
		ID: m.id, ReplicaCount: len(m.cluster.Members), SnapshotInterval: 16,
		Random: rand.New(rand.NewPCG(m.cluster.Random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
	}, m.disk)
	m.cluster.recordError(err)
	m.Core, m.Application, m.Paused, m.failNextWrite = core, m.cluster.newApplication(), false, false
}

func (m *Member) flushCore() {
	if err := m.Core.Flush(memberHost{m.Application, m}); err != nil {
		if !errors.Is(err, errPowerLoss) {
			m.cluster.recordError(fmt.Errorf("replica %d: %w", m.id, err))
		}
		m.Core = nil
		return
	}
	status := m.Core.Status()
	if status.Phase == replica.PhaseCaughtUp {
		m.DataLost = false
	}
	if status.Leader == m.id {
		if other := m.cluster.leaders[status.Term]; other != nil && other != m.Core {
			m.cluster.recordError(fmt.Errorf("term %d has two leaders", status.Term))
		}
		m.cluster.leaders[status.Term] = m.Core
	}
}

// memberHost implements replica.Host.
type memberHost struct {
	Application
	member *Member
}

func (h memberHost) Persist(update replica.Update) error {
	if h.member.failNextWrite {
		return errPowerLoss
	}
	h.member.disk = MergeUpdate(h.member.disk, update)
	return nil
}

// EncodeSnapshot takes a random number of calls.
func (h memberHost) EncodeSnapshot() (_ []byte, err error) {
	member := h.member
	if member.encodingCore != member.Core {
		member.encodingCore = member.Core
		if member.pendingSnapshot, err = member.Application.EncodeSnapshot(); err != nil {
			return nil, err
		}
	}
	if member.cluster.Random.IntN(10) != 0 {
		return nil, replica.ErrSnapshotPending
	}
	member.encodingCore = nil
	return member.pendingSnapshot, nil
}

// MergeUpdate returns the contents of disk after update. It modifies no slice in place, so a copy of a disk is a backup.
func MergeUpdate(disk, update replica.Update) replica.Update {
	disk.Stop = update.Stop
	if update.HardState != nil {
		disk.HardState = update.HardState
	}
	if update.Snapshot != nil {
		disk.Snapshot = update.Snapshot
	}
	disk.Entries = append(slices.DeleteFunc(slices.Clone(disk.Entries), func(entry *raftpb.Entry) bool {
		compacted := update.Snapshot != nil && (!update.KeepTail || entry.GetIndex() <= update.Snapshot.GetMetadata().GetIndex())
		return compacted || len(update.Entries) > 0 && entry.GetIndex() >= update.Entries[0].GetIndex()
	}), update.Entries...)
	return disk
}

func (h memberHost) Send(envelope replica.Envelope) {
	cluster := h.member.cluster
	if cluster.Blocked[envelope.From-1][envelope.To-1] {
		return
	}
	copyCount, maxDelay := 1, 1
	if cluster.Unreliable {
		copyCount = [...]int{0, 2, 1, 1, 1, 1, 1, 1, 1, 1}[cluster.Random.IntN(10)]
		maxDelay = [...]int{60, 12, 3, 3, 3, 3}[cluster.Random.IntN(6)]
	}
	for range copyCount {
		cluster.packets = append(cluster.packets, packet{envelope, cluster.step + 1 + cluster.Random.IntN(maxDelay)})
	}
}
