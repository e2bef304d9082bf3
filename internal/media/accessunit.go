package media

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// pictureID holds the slice header fields by which H.264, 7.4.1.2.4, tells consecutive pictures apart.
// It omits pic_parameter_set_id, which may also differ between the slices of one picture.
type pictureID struct {
	frameNumber, idrID, orderCount        uint32
	isReference, isIDR, isField, isBottom bool
}

type sliceHeader struct {
	pictureID
	firstMacroblock uint32
	isIntra         bool
	isValid         bool
}

func parseSliceHeader(unit []byte, sps *h264.SPS) (header sliceHeader) {
	const maxSize, maxFieldSizeMinus4, sliceTypeI = 32, 12, 2
	if sps.Log2MaxFrameNumMinus4 > maxFieldSizeMinus4 || sps.Log2MaxPicOrderCntLsbMinus4 > maxFieldSizeMinus4 {
		return header
	}
	fields := bitReader{data: h264.EmulationPreventionRemove(unit[1:min(len(unit), maxSize)])}
	header.isReference, header.isIDR = unit[0]&0x60 != 0, unit[0]&0x1f == nalTypeIDR
	header.firstMacroblock, header.isIntra = fields.getGolomb(), fields.getGolomb()%5 == sliceTypeI
	fields.getGolomb()
	header.frameNumber = fields.getBits(int(sps.Log2MaxFrameNumMinus4) + 4)
	header.isField = !sps.FrameMbsOnlyFlag && fields.getBits(1) != 0
	header.isBottom = header.isField && fields.getBits(1) != 0
	if header.isIDR {
		header.idrID = fields.getGolomb()
	}
	if sps.PicOrderCntType == 0 {
		header.orderCount = fields.getBits(int(sps.Log2MaxPicOrderCntLsbMinus4) + 4)
	}
	header.isValid = !fields.truncated
	return header
}

// hasRecoveryPoint reports whether an SEI NAL unit has a recovery point message.
func hasRecoveryPoint(unit []byte) bool {
	const payloadTypeRecoveryPoint = 6
	fields := fieldReader{rest: h264.EmulationPreventionRemove(unit[1:])}
	getNumber := func() (value int) {
		for b := 255; b == 255; value += b {
			b = int(fields.getUint(1))
		}
		return value
	}
	for len(fields.rest) > 1 {
		if getNumber() == payloadTypeRecoveryPoint {
			return true
		}
		fields.getBytes(getNumber())
	}
	return false
}

// picturePiece is the start of a frame, or more data of the frame before it.
type picturePiece struct {
	Sample
	isContinuation bool
	isConsecutive  bool // no reference frame is missing between the previous frame and this one
}

// assembler finds the access units (H.264, 7.4.1.2.3) in the samples of one video track. It holds back only
// NAL units that precede a picture. The two fields of a frame stay together, as MP4 and FLV carry them.
type assembler struct {
	config     *Config
	encodedSPS []byte
	sps        h264.SPS

	incomplete  Sample // ends within a NAL unit
	missingSize int    // of that unit
	unitStart   int    // of that unit, in incomplete.Data

	prefix           []byte // NAL units of the next access unit
	isPrefixKeyframe bool   // a sample that gave some of prefix was marked as a keyframe
	hasRecoveryPoint bool   // since the last picture

	picture       sliceHeader // of the current picture's first slice
	isSecondField bool
	pieces        []picturePiece
}

func (a *assembler) setSPS(encoded []byte) {
	var sps h264.SPS
	if !bytes.Equal(encoded, a.encodedSPS) && sps.Unmarshal(encoded) == nil {
		a.encodedSPS, a.sps = bytes.Clone(encoded), sps
	}
}

// joinIncomplete holds a sample that ends within a NAL unit, and joins it to those that follow with the same
// timestamp. It reports whether sample is ready. A unit whose remainder never arrives is discarded with its sample.
func (a *assembler) joinIncomplete(sample *Sample, lengthSize int) bool {
	isJoined := a.missingSize > 0 && sample.DecodeTime == a.incomplete.DecodeTime
	if !isJoined {
		a.unitStart = 0
	} else {
		a.incomplete.Data = append(a.incomplete.Data, sample.Data...)
		if a.missingSize -= len(sample.Data); a.missingSize > 0 {
			return false
		}
		*sample = a.incomplete
	}
	a.incomplete, a.missingSize = Sample{}, 0
	unit, rest, missingSize := splitUnit(sample.Data[a.unitStart:], lengthSize)
	for unit != nil {
		unit, rest, missingSize = splitUnit(rest, lengthSize)
	}
	if missingSize == 0 || sample.Duration > 0 || len(sample.Data)+missingSize > segment.MaxPayloadSize {
		return true
	}
	a.incomplete, a.missingSize, a.unitStart = *sample, missingSize, len(sample.Data)-len(rest)
	if !isJoined { // the data is the caller's
		a.incomplete.Data = slices.Clip(sample.Data)
	}
	return false
}

