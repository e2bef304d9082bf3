package media_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// packageChunks returns the chunks of 3 s with a video track for each of configs.
func packageChunks(t *testing.T, sampleRate int, configs ...*media.Config) (chunks []media.Chunk) {
	const duration = 3 * time.Second
	var tracks [][]media.Sample
	for index, config := range configs {
		tracks = append(tracks, generateVideo(config, index, 30, 60, duration))
	}
	var packager media.Packager
	for _, sample := range interleaveTracks(append(tracks, generateAudioAtRate(t, sampleRate, duration))...) {
		completed, err := packager.Add(sample)
		if err != nil {
			t.Fatal(err)
		}
		chunks = append(chunks, completed...)
	}
	return append(chunks, packager.Flush()...)
}

func readRendition(t *testing.T, chunks []media.Chunk, renditionIndex int) []media.Sample {
	var data []byte
	for _, chunk := range chunks {
		data = append(data, chunk.Parts[renditionIndex]...)
	}
	samples, err := media.ReadAllSamples(data)
	if err != nil {
		t.Fatal(err)
	}
	return samples
}

func TestConvertedChunksKeepEveryFrameAndItsParameterSets(t *testing.T) {
	small, large := newVideoConfig(t, sps180p), newVideoConfig(t, sps360p)
	for name, test := range map[string]struct {
		source, target []*media.Config
		sourceIndexes  []int // by rendition of target
	}{
		"another resolution": {[]*media.Config{small}, []*media.Config{large}, []int{0}},
		"fewer renditions":   {[]*media.Config{small}, []*media.Config{small, large}, []int{0, 0}},
		"more renditions":    {[]*media.Config{small, large}, []*media.Config{small}, []int{1}},
	} {
		source, target := packageChunks(t, 48000, test.source...), packageChunks(t, 48000, test.target...)[0].Layout
		converted := slices.Clone(source)
		if err := media.ConvertChunks(converted, target); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for renditionIndex, sourceIndex := range test.sourceIndexes {
			actual, expected := readRendition(t, converted, renditionIndex), readRendition(t, source, sourceIndex)
			if !slices.EqualFunc(actual, expected, func(actual, expected media.Sample) bool {
				if expected.Config.Kind == media.Video {
					if expected.Keyframe {
						expected.Data = media.InsertParameterSets(expected.Config, expected.Data)
					}
					expected.Config = test.target[renditionIndex]
				}
				return bytes.Equal(actual.Data, expected.Data) && actual.Config.IsEqual(expected.Config) && actual.Keyframe == expected.Keyframe &&
					actual.DecodeTime == expected.DecodeTime && actual.CompositionOffset == expected.CompositionOffset
			}) {
				t.Errorf("%s: rendition %d differs from rendition %d of the source", name, renditionIndex, sourceIndex)
			}
		}
	}
}

func TestChunksThatTheTargetCannotDecodeAreNotConverted(t *testing.T) {
	small, large := newVideoConfig(t, sps180p), newVideoConfig(t, sps360p)
	target, single := packageChunks(t, 48000, small, large)[0].Layout, packageChunks(t, 48000, large)
	dependentIndex := slices.IndexFunc(single, func(chunk media.Chunk) bool { return chunk.Offset == 0 && !chunk.Keyframe })
	for name, chunks := range map[string][]media.Chunk{
		"another sample rate":                packageChunks(t, 44100, small, large),
		"other renditions between keyframes": single[dependentIndex:],
	} {
		if err := media.ConvertChunks(chunks, target); err == nil || chunks[0].Layout == target {
			t.Errorf("%s: got error %v, expected one and no conversion", name, err)
		}
	}
}
