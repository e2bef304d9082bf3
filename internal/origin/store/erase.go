package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// erasureMarkSize bytes start every record: its sequence, which is never 0. They are zeroed after the rest of the file's
// deleted records is durably zero, so they record the progress of an erasure, also in a copy of the disk.
const erasureMarkSize = 8

// Deletions has the highest deleted epoch of each stream. Metadata records are kept, because they fence epochs.
type Deletions map[StreamID]uint32

func (d Deletions) contains(key Key) bool {
	epoch, found := d[key.Stream]
	return found && !key.isMetadata() && key.getEpoch() <= epoch
}

// deletionSet is the arguments of the latest SetDeletions and SetOrders.
type deletionSet struct {
	epochs Deletions
	orders Orders
}

func (d deletionSet) contains(key Key) bool { return d.epochs.contains(key) || d.orders.isDeleted(key) }

// listAddedRanges returns the deleted ranges of d that earlier lacks.
func (d deletionSet) listAddedRanges(earlier deletionSet) (added []Range) {
	for stream, epoch := range d.epochs {
		if earlier.epochs[stream] < epoch {
			first := uint64(earlier.epochs[stream]+1) << 32
			added = append(added, Range{Stream: stream, First: first, Last: uint64(epoch)<<32 | math.MaxUint32})
		}
	}
	for stream, orders := range d.orders {
		for _, keys := range orders.Deleted {
			if !slices.Contains(earlier.orders[stream].Deleted, keys) {
				added = append(added, keys)
			}
		}
	}
	return added
}

// SetDeletions makes the segments of deletions Expired at once, and Append refuse them. The store does not persist
// deletions. The caller must not modify it afterwards.
func (s *Store) SetDeletions(deletions Deletions) {
	s.files.changeDeletions(func(set *deletionSet) { set.epochs = deletions })
}

// IsDeleted reports whether key is part of the latest SetDeletions, or deleted by the latest SetOrders.
func (s *Store) IsDeleted(key Key) bool { return s.files.getDeletions().contains(key) }