// addSample returns the pieces of sample, which are valid until the next call.
func (a *assembler) addSample(sample Sample) ([]picturePiece, error) {
	if !sample.Config.IsEqual(a.config) {
		encoded, _ := findSPS(sample.Config.Record)
		a.setSPS(encoded)
	}
	a.config, a.pieces = sample.Config, a.pieces[:0]
	lengthSize := getLengthSize(sample.Config)
	if !a.joinIncomplete(&sample, lengthSize) {
		return nil, nil
	}
	// Data before start belongs to a.pieces, the last of which begins at pieceStart. Data from start to position precedes a slice.
	data, pieceStart, start, position := removeEmptyUnits(sample.Data, lengthSize), 0, 0, 0
	var head []byte // of the last piece, from earlier samples
	finishPiece := func() {
		if count := len(a.pieces); count > 0 {
			a.pieces[count-1].Data = data[pieceStart:start:start]
			if head != nil {
				a.pieces[count-1].Data = append(head, data[pieceStart:start]...)
			}
		}
	}
	beginPiece := func(isContinuation bool) {
		finishPiece()
		a.pieces = append(a.pieces, picturePiece{Sample: sample, isContinuation: isContinuation})
		head, pieceStart, a.prefix = a.prefix, start, nil
	}
	for unit, rest, _ := splitUnit(data, lengthSize); unit != nil; unit, rest, _ = splitUnit(rest, lengthSize) {
		if len(a.pieces) > maxQueuedSampleCount {
			return nil, NewInputError("one video message or sample has more than %d pictures: send each with its own timestamp", maxQueuedSampleCount)
		}
		hasPrefix := start < position || a.prefix != nil
		position = len(data) - len(rest)
		switch nalType := unit[0] & 0x1f; {
		case nalType == nalTypeSlice || nalType == nalTypePartitionA || nalType == nalTypeIDR:
			header := parseSliceHeader(unit, &a.sps)
			if isConsecutive := a.isConsecutive(header); a.startsFrame(header, len(a.pieces) > 0) {
				beginPiece(false)
				a.pieces[len(a.pieces)-1].isConsecutive = isConsecutive
				isMarked := a.isPrefixKeyframe || sample.Keyframe && len(a.pieces) == 1
				// Some RTMP encoders mark every frame as a keyframe, and some none.
				a.pieces[len(a.pieces)-1].Keyframe = header.isIDR && sample.Duration == 0 ||
					isMarked && (header.isIntra || a.hasRecoveryPoint || !header.isValid)
			} else if len(a.pieces) == 0 {
				beginPiece(true)
			}
			start, a.isPrefixKeyframe, a.hasRecoveryPoint = position, false, false
		case nalType == nalTypeSPS:
			a.setSPS(unit)
		case nalType == nalTypeSEI:
			a.hasRecoveryPoint = a.hasRecoveryPoint || hasRecoveryPoint(unit)
		case nalType == nalTypePPS || nalType == nalTypeDelimiter || nalType >= nalTypePrefix && nalType <= nalTypeLastReserved:
		case !hasPrefix: // filler data, an end of sequence or stream, or another unit that follows a picture's first slice
			if len(a.pieces) == 0 {
				beginPiece(true)
			}
			start = position
		}
	}
	if len(a.pieces) > 0 && start == position {
		start = len(data) // padding stays with its frame
	}
	finishPiece()
	if start < position {
		a.prefix, a.isPrefixKeyframe = append(a.prefix, data[start:position]...), a.isPrefixKeyframe || sample.Keyframe && len(a.pieces) == 0
	}
	if len(a.prefix) > segment.MaxPayloadSize {
		return nil, NewInputError("%d bytes of H.264 arrived without a slice, limit %d", len(a.prefix), segment.MaxPayloadSize)
	}
	return a.pieces, nil
}

// isConsecutive reports whether header has the frame_num that follows the current picture's (H.264, 7.4.3).
func (a *assembler) isConsecutive(header sliceHeader) bool {
	expected := a.picture.frameNumber
	if a.picture.isReference {
		expected = (expected + 1) & (1<<(a.sps.Log2MaxFrameNumMinus4+4) - 1)
	}
	return header.isValid && a.picture.isValid && header.frameNumber == expected
}

// startsFrame reports whether the slice with header is the first of a frame. followsSlice is set if its sample has an earlier slice.
func (a *assembler) startsFrame(header sliceHeader, followsSlice bool) bool {
	previous := a.picture
	if !header.isValid && followsSlice {
		return false
	}
	// Some encoders repeat idr_pic_id, which the standard forbids, so a repeated macroblock address starts a picture too.
	if header.isValid && previous.isValid && header.pictureID == previous.pictureID && header.firstMacroblock != previous.firstMacroblock {
		return false
	}
	a.isSecondField = !a.isSecondField && header.isField && previous.isField && header.isBottom != previous.isBottom && header.frameNumber == previous.frameNumber
	a.picture = header
	return !a.isSecondField
}
