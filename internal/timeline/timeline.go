// Package timeline decides where each segment lies in its show: its HLS numbers, its timestamps and its date. A
// broadcast's gateway writes entries (see Writer), the halls store them, and every playlist is computed from them.
// The package is pure. See docs/reference/hls.md and journal/stored-timeline.md.
package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// MaxEntryCount is how many of the latest entries Timeline.Merge keeps.
	MaxEntryCount = 16
	// MaxDiscontinuityStep is the most by which a playlist can raise its discontinuity number at one segment.
	MaxDiscontinuityStep = 256
)

// Position is what a playlist states about a segment, beyond the segment's own times.
type Position struct {
	Number, Discontinuity uint64        // media sequence number and discontinuity sequence number
	TimeShift             time.Duration // added to its timestamps; whole milliseconds
	DateShift             time.Duration // added to its capture time; never negative
}

// Entry gives the position of one segment. Each later segment of that epoch, up to the next entry, has the same one
// with the next number. Within a show, the numbers and the dates of entries rise with their sequences.
type Entry struct {
	FirstSequence segment.Sequence
	Position
	// SkippedCount segments before FirstSequence have no position, since their time was taken out of the timeline.
	SkippedCount uint32
	// CaptureTime is that of the first segment by its broadcaster's clock, and ClusterTime is that instant by the
	// cluster's. Both are whole microseconds.
	CaptureTime, ClusterTime time.Time
}

// extend returns the position that e gives to sequence, which is of its epoch.
func (e *Entry) extend(sequence segment.Sequence) Position {
	position := e.Position
	position.Number += uint64(sequence - e.FirstSequence) // modulo 2^64 for an earlier one
	return position
}

// compareEntries orders two entries of one segment, which two gateways may have written. The higher one stands.
func compareEntries(a, b Entry) int {
	return cmp.Or(
		cmp.Compare(a.Discontinuity, b.Discontinuity), cmp.Compare(a.Number, b.Number),
		cmp.Compare(a.TimeShift, b.TimeShift), cmp.Compare(a.DateShift, b.DateShift),
		cmp.Compare(a.SkippedCount, b.SkippedCount), a.ClusterTime.Compare(b.ClusterTime),
		a.CaptureTime.Compare(b.CaptureTime),
	)
}

// Timeline is consecutive entries of a stream, by ascending FirstSequence. It is never modified.
type Timeline []Entry

// Merge returns t with entries, and those of them that were new. The result does not depend on the order of merges.
func (t Timeline) Merge(entries ...Entry) (merged Timeline, added []Entry) {
	for _, entry := range entries {
		index, isKnown := slices.BinarySearchFunc(t, entry.FirstSequence, func(known Entry, first segment.Sequence) int {
			return cmp.Compare(known.FirstSequence, first)
		})
		isTooOld := !isKnown && index == 0 && len(t) == MaxEntryCount
		if isTooOld || isKnown && compareEntries(entry, t[index]) <= 0 {
			continue
		}
		rest := t[index:]
		if isKnown {
			rest = rest[1:]
		}
		t = slices.Concat(t[:index], Timeline{entry}, rest)
		t, added = t[max(len(t)-MaxEntryCount, 0):], append(added, entry)
	}
	return t, added
}

// FindEntry returns the entry that gives sequence its position, or nil if its epoch has none. That is the epoch's first
// one for an earlier segment. An entry that would lower the numbers without a skip is void: its gateway did not know
// of the one before.
func (t Timeline) FindEntry(sequence segment.Sequence) (found *Entry) {
	for index := range t {
		entry := &t[index]
		switch {
		case entry.FirstSequence.Epoch() != sequence.Epoch():
		case found == nil:
			found = entry
		case entry.FirstSequence > sequence:
			return found
		case entry.SkippedCount > 0 || entry.Number >= found.extend(entry.FirstSequence).Number:
			found = entry
		}
	}
	return found
}

// Locate returns the position of a segment. In an epoch without an entry, as of release 0001eadc and before, that is
// what its payload states.
func (t Timeline) Locate(header *Header) Position {
	entry := t.FindEntry(header.Sequence)
	if entry == nil {
		return header.getProposal()
	}
	position := entry.extend(header.Sequence)
	if header.IsOpaque {
		position.Number = header.Numbers.Sequence
	}
	return position
}

// IsSkipped reports whether no playlist may list the segment.
func (t Timeline) IsSkipped(sequence segment.Sequence) bool {
	return slices.ContainsFunc(t, func(entry Entry) bool {
		return sequence < entry.FirstSequence && entry.FirstSequence-sequence <= segment.Sequence(entry.SkippedCount)
	})
}

// FindDiscontinuity returns the discontinuity number of the media sequence number number, which precedes a segment
// whose discontinuity number is following. Filler has that of the segment before it.
func (t Timeline) FindDiscontinuity(number, following uint64) uint64 {
	for _, entry := range slices.Backward(t) {
		if entry.Discontinuity > following {
			continue
		}
		if following-entry.Discontinuity > MaxDiscontinuityStep {
			break
		}
		if following = entry.Discontinuity; entry.Number <= number {
			break
		}
	}
	return following
}
