package archive

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// anyFile, as the last log file, selects the records of all.
const anyFile = math.MaxUint32

var errUnlisted = errors.New("the storage does not list its object")

func (b broadcast) newRange(id store.StreamID, first, last uint32) store.Range {
	start := history.NewKey(id, b.epoch, 0).Sequence
	return store.Range{Stream: id, First: start + uint64(first), Last: start + uint64(last)}
}

func (b broadcast) getMetadataRange() store.Range {
	return b.newRange(store.HashStream(b.stream), store.FirstMetadataIndex, math.MaxUint32)
}

// listSmallRanges returns the keys of the records of b that are not segments.
func (b broadcast) listSmallRanges() []store.Range {
	return []store.Range{
		b.getMetadataRange(),
		b.newRange(history.HashTimeline(b.stream), 0, history.MaxSegmentIndex),
		b.newRange(history.HashOutline(b.stream), 0, history.MaxSegmentIndex),
	}
}

// listUploadable returns the results of listUnarchived for ranges that are present and final.
func (a *Archive) listUploadable(ranges []store.Range, lastFile uint32) (uploadable []store.Entry, err error) {
	for _, keys := range ranges {
		entries, err := a.listUnarchived(keys, lastFile)
		if err != nil {
			return nil, err
		}
		uploadable = append(uploadable, slices.DeleteFunc(entries, func(listed store.Entry) bool {
			return listed.State != store.Present || a.Log.IsUnverified(listed)
		})...)
	}
	return uploadable, nil
}

// archiveBroadcast archives the records of ranges that are due, which are those in the log files up to lastFile.
// Younger records of the same blocks share their objects.
func (a *Archive) archiveBroadcast(ctx context.Context, b broadcast, ranges []store.Range, lastFile uint32) error {
	due, err := a.listUploadable(ranges, lastFile)
	if err != nil {
		return err
	}
	rangesByBlock := map[uint32][]store.Range{}
	for _, listed := range due {
		block := uint32(listed.Key.Sequence) / blockSegmentCount
		if uint32(listed.Key.Sequence) == history.DescriptionIndex {
			block = 0
		} else if isMetadata(listed.Key.Sequence) {
			continue
		}
		rangesByBlock[block] = store.AppendToRanges(rangesByBlock[block], listed.Key)
	}
	for _, block := range slices.Sorted(maps.Keys(rangesByBlock)) {
		if err := a.archiveBlock(ctx, b, block, rangesByBlock[block]); err != nil {
			return err
		}
	}
	for previousCount := math.MaxInt; ; previousCount = len(due) {
		due, err = a.listUploadable(b.listSmallRanges(), lastFile)
		if err != nil || len(due) == 0 || len(due) >= previousCount {
			return err
		} else if err := a.uploadObject(ctx, b, nil); err != nil {
			return err
		}
	}
}

// archiveBlock imports what the peer hall or an earlier process has uploaded of a block. If one of due is still
// missing then, it uploads the block's other segments.
func (a *Archive) archiveBlock(ctx context.Context, b broadcast, block uint32, due []store.Range) error {
	err := a.listObjects(ctx, formatBlockPrefix(b.stream, b.epoch, block), func(o object) error {
		return a.importIfNeeded(ctx, o, false)
	})
	if err != nil {
		return err
	}
	if missing, err := a.listUploadable(due, anyFile); err != nil || len(missing) == 0 {
		return err
	}
	first := block * blockSegmentCount
	keys := b.newRange(store.HashStream(b.stream), first, min(first+blockSegmentCount-1, history.MaxSegmentIndex))
	segments, err := a.listUploadable([]store.Range{keys}, anyFile)
	for len(segments) > 0 && err == nil {
		count := countObjectSegments(segments)
		err, segments = a.uploadObject(ctx, b, segments[:count]), segments[count:]
	}
	return err
}

// countObjectSegments returns how many of the leading segments are consecutive and fit one object.
func countObjectSegments(segments []store.Entry) int {
	size := 0
	for index, listed := range segments {
		size += listed.Size
		if size > maxPayloadSize || listed.Key.Sequence != segments[0].Key.Sequence+uint64(index) {
			return index
		}
	}
	return len(segments)
}

