// Package media turns H.264, AAC and Opus samples into the chunks of an fmp4
// broadcast, and takes the resulting payloads apart again. It never decodes or
// transcodes, and reads no clock. docs/reference/payload-format.md describes the payload format.
package media

import (
	"bytes"
	"time"
)

// Kind is the type of a track.
type Kind uint8

func (k Kind) getOpposite() Kind { return Video + Audio - k }

// The supported codecs are H.264 for video and AAC and Opus for audio.
const (
	Video Kind = iota + 1
	Audio
)

// videoTimescale is the ticks per second of every video track that this package writes.
const videoTimescale = 90_000

// Config is a track's decoder configuration. It is immutable once a Sample refers to it.
type Config struct {
	Kind    Kind
	Record  []byte // AVCDecoderConfigurationRecord, AudioSpecificConfig or the body of a dOps box
	Codec   string // RFC 6381
	Bitrate uint64 // bit/s as stated by the encoder; 0 if it stated none

	Width, Height int // of the decoded picture, before PixelAspect and Transform apply
	// PixelAspect is a pixel's width and height, in lowest terms. It is zero for square pixels.
	PixelAspect [2]uint32
	// Transform is a, b, c and d of an MP4 track's matrix, in 16.16 fixed point. It is zero for an upright picture.
	Transform [4]int32

	SampleRate   int // of the AAC core, which is half the output rate for HE-AAC
	ChannelCount int
	FrameLength  int // PCM samples in one frame; those of Opus may differ, see GetFrameDuration
}

// IsEqual reports whether one decoder configuration serves both c and other. Either may be nil.
func (c *Config) IsEqual(other *Config) bool {
	switch {
	case c == other:
		return true
	case c == nil || other == nil || c.Kind != other.Kind:
		return false
	case c.Kind == Audio:
		return bytes.Equal(trimAudioRecord(c.Record), trimAudioRecord(other.Record))
	}
	return bytes.Equal(c.Record, other.Record) && c.PixelAspect == other.PixelAspect && c.Transform == other.Transform
}

// CanChangeInBand reports whether a track that was initialized with c can go on with frames of next, given InsertParameterSets.
func (c *Config) CanChangeInBand(next *Config) bool {
	return c.IsEqual(next) || c.Kind == Video && next.Kind == Video &&
		c.Transform == next.Transform && c.PixelAspect == next.PixelAspect && getLengthSize(c) == getLengthSize(next)
}

// getUprightSize returns Width and Height, exchanged if Transform turns the picture by 90 or 270 degrees.
func (c *Config) getUprightSize() (width, height int) {
	if c.Transform[0] == 0 && c.Transform[1] != 0 {
		return c.Height, c.Width
	}
	return c.Width, c.Height
}

func (c *Config) getTimescale() int64 {
	if c.Kind == Audio {
		return int64(c.SampleRate)
	}
	return videoTimescale
}

// Sample is one coded frame. The packager also takes part of a picture, or several pictures.
// A Sample without Data only announces its track, so that the packager waits for that track before it starts.
type Sample struct {
	Track             int // identifies the track among those of the same Kind
	Config            *Config
	DecodeTime        time.Duration
	CompositionOffset time.Duration // presentation time minus DecodeTime; may be negative
	// Duration is 0 if only the next sample will tell. Such a source sends each frame when it is
	// encoded, so the order of its samples shows which audio and video were captured together.
	Duration time.Duration
	// ArrivalTime is when a live input delivered the sample, from any fixed origin. It may be 0 throughout.
	ArrivalTime time.Duration
	Keyframe    bool
	Data        []byte // length-prefixed NAL units or a raw audio frame; never modified after it is returned
	// IsSynchronized says that the timestamps of all tracks are exact and on one clock. The order in which the samples
	// arrive then moves no track.
	IsSynchronized bool
	// EndsTrack, without Data, removes a video track at DecodeTime, where the others have a keyframe. It may return.
	EndsTrack bool

	isRepeated   bool // see Chunk.RepeatedSizes
	movieIndex   int  // how many moov boxes precede that of the sample
	isAddedTrack bool // the previous moov box lacks the track
}

// Source is an encoder's output, roughly in decode order across tracks.
type Source interface {
	// ReadSample returns io.EOF if the encoder ended its broadcast on purpose.
	ReadSample() (Sample, error)
}

// convertToTicks rounds value to the nearest tick. It does not overflow for timescales below 2^32.
func convertToTicks(value time.Duration, timescale int64) int64 {
	if value < 0 {
		return -convertToTicks(-value, timescale)
	}
	const second = int64(time.Second)
	return int64(value)/second*timescale + (int64(value)%second*timescale+second/2)/second
}

func convertFromTicks(ticks, timescale int64) time.Duration {
	return time.Duration(ticks/timescale)*time.Second + time.Duration(ticks%timescale*int64(time.Second)/timescale)
}
