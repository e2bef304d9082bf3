package encoder

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// An encoder states an average, which its rate control misses by less than a measurement of one second does.
	statedMargin   = 1.15
	measuredMargin = 1.5
	// containerBitrate covers the boxes of one segment at 60 frames per second.
	containerBitrate = 32_000
	minBitrate       = 96_000
)

// ParseBitrates parses peak bitrates in bit/s, such as "3000k" or "700k,1.5M,3M":
// one for each rendition, from the smallest picture to the largest.
func ParseBitrates(text string) (bitrates []uint64, err error) {
	if text == "" {
		return nil, nil
	}
	for field := range strings.SplitSeq(text, ",") {
		value, err := strconv.ParseFloat(strings.NewReplacer("k", "e3", "M", "e6").Replace(field), 64)
		if err != nil || !(value >= minBitrate && value <= segment.MaxBitrate) || len(bitrates) == segment.MaxRenditions {
			return nil, media.NewInputError("bitrate must list 1 to %d values from %dk to %dM, such as 700k,3M", segment.MaxRenditions, minBitrate/1000, segment.MaxBitrate/1_000_000)
		}
		bitrates = append(bitrates, uint64(value))
	}
	return bitrates, nil
}

// measureBitrates returns the bit/s of each rendition of one segment. A short segment counts as one second.
func measureBitrates(chunks []media.Chunk) []float64 {
	last := &chunks[len(chunks)-1]
	seconds := max(last.Offset+last.Duration, time.Second).Seconds()
	bitrates := make([]float64, len(last.Parts))
	for _, chunk := range chunks {
		for index, part := range chunk.Parts {
			bitrates[index] += 8 * float64(len(part)) / seconds
		}
	}
	return bitrates
}

// declareRenditions returns the first declaration of a layout. In order of
// preference it uses overrides, the encoder's statement, or the first segment.
func declareRenditions(firstSegment []media.Chunk, overrides []uint64) ([]segment.Rendition, error) {
	renditions := slices.Clone(firstSegment[0].Layout.Renditions)
	if len(overrides) > 0 && len(overrides) != len(renditions) {
		return nil, media.NewInputError("bitrate lists %d values, but the encoder sends %d renditions", len(overrides), len(renditions))
	}
	for index, measured := range measureBitrates(firstSegment) {
		switch rendition := &renditions[index]; {
		case len(overrides) > 0:
			rendition.Bitrate = overrides[index]
		case rendition.Bitrate > segment.MaxBitrate:
			return nil, newBitrateError(rendition.Name, float64(rendition.Bitrate))
		case rendition.Bitrate > 0:
			rendition.Bitrate = uint64(statedMargin*float64(rendition.Bitrate)) + containerBitrate
		default:
			rendition.Bitrate = uint64(measuredMargin * measured)
		}
	}
	return clampBitrates(renditions), nil
}

// raiseRenditions returns the declaration that replaces outgrown, given the segment that exceeded it.
func raiseRenditions(excessiveSegment []media.Chunk, outgrown []segment.Rendition) ([]segment.Rendition, error) {
	renditions := slices.Clone(outgrown)
	for index, measured := range measureBitrates(excessiveSegment) {
		rendition := &renditions[index]
		if rendition.Bitrate == segment.MaxBitrate && measured > segment.MaxBitrate {
			return nil, newBitrateError(rendition.Name, measured)
		}
		rendition.Bitrate = max(rendition.Bitrate, uint64(measuredMargin*measured))
	}
	return clampBitrates(renditions), nil
}

// clampBitrates keeps the bitrates within the limits and ascending, without reordering the renditions.
func clampBitrates(renditions []segment.Rendition) []segment.Rendition {
	floor := uint64(minBitrate)
	for index := range renditions {
		floor = min(max(renditions[index].Bitrate, floor), segment.MaxBitrate)
		renditions[index].Bitrate = floor
	}
	return renditions
}

func newBitrateError(name string, bitrate float64) error {
	const recommendedKbps = segment.MaxBitrate / 1000 * 3 / 4
	return media.NewInputError("rendition %s has %.0f kbit/s, above the limit of %d kbit/s: lower the encoder's bitrate to %d kbit/s or less (OBS: Settings, Output, Bitrate; ffmpeg: -b:v and -maxrate)",
		name, bitrate/1000, segment.MaxBitrate/1000, recommendedKbps)
}
