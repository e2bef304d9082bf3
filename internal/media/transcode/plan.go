// Package transcode encodes lower renditions of one H.264 track with an ffmpeg child process. The process holds no
// state that matters: a replacement continues from the retained source. See docs/guides/transcoding.md.
package transcode

import (
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// Rung is one rendition to encode. Its size is that of the coded picture, so the source's rotation and pixel aspect ratio apply to it too.
type Rung struct {
	Width, Height int
	Bitrate       uint64 // bit/s of the video
}

// Plan is what one job encodes.
type Plan struct {
	Source *media.Config
	// FrameRate is what the rate control assumes. A lower real rate gives a lower bitrate.
	FrameRate int
	Rungs     []Rung // ascending
}

// rungChoices ascend by the picture's shorter side. The first is only for sources that no other suits.
var rungChoices = [...]struct {
	side    int
	bitrate uint64
}{{180, 150_000}, {360, 350_000}, {540, 1_000_000}, {720, 2_200_000}}

const (
	// A camera lowers its frame rate in the dark, so a measured rate below minFrameRate is not trusted.
	minFrameRate, maxFrameRate = 30, 120
	// maxSourcePixelRate is 1080p at 60 frames/s. One decoding thread adds no delay, and could not catch up on more.
	maxSourcePixelRate = 1920 * 1088 * 60
	maxRungPixelRate   = 1280 * 720 * 30

	// Cores for each million pixels per second; see journal/transcoding.md.
	decodeCost, encodeCost = 0.005, 0.014
	// maxJobCores leaves time to catch up, since ffmpeg 5 decodes and encodes every rung in one thread.
	maxJobCores = 0.95
	processCost = 0.03
)

// NewPlan returns the lowest and the highest rung that are smaller than source and have at most maxBitrate bit/s.
func NewPlan(source *media.Config, frameInterval time.Duration, maxBitrate uint64) (Plan, error) {
	plan := Plan{Source: source, FrameRate: minFrameRate}
	if frameInterval > 0 {
		plan.FrameRate = min(max(int(math.Round(1/frameInterval.Seconds())), minFrameRate), maxFrameRate)
	}
	if float64(source.Width*source.Height*plan.FrameRate) > 1.1*maxSourcePixelRate {
		return plan, fmt.Errorf("the source has %dx%d pixels at %d frames/s, and the limit is 1080p at 60", source.Width, source.Height, plan.FrameRate)
	}
	var rungs []Rung
	sourceSide := min(source.Width, source.Height)
	for _, choice := range rungChoices {
		scale := func(side int) int { return (side*choice.side/sourceSide + 1) &^ 1 }
		rung := Rung{Width: scale(source.Width), Height: scale(source.Height), Bitrate: choice.bitrate}
		if choice.side < sourceSide && choice.bitrate <= maxBitrate && float64(rung.Width*rung.Height*plan.FrameRate) <= 1.2*maxRungPixelRate {
			rungs = append(rungs, rung)
		}
	}
	switch count := len(rungs); count {
	case 0:
		return plan, ErrSmallSource
	case 1, 2:
		plan.Rungs = rungs[count-1:]
	default:
		plan.Rungs = []Rung{rungs[1], rungs[count-1]}
	}
	if plan.EstimateCores() > maxJobCores {
		plan.Rungs = plan.Rungs[:1]
	}
	return plan, nil
}

// countThreads returns the encoder's threads for rung. A second one costs a sixth more CPU, so only large pictures get it.
func (p *Plan) countThreads(rung Rung) int {
	if rung.Width*rung.Height*p.FrameRate > maxRungPixelRate*3/4 {
		return 2
	}
	return 1
}

// EstimateCores returns the CPU that the plan needs for ordinary camera video.
func (p *Plan) EstimateCores() float64 {
	cost := decodeCost * float64(p.Source.Width*p.Source.Height)
	for _, rung := range p.Rungs {
		cost += encodeCost * float64(rung.Width*rung.Height)
	}
	return processCost + cost*float64(p.FrameRate)/1e6
}
