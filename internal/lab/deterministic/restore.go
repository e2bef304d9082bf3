package deterministic

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// mistakeDuration is how long an operator takes to notice that a restore was outdated.
	mistakeDuration = 16 * time.Second
	// The most watched seller reconnects takeoverDelay after each restore, and so asks for an epoch.
	takeoverDelay = 10 * time.Second
)

// Restore is the loss of every replica's disk, and the procedure of docs/guides/recovery.md.
type Restore struct {
	At time.Duration
	// BackupAt, unless 0, is when the operator has saved a checkpoint. They restore that first, and then the latest.
	BackupAt time.Duration
	// LostHall, unless "", is the hall of the first shard that loses its disk too.
	LostHall string
}

func (sim *simulation) scheduleRestore(restore Restore) {
	var backup *topology.Checkpoint
	if restore.BackupAt != 0 {
		sim.Schedule(restore.BackupAt, func() { backup, _ = sim.fetchCheckpoint() })
	}
	sim.Schedule(restore.At, func() {
		sim.eraseDirectory()
		if index := slices.Index(topology.Halls[:], restore.LostHall); index >= 0 {
			sim.getHalls(0)[index].restartAfter(func(n *node) { n.disk = disk{} })
		}
		if backup == nil {
			sim.restoreLatest()
			return
		}
		sim.mistakeEndsAt = sim.Now() + mistakeDuration
		sim.restoreDirectory(backup)
		sim.Schedule(sim.mistakeEndsAt, func() {
			for _, n := range sim.replicas {
				sim.mistakenDirectoryID = cmp.Or(n.replica.state.Lineage.DirectoryID, sim.mistakenDirectoryID)
			}
			sim.eraseDirectory()
			sim.restoreLatest()
		})
	})
}

// mayRefuseOrigin reports whether a restore explains that the directory refuses n. It may have lost n's shard.
func (sim *simulation) mayRefuseOrigin(n *node) bool {
	isMistaken := sim.mistakeEndsAt != 0 && sim.Now() < sim.mistakeEndsAt+mistakeDuration/2 // a refusal may be late
	return isMistaken || n.description.Shard >= sim.getShardTable().Count
}

// restartAfter stops n, passes it to modify, and starts it a moment later.
func (n *node) restartAfter(modify func(*node)) {
	n.kill(false)
	modify(n)
	n.sim.Schedule(n.sim.Now()+operatorRetryInterval, n.start)
}

func (sim *simulation) eraseDirectory() {
	sim.trace("operator", "directory erased")
	sim.getShardTable()
	for _, n := range sim.replicas {
		n.kill(false)
		n.stopCount++
	}
}

// fetchCheckpoint does what `vokalo checkpoint` does. It returns nil while an origin does not answer.
func (sim *simulation) fetchCheckpoint() (latest *topology.Checkpoint, isRelated bool) {
	var checkpoints []*topology.Checkpoint
	for _, n := range sim.nodes {
		if n.tier != scenario.TierOrigin || n.isRemoved {
			continue
		} else if !n.isUp() || n.process.IsPaused() {
			return nil, true
		}
		checkpoints = append(checkpoints, n.origin.checkpoints.Get())
	}
	latest, unrelatedIndex := topology.MergeCheckpoints(checkpoints)
	if unrelatedIndex >= 0 {
		return nil, false
	}
	return latest, true
}

func (sim *simulation) restoreLatest() {
	latest, isRelated := sim.fetchCheckpoint()
	if latest != nil {
		sim.restoreDirectory(latest)
		return
	}
	for _, n := range sim.nodes {
		if !isRelated && n.origin != nil && n.origin.checkpoints.Get().GetID().DirectoryID == sim.mistakenDirectoryID {
			sim.trace(n.getName(), "checkpoint deleted")
			n.restartAfter(func(n *node) { n.disk.segments.RemoveFile(checkpoint.FileName) })
		}
	}
	sim.Schedule(sim.Now()+2*operatorRetryInterval, sim.restoreLatest)
}

func (sim *simulation) restoreDirectory(file *topology.Checkpoint) {
	sim.trace("operator", "directory restored version=%d", file.Version)
	var snapshot []byte
	restored, err := state.Restore(file)
	if err == nil {
		snapshot, err = restored.EncodeSnapshot()
	}
	if err != nil {
		sim.addError("operator", err)
		return
	}
	for _, n := range sim.replicas {
		n.disk.raft = replica.NewRestoreUpdate(len(sim.replicas), file.Version, snapshot)
		n.stopCount--
		n.start()
	}
	sim.scheduleBroadcast(&sim.demand.Broadcasters[0], sim.Now()+takeoverDelay)
	sim.Schedule(sim.Now()+takeoverDelay, sim.requestUnusedGrant)
}

// requestUnusedGrant stands for a seller that is queued, so that no origin learns of its epoch.
func (sim *simulation) requestUnusedGrant() {
	const stream = "queued-seller"
	t := sim.findTerm()
	if t == nil || t.tracker.CheckAuthority(t.state) != nil {
		return
	}
	t.process.After(0, func() {
		t.commit(state.Command{Open: &state.Open{Stream: stream}}, func(result state.Result) {
			if result.Err == nil {
				sim.checkGrant(stream, result.Epoch)
			}
		})
	})
}

// grantKey names one epoch.
type grantKey struct {
	stream string
	epoch  uint32
}

func (sim *simulation) checkGrant(stream string, epoch uint32) {
	c, key := &sim.invariants, grantKey{stream, epoch}
	if c.isGranted[key] {
		sim.addBreach(invariantEpoch, "epoch %d of stream %q is granted a second time", epoch, stream)
	}
	if c.isGranted == nil {
		c.isGranted = map[grantKey]bool{}
	}
	c.isGranted[key] = true
}
