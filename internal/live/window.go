// Package live holds each stream's most recent segments in memory and pushes
// them to subscribers. Origins, parents and edges all use it, which is what
// coalesces a miss storm: any number of subscribers share one Stream, and a
// Stream has one demand on its source.
//
// Segments are forwarded in arrival order, once each. Only the relay that
// serves a viewer orders them and marks gaps.
package live

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Retention is how long after its capture a segment is kept. Anything older is too late for any viewer.
const Retention = 4 * time.Second

// HoleTimeout is how long the other hall, or a rewind, has to fill a hole before it becomes a gap.
const HoleTimeout = 800 * time.Millisecond

// OldestCursor asks for every cached segment, where the zero cursor asks for the newest only.
const OldestCursor segment.Sequence = 1

// Entry is a cached segment. Its exported fields never change.
type Entry struct {
	segment.Segment
	Record    []byte    // the viewer record, which ends with Payload; nil on an origin
	EndedAt   time.Time // end of capture, estimated on the local monotonic clock
	ArrivedAt time.Time

	sendCount int // to other nodes; guarded by the stream's mutex
}

// Window is the recent entries of one rendition, in ascending sequence. It may have holes.
type Window []*Entry

// FindAfter returns the index of the first entry above cursor, or len(w).
func (w Window) FindAfter(cursor segment.Sequence) int {
	index := len(w)
	for index > 0 && w[index-1].Sequence > cursor {
		index--
	}
	return index
}

// GetNewest returns the highest sequence, or 0.
func (w Window) GetNewest() segment.Sequence {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1].Sequence
}

// Insert adds entry, unless it is a repeat or has expired, and drops expired
// entries. The newest entry never expires, so it can serve as a cursor.
func (w *Window) Insert(entry *Entry, now time.Time) bool {
	index := w.FindAfter(entry.Sequence)
	if index > 0 && (*w)[index-1].Sequence == entry.Sequence || index < len(*w) && now.Sub(entry.EndedAt) > Retention {
		return false
	}
	*w = slices.Insert(*w, index, entry)
	newest := w.GetNewest()
	*w = slices.DeleteFunc(*w, func(e *Entry) bool { return e.Sequence != newest && now.Sub(e.EndedAt) > Retention })
	return true
}

// GetResumeCursor returns the cursor from which a new source would fill w: the end of its first run without a hole.
func (w Window) GetResumeCursor() segment.Sequence {
	for index := 1; index < len(w); index++ {
		if previous := w[index-1].Sequence; w[index].Sequence != previous+1 {
			return previous
		}
	}
	return w.GetNewest()
}
