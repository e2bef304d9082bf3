package segment

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// MaxPartCount bounds the parts of one segment: all but the last end before FullDuration.
const MaxPartCount = int(FullDuration/timing.MinPartDuration) + 1

// NominalPartRate is the number of parts per second for which capacity is reserved.
const NominalPartRate = 10

// Part is one chunk of one rendition, or several chunks that together first reach timing.MinPartDuration.
// It is immutable: (stream, Sequence, Rendition, Index) names one byte string.
type Part struct {
	Sequence    Sequence
	Rendition   uint8
	Index       uint8     // position in the segment, from 0
	Independent bool      // starts with a keyframe
	Last        bool      // completes the segment
	CaptureTime time.Time // of the part's first frame, by the broadcaster's clock
	Duration    time.Duration
	Checksum    uint32 // CRC-32C of the segment's payload from its start to the end of this part
	Payload     []byte
}

// ExtendChecksum returns the CRC-32C of the bytes that have checksum, followed by data.
func ExtendChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoli, data)
}

// Boundary is the end of a part, measured from the start of its segment.
type Boundary struct {
	Size        int
	Duration    time.Duration
	Checksum    uint32 // of the first Size bytes
	Independent bool   // the part that ends here starts with a keyframe
}

// Prefix is the leading parts of a segment, or all of them. Duration, Checksum and Payload cover those parts.
type Prefix struct {
	Segment
	Boundaries []Boundary // one for each part; never empty
	IsComplete bool
}

// NewSinglePart returns s as a complete Prefix of one part.
func NewSinglePart(s Segment) Prefix {
	boundary := Boundary{Size: len(s.Payload), Duration: s.Duration, Checksum: s.Checksum, Independent: s.Independent}
	return Prefix{Segment: s, Boundaries: []Boundary{boundary}, IsComplete: true}
}

// GetStart returns the end of the part before index, or the zero Boundary for index 0.
func (p *Prefix) GetStart(index int) Boundary {
	if index == 0 {
		return Boundary{}
	}
	return p.Boundaries[index-1]
}

// GetPart returns the part at index, whose Payload aliases p.Payload.
func (p *Prefix) GetPart(index int) Part {
	start, end := p.GetStart(index), p.Boundaries[index]
	return Part{
		Sequence: p.Sequence, Rendition: p.Rendition, Index: uint8(index),
		Independent: end.Independent, Last: p.IsComplete && index == len(p.Boundaries)-1,
		CaptureTime: p.CaptureTime.Add(start.Duration), Duration: end.Duration - start.Duration,
		Checksum: end.Checksum, Payload: p.Payload[start.Size:end.Size:end.Size],
	}
}

// Extends reports whether p begins with the same parts as earlier, at the same times.
func (p *Prefix) Extends(earlier *Prefix) bool {
	count := len(earlier.Boundaries)
	return count <= len(p.Boundaries) && p.Boundaries[count-1] == earlier.Boundaries[count-1] && p.CaptureTime.Equal(earlier.CaptureTime)
}

// PrefixSet is the same leading parts of every rendition, in rendition order.
type PrefixSet []Prefix

// GetSet returns the segments of a complete set, and otherwise nil.
func (prefixes PrefixSet) GetSet() Set {
	if len(prefixes) == 0 || !prefixes[0].IsComplete {
		return nil
	}
	set := make(Set, len(prefixes))
	for index := range prefixes {
		set[index] = prefixes[index].Segment
	}
	return set
}

// Extent identifies the leading bytes of one sequence in every rendition, however they were divided into parts.
// The zero Extent is empty.
type Extent struct {
	CaptureTime      time.Time
	Duration         time.Duration
	Sizes, Checksums [MaxRenditions]uint32
}

// AddChunk extends e by chunk, which must follow it in the same segment.
func (e *Extent) AddChunk(chunk *Chunk) {
	e.CaptureTime, e.Duration = chunk.Anchor.CaptureTime, e.Duration+chunk.Duration
	for index, data := range chunk.Parts {
		e.Sizes[index], e.Checksums[index] = e.Sizes[index]+uint32(len(data)), ExtendChecksum(e.Checksums[index], data)
	}
}

// GetExtent returns the extent of all of prefixes.
func (prefixes PrefixSet) GetExtent() Extent {
	extent := Extent{CaptureTime: prefixes[0].CaptureTime, Duration: prefixes[0].Duration}
	for index := range prefixes {
		extent.Sizes[index], extent.Checksums[index] = uint32(len(prefixes[index].Payload)), prefixes[index].Checksum
	}
	return extent
}

// BeginsWith reports whether the bytes and times of extent are the start of prefixes.
func (prefixes PrefixSet) BeginsWith(extent *Extent) bool {
	for index := range prefixes {
		p, size, checksum := &prefixes[index], int(extent.Sizes[index]), extent.Checksums[index]
		if !p.CaptureTime.Equal(extent.CaptureTime) || p.Duration < extent.Duration || len(p.Payload) < size {
			return false
		}
		isAtBoundary := slices.ContainsFunc(p.Boundaries, func(end Boundary) bool { return end.Size == size && end.Checksum == checksum })
		if !isAtBoundary && ComputeChecksum(p.Payload[:size]) != checksum {
			return false
		}
	}
	return true
}

// NewSingleParts returns set as complete prefixes of one part each.
func NewSingleParts(set Set) PrefixSet {
	prefixes := make(PrefixSet, len(set))
	for index := range set {
		prefixes[index] = NewSinglePart(set[index])
	}
	return prefixes
}
