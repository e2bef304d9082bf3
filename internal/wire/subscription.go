package wire

import (
	"fmt"
	"math"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Link control frames, which package link consumes itself.
const (
	TypeLinkHello     Type = 32
	TypeLinkHeartbeat Type = 33
)

// Messages on a link.ServiceLive connection. ID is chosen by the subscriber and
// names one subscription on one connection.
const (
	TypeSubscribe    Type = 34 // to the source
	TypeRequest      Type = 35 // to the source
	TypeUnsubscribe  Type = 36 // to the source
	TypeStreamStatus Type = 37
	TypeDelivery     Type = 38
	TypeRejection    Type = 39
	TypeNamesRequest Type = 40 // to the source
	TypeNames        Type = 41
	TypeAudience     Type = 47 // to the source
)

// Subscribe leases a stream. The source answers with a Rejection, or with a
// StreamStatus now and at each change. No segment flows before a Request.
type Subscribe struct {
	ID            uint64
	Stream        string
	Slot          string // the parent slot under which the stream is pulled; empty for an edge's direct pull from an origin
	Token         uint64 // that slot's fencing token
	MayUseReserve bool   // admitted viewers depend on it, so it may use the source's reserve
}

// AppendFrame implements Message.
func (m Subscribe) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeSubscribe)
	e.PutUint(m.ID)
	e.PutString(m.Stream)
	e.PutString(m.Slot)
	e.PutUint(m.Token)
	e.PutBool(m.MayUseReserve)
	return e.EndFrame()
}

// ParseSubscribe decodes a Subscribe.
func ParseSubscribe(frame Frame) (Subscribe, error) {
	d := NewDecoder(frame)
	return Subscribe{ID: d.GetUint(), Stream: d.GetString(), Slot: d.GetString(), Token: d.GetUint(), MayUseReserve: d.GetBool()}, d.Err()
}

// Request starts or cancels one rendition of a subscription. After 0 starts at
// the newest segment. Repeating it with a lower After asks for older segments too.
type Request struct {
	ID        uint64
	Rendition uint8
	After     segment.Sequence
	Cancel    bool
	Parts     bool // send each part as it arrives, and not only complete segments
	PartCount int  // parts of segment After+1 that the subscriber has
}

// AppendFrame implements Message.
func (m Request) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeRequest)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Rendition))
	e.PutUint(uint64(m.After))
	e.PutBool(m.Cancel)
	e.PutBool(m.Parts)
	e.PutUint(uint64(m.PartCount))
	return e.EndFrame()
}

// ParseRequest decodes a Request.
func ParseRequest(frame Frame) (Request, error) {
	d := NewDecoder(frame)
	return Request{
		ID: d.GetUint(), Rendition: uint8(d.GetBoundedUint(segment.MaxRenditions - 1)), After: segment.Sequence(d.GetUint()), Cancel: d.GetBool(),
		Parts: d.GetBool(), PartCount: int(d.GetBoundedUint(uint64(segment.MaxPartCount))),
	}, d.Err()
}

// Audience says about how many viewers depend on a subscription. Until the first one, a source assumes 1.
type Audience struct {
	ID          uint64
	ViewerCount int
}

// AppendFrame implements Message.
func (m Audience) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeAudience)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.ViewerCount))
	return e.EndFrame()
}

// ParseAudience decodes an Audience.
func ParseAudience(frame Frame) (Audience, error) {
	d := NewDecoder(frame)
	return Audience{ID: d.GetUint(), ViewerCount: int(d.GetBoundedUint(math.MaxInt32))}, d.Err()
}

// Unsubscribe ends a subscription.
type Unsubscribe struct{ ID uint64 }

// AppendFrame implements Message.
func (m Unsubscribe) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeUnsubscribe)
	e.PutUint(m.ID)
	return e.EndFrame()
}

// ParseUnsubscribe decodes an Unsubscribe.
func ParseUnsubscribe(frame Frame) (Unsubscribe, error) {
	d := NewDecoder(frame)
	return Unsubscribe{ID: d.GetUint()}, d.Err()
}

// StreamState is what a source knows of a stream. Within one epoch, a higher
// value from one hall outranks a lower value from the other.
type StreamState uint8

// Every state above StateUnknown comes with a Broadcast.
const (
	StatePending     StreamState = iota // the source has no answer from its own upstream yet
	StateUnknown                        // the source knows no such broadcast
	StateExpired                        // the broadcaster did not return within the grace period
	StateInterrupted                    // the broadcaster is disconnected and may return
	StateLive
	StateEnded // ended by the broadcaster or an operator
)

// IsOnAir reports whether viewers may join a stream in state s.
func (s StreamState) IsOnAir() bool { return s == StateLive || s == StateInterrupted }

// Status is a stream's state and its latest broadcast.
type Status struct {
	State     StreamState
	Broadcast segment.Broadcast
	// LastSequence is the highest stored or announced segment of a broadcast that has ended or expired, and otherwise 0.
	// It is of an earlier epoch if the broadcast has none. It is the end of the epoch if a relay has expired a broadcast that both halls forgot.
	LastSequence segment.Sequence
	// Previous is the broadcast that this one replaced on air, and otherwise has epoch 0. PreviousLast is its last complete
	// segment, or 0. A viewer is sent the segments up to that before it follows this broadcast's renditions.
	Previous     segment.Broadcast
	PreviousLast segment.Sequence
	// Show is the ID of the show of a broadcast that is on air, or 0 if that is not known.
	Show uint32
}

