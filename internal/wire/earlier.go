package wire

// A change of ladder fences the previous epoch, and so ends its attachment. With these messages the next epoch's
// attachment settles the segments that were still unacknowledged then. Release 5e76e0c ignores them.
const (
	TypeIngestEarlierStatus  Type = 22 // gateway to broadcaster
	TypeIngestEarlierPending Type = 27
	TypeEarlierQuery         Type = 59 // gateway to origin
	TypeEarlierAnswer        Type = 60
)

// MaxEarlierEpochs bounds the earlier epochs that one connection may name.
const MaxEarlierEpochs = 64

// IngestEarlierPending names unacknowledged segments that the broadcaster has sent under an earlier epoch.
type IngestEarlierPending struct {
	Epoch   uint32
	Indexes IndexRanges
}

// AppendFrame implements Message.
func (m IngestEarlierPending) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeIngestEarlierPending)
	e.PutUint(uint64(m.Epoch))
	e.putRanges(m.Indexes)
	return e.EndFrame()
}

// ParseIngestEarlierPending decodes an IngestEarlierPending.
func ParseIngestEarlierPending(frame Frame) (IngestEarlierPending, error) {
	d := NewDecoder(frame)
	return IngestEarlierPending{Epoch: d.GetUint32(), Indexes: d.getRanges()}, d.Err()
}

// IngestEarlierStatus answers an IngestEarlierPending: both halls have the Acked segments, and neither the Lost ones.
type IngestEarlierStatus struct {
	Epoch       uint32
	Acked, Lost IndexRanges
}

// AppendFrame implements Message.
func (m IngestEarlierStatus) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeIngestEarlierStatus)
	e.PutUint(uint64(m.Epoch))
	e.putRanges(m.Acked)
	e.putRanges(m.Lost)
	return e.EndFrame()
}

// ParseIngestEarlierStatus decodes an IngestEarlierStatus.
func ParseIngestEarlierStatus(frame Frame) (IngestEarlierStatus, error) {
	d := NewDecoder(frame)
	return IngestEarlierStatus{Epoch: d.GetUint32(), Acked: d.getRanges(), Lost: d.getRanges()}, d.Err()
}

// EarlierQuery is a Query about an earlier epoch of the attachment's stream. Each index gets an EarlierAnswer.
type EarlierQuery struct {
	ID                  uint64
	Epoch, First, Count uint32
}

// AppendFrame implements Message.
func (m EarlierQuery) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeEarlierQuery)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Epoch))
	e.PutUint(uint64(m.First))
	e.PutUint(uint64(m.Count))
	return e.EndFrame()
}

// ParseEarlierQuery decodes an EarlierQuery.
func ParseEarlierQuery(frame Frame) (EarlierQuery, error) {
	d := NewDecoder(frame)
	m := EarlierQuery{ID: d.GetUint(), Epoch: d.GetUint32(), First: d.GetUint32()}
	m.Count = uint32(d.GetBoundedUint(MaxQueryCount))
	return m, d.Err()
}

// EarlierAnswer says whether the origin has synced one segment, and with which digest.
type EarlierAnswer struct {
	ID           uint64
	Epoch, Index uint32
	IsStored     bool
	Digest       uint64
}

// AppendFrame implements Message.
func (m EarlierAnswer) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeEarlierAnswer)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Epoch))
	e.PutUint(uint64(m.Index))
	e.PutBool(m.IsStored)
	e.PutUint(m.Digest)
	return e.EndFrame()
}

// ParseEarlierAnswer decodes an EarlierAnswer.
func ParseEarlierAnswer(frame Frame) (EarlierAnswer, error) {
	d := NewDecoder(frame)
	return EarlierAnswer{
		ID: d.GetUint(), Epoch: d.GetUint32(), Index: d.GetUint32(), IsStored: d.GetBool(), Digest: d.GetUint(),
	}, d.Err()
}
