package audit

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// mediaSummary describes the samples of fragmented MP4, independently of how they are divided into fragments.
type mediaSummary struct {
	trackChecksums     [2]uint32 // Video and audio.
	frameCount         int
	startTime, endTime uint64 // Decode times of the video, at 90 kHz.
}

// listBoxes yields the type and the remainder of data from each box on. It stops at a truncated box.
func listBoxes(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for len(data) >= 8 {
			size := int(binary.BigEndian.Uint32(data))
			if size < 8 || size > len(data) || !yield(string(data[4:8]), data) {
				return
			}
			data = data[size:]
		}
	}
}

func getBoxBody(box []byte) []byte { return box[8:binary.BigEndian.Uint32(box)] }

func summarizeMedia(payload []byte) (summary mediaSummary) {
	for name, fragment := range listBoxes(payload) {
		if name != "moof" {
			continue
		}
		for name, track := range listBoxes(getBoxBody(fragment)) {
			if name == "traf" {
				summary.addTrackFragment(getBoxBody(track), fragment)
			}
		}
	}
	return summary
}

// addTrackFragment takes the body of a traf box, whose data offsets are relative to the start of fragment.
func (s *mediaSummary) addTrackFragment(track, fragment []byte) {
	var trackID, defaultDuration, defaultSize uint32
	var decodeTime uint64
	for name, box := range listBoxes(track) {
		reader := bytes.NewReader(getBoxBody(box))
		readField := func(isPresent bool, value uint32) uint32 {
			if isPresent {
				binary.Read(reader, binary.BigEndian, &value) // A truncated box fails the content rule.
			}
			return value
		}
		switch flags := readField(true, 0); name {
		case "tfhd":
			trackID = readField(true, 0)
			readField(flags&0x2 != 0, 0)
			defaultDuration, defaultSize = readField(flags&0x8 != 0, 0), readField(flags&0x10 != 0, 0)
		case "tfdt":
			decodeTime = uint64(readField(flags>>24 == 1, 0))<<32 | uint64(readField(true, 0))
		case "trun":
			count, offset, size := readField(true, 0), int(readField(flags&0x1 != 0, 0)), 0
			readField(flags&0x4 != 0, 0)
			if trackID == 1 && s.frameCount == 0 {
				s.startTime = decodeTime
			}
			for range count {
				decodeTime += uint64(readField(flags&0x100 != 0, defaultDuration))
				size += int(readField(flags&0x200 != 0, defaultSize))
				readField(flags&0x400 != 0, 0)
				readField(flags&0x800 != 0, 0)
			}
			if trackID == 1 {
				s.frameCount, s.endTime = s.frameCount+int(count), decodeTime
			}
			checksum := &s.trackChecksums[(trackID+1)%2]
			*checksum = crc32.Update(*checksum, crc32.IEEETable,
				fragment[min(offset, len(fragment)):min(offset+size, len(fragment))])
		}
	}
}

func (s mediaSummary) getDigest() uint64 {
	return uint64(s.trackChecksums[0])<<32 | uint64(s.trackChecksums[1])
}
