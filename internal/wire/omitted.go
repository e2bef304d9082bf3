package wire

import "github.com/vokalo-live/vokalo/internal/segment"

// TypeOmitted is sent by the source of a link.ServiceLive connection. Earlier releases ignore it.
const TypeOmitted Type = 63

// StreamOmitted precedes each status whose broadcast has segment.Broadcast.Omitted. A status cannot be extended.
type StreamOmitted struct {
	ID         uint64
	Renditions []segment.Rendition
}

// AppendFrame implements Message.
func (m StreamOmitted) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeOmitted)
	e.PutUint(m.ID)
	e.putRenditions(m.Renditions)
	return e.EndFrame()
}

// ParseStreamOmitted decodes a StreamOmitted. It does not validate the renditions.
func ParseStreamOmitted(frame Frame) (StreamOmitted, error) {
	d := NewDecoder(frame)
	m := StreamOmitted{ID: d.GetUint(), Renditions: d.getRenditions()}
	return m, d.Err()
}
