package wire

// TypeEndResult is sent by the origin of a link.ServiceIngest connection.
const TypeEndResult Type = 60

// EndResult answers a Close with Ended. Only a hall whose OpenResult had AcknowledgesEnd sends it.
type EndResult struct {
	ID uint64
	// IsStored: the end is synced, or needs no record because its epoch is not on air. Otherwise it must be repeated.
	IsStored bool
}

// AppendFrame implements Message.
func (m EndResult) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeEndResult)
	e.PutUint(m.ID)
	e.PutBool(m.IsStored)
	return e.EndFrame()
}

// ParseEndResult decodes an EndResult.
func ParseEndResult(frame Frame) (EndResult, error) {
	d := NewDecoder(frame)
	return EndResult{ID: d.GetUint(), IsStored: d.GetBool()}, d.Err()
}