// uploadObject uploads and imports segments, which may be none, with the small records that the catalog lacks.
func (a *Archive) uploadObject(ctx context.Context, b broadcast, segments []store.Entry) error {
	id := objectID{stream: b.stream, epoch: b.epoch, block: noBlock, count: uint32(len(segments))}
	if len(segments) > 0 {
		index := uint32(segments[0].Key.Sequence)
		id.block, id.offset = index/blockSegmentCount, index%blockSegmentCount
	}
	buffer, _ := a.buffers.Get().(*[]byte)
	if buffer == nil {
		buffer = new([]byte)
	}
	table, err := a.readSmallRecords(b, segments)
	if err != nil {
		return err
	}
	data, stubs, err := a.readSegments(ctx, (*buffer)[:0], segments)
	if errors.Is(err, store.ErrExpired) { // it has just been deleted
		return nil
	} else if err != nil {
		return fmt.Errorf("read epoch %d of stream %q from the log: %w", b.epoch, b.stream, err)
	}
	*buffer = appendTable(data, append(table, stubs...))
	id.tableSize, id.checksum = uint32(len(*buffer)-len(data)), md5.Sum(*buffer)
	if isDeleted, err := a.putUnlessDeleted(ctx, id, *buffer); isDeleted || err != nil {
		return err // the HTTP client may still read the buffer
	}
	a.uploadedBytes.Add(uint64(len(*buffer)))
	a.buffers.Put(buffer)
	isListed := false
	err = a.listObjects(ctx, id.formatName(), func(o object) error {
		isListed = true
		return a.importObject(ctx, o, true)
	})
	if err == nil && !isListed {
		err = fmt.Errorf("upload %s: %w", id.formatName(), errUnlisted)
	}
	if a.catalog.IsDeleted(id.getEpochKey()) {
		return nil
	}
	return err
}

func (a *Archive) putUnlessDeleted(ctx context.Context, id objectID, data []byte) (isDeleted bool, err error) {
	a.uploadLock.RLock()
	defer a.uploadLock.RUnlock()
	if a.catalog.IsDeleted(id.getEpochKey()) {
		return true, nil
	}
	return false, a.Bucket.Put(ctx, a.Prefix+id.formatName(), data, id.checksum)
}

// readSegments appends the verified records of segments to data, and returns their stubs, which alias it.
func (a *Archive) readSegments(
	ctx context.Context, data []byte, segments []store.Entry,
) (_ []byte, stubs []*store.Record, err error) {
	const expectedTableSize = 64 << 10
	size := expectedTableSize
	for _, listed := range segments {
		size += listed.Size
	}
	data = slices.Grow(data, size)
	for _, listed := range segments {
		sleepContext(ctx, a.logReads.Charge(time.Now(), listed.Size))
		if err := a.waitForPacer(ctx, listed.Size); err != nil {
			return nil, nil, err
		}
		offset := len(data)
		data = data[:offset+listed.Size]
		record, err := a.Log.ReadInto(listed, data[offset:])
		if err != nil {
			return nil, nil, err
		}
		stubs = append(stubs, newStub(record, location{
			Digest: record.Digest, Offset: uint32(offset), Size: uint32(listed.Size), Checksum: listed.GetChecksum(),
			PartCount: uint8(len(record.Parts)),
		}))
	}
	return data, stubs, nil
}

// readSmallRecords returns those of b that the catalog lacks, and those without which segments would not replay once
// the objects before them have expired: the metadata, and the timeline's entries that place them. The
// first copy of an end record is never in an object with segments.
func (a *Archive) readSmallRecords(b broadcast, segments []store.Entry) (records []*store.Record, err error) {
	view, contextRanges := a.GetView(), []store.Range{b.getMetadataRange()}
	if len(segments) > 0 {
		first, last := segments[0].Key.Sequence, segments[len(segments)-1].Key.Sequence
		id := history.HashTimeline(b.stream)
		floor, _, err := view.FindFloor(store.Key{Stream: id, Sequence: first})
		if err != nil {
			return nil, err
		}
		floor = max(floor, history.NewKey(id, b.epoch, 0).Sequence)
		contextRanges = append(contextRanges, store.Range{Stream: id, First: floor, Last: last})
	}
	var entries []store.Entry
	for _, keys := range contextRanges {
		listed, err := view.List(keys, blockSegmentCount+1)
		if err != nil {
			return nil, err
		}
		entries = append(entries, listed...)
	}
	unarchived, err := a.listUploadable(b.listSmallRanges(), anyFile)
	if err != nil {
		return nil, err
	}
	isOmitted, size := map[store.Key]bool{}, 0
	for _, listed := range unarchived {
		// An object with segments expires with them, and one without lasts as long as any clip of its epoch.
		isOmitted[listed.Key] = len(segments) > 0 && isEndRecord(listed.Key.Sequence)
	}
	for _, listed := range append(entries, unarchived...) {
		isFinal := listed.IsArchived || !a.Log.IsUnverified(listed)
		if isOmitted[listed.Key] || !isFinal || size >= maxSmallRecordSize {
			continue
		}
		record, err := view.Read(listed)
		if err == nil {
			records, size = append(records, record), size+record.Size()
			isOmitted[listed.Key] = true // from here on
		} else if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrExpired) {
			return nil, err
		}
	}
	return records, nil
}
