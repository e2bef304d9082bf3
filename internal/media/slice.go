package media

import (
	"slices"
	"time"
)

// SliceFragments returns the cues and samples of fragments whose times are from start up to, but not including, end.
// init is their initialization segment.
func SliceFragments(init, fragments []byte, start, end time.Duration) (sliced []byte, err error) {
	isOutside := func(at time.Duration) bool { return at < start || at >= end }
	for _, found := range ListCues(fragments) {
		if !isOutside(found.Time) {
			sliced = AppendCue(sliced, found)
		}
	}
	samples, err := ReadSegmentSamples(slices.Concat(init, fragments))
	if err != nil {
		return nil, err
	}
	return appendSamples(sliced, slices.DeleteFunc(samples, func(s Sample) bool { return isOutside(s.DecodeTime) }))
}
