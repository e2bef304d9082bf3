package live

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Entry is a cached segment, or its leading parts. Its exported fields never change: a further part makes
// a new Entry, which shares the bytes of the previous one.
type Entry struct {
	segment.Prefix
	Record    []byte    // the viewer's segment record, which ends with Payload; nil on an origin, and until IsComplete
	EndedAt   time.Time // end of the last part's capture, estimated on the local monotonic clock
	ArrivedAt time.Time // of the last part

	// arrivalLeads holds, for each part, how many milliseconds before ArrivedAt it arrived.
	arrivalLeads [segment.MaxPartCount]uint16
	// buffer is space for the record's header, followed by Payload. Only the stream's current entry appends to it.
	buffer []byte

	// Guarded by the stream's mutex.
	sendCount         int // of the complete segment, to other nodes
	directReplayCount int // see maxDirectReplayCount
}

// GetPartArrival returns when the part at index arrived, to the millisecond.
func (e *Entry) GetPartArrival(index int) time.Time {
	return e.ArrivedAt.Add(-time.Duration(e.arrivalLeads[index]) * time.Millisecond)
}

// GetPartEnd returns the end of the capture of the part at index, on the local clock.
func (e *Entry) GetPartEnd(index int) time.Time {
	return e.EndedAt.Add(e.Boundaries[index].Duration - e.Duration)
}

// inherit copies the history of previous, whose parts e extends.
func (e *Entry) inherit(previous *Entry) {
	elapsed := e.ArrivedAt.Sub(previous.ArrivedAt).Milliseconds()
	for index := range previous.Boundaries {
		e.arrivalLeads[index] = uint16(min(int64(previous.arrivalLeads[index])+elapsed, math.MaxUint16))
	}
	e.directReplayCount = previous.directReplayCount
}

// assembleEntry returns the entry that has delivery's parts after those of previous, which may be nil. It returns
// nil if delivery adds nothing to previous, or does not continue its bytes, and an error if delivery is corrupt.
// capacity is the expected size of the complete payload.
func assembleEntry(previous *Entry, delivery *wire.Delivery, capacity int) (*Entry, error) {
	if previous != nil && previous.IsComplete {
		return nil, nil
	}
	// A whole segment needs no earlier part, and so also replaces parts that were cut differently.
	if previous == nil || delivery.FirstPart == 0 && delivery.IsComplete {
		previous = &Entry{}
		previous.CaptureTime = delivery.Segment.CaptureTime
	}
	knownCount := len(previous.Boundaries) - delivery.FirstPart
	if knownCount < 0 || knownCount >= delivery.PartCount || !previous.CaptureTime.Equal(delivery.Segment.CaptureTime) {
		return nil, nil
	}
	added := delivery.Segment.Payload
	for _, part := range delivery.Parts[:knownCount] {
		added = added[part.Size:]
	}
	// Boundaries beyond the length of previous.Boundaries are visible to nobody until the new entry is inserted.
	boundaries := slices.Grow(previous.Boundaries, delivery.PartCount-knownCount)
	end, rest := previous.GetStart(len(boundaries)), added
	for _, part := range delivery.Parts[knownCount:delivery.PartCount] {
		end = segment.Boundary{
			Size: end.Size + part.Size, Duration: end.Duration + part.Duration,
			Checksum: segment.ExtendChecksum(end.Checksum, rest[:part.Size]), Independent: part.Independent,
		}
		boundaries, rest = append(boundaries, end), rest[part.Size:]
	}
	header := delivery.Segment
	if end.Checksum != header.Checksum || end.Size > segment.MaxPayloadSize {
		if len(previous.Boundaries) > 0 {
			return nil, nil // the two halls were given different bytes
		}
		return nil, fmt.Errorf("segment %v rendition %d: %d bytes have CRC-32C %08x, header says %08x", header.Sequence, header.Rendition, end.Size, end.Checksum, header.Checksum)
	}
	buffer := previous.buffer
	if buffer == nil && delivery.IsComplete {
		buffer = make([]byte, wire.SegmentOverhead) // append then allocates without clearing
	} else if buffer == nil {
		buffer = make([]byte, wire.SegmentOverhead, wire.SegmentOverhead+capacity)
	}
	buffer = append(buffer, added...)
	header.Independent, header.Duration, header.Payload = boundaries[0].Independent, end.Duration, slices.Clip(buffer[wire.SegmentOverhead:])
	entry := &Entry{Prefix: segment.Prefix{Segment: header, Boundaries: boundaries, IsComplete: delivery.IsComplete}, buffer: buffer}
	if entry.IsComplete {
		wire.AppendSegmentHeader(buffer[:0], &header)
		entry.Record = slices.Clip(buffer)
	}
	return entry, nil
}
