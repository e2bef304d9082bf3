package media

import "time"

// audioCodec is everything that packaging needs to know of an audio codec.
type audioCodec interface {
	// putSampleEntry appends the box that describes a track of config.
	putSampleEntry(w *boxWriter, config *Config)
	// encodeSilentFrame returns a frame of config.FrameLength silent PCM samples.
	encodeSilentFrame(config *Config) []byte
	// getFrameLength returns the number of PCM samples in frame, which is positive.
	getFrameLength(config *Config, frame []byte) int64
}

func (c *Config) getAudioCodec() audioCodec {
	if c.IsOpus() {
		return opusCodec{}
	}
	return aacCodec{}
}

// EncodeSilentFrame returns a frame of config.FrameLength silent PCM samples.
func EncodeSilentFrame(config *Config) []byte {
	return config.getAudioCodec().encodeSilentFrame(config)
}

// GetAudioDuration returns the duration of frameCount frames of FrameLength, in whole microseconds.
func (c *Config) GetAudioDuration(frameCount int64) time.Duration {
	return c.convertAudioLength(frameCount * int64(c.FrameLength))
}

// GetFrameDuration returns the duration of an audio frame, in whole microseconds.
func (c *Config) GetFrameDuration(frame []byte) time.Duration {
	return c.convertAudioLength(c.getAudioCodec().getFrameLength(c, frame))
}

func (c *Config) convertAudioLength(pcmSampleCount int64) time.Duration {
	return convertFromTicks(pcmSampleCount, c.getTimescale()).Round(time.Microsecond)
}
