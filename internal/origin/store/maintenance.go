package store

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const (
	// maintenanceInterval is how often retention runs, and a flush is retried, in an idle store.
	maintenanceInterval = 10 * time.Second
	// mergeRatio is how many times larger than a run its successors must be for them to be merged.
	// It keeps the number of runs, and the rewrites of each entry, logarithmic in the history.
	mergeRatio = 3
)

// runFlusher writes sealed memtables as runs and applies retention.
func (s *Store) runFlusher() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for s.Err() == nil {
		select {
		case <-s.stopping:
			return
		case <-s.flushSignal:
		case <-ticker.C:
		}
		s.handleMaintenanceError(s.flushMemtables())
		s.handleMaintenanceError(s.applyRetention(time.Now()))
		alarm.Signal(s.mergeSignal)
	}
}

// runMerger is separate from runFlusher so that a long merge does not let memtables accumulate.
func (s *Store) runMerger() {
	for s.Err() == nil {
		select {
		case <-s.stopping:
			return
		case <-s.mergeSignal:
			s.handleMaintenanceError(s.mergeNewestRuns())
		}
	}
}

func (s *Store) handleMaintenanceError(err error) {
	if err != nil && !isOutOfSpace(err) {
		s.handleIndexError(err)
	}
}

// handleIndexError fails the store, because an incomplete index would give wrong answers. It
// removes a damaged run first, so that the next Open rebuilds it.
func (s *Store) handleIndexError(err error) error {
	if err == nil || errors.Is(err, ErrClosed) {
		return err
	}
	if damaged, isDamaged := errors.AsType[*damagedRunError](err); isDamaged {
		s.fileSystem.RemoveFile(damaged.name)
		err = fmt.Errorf("%w; it is rebuilt at the next start", err)
	}
	s.fail(err)
	return err
}

func (s *Store) flushMemtables() error {
	for table := s.index.getOldestSealed(); table != nil; table = s.index.getOldestSealed() {
		written, err := writeRun(s.fileSystem, table.file, table.file, iterateEntries(table.copySorted()))
		if err != nil {
			return fmt.Errorf("write the index of log file %d: %w", table.file, err)
		}
		s.index.install(written)
	}
	return nil
}

// acquireFlushedRuns returns all runs, and how many of them precede the oldest memtable.
func (s *Store) acquireFlushedRuns() (runs []*run, flushedCount int, err error) {
	oldestMemtable := uint32(math.MaxUint32)
	runs, err = s.index.acquireSnapshot(func(table *memtable) { oldestMemtable = min(oldestMemtable, table.file) })
	for flushedCount < len(runs) && runs[flushedCount].lastFile < oldestMemtable {
		flushedCount++
	}
	return runs, flushedCount, err
}

// selectRunsToMerge returns the longest suffix of runs that satisfies mergeRatio.
func selectRunsToMerge(runs []*run) []*run {
	var selected []*run
	newerCount := 0
	for i := len(runs) - 1; i >= 0; i-- {
		if i < len(runs)-1 && runs[i].entryCount*mergeRatio <= newerCount {
			selected = runs[i:]
		}
		newerCount += runs[i].entryCount
	}
	return selected
}

func (s *Store) mergeNewestRuns() error {
	runs, flushedCount, err := s.acquireFlushedRuns()
	defer releaseRuns(runs)
	selected := selectRunsToMerge(runs[:flushedCount])
	if len(selected) == 0 {
		return err
	}
	merged, err := writeRun(s.fileSystem, selected[0].firstFile, selected[len(selected)-1].lastFile, func(yield func(entry, error) bool) {
		for next, err := range mergeRuns(selected) {
			select {
			case <-s.stopping:
				err = ErrClosed
			default:
			}
			if !yield(next, err) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("merge %d index files: %w", len(selected), err)
	}
	for _, replaced := range s.index.install(merged) {
		err = errors.Join(err, s.fileSystem.RemoveFile(replaced.getName()))
		replaced.release()
	}
	return err
}

// selectRetentionFloor returns the lowest file number to keep, or 0 to keep all. Files are oldest
// first, and those above lastIndexedFile are always kept.
func selectRetentionFloor(files []logFile, totalBytes int64, lastIndexedFile uint32, options Options, now time.Time) (floor uint32) {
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

// applyRetention deletes whole log files. Their index entries stay, which is how the store tells an
// expired record from a lost one, and how a stream's highest epoch outlives its records.
func (s *Store) applyRetention(now time.Time) error {
	if s.options.RetainFor == 0 && s.options.RetainBytes == 0 {
		return nil
	}
	runs, flushedCount, err := s.acquireFlushedRuns()
	defer releaseRuns(runs)
	if flushedCount == 0 {
		return err
	}
	floor := selectRetentionFloor(s.files.list(), s.files.getTotalBytes(), runs[flushedCount-1].lastFile, s.options, now)
	if floor == 0 {
		return nil
	}
	marker, err := s.fileSystem.CreateFile(fmt.Sprintf(floorNameFormat, floor, formatVersion), false)
	if err == nil {
		err = errors.Join(marker.Close(), s.fileSystem.SyncDirectory())
	}
	if err != nil {
		return fmt.Errorf("record retention floor %d: %w", floor, err)
	}
	return s.removeExpiredFiles(floor)
}

// removeExpiredFiles requires the marker file of floor to be durable.
func (s *Store) removeExpiredFiles(floor uint32) (err error) {
	expired, previousFloor := s.files.raiseFloor(floor)
	for _, file := range expired {
		s.logger.Debug("retention deletes a log file", "file", file.getName())
		err = errors.Join(err, s.fileSystem.RemoveFile(file.getName()))
	}
	if previousFloor != 0 {
		err = errors.Join(err, s.fileSystem.RemoveFile(fmt.Sprintf(floorNameFormat, min(previousFloor, floor), formatVersion)))
	}
	return err
}
