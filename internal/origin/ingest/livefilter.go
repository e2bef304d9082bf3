package ingest

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const recentDigestCount = history.RecentSegmentCount

// liveFilter decides which of a stream's segments are shown, over all its attachments and epochs.
type liveFilter struct {
	newest  segment.Sequence
	limiter wire.StreamLimiter
	// recent holds, for each index modulo its length, the highest sequence that was cut, repaired or found on
	// the disk, so that a comparison needs no disk read.
	recent [recentDigestCount]struct {
		sequence segment.Sequence
		digest   uint64
	}
	open        []openSegment     // least recently started first
	latestParts segment.PrefixSet // of the newest segment, while that is open
}

// comparison is the result of comparing a segment with the recent ones.
type comparison uint8

const (
	comparisonConsistent comparison = iota // it is new or a repeat
	comparisonConflict
	comparisonUnknown // it is too old to be compared
)

// recordDigest keeps the first digest of each recent sequence.
func (f *liveFilter) recordDigest(sequence segment.Sequence, digest uint64) comparison {
	f.newest = max(f.newest, sequence)
	switch entry := &f.recent[sequence.Index()%recentDigestCount]; {
	case f.newest-sequence >= recentDigestCount:
		return comparisonUnknown
	case sequence > entry.sequence:
		entry.sequence, entry.digest = sequence, digest
	case digest != entry.digest:
		return comparisonConflict
	}
	return comparisonConsistent
}

// openSegment is a sequence of which the hall has cut parts, but not the last. It outlives its attachment,
// so that a resend must begin with the bytes that viewers may have been shown, here or from the other hall.
type openSegment struct {
	sequence   segment.Sequence
	cut, shown segment.Extent
}

// isUncut reports whether sequence is recent or new, and has no complete segment here.
func (f *liveFilter) isUncut(sequence segment.Sequence) bool {
	return sequence+recentDigestCount > f.newest && sequence > f.recent[sequence.Index()%recentDigestCount].sequence
}

func (f *liveFilter) findOpen(sequence segment.Sequence) int {
	for position := len(f.open) - 1; position >= 0; position-- {
		if f.open[position].sequence == sequence {
			return position
		}
	}
	return -1
}

// recordParts compares incomplete prefixes with the earlier parts of their sequence. The result is nil
// unless they go beyond those, and is valid until the next call.
func (f *liveFilter) recordParts(prefixes segment.PrefixSet) (open *openSegment, isConflict bool) {
	sequence := prefixes[0].Sequence
	if !f.isUncut(sequence) {
		return nil, false
	}
	position := f.findOpen(sequence)
	if position < 0 {
		if len(f.open) == wire.MaxPendingSegments { // a gateway tracks no more unacknowledged segments than this
			f.open = slices.Delete(f.open, 0, 1)
		}
		position, f.open = len(f.open), append(f.open, openSegment{sequence: sequence})
	} else if prefixes[0].Duration < f.open[position].cut.Duration {
		return nil, false
	} else if !prefixes.BeginsWith(&f.open[position].cut) {
		return nil, true
	}
	f.open[position].cut = prefixes.GetExtent()
	if f.latestParts == nil || sequence >= f.latestParts[0].Sequence {
		f.latestParts = prefixes
	}
	return &f.open[position], false
}

// completeParts compares a complete segment with the earlier parts of its sequence, and returns how much of it was shown.
func (f *liveFilter) completeParts(prefixes segment.PrefixSet) (shown segment.Extent, isConflict bool) {
	position := f.findOpen(prefixes[0].Sequence)
	if position < 0 {
		return shown, false
	} else if !prefixes.BeginsWith(&f.open[position].cut) {
		return shown, true
	}
	shown = f.open[position].shown
	if f.latestParts != nil && f.latestParts[0].Sequence <= prefixes[0].Sequence {
		f.latestParts = nil
	}
	f.open = slices.Delete(f.open, position, position+1)
	return shown, false
}
