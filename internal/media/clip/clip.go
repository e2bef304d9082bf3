// Package clip embeds a short H.264 and AAC clip, so that a cluster can show real video without ffmpeg.
package clip

import (
	_ "embed"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

//go:generate ./generate.sh

// Duration is the length of one repetition.
const Duration = 8 * time.Second

// File is the clip as fragmented MP4, with a keyframe every second. It must not be modified.
//
//go:embed clip.mp4
var File []byte

// Loop is a media.Source that repeats the clip for ever, with continuous timestamps and without waiting.
type Loop struct {
	samples   []media.Sample
	readCount int
}

// NewLoop returns a loop at its first sample.
func NewLoop() (*Loop, error) {
	samples, err := media.ReadAllSamples(File)
	return &Loop{samples: samples}, err
}

// ReadSample implements media.Source.
func (l *Loop) ReadSample() (media.Sample, error) {
	sample := l.samples[l.readCount%len(l.samples)]
	sample.DecodeTime += time.Duration(l.readCount/len(l.samples)) * Duration
	l.readCount++
	return sample, nil
}
