package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// A sweep lists the bucket. It imports what the catalog lacks, and removes what is deleted or has expired.

const (
	// maxSweepRequestCount objects are imported or removed at once.
	maxSweepRequestCount = 32
	maxQueuedStreamCount = 256
	ordersClockInterval  = time.Second
	// rebuildMarkerName exists from the start on a new disk until the end of a sweep.
	rebuildMarkerName = "rebuilding.v1"
)

// sweepProgress tells whether the catalog is known to list every object that the log has no copy of.
type sweepProgress struct {
	signal      chan struct{}
	streamQueue chan string

	mutex sync.Mutex
	// requestedCount counts the causes of doubt. sweptCount is its value at the start of the last complete sweep, and
	// sweptCountByStream at that of a later sweep of one stream.
	requestedCount, sweptCount uint64
	sweptCountByStream         map[store.StreamID]uint64
}

func (p *sweepProgress) initialize() {
	p.signal, p.streamQueue = make(chan struct{}, 1), make(chan string, maxQueuedStreamCount)
	p.requestedCount = 1 // the disk may be old
	p.sweptCountByStream = map[store.StreamID]uint64{}
}

// getRequestedCount also reports whether no whole sweep has followed the latest request.
func (p *sweepProgress) getRequestedCount() (count uint64, isPending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestedCount, p.sweptCount < p.requestedCount
}

func (p *sweepProgress) isSwept(stream store.StreamID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.sweptCount, p.sweptCountByStream[stream]) == p.requestedCount
}

// recordSweep takes "" for a sweep of all streams.
func (p *sweepProgress) recordSweep(stream string, requestedCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stream != "" {
		p.sweptCountByStream[store.HashStream(stream)] = requestedCount
	} else if p.sweptCount = requestedCount; requestedCount == p.requestedCount {
		clear(p.sweptCountByStream)
	}
}

// loadRebuildMarker creates the marker on a new disk, and sets isRebuilding.
func (a *Archive) loadRebuildMarker() error {
	if a.Log.GetLogBytes()+a.catalog.GetLogBytes() == 0 {
		if err := store.CreateMarker(a.FileSystem, rebuildMarkerName); err != nil {
			return err
		}
	}
	_, err := a.FileSystem.GetFileSize(rebuildMarkerName)
	a.isRebuilding.Store(err == nil)
	return nil
}

func (a *Archive) endRebuilding() {
	if a.isRebuilding.Swap(false) {
		_ = a.FileSystem.RemoveFile(rebuildMarkerName) // otherwise the next process waits for one sweep
	}
}

// RequestSweep states that the bucket may have records that neither the log nor the catalog has. It does not block.
func (a *Archive) RequestSweep() {
	a.progress.mutex.Lock()
	defer a.progress.mutex.Unlock()
	a.progress.requestedCount++
	alarm.Signal(a.progress.signal)
}

func (a *Archive) runSweeper(ctx context.Context) {
	if ctx.Err() == nil && a.HasNoEpochs() { // so a new cluster replays before its storage has ever answered
		a.endRebuilding()
	}
	for ctx.Err() == nil {
		err := a.sweepStream(ctx, "")
		if a.recordResult(ctx, taskSweep, err); err != nil {
			sleepContext(ctx, a.RetryInterval)
			continue
		}
		sleepContext(ctx, a.PassInterval)
		select {
		case <-ctx.Done():
		case <-a.progress.signal:
		case <-time.After(a.SweepInterval):
		}
	}
}

// runOrdersClock sets ordersTime to that of a reply of the directory which a later one has followed. By then the orders
// of the earlier reply are in force.
func (a *Archive) runOrdersClock(ctx context.Context) {
	for previous := (time.Time{}); sleepContext(ctx, ordersClockInterval); {
		if latest := a.GetAnswerTime(); latest.After(previous) && a.KnowsOrders() {
			a.ordersTime.Store(new(previous))
			previous = latest
		}
	}
}

// runStreamSweeper spares the streams that viewers ask for the wait for a whole sweep.
func (a *Archive) runStreamSweeper(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case stream := <-a.progress.streamQueue:
			if !a.progress.isSwept(store.HashStream(stream)) {
				_ = a.sweepStream(ctx, stream) // runSweeper reports the same failure
			}
		}
	}
}

// sweepStream takes "" for all streams.
func (a *Archive) sweepStream(ctx context.Context, stream string) error {
	requestedCount, isPending := a.progress.getRequestedCount()
	prefix := ""
	if stream != "" {
		prefix = stream + "/"
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxSweepRequestCount)
	var current broadcast
	var hasDamage bool
	var removalErr error // does not keep the catalog from being complete
	var removalOnce sync.Once
	err := a.listObjects(groupContext, prefix, func(o object) (err error) {
		if next := (broadcast{o.id.stream, o.id.epoch}); next != current {
			current = next
			hasDamage, err = a.hasDamagedSmallRecord(next)
		}
		isForced := hasDamage || isPending && o.id.count == 0 // the name does not say which small records it has
		group.Go(func() error {
			if !a.isObsolete(o) {
				return a.importIfNeeded(groupContext, o, isForced)
			} else if err := a.Bucket.Remove(groupContext, o.Name); err != nil {
				removalOnce.Do(func() { removalErr = err })
			}
			return nil
		})
		return errors.Join(err, a.waitForPacer(groupContext, lookupCost))
	})
	if err = cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	a.progress.recordSweep(stream, requestedCount)
	if stream == "" {
		a.endRebuilding()
	}
	return removalErr
}

// importIfNeeded does not fail for an object that is corrupt, or has been removed since it was listed.
func (a *Archive) importIfNeeded(ctx context.Context, o object, isForced bool) error {
	isNeeded, err := a.needsImport(o)
	if err == nil && (isNeeded || isForced) {
		err = a.importObject(ctx, o, false)
	}
	if errors.Is(err, errCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (a *Archive) hasDamagedSmallRecord(b broadcast) (bool, error) {
	for _, keys := range b.listSmallRanges() {
		for listed, err := range a.catalog.IterateEntries(keys) {
			if err != nil || listed.State == store.Damaged && listed.HasDigest() {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// isObsolete reports whether o is deleted, or had expired for RemovalDelay at ordersTime. One hall's decision is final
// for both, so it rests on the cluster's clock and on orders that are no older.
func (a *Archive) isObsolete(o object) bool {
	ordersTime := *a.ordersTime.Load() // before the orders are read
	if a.catalog.IsDeleted(o.id.getEpochKey()) {
		return true
	}
	keys := o.id.listKeys()
	if len(keys) == 0 { // small records are kept with any segment of their epoch
		keys = append(keys, history.NewKey(store.HashStream(o.id.stream), o.id.epoch, history.DescriptionIndex))
	}
	return !slices.ContainsFunc(keys, func(key store.Key) bool {
		return !a.hasExpired(key, o.ModifiedAt.Add(a.RemovalDelay), ordersTime)
	})
}
