// Package camera generates live pictures that show their capture time, so that a delay can be read from a player's screen.
package camera

import (
	"context"
	"fmt"
	"io"
	"time"
)

// The top quarter of a picture is a row of StampBitCount black or white bars: the low bits of its capture time in Unix
// milliseconds, least significant first.
const Width, Height, FrameRate, StampBitCount = 320, 180, 30, 20

// FormatInput returns the ffmpeg arguments that read WritePictures from standard input.
func FormatInput() string {
	return fmt.Sprintf("-f rawvideo -pixel_format gray -video_size %dx%d -framerate %d -probesize 32 -i - ", Width, Height, FrameRate)
}

// WritePictures writes pictures in real time until ctx ends or a write fails, and then closes output.
func WritePictures(ctx context.Context, output io.WriteCloser) {
	defer output.Close()
	picture := make([]byte, Width*Height)
	for start, index := time.Now(), 0; ctx.Err() == nil; index++ {
		captureTime := start.Add(time.Duration(index) * time.Second / FrameRate)
		time.Sleep(time.Until(captureTime))
		for x := range Width {
			picture[x] = 255 * byte(captureTime.UnixMilli()>>(x*StampBitCount/Width)&1)
		}
		for y := 1; y < Height/4; y++ {
			copy(picture[y*Width:], picture[:Width])
		}
		if _, err := output.Write(picture); err != nil {
			return
		}
	}
}
