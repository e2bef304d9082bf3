package still

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const framesPerSegment = 4

// buildSegment returns segment index, whose frames have their numbers as data.
func buildSegment(index int, isKeyframe func(number int) bool) *segment.Segment {
	const frameDuration = time.Second / framesPerSegment
	config, start := media.ListBlackPictures()[0].Config, time.Duration(index)*time.Second
	var samples []media.Sample
	for number := index * framesPerSegment; len(samples) < framesPerSegment; number++ {
		samples = append(samples, media.Sample{
			Config: config, DecodeTime: time.Duration(number) * frameDuration, Duration: frameDuration,
			Keyframe: isKeyframe(number), Data: []byte{0, 0, 0, 2, 1, byte(number)},
		})
	}
	payload := media.AppendPayloadHeader(nil, media.AppendInit(nil, []*media.Config{config}), start, media.Numbers{})
	payload = media.AppendFragment(payload, 1, [][]media.Sample{samples})
	return &segment.Segment{CaptureTime: time.Unix(int64(index), 0), Duration: time.Second, Payload: payload}
}

func TestStillIsTheLatestKeyframeOrAnUnbrokenRunFromIt(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		keyframes := rapid.SliceOfN(rapid.IntRange(0, 40*framesPerSegment), 0, 6).Draw(r, "keyframes")
		holes := rapid.SliceOfN(rapid.IntRange(0, 40), 0, 2).Draw(r, "holes")
		target := rapid.IntRange(0, 40).Draw(r, "target")
		first := rapid.IntRange(0, target).Draw(r, "first")
		maxFrameAge := rapid.SampledFrom([]time.Duration{0, 1500 * time.Millisecond}).Draw(r, "maxFrameAge")
		found, err := Search{
			First: segment.NewSequence(1, uint32(first)), Target: segment.NewSequence(1, uint32(target)),
			MaxKeyframeAge: 2 * time.Second, MaxFrameAge: maxFrameAge,
			ReadSegment: func(sequence segment.Sequence) (*segment.Segment, error) {
				if index := int(sequence.Index()); index < first {
					r.Fatalf("segment %d was read", index)
				} else if !slices.Contains(holes, index) {
					return buildSegment(index, func(number int) bool { return slices.Contains(keyframes, number) }), nil
				}
				return nil, nil
			},
		}.FindStill()

		keyframe := -1
		for _, number := range keyframes {
			index := number / framesPerSegment
			if index >= max(first, target-MaxSearchCount+1) && index <= target && !slices.Contains(holes, index) {
				keyframe = max(keyframe, number)
			}
		}
		if (keyframe < 0) != errors.Is(err, ErrNoKeyframe) {
			r.Fatalf("got the error %v, and the latest keyframe is %d", err, keyframe)
		} else if keyframe < 0 {
			return
		}
		getAge := func(number int) time.Duration {
			if slices.Contains(holes, target) { // its capture time is unknown
				return time.Duration(target-number/framesPerSegment-1) * time.Second
			}
			return time.Duration(target*framesPerSegment-number) * time.Second / framesPerSegment
		}
		last := (keyframe/framesPerSegment + 1) * framesPerSegment
		for last < target*framesPerSegment && getAge(last) >= maxFrameAge {
			last += framesPerSegment
		}
		isBroken := slices.ContainsFunc(holes, func(index int) bool {
			return index > keyframe/framesPerSegment && index <= last/framesPerSegment
		})
		if isBroken || getAge(keyframe) <= 2*time.Second {
			last = keyframe
		}
		samples, err := ParseFile(found.File)
		if err != nil || len(samples) != last-keyframe+1 || found.CaptureTime.UnixMilli() != int64(last)*250 {
			r.Fatalf("got %d samples until %v and the error %v, expected frames %d to %d",
				len(samples), found.CaptureTime, err, keyframe, last)
		}
		for index, sample := range samples {
			if number := int(sample.Data[len(sample.Data)-1]); number != keyframe+index {
				r.Fatalf("sample %d is frame %d, expected %d", index, number, keyframe+index)
			}
		}
	})
}

func FuzzFindStill(f *testing.F) {
	f.Add(buildSegment(1, func(number int) bool { return number == 5 }).Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		read := func(segment.Sequence) (*segment.Segment, error) { return &segment.Segment{Payload: payload}, nil }
		if found, err := (Search{First: 1, Target: 2, ReadSegment: read}).FindStill(); err == nil {
			ParseFile(found.File)
		}
	})
}
