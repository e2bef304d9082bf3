package timeline

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// overlapTimeout is above the time for which a relay leaves out keyframes that overlap its filler.
const overlapTimeout = 5 * time.Second

// mark is a segment that relays may have been shown. Its times are local.
type mark struct {
	Header
	endedAt, arrivedAt time.Time // of its capture so far, and of its latest chunk
	isEstimated        bool      // from a Tail with ClusterEndTime
	isLive             bool      // see Tail
}

// countFiller returns the most filler that a relay lists after m if the next segment arrives elapsed after it.
func (m *mark) countFiller(elapsed time.Duration) uint64 {
	overdue := elapsed + arrivalMargin - FillerTimeout
	if overdue < 0 {
		return 0
	}
	return uint64(overdue/GetFillerDuration(m.Duration)) + 1
}

// Follower finds the base of a stream: the newest segment that every relay has listed, and that filler would follow.
// Later ones have come too late for a playlist, or are not decodable. The zero value knows no segment.
type Follower struct {
	entries Timeline
	base    *mark
	// overlappedAt is when the first keyframe after base arrived, or zero.
	overlappedAt time.Time
}

// AddSegment takes a complete segment that a hall shows at now, age after the end of its capture.
func (f *Follower) AddSegment(entries Timeline, header Header, now time.Time, age time.Duration) {
	if f.entries = entries; f.base == nil || header.Sequence > f.base.Sequence {
		f.addComplete(&mark{Header: header, endedAt: now.Add(-age), arrivedAt: now})
	}
}

// GetBase returns Tail.Base for the stream's newest segment.
func (f *Follower) GetBase(newest *Header, now time.Time) *Tail {
	if f.base == nil || f.base.Sequence >= newest.Sequence {
		return nil
	}
	return &Tail{Header: f.base.Header, Age: now.Sub(f.base.endedAt)}
}

func (f *Follower) addComplete(complete *mark) {
	if complete.Independent && f.overlappedAt.IsZero() {
		f.overlappedAt = complete.arrivedAt
	}
	isOverdue := complete.Independent && complete.arrivedAt.Sub(f.overlappedAt) > overlapTimeout
	if f.base == nil || isOverdue || f.isListedEverywhere(complete) {
		f.setBase(complete)
	}
}

func (f *Follower) setBase(base *mark) { f.base, f.overlappedAt = base, time.Time{} }

func (f *Follower) locate(m *mark) Position { return f.entries.Locate(&m.Header) }

// isListedEverywhere reports whether a complete segment is ahead of all filler, and decodable.
func (f *Follower) isListedEverywhere(complete *mark) bool {
	fillerCount := f.base.countFiller(complete.arrivedAt.Sub(f.base.arrivedAt))
	if complete.IsOpaque || complete.Sequence == f.base.Sequence {
		return complete.IsOpaque || fillerCount == 0
	}
	freeCount, freeTime := f.measureRoom(&complete.Header, f.locate(complete))
	fillerTime := time.Duration(fillerCount) * GetFillerDuration(f.base.Duration)
	isAhead := fillerCount == 0 || freeCount >= fillerCount && freeTime >= fillerTime-Tolerance
	return isAhead && (complete.Independent || freeCount == 0)
}

// measureRoom returns the numbers and the decode time that lie between f.base and next at position. Filler before a
// discontinuity needs no time.
func (f *Follower) measureRoom(next *Header, position Position) (freeCount uint64, freeTime time.Duration) {
	base := f.locate(f.base)
	freeCount = max(position.Number, base.Number+1) - base.Number - 1
	if position.Discontinuity != base.Discontinuity {
		return freeCount, time.Duration(freeCount) * timing.MaxSegmentDuration
	}
	mediaGap, _ := f.base.measureGapsTo(next)
	return freeCount, mediaGap + position.TimeShift - base.TimeShift
}
