package wire

import (
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Delivery carries consecutive parts of one segment of a subscription. A whole segment is all of its parts,
// so every relay that has a segment can resume a viewer inside it.
type Delivery struct {
	ID  uint64
	Age time.Duration // since the end of the last part's capture, summed from each hop's monotonic clock
	// Segment has the segment's Sequence, Rendition and CaptureTime, the last part's Checksum, and
	// the Independent, Duration and Payload of the carried parts.
	Segment    segment.Segment
	IsComplete bool // the last carried part ends the segment
	FirstPart  int
	PartCount  int // at least 1
	Parts      [segment.MaxPartCount]PartExtent
}

// PartExtent describes one part of a Delivery.
type PartExtent struct {
	Size        int
	Duration    time.Duration
	Independent bool
}

// NewDelivery returns the delivery of prefix's parts from firstPart on.
func NewDelivery(id uint64, age time.Duration, prefix *segment.Prefix, firstPart int) Delivery {
	m := Delivery{ID: id, Age: age, Segment: prefix.Segment, IsComplete: prefix.IsComplete, FirstPart: firstPart, PartCount: len(prefix.Boundaries) - firstPart}
	start := prefix.GetStart(firstPart)
	m.Segment.Payload, m.Segment.Duration = prefix.Payload[start.Size:], prefix.Duration-start.Duration
	for index, end := range prefix.Boundaries[firstPart:] {
		m.Parts[index] = PartExtent{Size: end.Size - start.Size, Duration: end.Duration - start.Duration, Independent: end.Independent}
		start = end
	}
	m.Segment.Independent = m.Parts[0].Independent
	return m
}

// AppendPrefix appends the frame up to, but without, the payload.
func (m *Delivery) AppendPrefix(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeDelivery)
	e.PutUint(m.ID)
	e.PutDuration(m.Age)
	e.PutUint(uint64(m.Segment.Sequence))
	e.PutUint(uint64(m.Segment.Rendition))
	e.PutUint(uint64(m.Segment.CaptureTime.UnixMicro()))
	e.PutUint(uint64(m.Segment.Checksum))
	e.PutBool(m.IsComplete)
	e.PutUint(uint64(m.FirstPart))
	e.PutUint(uint64(m.PartCount))
	for _, part := range m.Parts[:m.PartCount] {
		e.PutUint(uint64(part.Size)<<1 | uint64(getBit(part.Independent, 0)))
		e.PutDuration(part.Duration)
	}
	return e.EndFrameBefore(len(m.Segment.Payload))
}

// ParseDelivery decodes a Delivery. The payload aliases the frame's body, and is not verified.
func ParseDelivery(frame Frame) (Delivery, error) {
	d := NewDecoder(frame)
	m := Delivery{ID: d.GetUint(), Age: d.GetDuration(), Segment: segment.Segment{
		Sequence: segment.Sequence(d.GetUint()), Rendition: uint8(d.GetBoundedUint(segment.MaxRenditions - 1)),
		CaptureTime: time.UnixMicro(int64(d.GetUint())), Checksum: d.GetUint32(),
	}, IsComplete: d.GetBool(), FirstPart: int(d.GetBoundedUint(uint64(segment.MaxPartCount - 1)))}
	m.PartCount = int(d.GetBoundedUint(uint64(segment.MaxPartCount - m.FirstPart)))
	size := 0
	for index := range m.PartCount {
		field := d.GetBoundedUint(segment.MaxPayloadSize<<1 | 1)
		part := PartExtent{Size: int(field >> 1), Independent: field&1 != 0, Duration: time.Duration(d.GetBoundedUint(math.MaxUint32)) * time.Microsecond}
		m.Parts[index], size, m.Segment.Duration = part, size+part.Size, m.Segment.Duration+part.Duration
	}
	m.Segment.Independent, m.Segment.Payload = m.Parts[0].Independent, d.GetRest()
	if d.err == nil && (m.PartCount == 0 || size != len(m.Segment.Payload)) {
		d.setError(fmt.Errorf("%d parts have %d bytes, and the payload has %d", m.PartCount, size, len(m.Segment.Payload)))
	}
	return m, d.Err()
}
