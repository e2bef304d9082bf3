package media

import "encoding/binary"

// Flags of the tfhd and trun boxes, and of samples (ISO/IEC 14496-12, 8.8).
const (
	tfhdBaseDataOffset    = 0x000001
	tfhdDescriptionIndex  = 0x000002
	tfhdDefaultDuration   = 0x000008
	tfhdDefaultSize       = 0x000010
	tfhdDefaultFlags      = 0x000020
	tfhdDefaultBaseIsMoof = 0x020000

	trunDataOffset        = 0x000001
	trunFirstFlags        = 0x000004
	trunDuration          = 0x000100
	trunSize              = 0x000200
	trunFlags             = 0x000400
	trunCompositionOffset = 0x000800

	sampleIsNonSync   = 0x00010000
	sampleDependent   = 0x01000000
	sampleIndependent = 0x02000000

	boxVersion1 = 1 << 24
	fixedOne    = 1 << 16 // 1.0 in 16.16 fixed point
)

var identityMatrix = []uint32{fixedOne, 0, 0, 0, fixedOne, 0, 0, 0, 1 << 30}

// AppendInit appends the ftyp and moov boxes of a fragmented MP4 whose track
// index+1 has configs[index].
func AppendInit(buffer []byte, configs []*Config) []byte {
	w := boxWriter{buffer}
	w.putBox("ftyp", func() { w.putString("iso6\x00\x00\x00\x00iso6mp41") })
	w.putBox("moov", func() {
		w.putBox("mvhd", func() {
			w.putUint32(0, 0, 0, 1000, 0, fixedOne, 1<<24, 0, 0)
			w.putUint32(identityMatrix...)
			w.putZeros(24)
			w.putUint32(uint32(len(configs) + 1))
		})
		for index, config := range configs {
			w.putBox("trak", func() { w.putTrack(uint32(index+1), config) })
		}
		w.putBox("mvex", func() {
			for index := range configs {
				w.putWordBox("trex", 0, uint32(index+1), 1, 0, 0, 0)
			}
		})
	})
	return w.buffer
}

func (w *boxWriter) putTrack(trackID uint32, config *Config) {
	const enabledInMovie, undeterminedLanguage = 3, 0x55c4 << 16
	handler, volume := "vide", uint32(0)
	if config.Kind == Audio {
		handler, volume = "soun", 1<<24
	}
	w.putBox("tkhd", func() {
		w.putUint32(enabledInMovie, 0, 0, trackID, 0, 0, 0, 0, 0, volume)
		width, height := int64(config.Width)<<16, int64(config.Height)<<16
		if aspect := config.PixelAspect; aspect[1] != 0 {
			width = width * int64(aspect[0]) / int64(aspect[1])
		}
		w.putUint32(buildMatrix(config.Transform, width, height)...)
		w.putUint32(uint32(width), uint32(height))
	})
	w.putBox("mdia", func() {
		w.putWordBox("mdhd", 0, 0, 0, uint32(config.getTimescale()), 0, undeterminedLanguage)
		w.putBox("hdlr", func() {
			w.putZeros(8)
			w.putString(handler)
			w.putZeros(13)
		})
		w.putBox("minf", func() {
			if config.Kind == Audio {
				w.putWordBox("smhd", 0, 0)
			} else {
				w.putWordBox("vmhd", 1, 0, 0)
			}
			w.putBox("dinf", func() {
				w.putBox("dref", func() {
					w.putUint32(0, 1)
					w.putWordBox("url ", 1)
				})
			})
			w.putBox("stbl", func() { w.putSampleTable(config) })
		})
	})
}

// buildMatrix returns the track matrix that applies transform and moves the result's top left corner
// to the origin. width and height are in 16.16 fixed point.
func buildMatrix(transform [4]int32, width, height int64) []uint32 {
	if transform == [4]int32{} {
		return identityMatrix
	}
	a, b, c, d := int64(transform[0]), int64(transform[1]), int64(transform[2]), int64(transform[3])
	x, y := -(min(a, 0)*width+min(c, 0)*height)>>16, -(min(b, 0)*width+min(d, 0)*height)>>16
	return []uint32{uint32(a), uint32(b), 0, uint32(c), uint32(d), 0, uint32(x), uint32(y), 1 << 30}
}

func (w *boxWriter) putSampleTable(config *Config) {
	w.putBox("stsd", func() {
		w.putUint32(0, 1)
		if config.Kind == Audio {
			config.getAudioCodec().putSampleEntry(w, config)
		} else {
			w.putBox("avc1", func() { w.putVideoEntry(config) })
		}
	})
	w.putWordBox("stts", 0, 0)
	w.putWordBox("stsc", 0, 0)
	w.putWordBox("stsz", 0, 0, 0)
	w.putWordBox("stco", 0, 0)
}

