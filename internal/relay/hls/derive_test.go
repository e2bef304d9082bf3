package hls

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// packageClip returns segments of the clip, with one picture in frameStep and a cue in every chunk.
func packageClip(t *testing.T, frameStep int) (prefixes []segment.Prefix) {
	source, err := clip.NewLoop()
	requireNoError(t, err)
	var packager media.Packager
	var open segment.Prefix
	for pictureCount := 0; len(prefixes) < 4; {
		sample, err := source.ReadSample()
		requireNoError(t, err)
		sample.Duration = 0
		if sample.Config.Kind == media.Video {
			if pictureCount++; !sample.Keyframe && pictureCount%frameStep != 0 {
				continue
			}
		}
		chunks, err := packager.Add(sample)
		requireNoError(t, err)
		for _, chunk := range chunks {
			offset, _ := media.FindCueOffset(chunk.Parts[0])
			box := media.AppendCue(nil, media.TimedCue{Cue: cue.Cue{Data: "{}"}, Time: chunk.StartTime})
			open.Payload = slices.Concat(open.Payload, chunk.Parts[0][:offset], box, chunk.Parts[0][offset:])
			open.Duration += chunk.Duration
			end := segment.Boundary{Size: len(open.Payload), Duration: open.Duration}
			open.Boundaries = append(open.Boundaries, end)
			if open.IsComplete = chunk.EndsSegment(); open.IsComplete {
				prefixes, open = append(prefixes, open), segment.Prefix{}
			}
		}
	}
	return prefixes
}

func listTrackSamples(t *testing.T, file []byte) []media.Sample {
	samples, err := media.ReadAllSamples(file)
	requireNoError(t, err)
	slices.SortStableFunc(samples, func(a, b media.Sample) int { return a.Track - b.Track })
	return samples
}

func TestPartsHaveEverySampleAndCueOnceAtAnyFrameRate(t *testing.T) {
	const shift = 3 * time.Second
	for frameStep := 1; frameStep <= 12; frameStep++ {
		for _, prefix := range packageClip(t, frameStep) {
			item, payload, err := describePrefix(&prefix, segment.FormatFMP4, nil)
			requireNoError(t, err)
			s := &stored{prefix: prefix, payload: payload, parts: item.Parts}
			s.headerSize = len(prefix.Payload) - len(payload.Fragments)
			joined := slices.Clone(payload.Init)
			for index := range item.Parts {
				body, err := s.buildBody(playlist.Name{Kind: playlist.KindPart, PartIndex: index, Shift: shift})
				requireNoError(t, err)
				joined = append(joined, body...)
			}
			isShifted := func(actual, expected media.Sample) bool {
				offset := actual.DecodeTime - expected.DecodeTime
				return bytes.Equal(actual.Data, expected.Data) && (offset-shift).Abs() < time.Millisecond
			}
			expectedCues := media.ListCues(media.AppendShiftedCues(nil, prefix.Payload, shift))
			hasSamples := slices.EqualFunc(listTrackSamples(t, joined), listTrackSamples(t, prefix.Payload), isShifted)
			if !hasSamples || !slices.Equal(media.ListCues(joined), expectedCues) {
				t.Fatalf("with one picture in %d, the parts %v differ from their segment", frameStep, item.Parts)
			}
		}
	}
}
