// Package still takes single pictures out of a broadcast, as MP4 files with the frames that a decoder needs. It
// performs no I/O.
package still

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// MaxSearchCount is how many segments are searched for a keyframe.
	MaxSearchCount = 30
	// The frames that follow a keyframe are used only up to these limits, which bound the decoder's time.
	maxFollowingSize  = 6 << 20
	maxFollowingCount = 1024
	// KeyframeOnly, as Search.MaxKeyframeAge, accepts a keyframe of any age.
	KeyframeOnly = time.Duration(1<<63 - 1)
	// displayDuration is that of a file with one picture.
	displayDuration = time.Second
)

// ErrNoKeyframe says that none of the searched segments has a keyframe.
var ErrNoKeyframe = errors.New("no keyframe is stored there")

// Still is the frames of one picture.
type Still struct {
	// File is a fragmented MP4 with one video track. It starts with a keyframe, and its last sample is the picture.
	File []byte
	// Sequence and CaptureTime are those of the picture.
	Sequence    segment.Sequence
	CaptureTime time.Time
}

// Search looks for the picture of one segment.
type Search struct {
	// Target is that segment. Those back to First, which has the same epoch, may supply its keyframe.
	First, Target segment.Sequence
	// The picture is the latest keyframe. If that precedes Target by over MaxKeyframeAge, it is the first frame of the
	// earliest segment within MaxFrameAge of Target, since that needs the fewest frames. MaxFrameAge is the smaller.
	MaxKeyframeAge, MaxFrameAge time.Duration
	// ReadSegment returns nil for a segment that is not stored.
	ReadSegment func(segment.Sequence) (*segment.Segment, error)
}

// frame is a video sample with its segment and its capture time.
type frame struct {
	media.Sample
	sequence    segment.Sequence
	captureTime time.Time
}

// FindStill returns the keyframe alone if the frames between it and the picture are incomplete or too many.
func (s Search) FindStill() (Still, error) {
	var following []frame // up to the picture
	var targetTime time.Time
	followingSize, isComplete := 0, true
	for distance := range segment.Sequence(min(s.Target-s.First+1, MaxSearchCount)) {
		frames, err := s.readFrames(s.Target - distance)
		if err != nil {
			return Still{}, err
		}
		keyframeIndex := findLastKeyframe(frames)
		frames = frames[max(keyframeIndex, 0):]
		if len(frames) == 0 {
			isComplete = false
			continue
		} else if distance == 0 {
			targetTime = frames[0].captureTime
		}
		// The broadcaster chooses the capture times, so the segments are counted too.
		age := max(targetTime.Sub(frames[0].captureTime), time.Duration(int(distance)-1)*time.Second)
		isRecent := distance == 0 || age < s.MaxFrameAge
		if isRecent && keyframeIndex < 0 {
			frames, following, followingSize, isComplete = frames[:1], nil, 0, true
		}
		for _, next := range frames {
			followingSize += len(next.Data)
		}
		isWithinLimits := followingSize <= maxFollowingSize && len(following)+len(frames) <= maxFollowingCount
		if isComplete = isComplete && isWithinLimits; isComplete {
			following = slices.Concat(frames, following)
		}
		if keyframeIndex < 0 {
			continue
		}
		if isComplete && age > s.MaxKeyframeAge {
			return buildStill(following), nil
		}
		return buildStill(frames[:1]), nil
	}
	return Still{}, ErrNoKeyframe
}

func (s Search) readFrames(sequence segment.Sequence) (frames []frame, err error) {
	stored, err := s.ReadSegment(sequence)
	if stored == nil {
		return nil, err
	}
	var samples []media.Sample
	payload, err := media.ParsePayload(stored.Payload)
	if err == nil {
		samples, err = media.ReadSegmentSamples(stored.Payload)
	}
	if err != nil {
		return nil, media.NewInputError("segment %v is not valid video: %v", sequence, err)
	}
	for _, sample := range samples {
		if sample.Config.Kind == media.Video && len(sample.Data) > 0 {
			offset := min(max(sample.DecodeTime-payload.StartTime, 0), stored.Duration)
			frames = append(frames, frame{sample, sequence, stored.CaptureTime.Add(offset)})
		}
	}
	return frames, nil
}

func findLastKeyframe(frames []frame) int {
	for index := range slices.Backward(frames) {
		if frames[index].Keyframe {
			return index
		}
	}
	return -1
}

func buildStill(frames []frame) Still {
	samples := make([]media.Sample, len(frames))
	for index, next := range frames {
		samples[index] = next.Sample
	}
	samples[0].DecodeTime = 0
	if len(samples) == 1 {
		samples[0].CompositionOffset, samples[0].Duration = 0, displayDuration
	}
	file := media.AppendInit(nil, []*media.Config{samples[0].Config})
	picture := frames[len(frames)-1]
	return Still{media.AppendFragment(file, 1, [][]media.Sample{samples}), picture.sequence, picture.captureTime}
}

// ParseFile returns the samples of Still.File, in decode order.
func ParseFile(file []byte) ([]media.Sample, error) {
	samples, err := media.ReadSegmentSamples(file)
	if err != nil {
		return nil, err
	}
	isAudio := func(sample media.Sample) bool { return sample.Config.Kind != media.Video }
	if len(samples) == 0 || len(samples) > maxFollowingCount || slices.ContainsFunc(samples, isAudio) {
		return nil, fmt.Errorf("the file has %d samples, expected 1 to %d of video", len(samples), maxFollowingCount)
	}
	return samples, nil
}

// SelectRendition returns the index of the lowest of renditions whose longer side has at least side pixels, or else
// that of the highest.
func SelectRendition(renditions []segment.Rendition, side int) int {
	for index, rendition := range renditions {
		if int(max(rendition.Width, rendition.Height)) >= side {
			return index
		}
	}
	return len(renditions) - 1
}
