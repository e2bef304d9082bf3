package wire

// TypeEndedShow is sent by the source of a link.ServiceLive connection. Earlier releases ignore it.
const TypeEndedShow Type = 42

// StreamEndedShow is the status that has just ended the show before the one on air. It precedes a subscription's first
// status, and has the body of one, so ParseStreamStatus decodes it.
type StreamEndedShow StreamStatus

// AppendFrame implements Message.
func (m StreamEndedShow) AppendFrame(buffer []byte) []byte {
	return StreamStatus(m).appendFrame(buffer, TypeEndedShow)
}
