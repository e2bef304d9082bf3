package history

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// RecentSegmentCount segments span live.Retention even at the shortest duration that the rate limit allows.
const RecentSegmentCount = 16

// Index is the part of store.Store that reads only the index. After an error the store has failed, and the process exits.
type Index interface {
	List(keys store.Range, limit int) ([]store.Entry, error)
	FindFloor(limit store.Key) (sequence uint64, found bool, err error)
}

// ListRecentSegments returns a range, with its digest, for each of the last RecentSegmentCount segments of the highest epoch of stream.
func ListRecentSegments(index Index, stream store.StreamID) (recent []store.Range, err error) {
	highest, isFound, err := index.FindFloor(store.Key{Stream: stream, Sequence: math.MaxUint64})
	if !isFound || err != nil {
		return nil, err
	}
	epoch := segment.Sequence(highest).Epoch()
	last, _, err := index.FindFloor(NewKey(stream, epoch, MaxSegmentIndex))
	if err != nil || segment.Sequence(last).Epoch() != epoch {
		return nil, err
	}
	entries, err := index.List(store.Range{Stream: stream, First: last - uint64(min(uint32(last), RecentSegmentCount-1)), Last: last}, RecentSegmentCount)
	for _, listed := range entries {
		if listed.HasDigest() {
			recent = append(recent, store.Range{Stream: stream, First: listed.Key.Sequence, Last: listed.Key.Sequence, Digest: listed.Digest})
		}
	}
	return recent, err
}
