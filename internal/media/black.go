package media

import (
	"encoding/binary"
	"time"
)

// Black video stands in for a video track that an input lacks, since players cannot take a change in the set of tracks.
const (
	blackFrameDuration = 100 * time.Millisecond
	blackFrameCount    = 10 // in one group of pictures
	blackBitrate       = 4000
)

var blackConfig, blackFrames = buildBlackVideo(false)
var coloredBlackConfig, _ = buildBlackVideo(true)

// buildBlackVideo encodes one group of 160x96 pictures in the Constrained Baseline profile (H.264, 7.3).
func buildBlackVideo(statesColors bool) (*Config, [][]byte) {
	const widthInMacroblocks, heightInMacroblocks = 10, 6
	const macroblockCount = widthInMacroblocks * heightInMacroblocks
	// No unit has two zero bytes in a row, so none needs emulation prevention.
	buildUnit := func(nalType uint32, putBody func(w *bitWriter)) []byte {
		var w bitWriter
		w.putBits(8, 0x60|nalType)
		putBody(&w)
		w.putBits(1, 1) // rbsp_stop_one_bit
		return append(binary.BigEndian.AppendUint32(nil, uint32(len(w.data))), w.data...)
	}
	sps := buildUnit(nalTypeSPS, func(w *bitWriter) {
		w.putBits(24, 0x42c00b) // profile, constraint flags and level 1.1
		w.putGolomb(0, 0, 2, 1) // ID, 4 bits of frame_num, pic_order_cnt_type, reference frames
		w.putBits(1, 0)
		w.putGolomb(widthInMacroblocks-1, heightInMacroblocks-1)
		w.putBits(4, 0b1101) // frame_mbs_only_flag, direct_8x8_inference_flag, no cropping, VUI
		w.putBits(2, 0)      // no aspect ratio and no overscan
		if statesColors {
			w.putBits(6, 0b1_101_0_1) // limited range
			w.putBits(24, 0x020202)   // unspecified primaries, transfer and matrix
		} else {
			w.putBits(1, 0)
		}
		w.putBits(7, 0b11)            // only bitstream_restriction_flag, and motion vectors over picture boundaries
		w.putGolomb(0, 0, 9, 9, 0, 1) // no reordering and one buffered frame, so that a decoder outputs each picture at once
	})
	pps := buildUnit(nalTypePPS, func(w *bitWriter) {
		w.putGolomb(0, 0)
		w.putBits(2, 0) // CAVLC
		w.putGolomb(0, 0, 0)
		w.putBits(3, 0)
		w.putGolomb(0, 0, 0) // QP 26
		w.putBits(3, 0)
	})
	frames := [][]byte{buildUnit(nalTypeIDR, func(w *bitWriter) {
		const sliceTypeI, typeIntra16x16DC, typePCM = 7, 3, 25
		w.putGolomb(0, sliceTypeI, 0)
		w.putBits(4, 0)
		w.putGolomb(0)
		w.putBits(2, 0)
		w.putGolomb(0, typePCM)
		w.putBits(-w.position&7, 0)
		for index := range 256 + 128 {
			w.putBits(8, uint32(16+index/256*112)) // luma 16, chroma 128
		}
		// Every other macroblock is predicted from the first, with no residual.
		for index := 1; index < macroblockCount; index++ {
			w.putGolomb(typeIntra16x16DC, 0, 0)
			if index == 1 || index == widthInMacroblocks {
				w.putBits(6, 0b11) // coeff_token for no coefficient, next to a PCM macroblock
			} else {
				w.putBits(1, 1)
			}
		}
	})}
	for frameNumber := uint32(1); frameNumber < blackFrameCount; frameNumber++ {
		frames = append(frames, buildUnit(nalTypeSlice, func(w *bitWriter) {
			const sliceTypeP = 5
			w.putGolomb(0, sliceTypeP, 0)
			w.putBits(4, frameNumber)
			w.putBits(3, 0)
			w.putGolomb(0, macroblockCount) // slice_qp_delta, mb_skip_run
		}))
	}
	config, err := ParseVideoConfig(buildVideoRecord(append(sps, pps...), 4), blackBitrate)
	if err != nil {
		panic(err)
	}
	return config, frames
}

// blackSource generates consecutive black frames.
type blackSource struct {
	next       time.Duration // decode time
	frameIndex int
}

// appendFrames appends the frames that start before end.
func (s *blackSource) appendFrames(samples []Sample, end time.Duration) []Sample {
	for ; s.next < end; s.next, s.frameIndex = s.next+blackFrameDuration, (s.frameIndex+1)%blackFrameCount {
		samples = append(samples, Sample{
			Config: blackConfig, DecodeTime: s.next, Duration: blackFrameDuration, Keyframe: s.frameIndex == 0, Data: blackFrames[s.frameIndex],
		})
	}
	return samples
}

// ListBlackPictures returns one group of black pictures, which begins with an IDR picture. It states the default
// colour space, since ffmpeg applies the last one that was stated to a stream that states none.
func ListBlackPictures() []Sample {
	pictures := new(blackSource).appendFrames(nil, blackFrameCount*blackFrameDuration)
	for index := range pictures {
		pictures[index].Config = coloredBlackConfig
	}
	return pictures
}
