package store

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
)

// memtable indexes one log file until its run is written.
type memtable struct {
	file     uint32
	sealed   bool
	byStream map[StreamID][]entry // sorted by sequence, one entry per key
}

func searchSequence(entries []entry, sequence uint64) (position int, found bool) {
	return slices.BinarySearchFunc(entries, sequence, func(e entry, target uint64) int {
		return cmp.Compare(e.key.Sequence, target)
	})
}

func (m *memtable) insert(added entry) {
	entries := m.byStream[added.key.Stream]
	if position, found := searchSequence(entries, added.key.Sequence); found {
		entries[position] = added
	} else {
		m.byStream[added.key.Stream] = slices.Insert(entries, position, added)
	}
}

// getRange returns a view of the entries of keys.
func (m *memtable) getRange(keys Range) []entry {
	entries := m.byStream[keys.Stream]
	start, _ := searchSequence(entries, keys.First)
	end, found := searchSequence(entries, keys.Last)
	if found {
		end++
	}
	return entries[start:max(start, end)]
}

// copySorted returns all entries in key order.
func (m *memtable) copySorted() []entry {
	var entries []entry
	compareStreams := func(a, b StreamID) int { return bytes.Compare(a[:], b[:]) }
	for _, stream := range slices.SortedFunc(maps.Keys(m.byStream), compareStreams) {
		entries = append(entries, m.byStream[stream]...)
	}
	return entries
}

func iterateEntries(entries []entry) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		for _, next := range entries {
			if !yield(next, nil) {
				return
			}
		}
	}
}
