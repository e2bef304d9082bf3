package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// maxUploadCount objects are built and uploaded at once.
	maxUploadCount = 8
	// maxPassFileCount log files are archived together.
	maxPassFileCount = 64
	// lookupCost is what the pacer is charged for the lookups of one range in the log and the catalog.
	lookupCost = 16 << 10
)

// broadcast names one epoch of a stream, with its timeline and outlines.
type broadcast struct {
	stream string
	epoch  uint32
}

// getUploadingHall returns the hall that archives b unless it fails to.
func (b broadcast) getUploadingHall() string {
	return topology.Halls[topology.MixHash(topology.HashString(b.stream)+uint64(b.epoch))%uint64(len(topology.Halls))]
}

// runUploader follows the log with two cursors: one for this hall's epochs, and a later one for all.
func (a *Archive) runUploader(ctx context.Context) {
	var lastOwnFile uint32
	for ctx.Err() == nil {
		ownFile, ownErr := a.runPass(ctx, lastOwnFile, true)
		archivedFile, err := a.LastArchivedFile.Load(), ownErr
		if err == nil {
			archivedFile, err = a.runPass(ctx, archivedFile, false)
		}
		hasAdvanced := ownFile > lastOwnFile || archivedFile > a.LastArchivedFile.Load()
		lastOwnFile = ownFile
		a.LastArchivedFile.Store(archivedFile)
		a.Log.RequestRetention()
		if a.recordResult(ctx, taskUpload, err); err != nil {
			sleepContext(ctx, a.RetryInterval)
		} else if !hasAdvanced {
			sleepContext(ctx, a.PassInterval)
		}
	}
}

// runPass archives the log files after cursor that are due, and returns the new cursor.
func (a *Archive) runPass(ctx context.Context, cursor uint32, isOwnOnly bool) (uint32, error) {
	delay := a.TakeoverDelay
	if isOwnOnly {
		delay = a.UploadDelay
	}
	files, err := a.Log.ListSealedFiles(cursor)
	lastFile := cursor
	for _, file := range files[:min(len(files), maxPassFileCount)] {
		// A file from the future was written before the clock was set back.
		if age := time.Since(file.ModifiedAt); file.IsUnverified || age.Abs() < delay {
			break
		}
		lastFile = file.Number
	}
	if lastFile == cursor {
		return cursor, err
	}
	pace := func() error { return a.waitForPacer(ctx, store.BlockSize) }
	ranges, err := a.Log.ListFileRanges(cursor+1, lastFile, pace)
	if err == nil {
		ranges, err = a.archiveRanges(ctx, ranges, lastFile, isOwnOnly)
	}
	for index := 0; err == nil && !isOwnOnly && index < len(ranges); index++ {
		err = a.confirmRange(ranges[index], lastFile)
	}
	if err != nil {
		return cursor, err
	}
	return lastFile, nil
}

// listUnarchived returns the entries of keys, which are of one epoch, that are in the log files up to lastFile and that
// the catalog needs.
func (a *Archive) listUnarchived(keys store.Range, lastFile uint32) (entries []store.Entry, err error) {
	for listed, err := range a.Log.IterateEntries(keys) {
		if err != nil {
			return nil, err
		} else if listed.State != store.Expired && listed.GetFile() <= lastFile {
			entries = append(entries, listed)
		}
	}
	if len(entries) == 0 {
		return nil, nil
	}
	keys.First = entries[0].Key.Sequence
	covered, err := a.readCoverage(keys)
	return slices.DeleteFunc(entries, func(listed store.Entry) bool {
		if listed.State == store.Damaged {
			return !covered.needsRecord(listed.Key)
		}
		return covered.hasCopy(listed)
	}), err
}

// archiveRanges archives the present records of ranges in the log files up to lastFile. It returns those of ranges in
// which the catalog had lacked a record.
func (a *Archive) archiveRanges(
	ctx context.Context, ranges []store.Range, lastFile uint32, isOwnOnly bool,
) (incomplete []store.Range, err error) {
	rangesByBroadcast := map[broadcast][]store.Range{}
	for _, keys := range ranges {
		if err := a.waitForPacer(ctx, lookupCost); err != nil {
			return nil, err
		}
		entries, err := a.listUnarchived(keys, lastFile)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 {
			continue
		}
		incomplete = append(incomplete, keys)
		b := broadcast{a.readStreamName(entries), segment.Sequence(keys.First).Epoch()}
		if b.stream != "" && (!isOwnOnly || b.getUploadingHall() == a.Hall) {
			rangesByBroadcast[b] = append(rangesByBroadcast[b], keys)
		}
	}
	broadcasts := slices.SortedFunc(maps.Keys(rangesByBroadcast), func(a, b broadcast) int {
		return strings.Compare(a.stream, b.stream)
	})
	if !isOwnOnly { // a peer that is only late works from the other end, so few objects are uploaded twice
		slices.Reverse(broadcasts)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxUploadCount)
	for _, b := range broadcasts {
		group.Go(func() error { return a.archiveBroadcast(ctx, b, rangesByBroadcast[b], lastFile) })
	}
	return incomplete, group.Wait()
}

// readStreamName returns the stream of entries without a suffix, or "" if none of them is readable.
func (a *Archive) readStreamName(entries []store.Entry) string {
	for _, listed := range entries {
		record, _, err := a.Log.ReadHeader(listed)
		if err != nil {
			record, err = a.Log.Read(listed)
		}
		if err == nil {
			stream, _, _ := strings.Cut(record.Stream, "/")
			return stream
		}
	}
	return ""
}

// confirmRange returns nil if the log files up to lastFile may be freed as far as keys is concerned. A damaged record
// must first be repaired, unless neither hall has it.
func (a *Archive) confirmRange(keys store.Range, lastFile uint32) error {
	entries, err := a.listUnarchived(keys, lastFile)
	var lostKeys []store.Key
	for _, listed := range entries {
		if listed.IsLost {
			lostKeys = append(lostKeys, listed.Key)
			continue
		}
		_, readErr := a.Log.Read(listed) // which requests the repair
		// The peer cannot send metadata that it has freed, and every object has that of its epoch.
		if !isMetadata(listed.Key.Sequence) || !errors.Is(readErr, store.ErrDamaged) {
			const format = "record %v in log file %d is not archived: %w"
			cause := cmp.Or(readErr, errUnlisted)
			err = fmt.Errorf(format, segment.Sequence(listed.Key.Sequence), listed.GetFile(), cause)
		}
	}
	return errors.Join(err, a.markLost(lostKeys))
}
