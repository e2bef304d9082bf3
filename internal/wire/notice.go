package wire

// TypeAccessNotice is sent by the source of a link.ServiceLive connection. Earlier releases ignore it.
const TypeAccessNotice Type = 46

// AccessNotice tells a relay what its source's view forbids it, in case it is cut off from the directory. It is sent
// for each revision of that view in which a flag is set. It can only restrict.
type AccessNotice struct {
	Revision      uint64
	RequiresToken bool // the playback policy is topology.PlaybackToken
	IsSealed      bool // the receiver is sealed
}

// AppendFrame implements Message.
func (m AccessNotice) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeAccessNotice)
	e.PutUint(m.Revision)
	e.PutBool(m.RequiresToken)
	e.PutBool(m.IsSealed)
	return e.EndFrame()
}

// ParseAccessNotice decodes an AccessNotice.
func ParseAccessNotice(frame Frame) (AccessNotice, error) {
	d := NewDecoder(frame)
	return AccessNotice{Revision: d.GetUint(), RequiresToken: d.GetBool(), IsSealed: d.GetBool()}, d.Err()
}
