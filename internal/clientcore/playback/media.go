package playback

import (
	"fmt"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// assembly is the segment being read. It outlives a connection, since a resume continues after its last complete part.
type assembly struct {
	header       segment.Segment // up to the end of the record being read
	completeSize int             // of the complete parts
	recordOffset int             // of the record being read
	checksum     uint32          // of every byte read so far
}

// handleMedia passes on a piece of a segment or part record, and moves the cursor at its end.
func (m *Machine) handleMedia(p *parser, next piece) error {
	request, a, part := &m.config.Request, &m.media, &p.media
	if next.offset == 0 {
		if err := m.beginMedia(part); err != nil {
			return err
		}
	}
	a.checksum = segment.ExtendChecksum(a.checksum, next.data)
	if next.isComplete && a.checksum != part.Checksum {
		return fmt.Errorf("%w: segment %v has CRC-32C %08x at the end of part %d, header says %08x", ErrMalformed, part.Sequence, a.checksum, part.Index, part.Checksum)
	}
	m.observer.OnPayload(&a.header, a.recordOffset+next.offset, next.data)
	if !next.isComplete {
		return nil
	}
	a.completeSize, request.Current, m.failureCount = a.recordOffset+p.size, int(part.Rendition), 0
	if observer, ok := m.observer.(PartObserver); ok && next.recordType == wire.TypePart {
		observer.OnPart(part, p.size)
	}
	if part.Last {
		m.advanceCursor(part.Sequence)
		m.observer.OnSegment(&a.header, a.completeSize)
	} else if part.Sequence > request.After {
		request.After, request.PartCount, request.PartChecksum = part.Sequence-1, int(part.Index)+1, part.Checksum
	}
	return nil
}

// beginMedia returns an error for a later part that does not continue the cursor, since its checksum cannot be verified.
func (m *Machine) beginMedia(part *segment.Part) error {
	request, a := &m.config.Request, &m.media
	if part.Index == 0 {
		*a = assembly{header: segment.Segment{Sequence: part.Sequence, Rendition: part.Rendition, Independent: part.Independent, CaptureTime: part.CaptureTime}}
	} else if part.Sequence != request.After+1 || int(part.Index) != request.PartCount || part.Rendition != a.header.Rendition {
		return fmt.Errorf("%w: part %d of segment %v in rendition %d follows %d parts of segment %v in rendition %d",
			ErrMalformed, part.Index, part.Sequence, part.Rendition, request.PartCount, request.After+1, a.header.Rendition)
	} else {
		a.recordOffset, a.checksum = a.completeSize, request.PartChecksum
	}
	a.header.Duration, a.header.Checksum = part.CaptureTime.Sub(a.header.CaptureTime)+part.Duration, part.Checksum
	return nil
}

// advanceCursor records that every sequence up to last is complete or covered by a gap.
func (m *Machine) advanceCursor(last segment.Sequence) {
	if request := &m.config.Request; last > request.After {
		request.After, request.PartCount, request.PartChecksum = last, 0, 0
	}
}
