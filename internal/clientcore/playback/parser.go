package playback

import (
	"errors"
	"fmt"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ErrMalformed marks bytes that are no valid record, a wrong checksum included.
var ErrMalformed = errors.New("malformed record")

// maxControlSize bounds the body of a known record other than a segment or a part.
const maxControlSize = 64 << 10

// parser splits a response body into records. It never buffers a payload, and
// buffers another body only if it spans calls.
type parser struct {
	header     [wire.PartOverhead]byte
	headerSize uint8
	isInBody   bool
	recordType wire.Type
	// size and offset count the body, or the payload of a segment or a part.
	size, offset int
	// media is the header of the segment or part record being read.
	media segment.Part
	body  []byte
}

// piece is the result of one parse step. The zero piece means nothing new.
type piece struct {
	recordType wire.Type
	// data is a whole body, or the bytes of a payload at offset.
	data   []byte
	offset int
	// isComplete is true on a record's last piece.
	isComplete bool
}

// parseNext consumes input up to the end of one record at most. It consumes at
// least one byte of a non-empty input.
func (p *parser) parseNext(input []byte) (result piece, rest []byte, err error) {
	if !p.isInBody {
		if input, err = p.parseHeader(input); err != nil || !p.isInBody {
			return piece{}, input, err
		}
	}
	count := min(len(input), p.size-p.offset)
	result = piece{p.recordType, input[:count], p.offset, p.offset+count == p.size}
	p.offset += count
	p.isInBody = !result.isComplete
	switch {
	case isMediaType(p.recordType):
	case !isKnownType(p.recordType):
		result = piece{}
	case !result.isComplete:
		p.body, result = append(p.body, result.data...), piece{}
	case p.body != nil:
		result.data, p.body = append(p.body, result.data...), nil
	}
	return result, input[count:], err
}

func isKnownType(recordType wire.Type) bool {
	return recordType >= wire.TypeSession && recordType <= wire.TypePart
}

func isMediaType(recordType wire.Type) bool {
	return recordType == wire.TypeSegment || recordType == wire.TypePart
}

// parseHeader sets isInBody once the frame's header, and that of a segment or a part, are complete.
func (p *parser) parseHeader(input []byte) (rest []byte, err error) {
	input = p.fillHeader(input, wire.FrameHeaderSize)
	if p.headerSize < wire.FrameHeaderSize {
		return input, nil
	}
	if p.recordType, p.size, err = wire.ParseFrameHeader(p.header[:]); err != nil {
		return input, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if isMediaType(p.recordType) {
		headerSize := min(p.size, wire.PartHeaderSize)
		if p.recordType == wire.TypeSegment {
			headerSize = min(p.size, wire.SegmentHeaderSize)
		}
		input = p.fillHeader(input, wire.FrameHeaderSize+headerSize)
		if int(p.headerSize) < wire.FrameHeaderSize+headerSize {
			return input, nil
		}
		if p.media, err = parseMediaHeader(p.recordType, p.header[wire.FrameHeaderSize:p.headerSize]); err != nil {
			return input, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		p.media.Payload, p.size = nil, p.size-headerSize
	} else if isKnownType(p.recordType) && p.size > maxControlSize {
		return input, fmt.Errorf("%w: record of type %d has %d bytes, limit %d", ErrMalformed, p.recordType, p.size, maxControlSize)
	}
	p.headerSize, p.offset, p.isInBody = 0, 0, true
	return input, nil
}

// parseMediaHeader returns the header of a segment record as that of its only part.
func parseMediaHeader(recordType wire.Type, header []byte) (segment.Part, error) {
	if recordType == wire.TypePart {
		return wire.ParsePart(header)
	}
	s, err := wire.ParseSegment(header)
	return segment.Part{
		Sequence: s.Sequence, Rendition: s.Rendition, Independent: s.Independent, Last: true,
		CaptureTime: s.CaptureTime, Duration: s.Duration, Checksum: s.Checksum,
	}, err
}

// fillHeader moves bytes from input until the header has at least size bytes.
func (p *parser) fillHeader(input []byte, size int) (rest []byte) {
	if int(p.headerSize) >= size {
		return input
	}
	count := copy(p.header[p.headerSize:size], input)
	p.headerSize += uint8(count)
	return input[count:]
}
