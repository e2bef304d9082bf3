package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

const (
	maxRecordSize    = 4096
	maxPictureSide   = 8192
	maxSampleRate    = 96_000
	nalTypeIDR       = 5
	nalTypeSPS       = 7
	nalTypePPS       = 8
	nalTypeDelimiter = 9
	videoCodecHint   = "set the encoder to H.264, 8-bit 4:2:0 (OBS: x264 or a hardware H.264 encoder with color format NV12; ffmpeg: -c:v libx264 -pix_fmt yuv420p)"
	audioCodecHint   = "set the encoder to AAC-LC (OBS: an AAC audio encoder; ffmpeg: -c:a aac)"
	avcHeaderLength  = 6
)

// InputError is a fault in what an encoder sends. Its text tells the seller
// what to change, and is safe to return to the encoder.
type InputError struct{ Message string }

func (e *InputError) Error() string { return e.Message }

// NewInputError formats an InputError.
func NewInputError(format string, arguments ...any) error {
	return &InputError{Message: fmt.Sprintf(format, arguments...)}
}

// NewCodecError returns the InputError for a track whose codec, called name, is not supported.
func NewCodecError(kind Kind, name string) error {
	if kind == Audio {
		return NewInputError("audio codec %q is not supported: %s", name, audioCodecHint)
	}
	return NewInputError("video codec %q is not supported: %s", name, videoCodecHint)
}

// ParseVideoConfig copies and validates an AVCDecoderConfigurationRecord.
func ParseVideoConfig(record []byte, bitrate uint64) (*Config, error) {
	encodedSPS, err := findSPS(record)
	var sps h264.SPS
	if err == nil {
		err = sps.Unmarshal(encodedSPS)
	}
	if err != nil {
		return nil, NewInputError("malformed H.264 decoder configuration: %v", err)
	}
	// Browsers decode Baseline, Main and High, and none of the 10-bit, 4:2:2 or 4:4:4 profiles reliably.
	if sps.ProfileIdc != 66 && sps.ProfileIdc != 77 && sps.ProfileIdc != 100 {
		return nil, NewCodecError(Video, fmt.Sprintf("H.264 profile_idc %d", sps.ProfileIdc))
	}
	width, height := sps.Width(), sps.Height()
	if width < 1 || height < 1 || width > maxPictureSide || height > maxPictureSide {
		return nil, NewInputError("picture size is %dx%d: set each side to at most %d pixels", width, height, maxPictureSide)
	}
	return &Config{
		Kind: Video, Record: bytes.Clone(record), Codec: fmt.Sprintf("avc1.%x", encodedSPS[1:4]),
		Bitrate: bitrate, Width: width, Height: height,
	}, nil
}

// findSPS returns the first sequence parameter set of an AVCDecoderConfigurationRecord.
func findSPS(record []byte) ([]byte, error) {
	if len(record) < avcHeaderLength+2 || len(record) > maxRecordSize || record[0] != 1 || record[5]&0x1f == 0 {
		return nil, fmt.Errorf("record of %d bytes has no version 1 header with a sequence parameter set", len(record))
	}
	size, rest := int(binary.BigEndian.Uint16(record[avcHeaderLength:])), record[avcHeaderLength+2:]
	if size < 4 || size > len(rest) {
		return nil, errors.New("sequence parameter set is truncated")
	}
	return rest[:size], nil
}

// ParseAudioConfig copies and validates an AudioSpecificConfig.
func ParseAudioConfig(record []byte, bitrate uint64) (*Config, error) {
	var parsed mpeg4audio.AudioSpecificConfig
	if err := parsed.Unmarshal(record); err != nil {
		return nil, NewInputError("unsupported AAC configuration (%v): %s", err, audioCodecHint)
	}
	if parsed.SampleRate < 1000 || parsed.SampleRate > maxSampleRate || len(record) > maxRecordSize {
		return nil, NewInputError("AAC configuration has %d bytes and sample rate %d Hz: set the sample rate to 44100 or 48000", len(record), parsed.SampleRate)
	}
	config := &Config{
		Kind: Audio, Record: bytes.Clone(record), Codec: fmt.Sprintf("mp4a.40.%d", record[0]>>3),
		Bitrate: bitrate, SampleRate: parsed.SampleRate, ChannelCount: int(parsed.ChannelConfig), FrameLength: 1024,
	}
	switch {
	case parsed.ChannelConfig == 7:
		config.ChannelCount = 8
	case parsed.ChannelConfig == 0: // the layout is in the bitstream
		config.ChannelCount = 2
	}
	if parsed.FrameLengthFlag {
		config.FrameLength = 960
	}
	return config, nil
}

// applyParameterSets returns the configuration that a keyframe needs: config
// itself, unless the frame carries a different sequence parameter set. Some
// encoders announce a change of resolution only in this way.
func applyParameterSets(config *Config, frame []byte) (*Config, error) {
	lengthSize := int(config.Record[4]&3) + 1
	var sps, ppsList []byte
	var ppsCount byte
	for len(frame) > lengthSize {
		size := 0
		for _, b := range frame[:lengthSize] {
			size = size<<8 | int(b)
		}
		frame = frame[lengthSize:]
		if size <= 0 || size > len(frame) || frame[0]&0x1f <= nalTypeIDR {
			break // parameter sets precede the slices
		}
		switch unit := frame[:size]; {
		case size > maxRecordSize:
		case unit[0]&0x1f == nalTypeSPS && size >= 4:
			sps = unit
		case unit[0]&0x1f == nalTypePPS:
			ppsList = append(binary.BigEndian.AppendUint16(ppsList, uint16(size)), unit...)
			ppsCount++
		}
		frame = frame[size:]
	}
	current, err := findSPS(config.Record)
	if err != nil || sps == nil || ppsCount == 0 || bytes.Equal(sps, current) {
		return config, err
	}
	record := []byte{1, sps[1], sps[2], sps[3], config.Record[4], 0xe1}
	record = append(binary.BigEndian.AppendUint16(record, uint16(len(sps))), sps...)
	return ParseVideoConfig(append(append(record, ppsCount), ppsList...), config.Bitrate)
}

// insertParameterSets returns a copy of a keyframe that carries the parameter sets of config, after any access unit delimiter.
func insertParameterSets(config *Config, frame []byte) []byte {
	lengthSize := int(config.Record[4]&3) + 1
	var sets []byte
	fields := fieldReader{rest: config.Record[avcHeaderLength-1:]}
	for _, countMask := range [...]uint64{0x1f, 0xff} { // sequence, then picture parameter sets
		for range fields.getUint(1) & countMask {
			set := fields.getBytes(int(fields.getUint(2)))
			if fields.truncated || len(set)>>(8*lengthSize) > 0 {
				return frame
			}
			sets = append(append(sets, binary.BigEndian.AppendUint32(nil, uint32(len(set)))[4-lengthSize:]...), set...)
		}
	}
	position := 0
	if delimiterSize := lengthSize + 2; len(frame) >= delimiterSize && frame[lengthSize]&0x1f == nalTypeDelimiter {
		position = delimiterSize
	}
	return slices.Concat(frame[:position], sets, frame[position:])
}
