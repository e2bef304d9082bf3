package wire

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Messages between a gateway and an origin, on a link.ServiceIngest connection.
// ID is chosen by the gateway and names one opened broadcast on one connection.
// Everything that an origin has reported is void once that connection drops.
const (
	TypeOpen         Type = 48 // gateway to origin
	TypeOpenResult   Type = 49
	TypeChunk        Type = 50 // gateway to origin
	TypeStored       Type = 51
	TypeQuery        Type = 52 // gateway to origin
	TypeMissing      Type = 53
	TypeClose        Type = 54 // gateway to origin
	TypePartDemand   Type = 55
	TypeUpgradeOffer Type = 56
	TypeHeldParts    Type = 57
	TypeFence        Type = 58 // gateway to origin
	// TypeOpenBackfill is an Open with IsBackfill. Release 5e76e0c ignores it, where an Open would put the epoch on air.
	TypeOpenBackfill Type = 59
)

// Open attaches a broadcast. The origin answers with an OpenResult.
type Open struct {
	ID        uint64
	Grant     string // names the stream and epoch; see auth.Grant
	Broadcast segment.Broadcast
	Resume    bool // the broadcaster is already admitted: never refuse for capacity
	// ArrivedAt is the broadcaster's first arrival, by the gateway's wall clock and the queue ticket. It orders the origin's queue.
	ArrivedAt  time.Time
	Ladder     LadderTerms
	IsBackfill bool // see IngestRequest
}

// AppendFrame implements Message.
func (m Open) AppendFrame(buffer []byte) []byte {
	frameType := TypeOpen
	if m.IsBackfill {
		frameType = TypeOpenBackfill
	}
	e := BeginFrame(buffer, frameType)
	e.PutUint(m.ID)
	e.PutString(m.Grant)
	e.PutBroadcast(&m.Broadcast)
	e.PutBool(m.Resume)
	e.PutUint(uint64(max(m.ArrivedAt.UnixMicro(), 0)))
	e.PutBool(m.Ladder.AcceptLower)
	e.PutUint(m.Ladder.FullBitrate)
	e.PutUint(uint64(m.Ladder.Continues))
	hasOmitted := len(m.Broadcast.Omitted) > 0
	if m.Ladder.IsWithdrawal || m.Ladder.EndedInputAge > 0 || hasOmitted {
		e.PutBool(m.Ladder.IsWithdrawal)
		e.PutDuration(m.Ladder.EndedInputAge)
	}
	if hasOmitted {
		e.putRenditions(m.Broadcast.Omitted)
	}
	return e.EndFrame()
}

// ParseOpen decodes an Open.
func ParseOpen(frame Frame) (Open, error) {
	d := NewDecoder(frame)
	m := Open{
		ID: d.GetUint(), Grant: d.GetString(), Broadcast: d.GetBroadcast(), Resume: d.GetBool(),
		ArrivedAt: time.UnixMicro(int64(d.GetBoundedUint(math.MaxInt64))),
		Ladder: LadderTerms{
			AcceptLower: d.GetBool(), FullBitrate: d.GetBoundedUint(maxFullBitrate), Continues: d.GetUint32(),
			IsWithdrawal: len(d.GetRest()) > 0 && d.GetBool(),
		},
		IsBackfill: frame.Type == TypeOpenBackfill,
	}
	if len(d.GetRest()) > 0 {
		m.Ladder.EndedInputAge = d.GetDuration()
	}
	if len(d.GetRest()) > 0 {
		m.Broadcast.Omitted = d.getRenditions()
	}
	return m, d.Err()
}

// OpenOutcome is an origin's verdict on a broadcast.
type OpenOutcome uint8

// After any outcome but OpenAccepted the origin ignores the ID until it is opened again. A Close must follow in any case.
const (
	OpenAccepted   OpenOutcome = iota
	OpenFull                   // no capacity for a new broadcast; see Limit
	OpenSuperseded             // the origin has seen a higher epoch
	OpenInvalid                // bad grant or chunk, or different bytes under a stored key
	OpenTerminated             // an operator ended this epoch
)

// Limit names what an origin lacks for a broadcast.
type Limit uint8

// The resources by which an origin admits broadcasts.
const (
	LimitLink Limit = iota
	LimitCPU
	LimitDiskRate
	LimitDiskSpace
	LimitAudience // the relays cannot carry the higher bitrates of a takeover
)

func (l Limit) String() string {
	return [...]string{"link", "cpu", "disk_rate", "disk_space", "audience"}[l]
}

