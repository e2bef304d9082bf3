package media

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	maxPictureSide  = 8192
	macroblockSide  = 16
	avcHeaderLength = 6
)

// NAL unit types (H.264, table 7-1).
const (
	nalTypeSlice        = 1
	nalTypePartitionA   = 2
	nalTypeIDR          = 5
	nalTypeSEI          = 6
	nalTypeSPS          = 7
	nalTypePPS          = 8
	nalTypeDelimiter    = 9
	nalTypePrefix       = 14
	nalTypeLastReserved = 18
)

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
	// Cropping can make a picture of any coded size small, and the work on a picture follows its macroblocks.
	if sps.PicWidthInMbsMinus1 > maxPictureSide/macroblockSide || sps.PicHeightInMapUnitsMinus1 > maxPictureSide/macroblockSide {
		return nil, NewInputError("the picture has %dx%d macroblocks before cropping: set each side to at most %d pixels", uint64(sps.PicWidthInMbsMinus1)+1, uint64(sps.PicHeightInMapUnitsMinus1)+1, maxPictureSide)
	}
	return &Config{
		Kind: Video, Record: bytes.Clone(record), Codec: fmt.Sprintf("avc1.%x", encodedSPS[1:4]),
		Bitrate: bitrate, Width: width, Height: height, PixelAspect: getPixelAspect(&sps),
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

func getPixelAspect(sps *h264.SPS) [2]uint32 {
	const extendedSAR = 255
	ratios := [...][2]uint64{ // by aspect_ratio_idc (H.264, table E-1)
		{}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11},
		{80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
	}
	switch vui := sps.VUI; {
	case vui != nil && vui.AspectRatioIdc == extendedSAR:
		return reducePixelAspect(uint64(vui.SarWidth), uint64(vui.SarHeight))
	case vui != nil && int(vui.AspectRatioIdc) < len(ratios):
		return reducePixelAspect(ratios[vui.AspectRatioIdc][0], ratios[vui.AspectRatioIdc][1])
	}
	return [2]uint32{}
}

// reducePixelAspect returns a value for Config.PixelAspect. A ratio beyond 1:7 counts as unspecified.
func reducePixelAspect(width, height uint64) [2]uint32 {
	const maxRatio = 7 // keeps the displayed width of maxPictureSide pixels within 16 bits
	if width == height || width > maxRatio*height || height > maxRatio*width {
		return [2]uint32{}
	}
	divisor := width
	for remainder := height; remainder != 0; {
		divisor, remainder = remainder, divisor%remainder
	}
	return [2]uint32{uint32(width / divisor), uint32(height / divisor)}
}

func getLengthSize(config *Config) int { return int(config.Record[4]&3) + 1 }

// splitUnit returns the first NAL unit of data and what follows it. unit is nil if its length
// field is 0 or truncated, or exceeds data by missingSize bytes.
func splitUnit(data []byte, lengthSize int) (unit, rest []byte, missingSize int) {
	fields := fieldReader{rest: data}
	size := int(fields.getUint(lengthSize))
	if size == 0 || size > len(fields.rest) {
		return nil, data, max(size-len(fields.rest), 0)
	}
	return fields.rest[:size], fields.rest[size:], 0
}

// IsIDR reports whether no later picture refers to one before picture.
func IsIDR(picture *Sample) bool {
	unit := findFirstSlice(picture)
	return unit != nil && unit[0]&0x1f == nalTypeIDR
}

// findFirstSlice returns the NAL unit of picture's first slice, or nil.
func findFirstSlice(picture *Sample) []byte {
	lengthSize := getLengthSize(picture.Config)
	unit, rest, _ := splitUnit(picture.Data, lengthSize)
	for unit != nil && unit[0]&0x1f > nalTypeIDR {
		unit, rest, _ = splitUnit(rest, lengthSize)
	}
	return unit
}

// ConvertAnnexB returns data with 4-byte length fields in place of start codes, if it has start codes
// and is not a valid sequence of length-prefixed NAL units. Otherwise it returns data.
// hadStartCodes is the second result for the track's previous frame.
func ConvertAnnexB(data []byte, hadStartCodes bool) (converted []byte, hasStartCodes bool) {
	// An access unit starts with the 4-byte start code (H.264, B.1.2). The 3-byte one would also match a length of 256 to 511.
	isShort := hadStartCodes && bytes.HasPrefix(data, []byte{0, 0, 1})
	if !isShort && !bytes.HasPrefix(data, []byte{0, 0, 0, 1}) {
		return data, false
	}
	unit, rest, _ := splitUnit(data, 4)
	for unit != nil && len(rest) > 0 {
		unit, rest, _ = splitUnit(rest, 4)
	}
	if len(rest) == 0 {
		return data, isShort
	}
	return ReplaceStartCodes(data), true
}

// ReplaceStartCodes returns a copy of Annex B data with 4-byte length fields in place of its start codes.
func ReplaceStartCodes(data []byte) []byte {
	converted := make([]byte, 0, len(data)+16)
	for unit := range bytes.SplitSeq(data, []byte{0, 0, 1}) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			converted = append(binary.BigEndian.AppendUint32(converted, uint32(len(unit))), unit...)
		}
	}
	return converted
}

