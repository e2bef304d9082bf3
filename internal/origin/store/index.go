package store

import (
	"cmp"
	"iter"
	"slices"
	"sync"
)

// index maps keys to frames. It is a log-structured merge tree: each log file is covered by exactly
// one memtable or run. No disk I/O happens under mutex.
type index struct {
	mutex     sync.RWMutex
	memtables []*memtable // oldest first; only the last can be unsealed
	runs      []*run      // oldest first; the index holds one reference to each
	closed    bool
	// highestEpoch does not cover the runs of release 5e76e0c, whose epochs are within the checkpoint's bound.
	highestEpoch uint32
}

// insert adds durable entries of the newest log file.
func (x *index) insert(file uint32, entries []entry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if count := len(x.memtables); count == 0 || x.memtables[count-1].file != file {
		x.memtables = append(x.memtables, &memtable{file: file, byStream: map[StreamID][]entry{}})
	}
	for _, added := range entries {
		x.memtables[len(x.memtables)-1].insert(added)
		x.highestEpoch = max(x.highestEpoch, added.key.getEpoch())
	}
}

// seal makes every memtable immutable.
func (x *index) seal() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, table := range x.memtables {
		table.sealed = true
	}
}

// getOldestSealed returns the next memtable to write, or nil.
func (x *index) getOldestSealed() *memtable {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if len(x.memtables) == 0 || !x.memtables[0].sealed {
		return nil
	}
	return x.memtables[0]
}

// install adds runs in exchange for the memtables and runs that they cover, and returns those runs.
func (x *index) install(added ...*run) (replaced []*run) {
	isCovered := func(file uint32) bool {
		return slices.ContainsFunc(added, func(r *run) bool { return r.firstFile <= file && file <= r.lastFile })
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.memtables = slices.DeleteFunc(x.memtables, func(table *memtable) bool { return isCovered(table.file) })
	for _, r := range added {
		x.highestEpoch = max(x.highestEpoch, r.highestEpoch)
	}
	runs := slices.Clone(added)
	for _, existing := range x.runs {
		if isCovered(existing.firstFile) {
			replaced = append(replaced, existing)
		} else {
			runs = append(runs, existing)
		}
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.firstFile, b.firstFile) })
	x.runs = runs
	return replaced
}

// acquireSnapshot calls visit for each memtable and returns the runs of the same instant, oldest
// first. The caller must pass them to releaseRuns.
func (x *index) acquireSnapshot(visit func(*memtable)) ([]*run, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.closed {
		return nil, ErrClosed
	}
	for _, table := range x.memtables {
		visit(table)
	}
	for _, r := range x.runs {
		r.references.Add(1)
	}
	return x.runs, nil
}

func releaseRuns(runs []*run) {
	for _, r := range runs {
		r.release()
	}
}

func (x *index) close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	releaseRuns(x.runs)
	x.runs, x.closed = nil, true
}

// findRange returns the newest entry of each of the first limit keys in keys.
func (x *index) findRange(keys Range, limit int) ([]entry, error) {
	return x.findRangeInto(nil, keys, limit)
}

// findRangeInto is findRange that reuses the memory of buffer.
func (x *index) findRangeInto(buffer []entry, keys Range, limit int) ([]entry, error) {
	entries := buffer[:0]
	oldestMemtable := ^uint32(0)
	runs, err := x.acquireSnapshot(func(table *memtable) {
		found := table.getRange(keys)
		entries = append(entries, found[:min(len(found), limit)]...)
		oldestMemtable = min(oldestMemtable, table.file)
	})
	if err != nil {
		return nil, err
	}
	defer releaseRuns(runs)
	// One key is likeliest in the newest run, and the first page of a range in the oldest.
	isOneKey, ordered := keys.First == keys.Last, slices.All(runs)
	if isOneKey {
		ordered = slices.Backward(runs)
	}
	for _, r := range ordered {
		if isOneKey && len(entries) > 0 && r.lastFile < oldestMemtable {
			break // An older frame of the only key cannot change the result.
		}
		previousCount := len(entries)
		if entries, err = r.appendRange(entries, keys, limit); err != nil {
			return nil, err
		} else if limit > 0 && len(entries)-previousCount >= limit { // no later key can be in the result
			keys.Last = entries[len(entries)-1].key.Sequence
		}
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.key.Sequence > keys.Last })
	slices.SortFunc(entries, compareEntries)
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.key == b.key })
	return entries[:min(len(entries), limit)], nil
}

// findFloor returns the highest sequence of limit.Stream that is at most limit.Sequence.
func (x *index) findFloor(limit Key) (sequence uint64, found bool, err error) {
	runs, err := x.acquireSnapshot(func(table *memtable) {
		if entries := table.getRange(Range{Stream: limit.Stream, Last: limit.Sequence}); len(entries) > 0 {
			sequence, found = max(sequence, entries[len(entries)-1].key.Sequence), true
		}
	})
	if err != nil {
		return 0, false, err
	}
	defer releaseRuns(runs)
	for _, r := range runs {
		floor, err := r.findFloor(limit)
		if err != nil {
			return 0, false, err
		}
		if floor.Stream == limit.Stream {
			sequence, found = max(sequence, floor.Sequence), true
		}
	}
	return sequence, found, nil
}

// iterateNewestFirst yields the entries of each memtable and run in key order, starting with the
// most recently written one. It skips the runs that isSelected rejects.
func (x *index) iterateNewestFirst(isSelected func(*run) bool) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		var memtableSources, sources []iter.Seq2[entry, error]
		runs, err := x.acquireSnapshot(func(table *memtable) {
			memtableSources = append(memtableSources, iterateEntries(table.copySorted()))
		})
		if err != nil {
			yield(entry{}, err)
			return
		}
		defer releaseRuns(runs)
		for _, r := range runs {
			if isSelected(r) {
				sources = append(sources, mergeRuns([]*run{r}))
			}
		}
		for _, source := range slices.Backward(append(sources, memtableSources...)) {
			for next, err := range source {
				if !yield(next, err) {
					return
				}
			}
		}
	}
}
