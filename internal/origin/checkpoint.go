package origin

import (
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/archive"
	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// confirmationTimeout is how long a read waits, after a start, until the origin knows every deletion.
	confirmationTimeout      = 2 * time.Second
	confirmationPollInterval = 20 * time.Millisecond
	checkpointRetryInterval  = 5 * time.Second
)

// CheckpointSource is the part of agent.Agent that supplies checkpoints.
type CheckpointSource interface {
	// GetCheckpoint returns the latest that the directory has sent. Once IsActivated, nil means that the origin's own
	// is current.
	GetCheckpoint() *topology.Checkpoint
	IsActivated() bool
	ReportNow()
}

// checkpointDriver connects a checkpoint.Keeper to the directory and to goroutines.
type checkpointDriver struct {
	*checkpoint.Keeper
	source                  CheckpointSource // may be nil
	saveSignal, eraseSignal chan struct{}
	archiveSignal           chan struct{} // asks for an erasure in the archive
}

// newCheckpointDriver accepts a nil openedArchive.
func newCheckpointDriver(
	options Options, opened *store.Store, openedArchive *archive.Archive, loaded *topology.Checkpoint,
) *checkpointDriver {
	d := &checkpointDriver{
		source: options.Checkpoints, saveSignal: make(chan struct{}, 1), eraseSignal: make(chan struct{}, 1),
		archiveSignal: make(chan struct{}, 1),
	}
	keeperOptions := checkpoint.Options{
		Shard: options.Node.Shard, Disk: options.FileSystem, Store: opened, Loaded: loaded,
		OnChange: d.handleChange, Logger: options.Logger,
	}
	if openedArchive != nil {
		keeperOptions.Archive = openedArchive
	}
	d.Keeper = checkpoint.NewKeeper(keeperOptions)
	d.pollSource()
	return d
}

func (d *checkpointDriver) handleChange() {
	alarm.Signal(d.saveSignal)
	alarm.Signal(d.eraseSignal)
	alarm.Signal(d.archiveSignal)
	if d.source != nil {
		d.source.ReportNow()
	}
}

// saveAndReport asks for a heartbeat after the save, for which the admin API waits.
func (d *checkpointDriver) saveAndReport() error {
	err := d.Save()
	if err == nil && d.source != nil {
		d.source.ReportNow()
	}
	return err
}

func (d *checkpointDriver) pollSource() {
	if d.source == nil {
		d.FollowDirectory(nil)
	} else if d.source.IsActivated() {
		d.FollowDirectory(d.source.GetCheckpoint())
	}
}

// waitForDeletions refuses a relay while the disk may be old. An operator, who may be salvaging a lone disk, only waits.
func (d *checkpointDriver) waitForDeletions(role topology.Role) error {
	for deadline := time.Now().Add(confirmationTimeout); d.CheckDeletions() != nil && time.Now().Before(deadline); {
		time.Sleep(confirmationPollInterval)
	}
	if role == topology.RoleRelay {
		return d.CheckDeletions()
	}
	return nil
}

// runCheckpointTasks saves and erases in separate goroutines, so that a long erasure delays no checkpoint.
func (o *Origin) runCheckpointTasks(ctx context.Context) {
	d := o.checkpoints
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { o.runTask(ctx, d.saveSignal, "save the directory's checkpoint", d.saveAndReport) })
	o.runTask(ctx, d.eraseSignal, "erase deleted recordings", func() error {
		return d.Erase(ctx, func() error { return o.pacer.Wait(ctx, history.ClassReplay, store.BlockSize) })
	})
}

// runTask calls task after each signal, and again after a failure, until ctx ends. It calls it once more if a signal
// is pending then.
func (o *Origin) runTask(ctx context.Context, signal chan struct{}, description string, task func() error) {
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
		if err := task(); err != nil && ctx.Err() == nil {
			o.logger.Error("cannot "+description, "error", err)
			retry = time.After(checkpointRetryInterval)
		}
	}
}
