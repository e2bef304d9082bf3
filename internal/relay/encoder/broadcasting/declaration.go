package broadcasting

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// An encoder states an average, which its rate control misses by less than a measurement of one second does.
	statedMargin   = 1.15
	measuredMargin = 1.5
	// containerBitrate covers the boxes of one segment at 60 frames per second.
	containerBitrate = 32_000
	// MinBitrate is the lowest that is declared.
	MinBitrate = 96_000

	// An encoder that states no bitrate is expected to need referenceBitrate for 720p at 30 frames per second.
	// H.264's need grows more slowly than the pixel count, and than the frame rate. See journal/stock-encoders.md.
	referenceBitrate    = 4_000_000
	referencePixelCount = 1280 * 720
	referenceFrameRate  = 30
	pixelCountExponent  = 0.75
	frameRateExponent   = 0.6
	// TypicalAudioBitrate is assumed for audio that states none.
	TypicalAudioBitrate = 160_000
)

// measureBitrates returns the bit/s of each rendition of one segment. A short segment counts as one second.
func measureBitrates(chunks []media.Chunk) []float64 {
	last := &chunks[len(chunks)-1]
	seconds := max(last.GetEndTime()-chunks[0].StartTime, time.Second).Seconds()
	bitrates := make([]float64, len(last.Parts))
	for _, chunk := range chunks {
		for index, part := range chunk.OmitRepeatedSizes().Parts {
			bitrates[index] += 8 * float64(len(part)) / seconds
		}
	}
	return bitrates
}

// estimateBitrate returns the peak bit/s that ordinary video of this size and frameRate needs, with its audio.
// A camera lowers its frame rate in the dark, so a rate below referenceFrameRate is not trusted.
func estimateBitrate(rendition segment.Rendition, frameRate float64) uint64 {
	pixelRatio := float64(rendition.Width) * float64(rendition.Height) / referencePixelCount
	video := referenceBitrate * math.Pow(pixelRatio, pixelCountExponent) * math.Pow(max(frameRate/referenceFrameRate, 1), frameRateExponent)
	return uint64(video) + TypicalAudioBitrate + containerBitrate
}

// measureFrameRate returns the pictures per second of one rendition of a segment, or 0 if it has under two.
func measureFrameRate(chunks []media.Chunk, renditionIndex int) float64 {
	var payload []byte
	for _, chunk := range chunks {
		payload = append(payload, chunk.Parts[renditionIndex]...)
	}
	samples, _ := media.ReadAllSamples(payload) // the packager wrote it
	samples = slices.DeleteFunc(samples, func(s media.Sample) bool { return s.Config.Kind != media.Video || len(s.Data) == 0 })
	if len(samples) < 2 {
		return 0
	}
	const maxFrameRate = 120 // bounds the effect of a burst of frames with close timestamps
	return min(math.Round(float64(len(samples)-1)/(samples[len(samples)-1].DecodeTime-samples[0].DecodeTime).Seconds()), maxFrameRate)
}

// declaration is the peak bitrates of one epoch, and the bounds for those of later epochs with the same layout.
type declaration struct {
	renditions []segment.Rendition
	floors     []uint64 // bit/s by rendition, below which lowering does not go
	limit      uint64   // bit/s of any rendition
	// derivedCount of renditions, the first ones, are transcoded. Their bitrates are never raised or lowered.
	derivedCount int
}

func addStatedMargin(bitrate uint64) uint64 {
	return uint64(statedMargin*float64(bitrate)) + containerBitrate
}

func (d declaration) newLimiter() wire.BitrateLimiter { return wire.NewBitrateLimiter(d.renditions) }

// RemoveStatedMargin returns the average bit/s for which peakBitrate would be declared.
func RemoveStatedMargin(peakBitrate float64) float64 {
	return (peakBitrate - containerBitrate) / statedMargin
}

// NewDerivedLimiter returns the limiter of only the transcoded renditions of layout.
func NewDerivedLimiter(layout *media.Layout) wire.BitrateLimiter {
	return declaration{}.replaceDerived(layout).newLimiter()
}

// replaceDerived returns d with the transcoded renditions of layout, or with none if layout is nil.
func (d declaration) replaceDerived(layout *media.Layout) declaration {
	next := declaration{limit: d.limit}
	if layout != nil {
		next.derivedCount = layout.DerivedCount
		for _, rendition := range layout.Renditions[:layout.DerivedCount] {
			rendition.Bitrate = addStatedMargin(rendition.Bitrate)
			next.renditions, next.floors = append(next.renditions, rendition), append(next.floors, rendition.Bitrate)
		}
	}
	next.renditions, next.floors = append(next.renditions, d.renditions[d.derivedCount:]...), append(next.floors, d.floors[d.derivedCount:]...)
	return next
}

