package origin

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/origin/archive"
	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// ArchiveOptions turns the archive on. Options.Store.RetainFor then applies to it, and no longer to the log.
type ArchiveOptions struct {
	Settings config.Archive
	// Bucket, if set, replaces the storage that Settings names.
	Bucket archive.Bucket
	// FileSystem holds the catalog.
	FileSystem store.FileSystem
	// GetAnswerTime is agent.Session.GetAnswerTime.
	GetAnswerTime func() time.Time
}

func (o Options) getArchiveSchedule() archive.Schedule {
	return archive.NewSchedule(o.Archive.Settings.GetLocalRetention(o.Store.RetainFor), o.Store.RetainFor)
}

// getLogOptions returns the options of the log, which with an archive frees only the files up to lastArchivedFile.
func (o Options) getLogOptions(lastArchivedFile *atomic.Uint32) store.Options {
	options := o.Store
	if o.Archive != nil {
		schedule := o.getArchiveSchedule()
		options.RetainFor = schedule.LocalRetention
		options.FileTime = schedule.UploadDelay
		options.GetLastArchivedFile = lastArchivedFile.Load
	}
	return options
}

// openArchive sets o.archive, if options has one.
func (o *Origin) openArchive(options Options, lastArchivedFile *atomic.Uint32) (err error) {
	if options.Archive == nil {
		return nil
	}
	if err := store.SetRollbackGuard(options.FileSystem, true); err != nil {
		return err
	}
	bucket := options.Archive.Bucket
	if bucket == nil {
		bucket, err = archive.NewBucket(options.Archive.Settings, archive.Link{
			Egress: o.egress, GetSpareIngress: func() float64 { return o.budget.GetSpareRate(time.Now()) },
		})
	}
	if err != nil {
		return fmt.Errorf("origin.archive: %w", err)
	}
	o.archive, err = archive.Open(archive.Options{
		Bucket: bucket, Prefix: archive.FormatPrefix(o.keys.ClusterID, o.node.Shard), Hall: o.node.Hall,
		Schedule: options.getArchiveSchedule(), Log: o.store, LastArchivedFile: lastArchivedFile,
		FileSystem: options.Archive.FileSystem, Pacer: o.pacer, ReadRate: o.node.EgressRate, Logger: o.logger,
		KnowsOrders: options.Store.KnowsOrders, GetClockLead: options.Store.GetClockLead,
		GetAnswerTime: options.Archive.GetAnswerTime,
		HasNoEpochs:   func() bool { return o.checkpoints.Get() != nil && o.checkpoints.Get().EpochBound == 0 },
	})
	return err
}

// getArchiveLister returns ingest.Options.ListWithArchived.
func (o *Origin) getArchiveLister() func(store.Range, int) ([]store.Entry, error) {
	if o.archive == nil {
		return nil
	}
	return o.archive.GetView().ListStored
}

func (o *Origin) requestArchiveSweep() {
	if o.archive != nil {
		o.archive.RequestSweep()
	}
}

// runArchive returns, and closes the archive, when ctx ends or its catalog fails.
func (o *Origin) runArchive(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		o.runTask(ctx, o.checkpoints.archiveSignal, "erase deleted recordings in the archive", func() error {
			return o.archive.Erase(ctx, o.checkpoints.Get())
		})
	})
	tasks.Go(func() {
		repair.RunScrubber(ctx, o.archive.GetCatalog(), o.pacer, scrubShare*o.node.IngressRate, o.logger)
	})
	o.archive.Run(ctx)
	cancel()
	tasks.Wait()
	return o.archive.Close()
}
