package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Encoder appends one frame whose fields are unsigned varints and
// length-prefixed byte strings.
type Encoder struct {
	buffer []byte
	start  int
}

// BeginFrame starts a frame at the end of buffer.
func BeginFrame(buffer []byte, frameType Type) Encoder {
	return Encoder{start: len(buffer), buffer: AppendFrameHeader(buffer, frameType, 0)}
}

// PutUint appends a varint.
func (e *Encoder) PutUint(value uint64) { e.buffer = binary.AppendUvarint(e.buffer, value) }

// PutBool appends 0 or 1.
func (e *Encoder) PutBool(value bool) { e.PutUint(uint64(getBit(value, 0))) }

// PutDuration appends a non-negative duration in microseconds.
func (e *Encoder) PutDuration(value time.Duration) { e.PutUint(uint64(max(value, 0).Microseconds())) }

// PutBytes appends a length and value.
func (e *Encoder) PutBytes(value []byte) {
	e.PutUint(uint64(len(value)))
	e.buffer = append(e.buffer, value...)
}

// PutString appends a length and value.
func (e *Encoder) PutString(value string) {
	e.PutUint(uint64(len(value)))
	e.buffer = append(e.buffer, value...)
}

// PutBroadcast appends a broadcast's description, without Omitted.
func (e *Encoder) PutBroadcast(b *segment.Broadcast) {
	e.PutUint(uint64(b.Epoch))
	e.PutString(b.Format)
	e.putRenditions(b.Renditions)
}

func (e *Encoder) putRenditions(renditions []segment.Rendition) {
	e.PutUint(uint64(len(renditions)))
	for _, r := range renditions {
		e.PutString(r.Name)
		e.PutUint(r.Bitrate)
		e.PutString(r.Codecs)
		e.PutUint(uint64(r.Width))
		e.PutUint(uint64(r.Height))
	}
}

// PutChunk appends a chunk: index, capture time, offset, duration, flags, part
// count, and each part.
func (e *Encoder) PutChunk(c *segment.Chunk) {
	e.PutUint(uint64(c.Anchor.Index))
	e.PutUint(uint64(c.Anchor.CaptureTime.UnixMicro()))
	e.PutDuration(c.Offset)
	e.PutDuration(c.Duration)
	e.PutUint(uint64(getBit(c.Keyframe, 0) | getBit(c.BeforeKeyframe, 1) | getBit(c.Last, 2)))
	e.PutUint(uint64(len(c.Parts)))
	for _, part := range c.Parts {
		e.PutBytes(part)
	}
}

// EndFrame fills in the frame's length and returns the buffer.
func (e *Encoder) EndFrame() []byte { return e.EndFrameBefore(0) }

// EndFrameBefore is EndFrame for a frame whose last trailerSize bytes the caller sends separately.
func (e *Encoder) EndFrameBefore(trailerSize int) []byte {
	binary.BigEndian.PutUint32(e.buffer[e.start+1:], uint32(len(e.buffer)-e.start-FrameHeaderSize+trailerSize))
	return e.buffer
}

func getBit(value bool, position int) byte {
	if value {
		return 1 << position
	}
	return 0
}

// Decoder reads what an Encoder wrote. After the first error every read returns
// zero, so callers check Err once. Trailing bytes are ignored, which lets a
// later version append fields.
type Decoder struct {
	frameType Type
	rest      []byte
	err       error
}

// NewDecoder returns a decoder of frame's body. Byte slices that it returns alias the body.
func NewDecoder(frame Frame) Decoder { return Decoder{frameType: frame.Type, rest: frame.Body} }

var errTruncated = errors.New("body is truncated")

// Err returns the first error.
func (d *Decoder) Err() error {
	if d.err != nil {
		return fmt.Errorf("malformed frame of type %d: %w", d.frameType, d.err)
	}
	return nil
}

func (d *Decoder) setError(err error) {
	if d.err == nil {
		d.err, d.rest = err, nil
	}
}

// GetUint reads a varint.
func (d *Decoder) GetUint() uint64 {
	value, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.setError(errTruncated)
		return 0
	}
	d.rest = d.rest[size:]
	return value
}

// GetBoundedUint reads a varint and fails if it exceeds limit.
func (d *Decoder) GetBoundedUint(limit uint64) uint64 {
	value := d.GetUint()
	if value > limit {
		d.setError(fmt.Errorf("field is %d, limit %d", value, limit))
		return 0
	}
	return value
}

// GetUint32 reads a varint that fits 32 bits.
func (d *Decoder) GetUint32() uint32 { return uint32(d.GetBoundedUint(math.MaxUint32)) }

// GetBool reads 0 or 1.
func (d *Decoder) GetBool() bool { return d.GetBoundedUint(1) == 1 }

// GetDuration reads microseconds.
func (d *Decoder) GetDuration() time.Duration {
	return time.Duration(d.GetBoundedUint(math.MaxInt64/4000)) * time.Microsecond
}

// GetBytes reads a length and that many bytes.
func (d *Decoder) GetBytes() []byte {
	size := d.GetUint()
	if size > uint64(len(d.rest)) {
		d.setError(errTruncated)
		return nil
	}
	value := d.rest[:size:size]
	d.rest = d.rest[size:]
	return value
}

// GetString reads a length and that many bytes.
func (d *Decoder) GetString() string { return string(d.GetBytes()) }

// GetRest returns the unread bytes.
func (d *Decoder) GetRest() []byte { return d.rest }

// GetBroadcast reads what PutBroadcast wrote. It does not validate the values.
func (d *Decoder) GetBroadcast() segment.Broadcast {
	return segment.Broadcast{Epoch: d.GetUint32(), Format: d.GetString(), Renditions: d.getRenditions()}
}

func (d *Decoder) getRenditions() (renditions []segment.Rendition) {
	for range d.GetBoundedUint(segment.MaxRenditions) {
		renditions = append(renditions, segment.Rendition{
			Name: d.GetString(), Bitrate: d.GetUint(), Codecs: d.GetString(), Width: d.GetUint32(), Height: d.GetUint32(),
		})
	}
	return renditions
}

// GetChunk reads what PutChunk wrote into c, reusing c.Parts.
func (d *Decoder) GetChunk(c *segment.Chunk) {
	c.Anchor = segment.Anchor{Index: d.GetUint32(), CaptureTime: time.UnixMicro(int64(d.GetBoundedUint(1 << 60)))}
	c.Offset, c.Duration = d.GetDuration(), d.GetDuration()
	flags := d.GetUint()
	c.Keyframe, c.BeforeKeyframe, c.Last = flags&1 != 0, flags&2 != 0, flags&4 != 0
	c.Parts = c.Parts[:0]
	for range d.GetBoundedUint(segment.MaxRenditions) {
		c.Parts = append(c.Parts, d.GetBytes())
	}
}

// AppendJSONFrame appends a frame whose body is value in JSON. It panics if
// value cannot be marshalled, which only a programming error causes.
func AppendJSONFrame(buffer []byte, frameType Type, value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return append(AppendFrameHeader(buffer, frameType, len(body)), body...)
}

// ParseJSONFrame decodes a frame written by AppendJSONFrame.
func ParseJSONFrame[T any](frame Frame) (value T, err error) {
	if err := json.Unmarshal(frame.Body, &value); err != nil {
		return value, fmt.Errorf("malformed frame of type %d: %w", frame.Type, err)
	}
	return value, nil
}
