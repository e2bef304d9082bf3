package wire

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// HeldParts precedes the OpenResult of a resume. It says that the hall has the start of one segment from an earlier
// connection, and continues it with the chunk after Extent, so the gateway need not forward the chunks before that.
type HeldParts struct {
	ID     uint64
	Index  uint32
	Extent segment.Extent
}

// AppendFrame implements Message.
func (m HeldParts) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeHeldParts)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Index))
	e.PutUint(uint64(m.Extent.CaptureTime.UnixMicro()))
	e.PutDuration(m.Extent.Duration)
	for index := range segment.MaxRenditions {
		e.PutUint(uint64(m.Extent.Sizes[index]))
		e.PutUint(uint64(m.Extent.Checksums[index]))
	}
	return e.EndFrame()
}

// ParseHeldParts decodes a HeldParts.
func ParseHeldParts(frame Frame) (HeldParts, error) {
	d := NewDecoder(frame)
	m := HeldParts{ID: d.GetUint(), Index: d.GetUint32(), Extent: segment.Extent{CaptureTime: time.UnixMicro(int64(d.GetUint())), Duration: d.GetDuration()}}
	for index := range segment.MaxRenditions {
		m.Extent.Sizes[index], m.Extent.Checksums[index] = d.GetUint32(), d.GetUint32()
	}
	return m, d.Err()
}
