package origin

import (
	"sync"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// recentDigestCount segments span live.Retention even at the shortest duration that the rate limit allows.
const recentDigestCount = 16

// liveFilter decides which of a stream's segments are shown. Every attachment of the stream uses it, each on its
// connection's goroutine.
type liveFilter struct {
	mutex   sync.Mutex
	limiter wire.StreamLimiter
	// recent holds, for each index modulo its length, the highest sequence that was cut or repaired. It covers
	// segments that the store's index lacks because they are being written or did not fit on the disk.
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

// recordDigestLocked keeps the first digest of each recent sequence.
func (f *liveFilter) recordDigestLocked(sequence segment.Sequence, digest uint64) comparison {
	switch entry := &f.recent[sequence.Index()%recentDigestCount]; {
	case sequence > entry.sequence:
		entry.sequence, entry.digest = sequence, digest
	case sequence < entry.sequence:
		return comparisonUnknown
	case digest != entry.digest:
		return comparisonConflict
	}
	return comparisonConsistent
}
