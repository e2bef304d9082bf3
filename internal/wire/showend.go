package wire

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// TypeShowEnd is sent by the source of a link.ServiceLive connection. Earlier releases ignore it.
const TypeShowEnd Type = 45

// ShowEnd is the position at which the HLS playlists of a show have ended. It outlasts the show's cached segments.
type ShowEnd struct {
	Show         uint32
	LastSequence segment.Sequence
	// Number and Discontinuity are the last segment's media sequence number and discontinuity number.
	Number, Discontinuity uint64
	EndTime               time.Time // of the last segment's capture
}

// StreamShowEnd reports a ShowEnd of a subscription's stream. It precedes the status that ends the show.
type StreamShowEnd struct {
	ID uint64
	ShowEnd
}

// AppendFrame implements Message.
func (m StreamShowEnd) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeShowEnd)
	for _, value := range [...]uint64{m.ID, uint64(m.Show), uint64(m.LastSequence), m.Number, m.Discontinuity, uint64(m.EndTime.UnixMicro())} {
		e.PutUint(value)
	}
	return e.EndFrame()
}

// ParseStreamShowEnd decodes a StreamShowEnd.
func ParseStreamShowEnd(frame Frame) (StreamShowEnd, error) {
	d := NewDecoder(frame)
	return StreamShowEnd{ID: d.GetUint(), ShowEnd: ShowEnd{
		Show: d.GetUint32(), LastSequence: segment.Sequence(d.GetUint()),
		Number: d.GetUint(), Discontinuity: d.GetUint(), EndTime: time.UnixMicro(int64(d.GetUint())),
	}}, d.Err()
}
