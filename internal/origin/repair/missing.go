package repair

import "github.com/vokalo-live/vokalo/internal/origin/store"

// keySelector calls visit, until that returns false, for each key of keys that is to be copied.
type keySelector func(local Store, keys store.Range, visit func(store.Key) bool) error

// findKeys returns the first limit keys of ranges that selectKeys visits, and the part of ranges after them.
func findKeys(local Store, ranges []store.Range, limit int, selectKeys keySelector) (selected []store.Key, rest []store.Range, err error) {
	for ; len(ranges) > 0; ranges = ranges[1:] {
		var last uint64
		err := selectKeys(local, ranges[0], func(key store.Key) bool {
			selected, last = append(selected, key), key.Sequence
			return len(selected) < limit
		})
		switch {
		case err != nil:
			return nil, nil, err
		case len(selected) < limit:
		case last == ranges[0].Last:
			return selected, ranges[1:], nil
		default:
			ranges[0].First = last + 1
			return selected, ranges, nil
		}
	}
	return selected, nil, nil
}

// visitMissing selects the keys that local has never stored or has found damaged. A record that is gone is not missing:
// copying it again would undo retention or a deletion. Only the metadata of retained segments is, and what an order
// keeps. In a range of the inventory, which has a Digest, it also selects the keys whose bytes must be compared.
func visitMissing(local Store, keys store.Range, visit func(store.Key) bool) error {
	goneLimit, err := local.FindGoneLimit(store.Key{Stream: keys.Stream, Sequence: keys.First})
	if err != nil {
		return err
	}
	var visitedCount uint64
	visitUpTo := func(count uint64) bool {
		for ; visitedCount < count; visitedCount++ {
			key := store.Key{Stream: keys.Stream, Sequence: keys.First + visitedCount}
			if (key.Sequence > goneLimit || local.IsKept(key)) && !visit(key) {
				return false
			}
		}
		return true
	}
	for listed, err := range local.IterateEntries(keys) {
		isMissing := listed.State == store.Damaged || keys.Digest != 0 && local.NeedsComparison(listed)
		if err == nil && listed.State == store.Expired && uint32(listed.Key.Sequence) >= store.FirstMetadataIndex {
			isMissing, err = local.HasRetainedSegment(listed.Key)
		}
		isMissing = isMissing || listed.State == store.Expired && local.IsKept(listed.Key)
		position := listed.Key.Sequence - keys.First
		if err != nil || !visitUpTo(position) || isMissing && !visit(listed.Key) {
			return err
		}
		visitedCount = max(visitedCount, position+1)
	}
	visitUpTo(keys.Last - keys.First + 1)
	return nil
}

// visitUnverified selects the records that the peer's copy would replace.
func visitUnverified(local Store, keys store.Range, visit func(store.Key) bool) error {
	return visitEntries(local, keys, visit, func(listed store.Entry) bool { return listed.State == store.Present && local.IsUnverified(listed) })
}

// visitDamaged selects the records that local has stored and cannot read.
func visitDamaged(local Store, keys store.Range, visit func(store.Key) bool) error {
	return visitEntries(local, keys, visit, func(listed store.Entry) bool { return listed.State == store.Damaged })
}

func visitEntries(local Store, keys store.Range, visit func(store.Key) bool, isSelected func(store.Entry) bool) error {
	for listed, err := range local.IterateEntries(keys) {
		if err != nil || isSelected(listed) && !visit(listed.Key) {
			return err
		}
	}
	return nil
}

// findDiffering returns those of the peer's ranges that have another digest in local, and a present record.
func findDiffering(local Store, ranges []store.Range) (differing []store.Range, err error) {
	for _, keys := range ranges {
		if keys.Digest == 0 {
			continue
		}
		digest, hasPresent := uint64(0), false
		for listed, err := range local.IterateEntries(keys) {
			if err != nil {
				return nil, err
			}
			digest, hasPresent = digest+listed.Digest, hasPresent || listed.State == store.Present
		}
		if hasPresent && digest != keys.Digest {
			differing = append(differing, keys)
		}
	}
	return differing, nil
}

// isExpiryNew reports whether a range of the peer's store.Store.IterateExpired says more than local knows.
func isExpiryNew(local Store, keys store.Range) (bool, error) {
	last := store.Key{Stream: keys.Stream, Sequence: keys.Last}
	if keys.First != 0 {
		for _, err := range local.IterateEntries(last.Range()) {
			return false, err
		}
	}
	goneLimit, err := local.FindGoneLimit(last)
	return err == nil && goneLimit < keys.Last, err
}
