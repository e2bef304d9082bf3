package wire

// Fence tells a shard that a stream has been admitted on a later shard of its group, under Grant.
type Fence struct{ Grant string }

// AppendFrame implements Message.
func (m Fence) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeFence)
	e.PutString(m.Grant)
	return e.EndFrame()
}

// ParseFence decodes a Fence.
func ParseFence(frame Frame) (Fence, error) {
	d := NewDecoder(frame)
	return Fence{Grant: d.GetString()}, d.Err()
}