// newDeclaration returns the first declaration of a layout. In order of preference it uses overrides, tokenBitrate for
// the highest rendition, the encoder's statement, or an estimate. tokenBitrate, unless it is 0, also caps every rendition.
func newDeclaration(firstSegment []media.Chunk, overrides []uint64, tokenBitrate uint64) (declaration, error) {
	layout := firstSegment[0].Layout
	d := declaration{renditions: slices.Clone(layout.Renditions[layout.DerivedCount:]), limit: min(cmp.Or(tokenBitrate, segment.MaxBitrate), segment.MaxBitrate)}
	if len(overrides) > 0 && len(overrides) != len(d.renditions) {
		return d, media.NewInputError("bitrate lists %d values, but the encoder sends %d renditions", len(overrides), len(d.renditions))
	}
	measuredBitrates := measureBitrates(firstSegment)[layout.DerivedCount:]
	statedRatio := findStatedRatio(d.renditions, measuredBitrates)
	for index, measured := range measuredBitrates {
		rendition := &d.renditions[index]
		estimate := estimateBitrate(*rendition, measureFrameRate(firstSegment, layout.DerivedCount+index))
		switch {
		case len(overrides) > 0:
			rendition.Bitrate = overrides[index]
		case tokenBitrate > 0 && index == len(d.renditions)-1:
			rendition.Bitrate = tokenBitrate
		case rendition.Bitrate > segment.MaxBitrate:
			return d, newBitrateError(rendition.Name, float64(rendition.Bitrate), d.limit)
		case rendition.Bitrate > 0:
			rendition.Bitrate = addStatedMargin(rendition.Bitrate)
		case statedRatio > 0:
			rendition.Bitrate = max(min(addStatedMargin(uint64(statedRatio*measured)), estimate), uint64(measuredMargin*measured))
		default:
			rendition.Bitrate = max(estimate, uint64(measuredMargin*measured))
		}
		d.floors = append(d.floors, min(estimate, rendition.Bitrate))
	}
	return d.replaceDerived(layout).clamp(), nil
}

// findStatedRatio returns the highest ratio of a rendition's stated bitrate to its measured one, or 0 if none states any.
// ffmpeg states only its first track's. The others encode the same scene, and so use a similar share of theirs.
func findStatedRatio(renditions []segment.Rendition, measuredBitrates []float64) (ratio float64) {
	for index, rendition := range renditions {
		ratio = max(ratio, float64(rendition.Bitrate)/max(measuredBitrates[index], MinBitrate))
	}
	return ratio
}

// raise returns the declaration that replaces d, given the segment that exceeded it.
func (d declaration) raise(excessiveSegment []media.Chunk) (declaration, error) {
	d.renditions = slices.Clone(d.renditions)
	for index, measured := range measureBitrates(excessiveSegment)[d.derivedCount:] {
		rendition := &d.renditions[d.derivedCount+index]
		if rendition.Bitrate == d.limit && measured > float64(d.limit) {
			return d, newBitrateError(rendition.Name, measured, d.limit)
		}
		rendition.Bitrate = max(rendition.Bitrate, uint64(measuredMargin*measured))
	}
	return d.clamp(), nil
}

// lower returns the declaration for the measured peak bit/s of each rendition, and whether it is far enough below d to be worth an epoch.
func (d declaration) lower(peaks []float64) (lowered declaration, isWorthwhile bool) {
	const minRatio = 2
	lowered, lowered.renditions = d, slices.Clone(d.renditions)
	for index, peak := range peaks {
		lowered.renditions[index].Bitrate = min(d.renditions[index].Bitrate, max(d.floors[index], uint64(measuredMargin*peak)))
	}
	for index, rendition := range lowered.clamp().renditions {
		isWorthwhile = isWorthwhile || d.renditions[index].Bitrate >= minRatio*rendition.Bitrate
	}
	return lowered, isWorthwhile
}

// clamp keeps the bitrates within the limits and ascending, in place and without reordering the renditions.
func (d declaration) clamp() declaration {
	floor := uint64(MinBitrate)
	for index := range d.renditions {
		floor = min(max(d.renditions[index].Bitrate, floor), d.limit)
		d.renditions[index].Bitrate = floor
	}
	return d
}

func newBitrateError(name string, bitrate float64, limit uint64) error {
	limitName := "the limit"
	if limit < segment.MaxBitrate {
		limitName = "the publish token's limit"
	}
	return media.NewInputError("rendition %s has %.0f kbit/s, above %s of %d kbit/s: lower the encoder's bitrate to %d kbit/s or less (OBS: Settings, Output, Bitrate; ffmpeg: -b:v and -maxrate)",
		name, bitrate/1000, limitName, limit/1000, limit/1000*3/4)
}
