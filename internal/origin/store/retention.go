package store

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

// Retention deletes whole log files, and then their index entries. What is left of those is the oldest run, the
// "expired run": for each stream, its last expired segment and the metadata after that. It tells an expired record from
// a lost one, and lets a stream's highest epoch outlive its records.

// expiryRatio bounds the index: it is rewritten once it covers one expired log file for this many kept ones.
const expiryRatio = 4

// maxExpiredFileCount bounds the log files that are deleted between two flushes of the index.
const maxExpiredFileCount = 16

// selectRetentionFloor returns the lowest file number to keep, or 0 to keep all. Files are oldest
// first, and those above lastIndexedFile are always kept.
func selectRetentionFloor(
	files []logFile, totalBytes int64, lastIndexedFile uint32, options Options, now time.Time,
) (floor uint32) {
	for _, file := range files {
		isTooOld := options.RetainFor > 0 && now.Sub(file.modifiedAt) > options.RetainFor
		isOverSize := options.RetainBytes > 0 && totalBytes > options.RetainBytes
		if file.number > lastIndexedFile || !(isTooOld || isOverSize) {
			break
		}
		floor, totalBytes = file.number+1, totalBytes-file.size
	}
	return floor
}

func (s *Store) applyRetention(now time.Time) error {
	if s.options.RetainFor == 0 && s.options.RetainBytes == 0 {
		return nil
	}
	runs, flushedCount, err := s.acquireFlushedRuns()
	defer releaseRuns(runs)
	if flushedCount == 0 {
		return err
	}
	files, options := s.limitToArchived(s.files.list())
	files = files[:min(len(files), maxExpiredFileCount)]
	floor := selectRetentionFloor(files, s.files.getTotalBytes(), runs[flushedCount-1].lastFile, options, now)
	files = slices.DeleteFunc(files, func(file logFile) bool { return file.number >= floor })
	var uncopied []Key
	hasOrders := len(s.files.getDeletions().orders) > 0
	for index := 0; hasOrders && index < len(files); index++ {
		keys, hasCopied, err := s.copyKeptSegments(files[index])
		if errors.Is(err, ErrBusy) || errors.Is(err, ErrFull) {
			s.logger.Warn("retention cannot copy kept recordings", "file", files[index].getName(), "error", err)
			return nil
		} else if err != nil {
			return err
		}
		if uncopied = append(uncopied, keys...); hasCopied { // the copies of one file fit the disk's reserve
			files, floor = files[:index+1], files[index].number+1
		}
	}
	if mayDelete, err := s.copyMetadata(files); !mayDelete || floor == 0 {
		return err
	}
	s.retentionMutex.Lock()
	defer s.retentionMutex.Unlock()
	hasFirstOrder := !hasOrders && len(s.files.getDeletions().orders) > 0
	if hasFirstOrder || slices.ContainsFunc(uncopied, s.IsKept) { // an order has arrived meanwhile
		alarm.Signal(s.flushSignal)
		return nil
	}
	if err := CreateMarker(s.fileSystem, fmt.Sprintf(floorNameFormat, floor, formatVersion)); err != nil {
		return err
	}
	alarm.Signal(s.flushSignal) // for further files, and for uncopiedMetadata
	return s.removeExpiredFiles(floor)
}

// removeExpiredFiles requires the marker file of floor to be durable.
func (s *Store) removeExpiredFiles(floor uint32) (err error) {
	expired, previousFloor := s.files.raiseFloor(floor)
	for _, file := range expired {
		s.logger.Debug("retention deletes a log file", "file", file.getName())
		err = errors.Join(err, ignoreNotExist(s.fileSystem.RemoveFile(file.getName())))
	}
	if previousFloor != 0 {
		name := fmt.Sprintf(floorNameFormat, min(previousFloor, floor), formatVersion)
		err = errors.Join(err, ignoreNotExist(s.fileSystem.RemoveFile(name)))
	}
	return errors.Join(err, s.orphanFiles.removeMarkers(0, floor-1))
}

// countExpiredRuns returns 1 if runs begin with an expired run, and otherwise 0.
func countExpiredRuns(runs []*run, floor uint32) int {
	if len(runs) > 0 && runs[0].lastFile < floor {
		return 1
	}
	return 0
}

