package ingest

import (
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// recentDigestCount segments span live.Retention even at the shortest duration that the rate limit allows.
const recentDigestCount = 16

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