// removeEmptyUnits returns data without the NAL units of length 0 that precede other data. Decoders refuse them.
func removeEmptyUnits(data []byte, lengthSize int) []byte {
	var kept []byte
	end, start := len(bytes.TrimRight(data, "\x00")), 0
	for position := 0; position+lengthSize < end; {
		unit, rest, missingSize := splitUnit(data[position:], lengthSize)
		if missingSize > 0 {
			break
		} else if unit != nil {
			position = len(data) - len(rest)
			continue
		}
		kept = append(kept, data[start:position]...)
		position += lengthSize
		start = position
	}
	if start == 0 {
		return data
	}
	return append(kept, data[start:]...)
}

// buildVideoRecord returns an AVCDecoderConfigurationRecord of the parameter sets that precede
// the slices of frame, or nil unless there are both kinds. Its length fields have lengthSize bytes.
func buildVideoRecord(frame []byte, lengthSize int) []byte {
	var sps, ppsList []byte
	var ppsCount byte
	for unit, rest, _ := splitUnit(frame, lengthSize); unit != nil && unit[0]&0x1f > nalTypeIDR; unit, rest, _ = splitUnit(rest, lengthSize) {
		switch {
		case len(unit) > maxRecordSize:
		case unit[0]&0x1f == nalTypeSPS && len(unit) >= 4:
			sps = unit
		case unit[0]&0x1f == nalTypePPS:
			ppsList = append(binary.BigEndian.AppendUint16(ppsList, uint16(len(unit))), unit...)
			ppsCount++
		}
	}
	if sps == nil || ppsCount == 0 {
		return nil
	}
	record := []byte{1, sps[1], sps[2], sps[3], 0xfc | byte(lengthSize-1), 0xe1}
	record = append(binary.BigEndian.AppendUint16(record, uint16(len(sps))), sps...)
	return append(append(record, ppsCount), ppsList...)
}

// CollectParameterSets builds a configuration record from NAL units with 4-byte length fields, which arrive
// as several values of data. Until it can, it returns the units to pass as pending with the next.
func CollectParameterSets(pending, data []byte) (record, nextPending []byte) {
	joined := append(slices.Clip(pending), data...)
	if record = buildVideoRecord(joined, 4); record != nil {
		return record, nil
	}
	for unit, rest, _ := splitUnit(joined, 4); unit != nil; unit, rest, _ = splitUnit(rest, 4) {
		if unit[0]&0x1f == nalTypeSPS && len(unit) <= maxRecordSize {
			nextPending = append(binary.BigEndian.AppendUint32(nil, uint32(len(unit))), unit...)
		}
	}
	return nil, nextPending
}

// applyParameterSets returns the configuration that a keyframe needs: config
// itself, unless the frame carries a different sequence parameter set. Some
// encoders announce a change of resolution only in this way.
func applyParameterSets(config *Config, frame []byte) (*Config, error) {
	record := buildVideoRecord(frame, getLengthSize(config))
	current, _ := findSPS(config.Record)
	if carried, _ := findSPS(record); record == nil || bytes.Equal(carried, current) {
		return config, nil
	}
	applied, err := ParseVideoConfig(record, config.Bitrate)
	if err != nil {
		return nil, err
	}
	// What the container stated remains true while the picture size does.
	applied.Transform = config.Transform
	if config.Width == 0 || applied.Width == config.Width && applied.Height == config.Height {
		applied.PixelAspect = cmp.Or(applied.PixelAspect, config.PixelAspect)
	}
	return applied, nil
}

// InsertParameterSets returns a copy of a keyframe that carries the parameter sets of config, after any access unit delimiter.
func InsertParameterSets(config *Config, frame []byte) []byte {
	lengthSize := getLengthSize(config)
	var sets []byte
	fields := fieldReader{rest: config.Record[avcHeaderLength-1:]}
	for _, countMask := range [...]uint64{0x1f, 0xff} { // sequence, then picture parameter sets
		for range fields.getUint(1) & countMask {
			set := fields.getBytes(int(fields.getUint(2)))
			if fields.truncated || len(set)>>(8*lengthSize) > 0 {
				return frame
			}
			sets = appendUnit(sets, set, lengthSize)
		}
	}
	position := 0
	if delimiterSize := lengthSize + 2; len(frame) >= delimiterSize && frame[lengthSize]&0x1f == nalTypeDelimiter {
		position = delimiterSize
	}
	return slices.Concat(frame[:position], sets, frame[position:])
}

// UsesBT709 reports whether a video track states the colour matrix of BT.709.
func (c *Config) UsesBT709() bool {
	const matrixBT709 = 1
	var sps h264.SPS
	encodedSPS, err := findSPS(c.Record)
	if err != nil || sps.Unmarshal(encodedSPS) != nil {
		return false
	}
	return sps.VUI != nil && sps.VUI.MatrixCoefficients == matrixBT709
}
