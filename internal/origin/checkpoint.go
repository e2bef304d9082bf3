package origin

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// confirmationTimeout is how long a read waits, after a start, until the origin knows every deletion.
	confirmationTimeout     = 2 * time.Second
	checkpointRetryInterval = 5 * time.Second
	// misplacementSampleCount broadcasts of a disk without a checkpoint are compared with the shard table.
	misplacementSampleCount = 256
)

var errUnconfirmed = errors.New("the origin has had no checkpoint from the directory or its peer since it started, so it may not know every deletion")

// CheckpointSource is the part of agent.Agent that supplies checkpoints.
type CheckpointSource interface {
	// GetCheckpoint returns the latest that the directory has sent. Once IsActivated, nil means that the origin's own is current.
	GetCheckpoint() *topology.Checkpoint
	IsActivated() bool
	ReportNow()
}

// checkpointKeeper holds the latest checkpoint from the disk, the directory or the peer hall, and applies its deletions.
type checkpointKeeper struct {
	source CheckpointSource // may be nil
	shard  int
	disk   store.FileSystem
	store  *store.Store
	logger *slog.Logger

	mutex                   sync.Mutex // orders writers of current
	current                 atomic.Pointer[topology.Checkpoint]
	saved                   *topology.Checkpoint // owned by saveCheckpoint
	erasedVersion           atomic.Uint64
	saveSignal, eraseSignal chan struct{}
	// confirmed is closed once the directory, or a peer hall that is confirmed, has shown that current is not from an old disk.
	confirmed chan struct{}
	confirm   func()
}

func newCheckpointKeeper(options Options, opened *store.Store, loaded *topology.Checkpoint) *checkpointKeeper {
	k := &checkpointKeeper{
		source: options.Checkpoints, shard: options.Node.Shard, disk: options.FileSystem, store: opened, logger: options.Logger, saved: loaded,
		saveSignal: make(chan struct{}, 1), eraseSignal: make(chan struct{}, 1), confirmed: make(chan struct{}),
	}
	k.confirm = sync.OnceFunc(func() { close(k.confirmed) })
	if k.source == nil {
		k.confirm()
	}
	k.adopt(loaded)
	return k
}

// adopt puts next in force if it includes the current checkpoint and differs from it.
func (k *checkpointKeeper) adopt(next *topology.Checkpoint) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if id := k.current.Load().GetID(); next == nil || next.GetID() == id || !next.Includes(id) {
		return
	}
	deletions := make(store.Deletions, len(next.Deletions))
	for name, deletion := range next.Deletions {
		deletions[store.HashStream(name)] = deletion.Epoch
	}
	k.store.SetDeletions(deletions)
	k.current.Store(next)
	alarm.Signal(k.saveSignal)
	alarm.Signal(k.eraseSignal)
	if k.source != nil {
		k.source.ReportNow()
	}
}

func (k *checkpointKeeper) followDirectory() {
	if k.source != nil && k.source.IsActivated() {
		k.adopt(k.source.GetCheckpoint())
		k.confirm()
	}
}

// followPeer copies a later checkpoint from the other hall, so that a deletion also reaches an origin that the directory does not.
func (k *checkpointKeeper) followPeer(ctx context.Context, peer *history.Client) error {
	status, err := peer.GetStatus(ctx)
	if err == nil && status.CheckpointVersion > k.current.Load().GetID().Version {
		var next *topology.Checkpoint
		if next, err = peer.GetCheckpoint(ctx); err == nil {
			k.adopt(next)
		}
	}
	if err == nil && status.IsCheckpointConfirmed {
		k.confirm()
	}
	return err
}

func (k *checkpointKeeper) isConfirmed() bool {
	select {
	case <-k.confirmed:
		return true
	default:
		return false
	}
}

// waitForDeletions refuses a relay while the disk may be old. An operator, who may be salvaging a lone disk, only waits.
func (k *checkpointKeeper) waitForDeletions(role topology.Role) error {
	select {
	case <-k.confirmed:
	case <-time.After(confirmationTimeout):
		if role == topology.RoleRelay {
			return errUnconfirmed
		}
	}
	return nil
}

func (k *checkpointKeeper) getReport() *topology.CheckpointReport {
	return &topology.CheckpointReport{CheckpointID: k.current.Load().GetID(), ErasedVersion: k.erasedVersion.Load()}
}

// runTask calls task with the current checkpoint after each signal, and again after a failure, until ctx ends.
// It calls it once more if a signal is pending then.
func (k *checkpointKeeper) runTask(ctx context.Context, signal chan struct{}, description string, task func(*topology.Checkpoint) error) {
	var retry <-chan time.Time
	for {
		select {
		case <-signal:
		case <-retry:
		case <-ctx.Done():
			if len(signal) == 0 {
				return
			}
			<-signal
		}
		if err := task(k.current.Load()); err != nil && ctx.Err() == nil {
			k.logger.Error("cannot "+description, "error", err)
			retry = time.After(checkpointRetryInterval)
		}
	}
}

// run saves and erases in separate goroutines, so that a long erasure delays no checkpoint.
func (k *checkpointKeeper) run(ctx context.Context, pacer *history.Pacer) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { k.runTask(ctx, k.saveSignal, "save the directory's checkpoint", k.saveCheckpoint) })
	k.runTask(ctx, k.eraseSignal, "erase deleted recordings", func(checkpoint *topology.Checkpoint) error {
		err := k.store.Erase(ctx, func() error { return pacer.Wait(ctx, history.ClassReplay, store.BlockSize) })
		if err == nil {
			k.erasedVersion.Store(checkpoint.Version)
		}
		return err
	})
}

func (k *checkpointKeeper) saveCheckpoint(checkpoint *topology.Checkpoint) error {
	if checkpoint == k.saved {
		return nil
	}
	if err := (checkpointFile{k.shard, checkpoint}).save(k.disk); err != nil {
		return err
	}
	if k.saved == nil {
		k.reportMisplacedRecordings(checkpoint.Shards)
	}
	k.saved = checkpoint
	return nil
}

// reportMisplacedRecordings covers a disk of the first release, which does not say what shard table it was written under.
func (k *checkpointKeeper) reportMisplacedRecordings(table topology.ShardTable) {
	count := 0
	for keys, err := range k.store.IterateInventory() {
		if count++; err != nil || count > misplacementSampleCount {
			return
		}
		entries, _ := k.store.List(keys, 1) // an error fails the store
		for _, listed := range entries {
			record, _, err := k.store.ReadHeader(listed)
			if epoch := uint32(listed.Key.Sequence >> 32); err == nil && uint32(listed.Key.Sequence) <= history.MaxSegmentIndex &&
				table.ListAssignments(record.Stream).FindShard(epoch) != k.shard {
				k.logger.Error("this disk has recordings that replay looks for on another shard: directory.shard_count or origin.shard has changed",
					"example", record.Stream, "epoch", epoch, "shard_count", table.Count)
				return
			}
		}
	}
}