// FollowsShowOf reports whether the broadcast on air is known to have begun after the show of epoch was over.
func (s *Status) FollowsShowOf(epoch uint32) bool {
	return epoch != 0 && s.Show > epoch && s.Previous.Epoch != epoch
}

// StreamStatus reports a subscription's Status.
type StreamStatus struct {
	ID uint64
	Status
}

// AppendFrame implements Message.
func (m StreamStatus) AppendFrame(buffer []byte) []byte {
	return m.appendFrame(buffer, TypeStreamStatus)
}

func (m StreamStatus) appendFrame(buffer []byte, frameType Type) []byte {
	e := BeginFrame(buffer, frameType)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.State))
	e.PutBroadcast(&m.Broadcast)
	// The two share a field: a message without Previous cannot be extended, since earlier releases take the rest for it.
	if m.State.IsOnAir() {
		e.PutUint(uint64(m.Show))
	} else {
		e.PutUint(uint64(m.LastSequence))
	}
	if m.Previous.Epoch != 0 {
		e.PutBroadcast(&m.Previous)
		e.PutUint(uint64(m.PreviousLast))
	}
	return e.EndFrame()
}

// ParseStreamStatus decodes a StreamStatus.
func ParseStreamStatus(frame Frame) (StreamStatus, error) {
	d := NewDecoder(frame)
	m := StreamStatus{ID: d.GetUint(), Status: Status{State: StreamState(d.GetBoundedUint(uint64(StateEnded))), Broadcast: d.GetBroadcast()}}
	if m.State.IsOnAir() {
		m.Show = d.GetUint32()
	} else {
		m.LastSequence = segment.Sequence(d.GetUint())
	}
	if len(d.GetRest()) > 0 {
		m.Previous, m.PreviousLast = d.GetBroadcast(), segment.Sequence(d.GetUint())
		if err := m.Previous.Validate(); err != nil || m.Previous.Epoch == 0 {
			return m, fmt.Errorf("the previous broadcast has epoch %d, expected a valid one above 0: %v", m.Previous.Epoch, err)
		}
	}
	if err := d.Err(); err != nil || m.State <= StateUnknown {
		return m, err
	}
	return m, m.Broadcast.Validate()
}

// Rejection refuses or ends a subscription.
type Rejection struct {
	ID     uint64
	Token  uint64 // the slot's newer token if the subscription was fenced; 0 if the source is full or sealed
	Holder string // the node that holds Token
}

// AppendFrame implements Message.
func (m Rejection) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeRejection)
	e.PutUint(m.ID)
	e.PutUint(m.Token)
	e.PutString(m.Holder)
	return e.EndFrame()
}

// ParseRejection decodes a Rejection.
func ParseRejection(frame Frame) (Rejection, error) {
	d := NewDecoder(frame)
	return Rejection{ID: d.GetUint(), Token: d.GetUint(), Holder: d.GetString()}, d.Err()
}

// NamesRequest asks for the Names of one shard. A source that has no recent list does not answer.
type NamesRequest struct {
	Shard int
	// Base identifies the list that the subscriber has, or is 0. Release 5e76e0c neither sends nor reads it.
	Base uint64
}

// AppendFrame implements Message.
func (m NamesRequest) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeNamesRequest)
	e.PutUint(uint64(m.Shard))
	e.PutUint(m.Base)
	return e.EndFrame()
}

// ParseNamesRequest decodes a NamesRequest.
func ParseNamesRequest(frame Frame) (NamesRequest, error) {
	d := NewDecoder(frame)
	m := NamesRequest{Shard: int(d.GetBoundedUint(topology.MaxShardCount - 1))}
	if len(d.GetRest()) > 0 {
		m.Base = d.GetUint()
	}
	return m, d.Err()
}

// Names lists a shard's streams that are on air, by 32-bit hashes of their names in ascending order.
type Names struct {
	Shard  int
	Hashes []uint32
	// Base, unless 0, is that of the request. Hashes are then those that only one of the two lists has.
	Base uint64
}

// AppendFrame implements Message. It writes each hash as the difference from the previous one.
func (m Names) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeNames)
	e.PutUint(uint64(m.Shard))
	e.PutUint(uint64(len(m.Hashes)))
	previous := uint32(0)
	for _, hash := range m.Hashes {
		e.PutUint(uint64(hash - previous))
		previous = hash
	}
	e.PutUint(m.Base)
	return e.EndFrame()
}

// ParseNames decodes a Names.
func ParseNames(frame Frame) (Names, error) {
	d := NewDecoder(frame)
	m := Names{Shard: int(d.GetBoundedUint(topology.MaxShardCount - 1))}
	m.Hashes = make([]uint32, d.GetBoundedUint(uint64(len(frame.Body))))
	hash := uint64(0)
	for index := range m.Hashes {
		hash += d.GetBoundedUint(math.MaxUint32 - hash)
		m.Hashes[index] = uint32(hash)
	}
	if len(d.GetRest()) > 0 {
		m.Base = d.GetUint()
	}
	return m, d.Err()
}
