package replay

import (
	"bytes"
	"slices"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxLookBackCount is how many segments before a range are searched for its keyframe.
const maxLookBackCount = 30

// extendToKeyframe returns r preceded by the segments back to the keyframe that its first picture depends on, if they are
// stored, and a remuxer that starts at that keyframe, or else with the first stored segment of r.
func (e *exchange) extendToKeyframe(r selection) (ranges []selection, m remuxer, err error) {
	unchanged := []selection{r}
	if e.isClip { // it has that keyframe, and its token opens nothing earlier
		return unchanged, remuxer{start: -1}, nil
	}
	isDependent := false
	err = e.archive.readRange(e.Context(), selection{r.first, r.first, r.rendition}, false, func(header *segment.Segment) error {
		isDependent = !header.Independent
		return nil
	})
	if !isDependent {
		return unchanged, remuxer{start: -1}, err
	}
	current, err := e.readSegment(r.first, r.rendition)
	if current == nil {
		return unchanged, remuxer{start: -1}, err
	}
	ranges = []selection{r}
	for range maxLookBackCount {
		next := current
		if current, err = e.readPredecessor(next); current == nil {
			break
		}
		ranges = slices.Insert(ranges, 0, selection{current.Sequence, current.Sequence, r.rendition})
		before, samples, err := readSamples(current)
		if err != nil {
			return nil, m, err
		}
		after, err := media.ParsePayload(next.Payload)
		if err != nil {
			return nil, m, err
		}
		if m.init == "" && before.Numbers.Discontinuity != after.Numbers.Discontinuity {
			m.init, m.firstAudioEpoch = string(after.Init), next.Sequence.Epoch()
		}
		for _, sample := range slices.Backward(samples) {
			if sample.Config.Kind == media.Video && sample.Keyframe {
				m.start = sample.DecodeTime
				return ranges, m, nil
			}
		}
	}
	return unchanged, remuxer{start: -1}, err
}

// readPredecessor returns the segment whose video directly precedes that of next, or nil. It may be in the previous
// epoch, since an input that outgrows its declared bitrate or changes its audio format changes epoch between keyframes.
func (e *exchange) readPredecessor(next *segment.Segment) (*segment.Segment, error) {
	rendition := int(next.Rendition)
	if next.Sequence.Index() > 0 {
		return e.readSegment(next.Sequence-1, rendition)
	} else if next.Sequence.Epoch() == 1 {
		return nil, nil
	}
	broadcasts, err := e.archive.listBroadcasts(e.Context(), next.Sequence.Epoch()-1)
	if err != nil || len(broadcasts) == 0 || rendition >= len(broadcasts[0].Broadcast.Renditions) {
		return nil, err
	}
	previous, err := e.readSegment(segment.NewSequence(broadcasts[0].Broadcast.Epoch, broadcasts[0].LastIndex), rendition)
	if previous == nil {
		return nil, err
	}
	before, beforeErr := media.ParsePayload(previous.Payload)
	after, afterErr := media.ParsePayload(next.Payload)
	before.Numbers.Sequence++
	if beforeErr != nil || afterErr != nil || before.Numbers.Sequence != after.Numbers.Sequence {
		return nil, nil
	}
	// Another connection continues the numbers too, but not the timeline.
	isSameVideo := before.StartTime+previous.Duration == after.StartTime && bytes.Equal(findVideoRecord(before.Init), findVideoRecord(after.Init))
	if before.Numbers != after.Numbers && !isSameVideo {
		return nil, nil
	}
	return previous, nil
}

// findVideoRecord returns the decoder configuration of the video track in init, or nil.
func findVideoRecord(init []byte) []byte {
	configs, _ := media.ParseInit(init) // readSamples reports a malformed one
	for _, config := range configs {
		if config.Kind == media.Video {
			return config.Record
		}
	}
	return nil
}
