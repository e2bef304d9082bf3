package publishing

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// GetPosition returns the segment that the next chunk belongs to, and the capture
// time of that segment's first frame, which is zero before the timeline starts.
func (m *Machine) GetPosition() (sequence segment.Sequence, captureTime time.Time) {
	return segment.NewSequence(m.epoch, m.anchor.Index), m.anchor.CaptureTime
}

// CountUnacked returns the number of complete segments that can still be acknowledged.
func (m *Machine) CountUnacked() int { return m.buffer.countComplete() }

// Write buffers a copy of the chunk that follows the previous one, and emits no event. The chunk's capture ended at the
// instant captureEnd. Its Offset and Anchor are replaced, except that Anchor.CaptureTime starts a timeline that has not started.
func (m *Machine) Write(captureEnd time.Duration, chunk segment.Chunk) error {
	firstCaptureTime := chunk.Anchor.CaptureTime
	chunk.Anchor, chunk.Offset, chunk.Duration = m.anchor, m.offset, chunk.Duration.Truncate(time.Microsecond)
	if m.anchor.CaptureTime.IsZero() {
		chunk.Anchor.CaptureTime = time.UnixMicro(firstCaptureTime.UnixMicro())
	}
	if err := chunk.Validate(len(m.config.Request.Broadcast.Renditions)); err != nil {
		return err
	}
	encoded := wire.EncodeChunk(&chunk)
	if len(encoded) > segment.MaxPayloadSize {
		return fmt.Errorf("chunk has %d bytes, limit %d", len(encoded), segment.MaxPayloadSize)
	}
	buffered := bufferedChunk{encoded: encoded, duration: chunk.Duration, chargedDuration: wire.GetChargedDuration(&chunk), captureEnd: captureEnd}
	m.buffer.addChunk(m.anchor.Index, buffered, chunk.EndsSegment())
	// The segment is stored later, when the gateway asks for it. Its viewers get a gap, and the following ones on time.
	if m.offset == 0 && m.current != nil && m.current.progress.isSharedLinkFull(captureEnd) {
		m.buffer.segments[len(m.buffer.segments)-1].isSkipped = true
	}
	m.anchor, m.offset = chunk.GetNextPosition()
	m.requestOutput()
	return nil
}

// RestartTimeline makes the next chunk start a segment whose first frame was captured at captureTime.
// An incomplete segment is ended as it is. It emits no event.
func (m *Machine) RestartTimeline(now time.Duration, captureTime time.Time) error {
	if captureTime.UnixMicro() <= 0 {
		return fmt.Errorf("capture time is %v, expected a time after 1970", captureTime)
	}
	if err := m.endSegment(now); err != nil {
		return err
	}
	m.anchor.CaptureTime = time.UnixMicro(captureTime.UnixMicro())
	return nil
}

// endSegment ends an incomplete segment as it is.
func (m *Machine) endSegment(now time.Duration) error {
	if m.offset == 0 {
		return nil
	}
	return m.Write(now, segment.Chunk{Duration: time.Microsecond, Last: true, Parts: make([][]byte, len(m.config.Request.Broadcast.Renditions))})
}
