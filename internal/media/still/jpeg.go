package still

import (
	"bytes"
	"image"
	"image/jpeg"

	"github.com/vokalo-live/vokalo/internal/media"
)

const jpegQuality = 75

// FitSize returns the size of a picture of config whose longer side is reduced to at most side. Both results are even.
func FitSize(config *media.Config, side int) (width, height int) {
	longerSide := max(config.Width, config.Height, 1)
	fit := func(length int) int { return max(length*min(side, longerSide)/longerSide&^1, 2) }
	return fit(config.Width), fit(config.Height)
}

// EncodeJPEG returns decoded, a 4:2:0 picture of config in full range, as a player shows it. It modifies decoded.
func EncodeJPEG(decoded *image.YCbCr, config *media.Config) ([]byte, error) {
	if config.PixelAspect != [2]uint32{} || config.Transform != [4]int32{} {
		decoded = orientPicture(decoded, config)
	}
	if config.UsesBT709() {
		convertFromBT709(decoded)
	}
	var output bytes.Buffer
	err := jpeg.Encode(&output, decoded, &jpeg.Options{Quality: jpegQuality})
	return output.Bytes(), err
}

// orientPicture applies the pixel aspect ratio, by shrinking one side, and the track's matrix, by its nearest
// quarter turn and reflection.
func orientPicture(source *image.YCbCr, config *media.Config) *image.YCbCr {
	sourceSize := source.Rect.Size()
	size := sourceSize
	if pixelWidth, pixelHeight := int(config.PixelAspect[0]), int(config.PixelAspect[1]); pixelWidth > pixelHeight {
		size.Y = max(size.Y*pixelHeight/pixelWidth&^1, 2)
	} else if pixelWidth < pixelHeight {
		size.X = max(size.X*pixelWidth/pixelHeight&^1, 2)
	}
	// The matrix maps (x, y) to (a x + c y, b x + d y).
	a, b, c, d := config.Transform[0], config.Transform[1], config.Transform[2], config.Transform[3]
	isTransposed := int64(b)*int64(b) > int64(a)*int64(a)
	mirrorsX, mirrorsY, bounds := a < 0, d < 0, image.Rect(0, 0, size.X, size.Y)
	if isTransposed {
		mirrorsX, mirrorsY, bounds = b < 0, c < 0, image.Rect(0, 0, size.Y, size.X)
	}
	result := image.NewYCbCr(bounds, image.YCbCrSubsampleRatio420)
	for y := range size.Y {
		for x := range size.X {
			sourceX, sourceY := x*sourceSize.X/size.X, y*sourceSize.Y/size.Y
			targetX, targetY := x, y
			if mirrorsX {
				targetX = size.X - 1 - x
			}
			if mirrorsY {
				targetY = size.Y - 1 - y
			}
			if isTransposed {
				targetX, targetY = targetY, targetX
			}
			result.Y[result.YOffset(targetX, targetY)] = source.Y[source.YOffset(sourceX, sourceY)]
			if x&1 == 0 && y&1 == 0 {
				from, to := source.COffset(sourceX, sourceY), result.COffset(targetX, targetY)
				result.Cb[to], result.Cr[to] = source.Cb[from], source.Cr[from]
			}
		}
	}
	return result
}

// convertFromBT709 changes the colour matrix to JPEG's, that of BT.601. ffmpeg would do so by way of RGB, at the
// source's size, which costs more than decoding it.
func convertFromBT709(picture *image.YCbCr) {
	const shift, half = 16, 1 << 15
	clamp := func(value int32) uint8 { return uint8(min(max(value, 0), 255)) }
	size := picture.Rect.Size()
	for y := 0; y < size.Y; y += 2 {
		upper, lower := picture.Y[picture.YOffset(0, y):][:size.X], picture.Y[picture.YOffset(0, y+1):][:size.X]
		blues, reds := picture.Cb[picture.COffset(0, y):][:size.X/2], picture.Cr[picture.COffset(0, y):][:size.X/2]
		for x := range blues {
			blue, red := int32(blues[x])-128, int32(reds[x])-128
			blues[x] = clamp(128 + (64871*blue-7252*red+half)>>shift)
			reds[x] = clamp(128 + (64448*red-4748*blue+half)>>shift)
			lumaChange := (6657*blue + 12850*red + half) >> shift
			for _, column := range [...]int{2 * x, 2*x + 1} {
				upper[column] = clamp(int32(upper[column]) + lumaChange)
				lower[column] = clamp(int32(lower[column]) + lumaChange)
			}
		}
	}
}
