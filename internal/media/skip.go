package media

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// skipEncoder encodes P pictures in which every macroblock is skipped. After an IDR
// picture they repeat it, with the stream's own parameter sets, in a few dozen bytes each.
type skipEncoder struct {
	sps        h264.SPS
	lengthSize int
	orderCount uint32 // pic_order_cnt_lsb of the IDR picture

	// From the picture parameter set (H.264, 7.3.2.2).
	ppsID                                                                   uint32
	initialQP                                                               int
	isCABAC, hasBottomOrder, isWeighted, hasDeblockingControl, hasRedundant bool
}

// newSkipEncoder returns nil unless keyframe is an IDR picture of progressive video that skipEncoder can continue.
func newSkipEncoder(keyframe *Sample) *skipEncoder {
	e := &skipEncoder{lengthSize: getLengthSize(keyframe.Config)}
	var slice, pps []byte
	// Parameter sets that the keyframe carries follow those of its configuration, and replace them.
	data := InsertParameterSets(keyframe.Config, keyframe.Data)
	for unit, rest, _ := splitUnit(data, e.lengthSize); unit != nil && slice == nil; unit, rest, _ = splitUnit(rest, e.lengthSize) {
		switch unit[0] & 0x1f {
		case nalTypePPS:
			pps = unit
		case nalTypeIDR:
			slice = unit
		}
	}
	encodedSPS, _ := findSPS(keyframe.Config.Record) // ParseVideoConfig has validated it
	if slice == nil || pps == nil || e.sps.Unmarshal(encodedSPS) != nil || !e.sps.FrameMbsOnlyFlag || e.sps.PicOrderCntType == 1 || e.sps.MaxNumRefFrames == 0 {
		return nil
	}
	header := parseSliceHeader(slice, &e.sps)
	e.orderCount = header.orderCount
	if !header.isValid || !e.parsePPS(pps) {
		return nil
	}
	return e
}

// parsePPS reports whether unit is well-formed and has one slice group.
func (e *skipEncoder) parsePPS(unit []byte) bool {
	r := bitReader{data: h264.EmulationPreventionRemove(unit[1:])}
	getFlag := func() bool { return r.getBits(1) != 0 }
	e.ppsID = r.getGolomb()
	r.getGolomb() // seq_parameter_set_id
	e.isCABAC, e.hasBottomOrder = getFlag(), getFlag()
	hasSliceGroups := r.getGolomb() != 0
	r.getGolomb() // the default reference counts
	r.getGolomb()
	e.isWeighted = getFlag()
	r.getBits(2) // weighted_bipred_idc
	code := int(r.getGolomb())
	e.initialQP = 26 + (code+1)/2*(2*(code&1)-1)
	r.getGolomb() // pic_init_qs_minus26 and chroma_qp_index_offset
	r.getGolomb()
	e.hasDeblockingControl, _, e.hasRedundant = getFlag(), getFlag(), getFlag()
	return !r.truncated && !hasSliceGroups && e.ppsID <= 255 && e.initialQP >= 0 && e.initialQP <= skipQP
}

// skipQP and skipInitIndex give the context of mb_skip_flag the state firstSkipState, with 1 as its most probable value (9.3.1.1).
const (
	skipQP         = 51
	skipInitIndex  = 2
	firstSkipState = 44
)

// lpsRanges is rangeTabLPS (table 9-44) from firstSkipState to the highest adaptive state.
var lpsRanges = [...][4]uint32{
	{14, 18, 21, 24}, {14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19}, {11, 13, 15, 18},
	{10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14}, {8, 9, 11, 13}, {7, 9, 11, 12},
	{7, 9, 10, 12}, {7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
}

// encodePicture returns the picture that is the number-th after the IDR picture, from 1. Each is a reference picture.
func (e *skipEncoder) encodePicture(number uint32) []byte {
	const referenceSliceHeader, sliceTypeP = 0x40 | nalTypeSlice, 5
	var w bitWriter
	w.putGolomb(0, sliceTypeP, e.ppsID)
	w.putBits(int(e.sps.Log2MaxFrameNumMinus4)+4, number)
	if e.sps.PicOrderCntType == 0 {
		w.putBits(int(e.sps.Log2MaxPicOrderCntLsbMinus4)+4, e.orderCount+2*number)
		if e.hasBottomOrder {
			w.putGolomb(0)
		}
	}
	if e.hasRedundant {
		w.putGolomb(0)
	}
	w.putBits(3, 0b110) // an override to one reference, and no modification of the list
	if hasChroma := e.sps.ProfileIdc < 100 || e.sps.ChromaFormatIdc != 0; e.isWeighted && hasChroma {
		w.putBits(4, 0b1100) // denominators of 1, and no weights
	} else if e.isWeighted {
		w.putBits(2, 0b10)
	}
	w.putBits(1, 0)
	if e.isCABAC { // sliding-window marking
		w.putGolomb(skipInitIndex)
	}
	w.putGolomb(uint32(max(2*(skipQP-e.initialQP)-1, 0)))
	if e.hasDeblockingControl {
		w.putGolomb(1) // no deblocking
	}
	if macroblockCount := (e.sps.PicWidthInMbsMinus1 + 1) * (e.sps.PicHeightInMapUnitsMinus1 + 1); e.isCABAC {
		putCABACSkips(&w, macroblockCount)
	} else {
		w.putGolomb(macroblockCount)
		w.putBits(1, 1) // rbsp_stop_one_bit
	}
	unit := appendEscaped([]byte{referenceSliceHeader}, w.data)
	if len(unit)>>(8*e.lengthSize) > 0 {
		return nil
	}
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(unit)))[4-e.lengthSize:], unit...)
}

// putCABACSkips appends the slice data for count skipped macroblocks. Every decision but the last takes the lower
// interval, so the arithmetic code is a zero for each renormalization, and then a value in the terminating interval.
func putCABACSkips(w *bitWriter, count uint32) {
	w.putBits(-w.position&7, 0xff)
	interval := uint32(510)
	renormalize := func() {
		for ; interval < 256; interval <<= 1 {
			w.putBits(1, 0)
		}
	}
	for index := range count {
		renormalize()
		interval -= lpsRanges[min(int(index), len(lpsRanges)-1)][interval>>6&3] // mb_skip_flag
		renormalize()
		interval -= 2 // end_of_slice_flag
	}
	w.putBits(9, interval|1) // its last bit is rbsp_stop_one_bit
}

// appendEscaped appends payload with emulation prevention bytes (7.4.1).
func appendEscaped(unit, payload []byte) []byte {
	zeroCount := 0
	for _, value := range payload {
		if zeroCount == 2 && value <= 3 {
			unit, zeroCount = append(unit, 3), 0
		}
		unit, zeroCount = append(unit, value), zeroCount+1
		if value != 0 {
			zeroCount = 0
		}
	}
	return unit
}
