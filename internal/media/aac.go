package media

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

const maxSampleRate = 96_000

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

// NewAudioConfig returns the configuration of AAC-LC with 1 or 2 channels.
func NewAudioConfig(sampleRate, channelCount int, bitrate uint64) (*Config, error) {
	specific := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: uint8(channelCount)}
	record, err := specific.Marshal()
	if err != nil {
		return nil, NewInputError("unsupported AAC configuration (%v): %s", err, audioCodecHint)
	}
	return ParseAudioConfig(record, bitrate)
}

// trimAudioRecord removes the extension with which an AudioSpecificConfig states that there is no SBR.
func trimAudioRecord(record []byte) []byte {
	if len(record) == 5 {
		return bytes.TrimSuffix(record, []byte{0x56, 0xe5, 0})
	}
	return record
}

type aacCodec struct{}

func (aacCodec) putSampleEntry(w *boxWriter, config *Config) {
	w.putBox("mp4a", func() { w.putAACEntry(config) })
}

func (aacCodec) getFrameLength(config *Config, _ []byte) int64 { return int64(config.FrameLength) }

// SplitADTS returns the first ADTS frame of data (ISO/IEC 14496-3, 1.A.2) as an AudioSpecificConfig and a raw
// frame, and what follows it. frame is nil if data does not start with one. No raw frame starts like a header.
func SplitADTS(data []byte) (record [2]byte, frame, rest []byte, err error) {
	const headerSize, checksumSize = 7, 2
	if len(data) < headerSize || data[0] != 0xff || data[1]&0xf6 != 0xf0 {
		return record, nil, data, nil
	}
	fields := bitReader{data: data, position: 15}
	start := headerSize + checksumSize*int(1-fields.getBits(1))
	objectType, rateIndex, channelConfig := fields.getBits(2)+1, fields.getBits(4), fields.getBits(4)&7
	fields.getBits(4)
	size := int(fields.getBits(13))
	fields.getBits(11)
	if blockCount := fields.getBits(2) + 1; size <= start || size > len(data) || blockCount > 1 {
		return record, nil, nil, NewInputError("an ADTS frame states %d bytes and %d blocks, expected at most %d bytes and 1 block: send raw AAC frames", size, blockCount, len(data))
	}
	value := objectType<<11 | rateIndex<<7 | channelConfig<<3
	return [2]byte{byte(value >> 8), byte(value)}, data[start:size], data[size:], nil
}

// GetADTSSize returns the size of an ADTS frame with its header, of which header has at least 7 bytes.
func GetADTSSize(header []byte) int {
	return int(header[3]&3)<<11 | int(header[4])<<3 | int(header[5]>>5)
}

// MatchesADTS reports whether c agrees with the record of an ADTS header, which for HE-AAC describes only the AAC-LC core.
func (c *Config) MatchesADTS(record [2]byte) bool {
	const rateAndChannels = 0x07f8
	return (binary.BigEndian.Uint16(c.Record)^binary.BigEndian.Uint16(record[:]))&rateAndChannels == 0
}

// Syntactic elements of a raw AAC frame (ISO/IEC 14496-3, table 4.85).
const (
	elementSingle = 0
	elementPair   = 1
	elementLFE    = 3
	elementEnd    = 7
)

type audioElement struct{ id, tag uint32 }

// listAudioElements returns the channel elements that each frame of config has.
func listAudioElements(config *Config) (elements []audioElement) {
	fields := bitReader{data: config.Record}
	skipSampleRate := func() {
		if fields.getBits(4) == 15 {
			fields.getBits(24)
		}
	}
	objectType := mpeg4audio.ObjectType(fields.getBits(5))
	skipSampleRate()
	if channelConfig := fields.getBits(4); channelConfig > 0 {
		const s, p, l = elementSingle, elementPair, elementLFE
		var tags [elementLFE + 1]uint32
		for _, id := range [...][]uint32{{s}, {p}, {s, p}, {s, p, s}, {s, p, p}, {s, p, p, l}, {s, p, p, p, l}}[channelConfig-1] {
			elements = append(elements, audioElement{id, tags[id]})
			tags[id]++
		}
		return elements
	}
	if objectType != mpeg4audio.ObjectTypeAACLC {
		skipSampleRate()
		fields.getBits(5)
	}
	if fields.getBits(2)&1 != 0 { // dependsOnCoreCoder
		fields.getBits(14)
	}
	fields.getBits(1 + 4 + 2 + 4) // extensionFlag, and a program_config_element up to its counts
	count, lfeCount := fields.getBits(4)+fields.getBits(4)+fields.getBits(4), fields.getBits(2)
	fields.getBits(3 + 4)
	for _, mixdownSize := range [...]int{4, 4, 3} {
		fields.getBits(mixdownSize * int(fields.getBits(1)))
	}
	for range count {
		elements = append(elements, audioElement{fields.getBits(1), fields.getBits(4)})
	}
	for range lfeCount {
		elements = append(elements, audioElement{elementLFE, fields.getBits(4)})
	}
	if fields.truncated || len(elements) == 0 {
		return []audioElement{{id: elementPair}}
	}
	return elements
}

// encodeSilentFrame returns a raw frame in which no channel has a scale factor band. It also serves HE-AAC, whose SBR
// data is optional.
func (aacCodec) encodeSilentFrame(config *Config) []byte {
	const globalGain = 100
	var w bitWriter
	for _, element := range listAudioElements(config) {
		w.putBits(3, element.id)
		w.putBits(4, element.tag)
		channelCount := 1
		if element.id == elementPair {
			w.putBits(1, 0) // common_window
			channelCount = 2
		}
		for range channelCount {
			w.putBits(8, globalGain)
			w.putBits(11+3, 0) // ics_info with a long window and max_sfb 0; no pulse, TNS or gain control data
		}
	}
	w.putBits(3, elementEnd)
	return w.data
}
