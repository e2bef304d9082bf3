package replay

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxLookBackCount is how many segments before a range are searched for its keyframe.
const maxLookBackCount = 30

// extendToKeyframe returns r preceded by the segments back to the keyframe that its first picture depends on, if they are
// stored. start is the time of that keyframe, or negative if the replay starts with the first stored segment of r.
func (e *exchange) extendToKeyframe(r selection) (ranges []selection, start time.Duration, err error) {
	unchanged := []selection{r}
	isDependent := false
	err = e.archive.readRange(e.Context(), selection{r.first, r.first, r.rendition}, false, func(header *segment.Segment) error {
		isDependent = !header.Independent
		return nil
	})
	if !isDependent {
		return unchanged, -1, err
	}
	current, err := e.readSegment(r.first, r.rendition)
	if current == nil {
		return unchanged, -1, err
	}
	ranges = []selection{r}
	for range maxLookBackCount {
		if current, err = e.readPredecessor(current); current == nil {
			break
		}
		ranges = slices.Insert(ranges, 0, selection{current.Sequence, current.Sequence, r.rendition})
		_, samples, err := readSamples(current)
		if err != nil {
			return nil, 0, err
		}
		for _, sample := range slices.Backward(samples) {
			if sample.Config.Kind == media.Video && sample.Keyframe {
				return ranges, sample.DecodeTime, nil
			}
		}
	}
	return unchanged, -1, err
}

// readPredecessor returns the segment whose media directly precedes that of next, or nil. It may be
// in the previous epoch, since an input that outgrows its declared bitrate changes epoch between keyframes.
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
	if beforeErr != nil || afterErr != nil || before.Numbers != after.Numbers {
		return nil, nil
	}
	return previous, nil
}
