package transcode

import (
	"fmt"
	"math"
	"strings"

	"github.com/vokalo-live/vokalo/internal/media"
)

// A reduced picture's shorter side is a multiple of its longer side / aspectStepCount. Streams of nearly the same shape
// then share a process.
const aspectStepCount = 80

// conversion is what one ffmpeg process does to every picture. It cannot change, since a JPEG encoder has one size.
type conversion struct {
	width, height int // before the picture is turned
	usesBT709     bool
	// The picture is mirrored first, and then transposed.
	mirrorsX, mirrorsY, isTransposed bool
}

// planConversion gives a picture of config square pixels, at most side of them on its longer side, and the nearest
// quarter turn and reflection to its track's matrix. side is a multiple of 2 aspectStepCount.
func planConversion(config *media.Config, side int) conversion {
	width, height := float64(config.Width), float64(config.Height)
	if pixelWidth, pixelHeight := float64(config.PixelAspect[0]), float64(config.PixelAspect[1]); pixelHeight > 0 {
		width, height = width*min(pixelWidth/pixelHeight, 1), height*min(pixelHeight/pixelWidth, 1)
	}
	factor, step := 1.0, 2
	if longerSide := max(width, height); longerSide >= float64(side) {
		factor, step = float64(side)/longerSide, side/aspectStepCount
	}
	fit := func(length float64) int { return max(int(math.Round(length*factor/float64(step))), 1) * step }
	planned := conversion{width: fit(width), height: fit(height), usesBT709: config.UsesBT709()}
	// The matrix maps (x, y) to (a x + c y, b x + d y).
	a, b, c, d := config.Transform[0], config.Transform[1], config.Transform[2], config.Transform[3]
	planned.mirrorsX, planned.mirrorsY = a < 0, d < 0
	if planned.isTransposed = math.Abs(float64(b)) > math.Abs(float64(a)); planned.isTransposed {
		planned.mirrorsX, planned.mirrorsY = b < 0, c < 0
	}
	return planned
}

// formatFilters changes the colour matrix to JPEG's after the reduction. The scaler would do so by way of RGB at the
// source's size, which costs as much as decoding it.
func (c conversion) formatFilters() string {
	const keepsMatrix = "in_color_matrix=bt601:out_color_matrix=bt601"
	filters := []string{
		fmt.Sprintf("scale=%d:%d:flags=bilinear:out_range=full:%s", c.width, c.height, keepsMatrix), "format=yuvj420p",
	}
	for _, optional := range []struct {
		isNeeded bool
		filter   string
	}{
		{c.usesBT709, "colorspace=iall=bt709:all=smpte170m:irange=pc:range=pc:fast=1"},
		{c.mirrorsX, "hflip"}, {c.mirrorsY, "vflip"}, {c.isTransposed, "transpose=cclock_flip"},
	} {
		if optional.isNeeded {
			filters = append(filters, optional.filter)
		}
	}
	return strings.Join(append(filters, "setsar=1"), ",")
}
