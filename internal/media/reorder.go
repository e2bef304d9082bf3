package media

import (
	"slices"
	"time"
)

const (
	// maxReorderDistance is how far a B-frame may be presented before the latest picture. A longer step is a jump.
	maxReorderDistance = time.Second
	// minRestoredStep separates the decode times of the B-frames that first show the reordering.
	minRestoredStep = time.Millisecond
)

// DecodeTimeRestorer repairs a video track whose encoder sends presentation times as decode times, with composition
// offsets of 0, although it uses B-frames. It changes nothing until a B-frame's time precedes an earlier picture's.
type DecodeTimeRestorer struct {
	latestTimes    []time.Duration // the highest presentation times, in ascending order
	depth          int             // the most pictures that have preceded one in decode order, and follow it in time
	lastDecodeTime time.Duration
}

// Restore gives picture a rising decode time, and keeps its presentation time.
func (r *DecodeTimeRestorer) Restore(picture *Sample) {
	if picture.CompositionOffset != 0 {
		*r = DecodeTimeRestorer{}
		return
	}
	presentationTime := picture.DecodeTime
	index, isRepeat := slices.BinarySearch(r.latestTimes, presentationTime)
	if laterCount := len(r.latestTimes) - index; len(r.latestTimes) > 0 && !isRepeat {
		isNear := (presentationTime - r.latestTimes[len(r.latestTimes)-1]).Abs() <= maxReorderDistance
		if !isNear || laterCount > 0 && !isBidirectional(picture) {
			r.latestTimes, index = r.latestTimes[:0], 0
		} else {
			r.depth = min(max(r.depth, laterCount), maxReorderedCount)
		}
	}
	if !isRepeat { // a repeat continues the previous picture
		r.latestTimes = slices.Insert(r.latestTimes, index, presentationTime)
		r.latestTimes = slices.Delete(r.latestTimes, 0, max(len(r.latestTimes)-maxReorderedCount-1, 0))
		decodeTime := r.latestTimes[max(len(r.latestTimes)-1-r.depth, 0)]
		if len(r.latestTimes) > 1 {
			decodeTime = max(decodeTime, r.lastDecodeTime+minRestoredStep)
		}
		r.lastDecodeTime = decodeTime
	}
	if r.depth > 0 {
		picture.DecodeTime, picture.CompositionOffset = r.lastDecodeTime, presentationTime-r.lastDecodeTime
	}
}

// isBidirectional reports whether picture's first slice is a B slice.
func isBidirectional(picture *Sample) bool {
	const sliceTypeB = 1
	unit := findFirstSlice(picture)
	if unit == nil {
		return false
	}
	fields := bitReader{data: unit[1:]}
	fields.getGolomb() // first_mb_in_slice
	return fields.getGolomb()%5 == sliceTypeB && !fields.truncated
}