// OpenResult answers an Open. It is sent again, unasked, if the broadcast is later fenced or invalid.
type OpenResult struct {
	ID      uint64
	Outcome OpenOutcome
	Message string // with OpenAccepted, IngestSession.Warning
	// RetryAfter is set with OpenFull. The origin keeps the position in its queue for a retry that is up to a third later.
	RetryAfter time.Duration
	Limit      Limit // set with OpenFull
	// FirstNumber, and with it FirstDiscontinuity, may be set with OpenAccepted; see IngestSession.
	// They are for a gateway that gets no TimelineUpdate.
	FirstNumber, FirstDiscontinuity uint64
	// EndedEpoch may be set with OpenAccepted. It is the highest earlier epoch that is known to have ended its show.
	EndedEpoch uint32
	// AcknowledgesEnd may be set with OpenAccepted: the hall sends an EndResult. Release 0001eadc does not.
	AcknowledgesEnd bool
}

// AppendFrame implements Message.
func (m OpenResult) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeOpenResult)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Outcome))
	e.PutString(m.Message)
	e.PutDuration(m.RetryAfter)
	e.PutUint(uint64(m.Limit))
	e.PutUint(m.FirstNumber)
	if m.FirstNumber != 0 {
		e.PutUint(m.FirstDiscontinuity)
	}
	e.PutUint(uint64(m.EndedEpoch))
	e.PutUint(0) // see ParseOpenResult
	e.PutBool(m.AcknowledgesEnd)
	return e.EndFrame()
}

// ParseOpenResult decodes an OpenResult.
func ParseOpenResult(frame Frame) (OpenResult, error) {
	d := NewDecoder(frame)
	m := OpenResult{
		ID: d.GetUint(), Outcome: OpenOutcome(d.GetBoundedUint(uint64(OpenTerminated))), Message: d.GetString(),
		RetryAfter: d.GetDuration(), Limit: Limit(d.GetBoundedUint(uint64(LimitAudience))),
	}
	if len(d.GetRest()) > 0 {
		m.FirstNumber = d.GetUint()
	}
	if len(d.GetRest()) > 0 && m.FirstNumber != 0 {
		m.FirstDiscontinuity = d.GetUint()
	}
	if len(d.GetRest()) > 0 {
		m.EndedEpoch = d.GetUint32()
	}
	if len(d.GetRest()) > 0 && d.GetUint() != 0 { // release 0001eadc sends a stored number and its time
		d.GetUint()
	}
	m.AcknowledgesEnd = len(d.GetRest()) > 0 && d.GetBool()
	return m, d.Err()
}

// ChunkPrefix precedes an encoded chunk (Encoder.PutChunk) in a TypeChunk frame,
// so that a gateway forwards the broadcaster's bytes without encoding them again.
type ChunkPrefix struct {
	ID       uint64
	Backfill bool          // store only; the segment is too old to show
	Age      time.Duration // from the end of the chunk's capture until it was sent, by the broadcaster's monotonic clock
}

// AppendPrefix appends the frame up to the encoded chunk, which has chunkSize bytes.
func (m ChunkPrefix) AppendPrefix(buffer []byte, chunkSize int) []byte {
	e := BeginFrame(buffer, TypeChunk)
	e.PutUint(m.ID)
	e.PutBool(m.Backfill)
	e.PutDuration(m.Age)
	return e.EndFrameBefore(chunkSize)
}

// ParseChunk decodes a TypeChunk frame. The parts of chunk alias the frame's body.
func ParseChunk(frame Frame, chunk *segment.Chunk) (ChunkPrefix, error) {
	d := NewDecoder(frame)
	prefix := ChunkPrefix{ID: d.GetUint(), Backfill: d.GetBool(), Age: d.GetDuration()}
	d.GetChunk(chunk)
	return prefix, d.Err()
}

// Stored reports that every rendition of one segment has been synced to disk.
// It follows each cut, repeats included, and answers a Query.
type Stored struct {
	ID     uint64
	Index  uint32
	Digest uint64 // segment.Set.ComputeDigest
	// PayloadHash is segment.HashPayloads, or 0 from release 547cd82 and for an expired segment.
	PayloadHash uint64
}

// AppendFrame implements Message.
func (m Stored) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeStored)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Index))
	e.PutUint(m.Digest)
	if m.PayloadHash != 0 {
		e.PutUint(m.PayloadHash)
	}
	return e.EndFrame()
}

