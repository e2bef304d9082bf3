// Package wire encodes the viewer, ingest and node protocols. All three are
// sequences of frames: a type byte, a big-endian 32-bit body length, the body.
// The version is in the URL path for clients and in the TLS protocol name for nodes.
package wire

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// FrameHeaderSize is the size of a frame's type and length.
const FrameHeaderSize = 5

// MaxBodySize bounds a frame's body: one segment or chunk and its header.
const MaxBodySize = segment.MaxPayloadSize + 1024

// Type identifies a frame. Viewer records use 1 to 15, ingest records 16 to 31,
// link control and subscriptions 32 to 47, gateway-to-origin messages 48 to 63,
// and repair and history messages 64 to 95.
type Type uint8

// Frame is one undecoded message.
type Frame struct {
	Type Type
	Body []byte
}

// Message is anything that can be encoded as one frame.
type Message interface {
	// AppendFrame appends the whole frame to buffer.
	AppendFrame(buffer []byte) []byte
}

// AppendFrameHeader appends the header of a frame whose body has bodySize bytes.
func AppendFrameHeader(buffer []byte, frameType Type, bodySize int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(frameType)), uint32(bodySize))
}

// ParseFrameHeader decodes the first FrameHeaderSize bytes of header.
func ParseFrameHeader(header []byte) (frameType Type, bodySize int, err error) {
	size := binary.BigEndian.Uint32(header[1:])
	if size > MaxBodySize {
		return 0, 0, fmt.Errorf("frame of type %d has %d bytes, limit %d", header[0], size, MaxBodySize)
	}
	return Type(header[0]), int(size), nil
}

// FrameReader reads frames from a stream, which should be buffered.
type FrameReader struct {
	source io.Reader
	header [FrameHeaderSize]byte
	body   []byte
}

// NewFrameReader returns a reader of the frames in source.
func NewFrameReader(source io.Reader) *FrameReader { return &FrameReader{source: source} }

// Reset makes r read from source, and keeps its buffer.
func (r *FrameReader) Reset(source io.Reader) { r.source = source }

// ReadFrame returns the next frame, whose Body is valid until the next call. It
// returns io.EOF only at a frame boundary.
func (r *FrameReader) ReadFrame() (Frame, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return Frame{}, err
	}
	frameType, size, err := ParseFrameHeader(r.header[:])
	if err != nil {
		return Frame{}, err
	}
	// The buffer grows with the bytes received, so a length alone allocates little.
	r.body = r.body[:0]
	for len(r.body) < size {
		start := len(r.body)
		end := min(size, max(cap(r.body), 2*start, 64<<10))
		r.body = slices.Grow(r.body, end-start)[:end]
		if _, err := io.ReadFull(r.source, r.body[start:]); err == io.EOF {
			return Frame{}, io.ErrUnexpectedEOF
		} else if err != nil {
			return Frame{}, err
		}
	}
	return Frame{Type: frameType, Body: r.body}, nil
}
