package store

import "iter"

// IterateInventory yields ranges that cover every record that was present when the iteration began,
// recently written ones first. A range never spans two epochs. Ranges can overlap.
func (s *Store) IterateInventory() iter.Seq2[Range, error] { return s.iterateRanges(false) }

// IterateRetained is IterateInventory with the damaged records too, and with Range.Digest.
func (s *Store) IterateRetained() iter.Seq2[Range, error] { return s.iterateRanges(true) }

func (s *Store) iterateRanges(isForPeer bool) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		ranges, floor := make([]Range, 0, 2), s.files.getRetentionFloor()
		for indexed, err := range s.index.iterateNewestFirst(func(r *run) bool { return r.lastFile >= floor }) {
			if err != nil {
				yield(Range{}, s.handleIndexError(err))
				return
			}
			if state := s.files.getState(indexed); state == Expired || state == Damaged && !isForPeer {
				continue
			}
			if ranges = AppendToRanges(ranges, indexed.key); len(ranges) == 2 {
				if !yield(ranges[0], nil) {
					return
				}
				ranges = append(ranges[:0], ranges[1])
			}
			if isForPeer {
				ranges[0].Digest += indexed.digest
			}
		}
		if len(ranges) == 1 {
			yield(ranges[0], nil)
		}
	}
}

// IterateExpired yields what is left of the records that retention has deleted, for NewExpiredPlaceholder. A range
// either runs from sequence 0 to an expired segment, or has one metadata record.
func (s *Store) IterateExpired() iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		floor := s.files.getRetentionFloor()
		entries := s.index.iterateNewestFirst(func(r *run) bool { return r.firstFile < floor || r.hasExpiredPlaceholders })
		for kept, err := range summarizeExpired(filterEntries(entries, func(e entry) bool { return e.file < floor || e.isExpiredPlaceholder() })) {
			keys := kept.key.Range()
			if kept.isGoneLimit() {
				keys.First, keys.Last = 0, kept.digest
			} else if !kept.key.isMetadata() {
				keys.First = 0
			}
			if !yield(keys, s.handleIndexError(err)) {
				return
			}
		}
	}
}

// listFileEntries returns the entries of the log files first to last, by file. It reads the whole runs that cover
// them, and calls pace for each BlockSize bytes of those.
func (s *Store) listFileEntries(first, last uint32, pace func() error) (map[uint32][]entry, error) {
	byFile, count := map[uint32][]entry{}, 0
	for indexed, err := range s.index.iterateNewestFirst(func(r *run) bool { return r.firstFile <= last && r.lastFile >= first }) {
		if err != nil {
			return nil, s.handleIndexError(err)
		}
		if count++; count%(BlockSize/entrySize) == 0 {
			if err := pace(); err != nil {
				return nil, err
			}
		}
		if first <= indexed.file && indexed.file <= last {
			byFile[indexed.file] = append(byFile[indexed.file], indexed)
		}
	}
	return byFile, nil
}

// findNewestEntry returns the zero value if key has no entry.
func (s *Store) findNewestEntry(key Key) (entry, error) {
	found, err := s.index.findRange(key.Range(), 1)
	if len(found) == 0 {
		return entry{}, s.handleIndexError(err)
	}
	return found[0], nil
}
