package playback

import (
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ErrMalformed marks bytes that are no valid record, a wrong checksum included.
var ErrMalformed = errors.New("malformed record")

// maxControlSize bounds the body of a known record other than a segment.
const maxControlSize = 64 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// parser splits a response body into records. It never buffers a payload, and
// buffers another body only if it spans calls.
type parser struct {
	header     [wire.SegmentOverhead]byte
	headerSize uint8
	isInBody   bool
	recordType wire.Type
	// size and offset count the body, or a segment's payload.
	size, offset int
	checksum     uint32
	segment      segment.Segment
	body         []byte
}

// piece is the result of one parse step. The zero piece means nothing new.
type piece struct {
	recordType wire.Type
	// data is a whole body, or the part of a segment's payload at offset.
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
	case p.recordType == wire.TypeSegment:
		p.checksum = crc32.Update(p.checksum, castagnoli, result.data)
		if result.isComplete && p.checksum != p.segment.Checksum {
			err = fmt.Errorf("%w: segment %v has CRC-32C %08x, header says %08x", ErrMalformed, p.segment.Sequence, p.checksum, p.segment.Checksum)
		}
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
	return recordType >= wire.TypeSession && recordType <= wire.TypeEnd
}

// parseHeader sets isInBody once the frame's header, and a segment's, are complete.
func (p *parser) parseHeader(input []byte) (rest []byte, err error) {
	if input = p.fillHeader(input, wire.FrameHeaderSize); p.headerSize < wire.FrameHeaderSize {
		return input, nil
	}
	if p.recordType, p.size, err = wire.ParseFrameHeader(p.header[:]); err != nil {
		return input, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if p.recordType == wire.TypeSegment {
		headerSize := min(p.size, wire.SegmentHeaderSize)
		if input = p.fillHeader(input, wire.FrameHeaderSize+headerSize); int(p.headerSize) < wire.FrameHeaderSize+headerSize {
			return input, nil
		}
		if p.segment, err = wire.ParseSegment(p.header[wire.FrameHeaderSize:p.headerSize]); err != nil {
			return input, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		p.segment.Payload, p.size, p.checksum = nil, p.size-headerSize, 0
	} else if isKnownType(p.recordType) && p.size > maxControlSize {
		return input, fmt.Errorf("%w: record of type %d has %d bytes, limit %d", ErrMalformed, p.recordType, p.size, maxControlSize)
	}
	p.headerSize, p.offset, p.isInBody = 0, 0, true
	return input, nil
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
