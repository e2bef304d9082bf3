package store

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const (
	// maintenanceInterval is how often retention runs, and a flush is retried, in an idle store.
	maintenanceInterval = 10 * time.Second
	// clockPollInterval replaces it while retention waits for Options.GetClockLead.
	clockPollInterval = 100 * time.Millisecond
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
		if isDeferred := s.flushAndExpire(); isDeferred {
			ticker.Reset(clockPollInterval)
		} else {
			ticker.Reset(maintenanceInterval)
		}
		alarm.Signal(s.mergeSignal)
	}
}

// flushAndExpire reports whether retention waits for Options.KnowsOrders or Options.GetClockLead.
func (s *Store) flushAndExpire() (isDeferred bool) {
	s.handleMaintenanceError(s.flushMemtables())
	now := time.Now()
	if s.options.KnowsOrders != nil && s.options.RetainFor > 0 && !s.options.KnowsOrders() {
		return true
	}
	if s.options.GetClockLead != nil && s.options.RetainFor > 0 {
		lead, isKnown := s.options.GetClockLead(now)
		if !isKnown {
			return true
		}
		now = now.Add(-lead)
	}
	s.handleMaintenanceError(s.applyRetention(now))
	return false
}

func (s *Store) compactIndex() {
	s.handleMaintenanceError(s.expireEntries())
	s.handleMaintenanceError(s.mergeNewestRuns())
}

// runMerger is separate from runFlusher so that a long merge does not let memtables accumulate.
func (s *Store) runMerger() {
	for s.Err() == nil {
		select {
		case <-s.stopping:
			return
		case <-s.mergeSignal:
			s.compactIndex()
		}
	}
}

func (s *Store) handleMaintenanceError(err error) {
	if err != nil && !s.space.recordFailure(err) {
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
		s.removeEntryFile(table.file)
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
	flushed := runs[:flushedCount]
	selected := selectRunsToMerge(flushed[countExpiredRuns(flushed, s.files.getRetentionFloor()):])
	if len(selected) == 0 {
		return err
	}
	firstFile, lastFile := selected[0].firstFile, selected[len(selected)-1].lastFile
	merged, err := writeRun(s.fileSystem, firstFile, lastFile, s.mergeUntilClosed(selected))
	if err != nil {
		return fmt.Errorf("merge %d index files: %w", len(selected), err)
	}
	return s.replaceRuns(merged)
}

// mergeUntilClosed is mergeRuns, and yields ErrClosed once the store is stopping.
func (s *Store) mergeUntilClosed(runs []*run) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for next, err := range mergeRuns(runs) {
			select {
			case <-s.stopping:
				err = ErrClosed
			default:
			}
			if !yield(next, err) {
				return
			}
		}
	}
}

// replaceRuns installs added, and deletes the runs that they cover.
func (s *Store) replaceRuns(added ...*run) (err error) {
	for _, replaced := range s.index.install(added...) {
		err = errors.Join(err, ignoreNotExist(s.fileSystem.RemoveFile(replaced.getName())))
		replaced.release()
	}
	return err
}
