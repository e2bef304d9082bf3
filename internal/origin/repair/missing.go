package repair

import "github.com/vokalo-live/vokalo/internal/origin/store"

// findMissing returns the first limit keys of ranges that local lacks, and the part of ranges after them.
func findMissing(local Store, ranges []store.Range, limit int) (missing, rest []store.Range, err error) {
	count := 0
	for ; len(ranges) > 0; ranges = ranges[1:] {
		var last uint64
		err := visitMissing(local, ranges[0], func(key store.Key) bool {
			missing, last = store.AppendToRanges(missing, key), key.Sequence
			count++
			return count < limit
		})
		switch {
		case err != nil:
			return nil, nil, err
		case count < limit:
		case last == ranges[0].Last:
			return missing, ranges[1:], nil
		default:
			ranges[0].First = last + 1
			return missing, ranges, nil
		}
	}
	return missing, nil, nil
}

// visitMissing calls visit, until that returns false, for each key of keys that local has never stored or has found
// damaged. A record that is gone is not missing: copying it again would undo retention or a deletion.
func visitMissing(local Store, keys store.Range, visit func(store.Key) bool) error {
	goneLimit, err := local.FindGoneLimit(store.Key{Stream: keys.Stream, Sequence: keys.First})
	if err != nil || goneLimit >= keys.Last {
		return err
	}
	keys.First = max(keys.First, goneLimit+1)
	var visitedCount uint64
	visitUpTo := func(count uint64) bool {
		for ; visitedCount < count; visitedCount++ {
			if !visit(store.Key{Stream: keys.Stream, Sequence: keys.First + visitedCount}) {
				return false
			}
		}
		return true
	}
	for listed, err := range local.IterateEntries(keys) {
		if err != nil {
			return err
		}
		if listed.State == store.Damaged {
			continue
		}
		if !visitUpTo(listed.Key.Sequence - keys.First) {
			return nil
		}
		visitedCount++
	}
	visitUpTo(keys.Last - keys.First + 1)
	return nil
}
