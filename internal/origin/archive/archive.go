// Package archive moves a hall's recordings to S3-compatible storage, and reads them back. See docs/guides/archive.md.
//
// The bucket, which both halls of a shard share, is the source of truth. Each hall keeps a catalog of it: a second
// store.Store with a stub for each archived segment and a copy of each small record. Only importObject writes the
// catalog, and only for an object whose checksum the storage has confirmed. A log file may be freed once the catalog
// has all of its records. Nothing here is on the path of an acknowledgement.
package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// Options configures an Archive.
type Options struct {
	Bucket Bucket
	Prefix string // from FormatPrefix
	Hall   string
	Schedule
	Log *store.Store
	// LastArchivedFile is raised for the store.Options.GetLastArchivedFile of Log.
	LastArchivedFile *atomic.Uint32
	// FileSystem holds the catalog.
	FileSystem store.FileSystem
	Pacer      *history.Pacer
	// ReadRate, in bytes per second, bounds the reads of the log, so that no object is read in one burst.
	ReadRate float64
	// KnowsOrders and GetClockLead, which may be nil, are those of store.Options.
	KnowsOrders  func() bool
	GetClockLead func(now time.Time) (lead time.Duration, isKnown bool)
	// HasNoEpochs reports, once KnowsOrders does, that the cluster has yet to grant its first broadcast.
	HasNoEpochs func() bool
	// GetAnswerTime returns the cluster's time at the directory's latest reply, or the zero time.
	GetAnswerTime func() time.Time
	Logger        *slog.Logger
}

// Archive is one hall's access to the bucket. It is safe for concurrent use.
type Archive struct {
	Options
	catalog  *store.Store
	health   health
	progress sweepProgress
	// isRebuilding: not even the two halls together may list every archived record.
	isRebuilding atomic.Bool
	// ordersTime is the cluster's time up to which this hall has every order, or the zero time.
	ordersTime atomic.Pointer[time.Time]

	// uploadLock is held for reading during each upload, so that an erasure can wait for those that precede it.
	uploadLock    sync.RWMutex
	buffers       sync.Pool // of *[]byte, for objects
	logReads      *budget.Limiter
	uploadedBytes atomic.Uint64
	reads         readGate

	erasedVersions map[string]uint64 // topology.Deletion.Version by stream; owned by Erase
	erasedVersion  atomic.Uint64
}

// Open recovers the catalog. It does not contact the storage. The caller must call Close.
func Open(options Options) (*Archive, error) {
	a := &Archive{Options: options, erasedVersions: map[string]uint64{}}
	a.logReads = budget.NewLimiter(options.ReadRate)
	a.progress.initialize()
	a.ordersTime.Store(new(time.Time))
	var err error
	a.catalog, err = store.Open(options.FileSystem, store.Options{
		RetainFor: options.Retention, FileTime: options.CatalogFileTime, ReplacesRecords: true,
		ReserveBytes: 1, // the log's reserve, since no log file is freed before the catalog has been written
		KnowsOrders:  options.KnowsOrders, GetClockLead: options.GetClockLead,
		OnDamage: func(store.Key) { a.RequestSweep() }, OnFileLoss: a.RequestSweep,
	}, options.Logger.With("store", "catalog"))
	if err != nil {
		return nil, fmt.Errorf("catalog of the archive: %w", err)
	}
	// No peer's copy replaces a record of the catalog.
	if err := errors.Join(a.catalog.MarkVerified(), a.loadRebuildMarker()); err != nil {
		return nil, errors.Join(fmt.Errorf("catalog of the archive: %w", err), a.catalog.Close())
	}
	return a, nil
}

// Close follows the end of Run and of Erase. It returns the catalog's failure, if any.
func (a *Archive) Close() error { return a.catalog.Close() }

// GetCatalog returns the store of the catalog, for a scrubber.
func (a *Archive) GetCatalog() *store.Store { return a.catalog }

// GetHighestEpoch returns the highest epoch of any record that the catalog has had.
func (a *Archive) GetHighestEpoch() uint32 { return a.catalog.GetHighestEpoch() }

// GetUploadedBytes returns the size of the objects that this process has uploaded.
func (a *Archive) GetUploadedBytes() uint64 { return a.uploadedBytes.Load() }

// SetOrders puts the arguments of store.Store.SetDeletions and store.Store.SetOrders in force.
func (a *Archive) SetOrders(deletions store.Deletions, orders store.Orders) {
	a.catalog.SetDeletions(deletions)
	a.catalog.SetOrders(orders)
}

// Run uploads, imports and expires until ctx ends or the catalog fails.
func (a *Archive) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	for _, run := range []func(context.Context){a.runUploader, a.runSweeper, a.runStreamSweeper, a.runOrdersClock} {
		tasks.Go(func() {
			// A disk that may be old could upload or import a recording that has been deleted.
			for !a.KnowsOrders() && sleepContext(ctx, ordersPollInterval) {
			}
			run(ctx)
		})
	}
	select {
	case <-ctx.Done():
	case <-a.catalog.Failed():
	}
}

// getClusterTime returns the wall clock less its lead, or the zero time while that is unknown.
func (a *Archive) getClusterTime() time.Time {
	now := time.Now()
	if a.GetClockLead == nil {
		return now
	} else if lead, isKnown := a.GetClockLead(now); isKnown {
		return now.Add(-lead)
	}
	return time.Time{}
}

func (a *Archive) waitForPacer(ctx context.Context, size int) error {
	return a.Pacer.Wait(ctx, history.ClassArchive, size)
}

// sleepContext reports whether ctx has outlasted duration.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
