package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// bootstrapPosition is the position of the snapshot that creates a cluster.
var bootstrapPosition = Position{Term: 1, Index: 1}

// Update is an atomic change to a replica's disk. The whole contents of a disk are an Update of an empty one.
type Update struct {
	HardState *raftpb.HardState // nil if unchanged
	// Snapshot, if not nil, replaces the stored snapshot and the whole log, or with KeepTail only the entries up to
	// the snapshot's index.
	Snapshot *raftpb.Snapshot
	KeepTail bool
	// Entries replace the stored entries from the index of the first one onward.
	Entries []*raftpb.Entry
	// Stop replaces the stored one, also if it is nil.
	Stop *StopRecord
}

// NewBootstrapUpdate returns the disk contents of a founding member of a group of replicaCount.
func NewBootstrapUpdate(replicaCount int) Update { return NewRestoreUpdate(replicaCount, 0, nil) }

// NewRestoreUpdate is NewBootstrapUpdate for a group that starts from snapshot. With a version above that of every earlier
// restore, its position is above all of the lost group's, so a replica that has kept such a log is sent the snapshot.
func NewRestoreUpdate(replicaCount int, version uint64, snapshot []byte) Update {
	position := Position{Term: bootstrapPosition.Term + version<<24, Index: bootstrapPosition.Index + version<<34}
	return Update{
		HardState: &raftpb.HardState{Term: new(position.Term), Commit: new(position.Index)},
		Snapshot: &raftpb.Snapshot{Data: snapshot, Metadata: &raftpb.SnapshotMetadata{
			Term: new(position.Term), Index: new(position.Index), ConfState: makeConfState(replicaCount),
		}},
	}
}

func makeConfState(replicaCount int) *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for id := range uint64(replicaCount) {
		state.Voters = append(state.Voters, id+1)
	}
	return state
}

func (u Update) applyTo(log *raft.MemoryStorage) error {
	if u.Snapshot != nil {
		if err := log.ApplySnapshot(u.Snapshot); err != nil {
			return err
		}
	}
	if u.HardState != nil {
		if err := log.SetHardState(u.HardState); err != nil {
			return err
		}
	}
	return log.Append(u.Entries)
}

// Flush performs all pending effects through host. After an error the Core must be discarded.
func (c *Core) Flush(host Host) error {
	if !c.restored {
		c.restored = true
		snapshot, _ := c.log.Snapshot() // MemoryStorage returns no error here
		if err := c.restoreSnapshot(host, snapshot); err != nil {
			return err
		}
	}
	if c.pending.HardState != nil {
		if err := host.Persist(c.pending); err != nil {
			return err
		}
		c.pending = Update{}
	}
	for c.node != nil && c.node.HasReady() {
		if err := c.handleReady(host, c.node.Ready()); err != nil {
			return err
		}
	}
	c.restarted = [MaxReplicas]bool{}
	for _, envelope := range c.outbox {
		host.Send(envelope)
	}
	c.outbox = c.outbox[:0]
	c.checkFloor()
	c.reads = slices.DeleteFunc(c.reads, func(read raft.ReadState) bool {
		if read.Index <= c.applied.Index {
			host.ConfirmRead(read.RequestCtx)
		}
		return read.Index <= c.applied.Index
	})
	return c.compactLog(host)
}

func (c *Core) handleReady(host Host, ready raft.Ready) error {
	// An established leader replicates while it writes its own disk (Raft thesis, section 10.2.1).
	sendEarly := ready.SoftState == nil && c.Status().Leading
	if sendEarly {
		c.sendMessages(host, ready.Messages)
	}
	update := Update{Entries: ready.Entries}
	if !raft.IsEmptyHardState(ready.HardState) {
		update.HardState = ready.HardState
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		update.Snapshot = ready.Snapshot
	}
	// A change of the commit index alone needs no write: the leader repeats it.
	if ready.MustSync || update.Snapshot != nil {
		if err := host.Persist(update); err != nil {
			return err
		}
	}
	if err := update.applyTo(c.log); err != nil {
		return err
	}
	if !sendEarly {
		c.sendMessages(host, ready.Messages)
	}
	if update.Snapshot != nil {
		if err := c.restoreSnapshot(host, update.Snapshot); err != nil {
			return err
		}
	}
	for _, entry := range ready.CommittedEntries {
		if len(entry.GetData()) > 0 {
			if err := host.Apply(entry.GetData()); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
		}
		c.applied = Position{entry.GetTerm(), entry.GetIndex()}
	}
	c.reads = append(c.reads, ready.ReadStates...)
	c.node.Advance(ready)
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgSnap {
			// The leader probes next, and a rejected probe repeats a snapshot that was lost.
			c.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
	return nil
}

func (c *Core) sendMessages(host Host, messages []*raftpb.Message) {
	for _, message := range messages {
		if to := message.GetTo(); to >= 1 && to <= uint64(c.config.ReplicaCount) && !c.restarted[to-1] {
			host.Send(Envelope{Header: c.makeHeader(KindRaft, uint8(to)), Message: message})
		}
	}
}

func (c *Core) restoreSnapshot(host Host, snapshot *raftpb.Snapshot) error {
	c.applied = Position{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
	c.snapshotIndex = c.applied.Index
	if err := host.RestoreSnapshot(snapshot.GetData()); err != nil {
		return fmt.Errorf("restore snapshot %d: %w", c.snapshotIndex, err)
	}
	return nil
}

// compactLog takes a snapshot when one is due. Memory retains a quarter of an interval more, for slow followers.
func (c *Core) compactLog(host Host) error {
	if c.encodingIndex == 0 && c.applied.Index >= c.snapshotIndex+c.config.SnapshotInterval {
		c.encodingIndex = c.applied.Index
	}
	index := c.encodingIndex
	if index == 0 {
		return nil
	}
	data, err := host.EncodeSnapshot()
	if errors.Is(err, ErrSnapshotPending) {
		return nil
	} else if err != nil {
		return fmt.Errorf("encode snapshot %d: %w", index, err)
	}
	c.encodingIndex = 0
	if index <= c.snapshotIndex { // the leader has sent a later one meanwhile
		return nil
	}
	snapshot, err := c.log.CreateSnapshot(index, makeConfState(c.config.ReplicaCount), data)
	if err != nil {
		return err
	}
	if err := host.Persist(Update{Snapshot: snapshot, KeepTail: true}); err != nil {
		return err
	}
	c.snapshotIndex = index
	if err := c.log.Compact(c.snapshotIndex - c.config.SnapshotInterval/4); !errors.Is(err, raft.ErrCompacted) {
		return err
	}
	return nil
}
