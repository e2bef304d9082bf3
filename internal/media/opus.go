package media

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

const (
	opusCodecName  = "opus"
	opusSampleRate = 48_000
	// opusFrameLength is the 20 ms that WebRTC encoders use by default, and the length of a silent frame.
	opusFrameLength    = 960
	minOpusFrameLength = 120
	maxOpusFrameLength = 5760
)

// OpusConfig is that of Opus from RTP, which is always decoded as stereo at 48 kHz (RFC 7587) and has no pre-skip.
var OpusConfig, _ = parseOpusConfig([]byte{0, 2, 0, 0, 0, 0, 0xbb, 0x80, 0, 0, 0})

// parseOpusConfig copies and validates the body of a dOps box.
func parseOpusConfig(record []byte) (*Config, error) {
	const recordSize = 11 // without a channel mapping table
	if len(record) != recordSize || record[0] != 0 || record[1] < 1 || record[1] > 2 || record[10] != 0 {
		return nil, NewInputError("the Opus track is neither mono nor stereo: %s", audioCodecHint)
	}
	return &Config{
		Kind: Audio, Record: bytes.Clone(record), Codec: opusCodecName,
		SampleRate: opusSampleRate, ChannelCount: int(record[1]), FrameLength: opusFrameLength,
	}, nil
}

// IsOpus reports whether c is that of an Opus track.
func (c *Config) IsOpus() bool { return c.Codec == opusCodecName }

// IsOpusPacket reports whether the header of packet states a duration that RFC 6716 allows.
func IsOpusPacket(packet []byte) bool {
	length := opus.PacketDuration2(packet)
	return length >= minOpusFrameLength && length <= maxOpusFrameLength
}

type opusCodec struct{}

func (opusCodec) putSampleEntry(w *boxWriter, config *Config) {
	w.putBox("Opus", func() {
		w.putAudioFields(config)
		w.putBox("dOps", func() { w.putBytes(config.Record...) })
	})
}

// encodeSilentFrame returns a CELT frame of 20 ms whose silence flag is set (RFC 6716, 4.3).
func (opusCodec) encodeSilentFrame(*Config) []byte { return []byte{0xf8, 0xff, 0xfe} }

func (opusCodec) getFrameLength(config *Config, frame []byte) int64 {
	if !IsOpusPacket(frame) {
		return int64(config.FrameLength)
	}
	return opus.PacketDuration2(frame)
}