func (w *boxWriter) putVideoEntry(config *Config) {
	const resolution72DPI = 72 * fixedOne
	w.putUint32(0, 1, 0, 0, 0, 0, uint32(config.Width<<16|config.Height), resolution72DPI, resolution72DPI, 0)
	w.putBytes(0, 1) // frames per sample
	w.putZeros(32)   // compressor name
	w.putBytes(0, 24, 0xff, 0xff)
	w.putBox("avcC", func() { w.putBytes(config.Record...) })
	if config.PixelAspect[1] != 0 {
		w.putWordBox("pasp", config.PixelAspect[:]...)
	}
}

// Tags and the object type of an esds box (ISO/IEC 14496-1).
const (
	tagElementaryStream = 3
	tagDecoderConfig    = 4
	tagDecoderSpecific  = 5
	tagSyncLayer        = 6
	objectTypeAAC       = 0x40
)

// putAudioFields appends what every audio sample entry starts with.
func (w *boxWriter) putAudioFields(config *Config) {
	sampleRate := uint32(config.SampleRate)
	if sampleRate >= 1<<16 {
		sampleRate = 0 // does not fit 16.16; decoders take it from the AudioSpecificConfig
	}
	w.putUint32(0, 1, 0, 0, uint32(config.ChannelCount)<<16|16, 0, sampleRate<<16)
}

func (w *boxWriter) putAACEntry(config *Config) {
	w.putAudioFields(config)
	w.putBox("esds", func() {
		const audioStream, descriptorHeaderSize = 0x15, 3
		putDescriptorHeader := func(tag byte, size int) { w.putBytes(tag, 0x80|byte(size>>7), byte(size&0x7f)) }
		decoderConfigSize := 13 + descriptorHeaderSize + len(config.Record)
		w.putUint32(0)
		putDescriptorHeader(tagElementaryStream, 3+descriptorHeaderSize+decoderConfigSize+descriptorHeaderSize+1)
		w.putZeros(3)
		putDescriptorHeader(tagDecoderConfig, decoderConfigSize)
		w.putBytes(objectTypeAAC, audioStream)
		w.putZeros(11)
		putDescriptorHeader(tagDecoderSpecific, len(config.Record))
		w.putBytes(config.Record...)
		putDescriptorHeader(tagSyncLayer, 1)
		w.putBytes(2)
	})
}

// AppendFragment appends a moof and an mdat box in which track index+1 has the
// samples runs[index]. The samples of a run must be consecutive, with Duration
// set and DecodeTime not negative. It appends nothing if every run is empty.
func AppendFragment(buffer []byte, fragmentNumber uint32, runs [][]Sample) []byte {
	w := boxWriter{buffer}
	var offsetPositions []int
	w.putBox("moof", func() {
		w.putWordBox("mfhd", 0, fragmentNumber)
		for index, run := range runs {
			if len(run) > 0 {
				w.putBox("traf", func() { offsetPositions = append(offsetPositions, w.putRun(uint32(index+1), run)) })
			}
		}
	})
	if len(offsetPositions) == 0 {
		return buffer
	}
	w.putBox("mdat", func() {
		for _, run := range runs {
			if len(run) > 0 {
				binary.BigEndian.PutUint32(w.buffer[offsetPositions[0]:], uint32(len(w.buffer)-len(buffer)))
				offsetPositions = offsetPositions[1:]
			}
			for index := range run {
				w.putBytes(run[index].Data...)
			}
		}
	})
	return w.buffer
}

// putRun appends the body of a traf box, and returns the position of its data offset.
func (w *boxWriter) putRun(trackID uint32, run []Sample) (offsetPosition int) {
	config := run[0].Config
	timescale := config.getTimescale()
	flags := uint32(boxVersion1 | trunDataOffset | trunDuration | trunSize)
	if config.Kind == Video {
		flags |= trunFlags | trunCompositionOffset
	}
	w.putWordBox("tfhd", tfhdDefaultBaseIsMoof|tfhdDefaultFlags, trackID, sampleIndependent)
	start := convertToTicks(run[0].DecodeTime, timescale)
	w.putBox("tfdt", func() {
		w.putUint32(boxVersion1)
		w.putUint64(uint64(start))
	})
	w.putBox("trun", func() {
		w.putUint32(flags, uint32(len(run)))
		offsetPosition = len(w.buffer)
		w.putUint32(0)
		for index := range run {
			sample := &run[index]
			// Rounding absolute times, not durations, keeps the error from accumulating.
			end := convertToTicks(sample.DecodeTime+sample.Duration, timescale)
			w.putUint32(uint32(end-start), uint32(len(sample.Data)))
			if config.Kind == Video {
				sampleFlags := uint32(sampleDependent | sampleIsNonSync)
				if sample.Keyframe {
					sampleFlags = sampleIndependent
				}
				w.putUint32(sampleFlags, uint32(convertToTicks(sample.DecodeTime+sample.CompositionOffset, timescale)-start))
			}
			start = end
		}
	})
	return offsetPosition
}