// selectRunsToExpire returns the runs with expired entries, or nil if too few of those have accumulated.
func selectRunsToExpire(runs []*run, floor uint32) []*run {
	first := countExpiredRuns(runs, floor)
	end := first
	for end < len(runs) && runs[end].firstFile < floor {
		end++
	}
	if end == first {
		return nil
	}
	expiredCount, keptCount := int(floor-runs[first].firstFile), int(runs[len(runs)-1].lastFile)+1-int(floor)
	if expiredCount*expiryRatio < keptCount {
		return nil
	}
	return runs[:end]
}

// expireEntries splits the oldest runs at the retention floor.
func (s *Store) expireEntries() error {
	runs, flushedCount, err := s.acquireFlushedRuns()
	defer releaseRuns(runs)
	floor := s.files.getRetentionFloor()
	selected := selectRunsToExpire(runs[:flushedCount], floor)
	if len(selected) == 0 {
		return err
	}
	// The kept part is written first. Until the expired run exists, Open discards it for the run that it is part of.
	var written []*run
	last := selected[len(selected)-1]
	if last.lastFile >= floor {
		entries := filterEntries(s.mergeUntilClosed([]*run{last}), func(e entry) bool { return e.file >= floor })
		kept, err := writeRun(s.fileSystem, floor, last.lastFile, entries)
		if err != nil {
			return fmt.Errorf("write the index from log file %d on: %w", floor, err)
		}
		written = append(written, kept)
	}
	entries := filterEntries(s.mergeUntilClosed(selected), func(e entry) bool { return e.file < floor })
	expired, err := writeRun(s.fileSystem, selected[0].firstFile, min(floor-1, last.lastFile), summarizeExpired(entries))
	if err != nil {
		releaseRuns(written)
		return fmt.Errorf("write the index of the log files before %d: %w", floor, err)
	}
	return s.replaceRuns(append(written, expired)...)
}

func filterEntries(entries iter.Seq2[entry, error], isKept func(entry) bool) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for next, err := range entries {
			if (err != nil || isKept(next)) && !yield(next, err) {
				return
			}
		}
	}
}

// summarizeExpired drops every entry that precedes a segment of its stream, except for a gone limit.
func summarizeExpired(entries iter.Seq2[entry, error]) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		var tail []entry // of one stream
		yieldTail := func() bool {
			for _, kept := range tail {
				if !yield(kept, nil) {
					return false
				}
			}
			return true
		}
		for next, err := range entries {
			if err != nil {
				yield(entry{}, err)
				return
			}
			isNextStream := len(tail) > 0 && (tail[0].key.Stream != next.key.Stream || tail[0].isGoneLimit() ||
				next.key.Sequence <= tail[len(tail)-1].key.Sequence) // or the start of another sorted source
			if isNextStream && !yieldTail() {
				return
			}
			if isNextStream || !next.key.isMetadata() {
				tail = tail[:0]
			}
			tail = append(tail, next)
		}
		yieldTail()
	}
}

// findLastExpired returns the sequence of a stream's last segment in the expired run or in the peer hall's, or 0.
func (s *Store) findLastExpired(stream StreamID) (uint64, error) {
	last, err := s.searchExpiredRun(stream)
	if err != nil {
		return 0, err
	}
	limits, err := s.index.findRange(Key{stream, goneLimitSequence}.Range(), 1)
	if len(limits) > 0 && limits[0].isGoneLimit() {
		last = max(last, limits[0].digest)
	}
	return last, err
}

func (s *Store) searchExpiredRun(stream StreamID) (uint64, error) {
	floor := s.files.getRetentionFloor()
	if floor == 0 {
		return 0, nil
	}
	runs, err := s.index.acquireSnapshot(func(*memtable) {})
	defer releaseRuns(runs)
	if countExpiredRuns(runs, floor) == 0 {
		return 0, err
	}
	for limit := (Key{Stream: stream, Sequence: math.MaxUint64}); ; {
		found, err := runs[0].findFloor(limit)
		if err != nil || found.Stream != stream {
			return 0, err
		} else if !found.isMetadata() {
			return found.Sequence, nil
		}
		limit = found.getLastSegment()
	}
}

// FindGoneLimit returns the highest sequence up to which the records from first on that have no entry were deleted, by
// retention or an operator. It is below first.Sequence if first was not.
func (s *Store) FindGoneLimit(first Key) (uint64, error) {
	limit, err := s.findLastExpired(first.Stream)
	if s.IsDeleted(first) {
		limit = max(limit, first.getLastSegment().Sequence)
	}
	return limit, s.handleIndexError(err)
}