// ParseStored decodes a Stored.
func ParseStored(frame Frame) (Stored, error) {
	d := NewDecoder(frame)
	m := Stored{ID: d.GetUint(), Index: d.GetUint32(), Digest: d.GetUint()}
	if len(d.GetRest()) > 0 {
		m.PayloadHash = d.GetUint()
	}
	return m, d.Err()
}

// MaxQueryCount bounds Query.Count.
const MaxQueryCount = 1024

// Query asks about Count segments from index First. The origin answers with a
// Stored for each that it has synced, and a Missing for each run that it lacks.
type Query struct {
	ID           uint64
	First, Count uint32
}

// AppendFrame implements Message.
func (m Query) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeQuery)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.First))
	e.PutUint(uint64(m.Count))
	return e.EndFrame()
}

// ParseQuery decodes a Query.
func ParseQuery(frame Frame) (Query, error) {
	d := NewDecoder(frame)
	return Query{ID: d.GetUint(), First: d.GetUint32(), Count: uint32(d.GetBoundedUint(MaxQueryCount))}, d.Err()
}

// Missing reports that the origin lacks Count segments from index First.
type Missing struct {
	ID           uint64
	First, Count uint32
	Repairable   bool // the origin reaches its peer, and will copy whatever the peer has
}

// AppendFrame implements Message.
func (m Missing) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeMissing)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.First))
	e.PutUint(uint64(m.Count))
	e.PutBool(m.Repairable)
	return e.EndFrame()
}

// ParseMissing decodes a Missing.
func ParseMissing(frame Frame) (Missing, error) {
	d := NewDecoder(frame)
	return Missing{ID: d.GetUint(), First: d.GetUint32(), Count: uint32(d.GetBoundedUint(MaxQueryCount)), Repairable: d.GetBool()}, d.Err()
}

// Close detaches a broadcast from this connection.
type Close struct {
	ID    uint64
	Ended bool // the broadcast is over, or was never admitted: release its reservation now
	// LastUnacked is the highest segment that the broadcaster may still backfill, or 0. Release 5e76e0c omits it.
	LastUnacked segment.Sequence
	// Unacked, with Ended, names all such segments. Release 0001eadc omits it.
	Unacked IndexRanges
}

// AppendFrame implements Message.
func (m Close) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeClose)
	e.PutUint(m.ID)
	e.PutBool(m.Ended)
	e.PutUint(uint64(m.LastUnacked))
	e.PutRanges(m.Unacked)
	return e.EndFrame()
}

// ParseClose decodes a Close.
func ParseClose(frame Frame) (Close, error) {
	d := NewDecoder(frame)
	m := Close{ID: d.GetUint(), Ended: d.GetBool()}
	if len(d.GetRest()) > 0 {
		m.LastUnacked = segment.Sequence(d.GetUint())
	}
	if len(d.GetRest()) > 0 {
		m.Unacked = d.GetRanges()
	}
	return m, d.Err()
}

// PartDemand says whether relays request the broadcast's parts. While none does, the gateway may batch a segment's chunks.
type PartDemand struct {
	ID       uint64
	IsActive bool
	// Audience is the stream's number of viewers, to a factor of 2.
	Audience int
}

// AppendFrame implements Message.
func (m PartDemand) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypePartDemand)
	e.PutUint(m.ID)
	e.PutBool(m.IsActive)
	e.PutUint(uint64(m.Audience))
	return e.EndFrame()
}

// ParsePartDemand decodes a PartDemand.
func ParsePartDemand(frame Frame) (PartDemand, error) {
	d := NewDecoder(frame)
	m := PartDemand{ID: d.GetUint(), IsActive: d.GetBool()}
	if len(d.GetRest()) > 0 {
		m.Audience = int(d.GetBoundedUint(math.MaxInt32))
	}
	return m, d.Err()
}

// UpgradeOffer says that the origin has capacity for the broadcast's LadderTerms.FullBitrate. It reserves nothing.
type UpgradeOffer struct{ ID uint64 }

// AppendFrame implements Message.
func (m UpgradeOffer) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeUpgradeOffer)
	e.PutUint(m.ID)
	return e.EndFrame()
}

// ParseUpgradeOffer decodes an UpgradeOffer.
func ParseUpgradeOffer(frame Frame) (UpgradeOffer, error) {
	d := NewDecoder(frame)
	return UpgradeOffer{ID: d.GetUint()}, d.Err()
}