// Erase zeroes every copy of the deleted segments in the log, and frees their blocks if the file system can. It calls
// pace before each access to the disk. Calls must not overlap, and must return before Close.
func (s *Store) Erase(ctx context.Context, pace func() error) error {
	deletions := s.files.getDeletions()
	if len(deletions.epochs)+len(deletions.orders) == 0 {
		s.erased = &deletions
		return nil
	}
	// Two batches may hold records that were accepted before SetDeletions.
	for first := s.batchCount.Load(); s.queuedBytes.Load() > 0 && s.batchCount.Load() < first+2; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	pending := pendingFiles{}
	var streams []StreamID // with a new deletion
	for _, keys := range deletions.listAddedRanges(*cmp.Or(s.erased, &deletionSet{})) {
		streams = append(streams, keys.Stream)
		if err := s.findUnerased(keys, pending, pace); err != nil {
			return err
		}
	}
	orphanFiles := s.orphanFiles.listNumbers()
	maps.DeleteFunc(s.sweptFiles, func(number uint32, swept sweptFile) bool { return s.files.find(number).size != swept.size })
	for _, number := range orphanFiles {
		if swept, isSwept := s.sweptFiles[number]; !isSwept || slices.ContainsFunc(streams, func(id StreamID) bool { return swept.hasStream[id] }) {
			pending.addFile(number)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(pending)) {
		file := s.files.find(number)
		swept, err := s.eraseFile(file, pending[number], deletions, pace)
		if ignoreNotExist(err) != nil {
			return fmt.Errorf("erase in %s: %w", file.getName(), err)
		}
		if _, hasOrphans := slices.BinarySearch(orphanFiles, number); hasOrphans {
			s.sweptFiles[number] = swept
		}
	}
	s.erased = &deletions
	return nil
}

// pendingFiles has the log files to erase in, each with its deleted entries.
type pendingFiles map[uint32][]entry

func (p pendingFiles) addFile(number uint32, entries ...entry) {
	p[number] = append(p[number], entries...)
}

// sweptFile describes a log file with orphans, so that only the deletion of one of its streams reads it again.
type sweptFile struct {
	size      int64
	hasStream map[StreamID]bool
}

// findUnerased adds the entries of keys to pending, by log file, unless an earlier process has erased that file.
func (s *Store) findUnerased(keys Range, pending pendingFiles, pace func() error) error {
	byFile := map[uint32][]entry{}
	for listed, err := range s.IterateEntries(keys) {
		if err != nil {
			return err
		}
		if !listed.Key.isMetadata() && !listed.indexed.isPlaceholder() {
			byFile[listed.indexed.file] = append(byFile[listed.indexed.file], listed.indexed)
		}
	}
	for number, entries := range byFile {
		if err := pace(); err != nil {
			return err
		}
		if s.erased != nil || !s.areEpochsErased(entries) {
			// A record that was written twice has its earlier frame in this file or the previous one.
			pending.addFile(number, entries...)
			pending.addFile(number - 1)
		}
	}
	return nil
}

// areEpochsErased checks the last of entries, which ascend, in each epoch, since shows are deleted in any order.
func (s *Store) areEpochsErased(entries []entry) bool {
	for index, frame := range entries {
		isLast := index+1 == len(entries) || entries[index+1].key.getEpoch() != frame.key.getEpoch()
		if isLast && !s.hasErasureMark(frame) {
			return false
		}
	}
	return true
}

// hasErasureMark requires an intact header and zeros at both ends of the record, which a zeroed sector does not produce.
func (s *Store) hasErasureMark(frame entry) bool {
	file := s.files.find(frame.file)
	start, err := s.readBytes(file, frame, -frameHeaderSize, frameHeaderSize+erasureMarkSize)
	if err != nil {
		return false
	}
	_, isValid := parseFrameHeader(start, file.salt)
	end, err := s.readBytes(file, frame, int(frame.length)-erasureMarkSize, erasureMarkSize)
	return err == nil && isValid && isZero(start[frameHeaderSize:]) && isZero(end)
}

// eraseFile erases indexed, the deleted frames of file to which the index does not point, and the bytes of no known frame.
func (s *Store) eraseFile(file logFile, indexed []entry, deletions deletionSet, pace func() error) (sweptFile, error) {
	swept := sweptFile{size: file.size, hasStream: map[StreamID]bool{}}
	found, bodies, err := s.listFrames(file, pace)
	if err != nil {
		return swept, err
	}
	var marks []Extent
	for _, frame := range sortFrames(slices.Concat(indexed, found)) {
		swept.hasStream[frame.key.Stream] = true
		start, end := int64(frame.offset)+frameHeaderSize, min(frame.getEnd(), file.size)
		if deletions.contains(frame.key) && end > start+erasureMarkSize {
			bodies, marks = append(bodies, Extent{start + erasureMarkSize, end - start - erasureMarkSize}), append(marks, Extent{start, erasureMarkSize})
		}
	}
	if len(bodies) == 0 {
		return swept, nil
	}
	if err := s.fileSystem.ZeroExtents(file.getName(), bodies); err != nil {
		return swept, err
	}
	return swept, s.fileSystem.ZeroExtents(file.getName(), marks)
}

func compareOffsets(a, b entry) int { return cmp.Compare(a.offset, b.offset) }

// sortFrames orders the frames of one file by offset, and removes duplicates.
func sortFrames(frames []entry) []entry {
	slices.SortFunc(frames, compareOffsets)
	return slices.CompactFunc(frames, func(a, b entry) bool { return a.offset == b.offset })
}

// listFrames returns the frames of file that their headers or the index identify. unidentified has the other bytes that
// are not zero, which no read can reach.
func (s *Store) listFrames(file logFile, pace func() error) (frames []entry, unidentified []Extent, err error) {
	frames, gaps, err := s.walkFrameHeaders(file, pace)
	if err != nil || len(gaps) == 0 {
		return frames, nil, err
	}
	byFile, err := s.listFileEntries(file.number, file.number, pace)
	if err != nil {
		return nil, nil, err
	}
	frames = sortFrames(append(frames, byFile[file.number]...))
	remaining := frames
	for _, gap := range gaps {
		for start, end := gap.Offset, gap.Offset+gap.Size; start < end; {
			for len(remaining) > 0 && remaining[0].getEnd() <= start {
				remaining = remaining[1:]
			}
			frameStart, frameEnd := end, end
			if len(remaining) > 0 {
				frameStart, frameEnd = min(int64(remaining[0].offset), end), remaining[0].getEnd()
			}
			if start < frameStart {
				unidentified = append(unidentified, Extent{start, frameStart - start})
			}
			start = frameEnd
		}
	}
	return frames, unidentified, nil
}
