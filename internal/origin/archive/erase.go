package archive

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxErasedStreamCount streams are listed at once.
const maxErasedStreamCount = 8

// GetErasedVersion returns the latest checkpoint whose deletions Erase has removed. It is 0 in a new process.
func (a *Archive) GetErasedVersion() uint64 { return a.erasedVersion.Load() }

// Erase removes the deleted recordings from the catalog and the bucket. SetOrders must have had the deletions of
// checkpoint, which may be nil. Calls must not overlap.
func (a *Archive) Erase(ctx context.Context, checkpoint *topology.Checkpoint) (err error) {
	if checkpoint == nil {
		return nil
	}
	defer func() { a.recordResult(ctx, taskErase, err) }()
	var streams []string
	for stream, deletion := range checkpoint.Deletions {
		hasDeletion := deletion.Epoch > 0 || len(deletion.GetOrders().DeletedShows) > 0
		if version, isErased := a.erasedVersions[stream]; hasDeletion && (!isErased || version != deletion.Version) {
			streams = append(streams, stream)
		}
	}
	catalogErr := a.catalog.Erase(ctx, func() error { return a.waitForPacer(ctx, store.BlockSize) })
	if err := errors.Join(catalogErr, a.removeDeletedObjects(ctx, streams)); err != nil {
		return err
	}
	for _, stream := range streams {
		a.erasedVersions[stream] = checkpoint.Deletions[stream].Version
	}
	if checkpoint.OmittedDeletions.IsEmpty() {
		a.erasedVersion.Store(checkpoint.Version)
	}
	return nil
}

func (a *Archive) removeDeletedObjects(ctx context.Context, streams []string) error {
	if len(streams) == 0 {
		return nil
	}
	a.awaitUploads()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxErasedStreamCount)
	for _, stream := range streams {
		group.Go(func() error { return a.removeStreamObjects(ctx, stream) })
	}
	return group.Wait()
}

// awaitUploads returns once the uploads that began before a deletion have ended.
func (a *Archive) awaitUploads() {
	a.uploadLock.Lock()
	defer a.uploadLock.Unlock()
}

func (a *Archive) removeStreamObjects(ctx context.Context, stream string) error {
	removals, ctx := errgroup.WithContext(ctx)
	removals.SetLimit(maxSweepRequestCount / maxErasedStreamCount)
	err := a.listObjects(ctx, stream+"/", func(o object) error {
		if a.catalog.IsDeleted(o.id.getEpochKey()) {
			removals.Go(func() error { return a.Bucket.Remove(ctx, o.Name) })
		}
		return nil
	})
	return errors.Join(removals.Wait(), err)
}
