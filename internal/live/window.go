// Package live holds each stream's most recent segments in memory and pushes
// them to subscribers. Origins, parents and edges all use it, which is what
// coalesces a miss storm: any number of subscribers share one Stream, and a
// Stream has one demand on its source.
//
// A segment is cached from its first part on. A subscriber gets each part as it arrives, or
// each segment when it is complete, in arrival order and once. Only the relay that serves
// a viewer orders them and marks gaps.
package live

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Retention is how long after its capture a segment is kept. Anything older is too late for any viewer.
const Retention = timing.Retention

// HoleTimeout is how long the other hall, or a rewind, has to fill a hole before it becomes a gap.
const HoleTimeout = timing.HoleTimeout

// OldestCursor asks for every cached segment, where the zero cursor asks for the newest only.
const OldestCursor segment.Sequence = 1

// FutureCursor asks only for the segments whose capture ends after the request, each from its first part.
const FutureCursor segment.Sequence = math.MaxInt64

// Cursor is a position in a rendition: after segment After, and after PartCount parts of the next.
type Cursor struct {
	After     segment.Sequence
	PartCount int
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

// Find returns the entry of sequence, or nil.
func (w Window) Find(sequence segment.Sequence) *Entry {
	if index := w.FindAfter(sequence); index > 0 && w[index-1].Sequence == sequence {
		return w[index-1]
	}
	return nil
}

// startsAbove reports whether w lacks the successor of cursor and all that precedes it.
func (w Window) startsAbove(cursor segment.Sequence) bool {
	return len(w) == 0 || w[0].Sequence > cursor+1
}

// GetNewest returns the highest sequence, or 0.
func (w Window) GetNewest() segment.Sequence {
	if len(w) == 0 {
		return 0
	}
	return w[len(w)-1].Sequence
}

// FindKeyframe returns the index of the latest entry that starts with a keyframe and is recent enough for a
// viewer that joins at joinedAt, or else that of the last entry.
func (w Window) FindKeyframe(joinedAt time.Time) int {
	for index, entry := range slices.Backward(w) {
		if entry.Independent && joinedAt.Sub(entry.EndedAt) <= timing.MaxFirstSegmentAge {
			return index
		}
	}
	return len(w) - 1
}

// Insert adds entry, or puts it in place of an incomplete entry that it supersedes, and drops expired entries.
// It reports false for a repeat or an expired entry. The newest entry never expires, so it can serve as a cursor.
func (w *Window) Insert(entry *Entry, now time.Time) bool {
	index := w.FindAfter(entry.Sequence)
	if index > 0 && (*w)[index-1].Sequence == entry.Sequence {
		previous := (*w)[index-1]
		if previous.IsComplete || !entry.IsComplete && (len(entry.Boundaries) <= len(previous.Boundaries) || !entry.Extends(&previous.Prefix)) {
			return false
		}
		(*w)[index-1] = entry
		return true
	}
	if now.Sub(entry.EndedAt) > Retention {
		if index < len(*w) {
			return false
		}
		now = entry.EndedAt // the last segments before an interruption stay together
	}
	*w = slices.Insert(*w, index, entry)
	newest := w.GetNewest()
	*w = slices.DeleteFunc(*w, func(e *Entry) bool { return e.Sequence != newest && now.Sub(e.EndedAt) > Retention })
	return true
}

// GetResumeCursor returns the cursor from which a new source would fill w: its first hole that is not a gap yet,
// or its end. Everything after the cursor is sent again.
func (w Window) GetResumeCursor(now time.Time) Cursor {
	isAwaited := func(successor int) bool {
		return successor == len(w) || now.Sub(w[successor].ArrivedAt) < HoleTimeout
	}
	for index, entry := range w {
		if index > 0 && entry.Sequence != w[index-1].Sequence+1 && isAwaited(index) {
			return Cursor{After: w[index-1].Sequence}
		} else if !entry.IsComplete && isAwaited(index+1) {
			return Cursor{After: entry.Sequence - 1, PartCount: len(entry.Boundaries)}
		}
	}
	return Cursor{After: w.GetNewest()}
}
