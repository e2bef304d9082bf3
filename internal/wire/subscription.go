package wire

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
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
)

// Subscribe leases a stream. The source answers with a Rejection, or with a
// StreamStatus now and at each change. No segment flows before a Request.
type Subscribe struct {
	ID     uint64
	Stream string
	Slot   string // the parent slot under which the stream is pulled; empty for an edge's direct pull from an origin
	Token  uint64 // that slot's fencing token
	Urgent bool   // admitted viewers depend on it, so it may use the source's reserve
}

// AppendFrame implements Message.
func (m Subscribe) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeSubscribe)
	e.PutUint(m.ID)
	e.PutString(m.Stream)
	e.PutString(m.Slot)
	e.PutUint(m.Token)
	e.PutBool(m.Urgent)
	return e.EndFrame()
}

// ParseSubscribe decodes a Subscribe.
func ParseSubscribe(frame Frame) (Subscribe, error) {
	d := NewDecoder(frame)
	return Subscribe{ID: d.GetUint(), Stream: d.GetString(), Slot: d.GetString(), Token: d.GetUint(), Urgent: d.GetBool()}, d.Err()
}

// Request starts or cancels one rendition of a subscription. After 0 starts at
// the newest segment. Repeating it with a lower After asks for older segments too.
type Request struct {
	ID        uint64
	Rendition uint8
	After     segment.Sequence
	Cancel    bool
}

// AppendFrame implements Message.
func (m Request) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeRequest)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Rendition))
	e.PutUint(uint64(m.After))
	e.PutBool(m.Cancel)
	return e.EndFrame()
}

// ParseRequest decodes a Request.
func ParseRequest(frame Frame) (Request, error) {
	d := NewDecoder(frame)
	return Request{ID: d.GetUint(), Rendition: uint8(d.GetBoundedUint(segment.MaxRenditions - 1)), After: segment.Sequence(d.GetUint()), Cancel: d.GetBool()}, d.Err()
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
	// LastSequence is the highest stored segment of a broadcast that has ended or expired, and otherwise 0.
	// It is the end of the epoch if a relay has expired a broadcast that both halls forgot.
	LastSequence segment.Sequence
}

// StreamStatus reports a subscription's Status.
type StreamStatus struct {
	ID uint64
	Status
}

// AppendFrame implements Message.
func (m StreamStatus) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeStreamStatus)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.State))
	e.PutBroadcast(&m.Broadcast)
	e.PutUint(uint64(m.LastSequence))
	return e.EndFrame()
}

// ParseStreamStatus decodes a StreamStatus.
func ParseStreamStatus(frame Frame) (StreamStatus, error) {
	d := NewDecoder(frame)
	m := StreamStatus{ID: d.GetUint(), Status: Status{State: StreamState(d.GetBoundedUint(uint64(StateEnded))), Broadcast: d.GetBroadcast()}}
	m.LastSequence = segment.Sequence(d.GetUint())
	if err := d.Err(); err != nil || m.State <= StateUnknown {
		return m, err
	}
	return m, m.Broadcast.Validate()
}

// Delivery carries one segment of a subscription. Its frame ends with the
// segment's viewer record, which an edge sends on unchanged.
type Delivery struct {
	ID      uint64
	Age     time.Duration // since the end of capture, summed from each hop's monotonic clock
	Segment segment.Segment
	Record  []byte // set by ParseDelivery
}

// AppendPrefix appends the frame up to, but without, the segment's payload.
func (m *Delivery) AppendPrefix(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeDelivery)
	e.PutUint(m.ID)
	e.PutDuration(m.Age)
	e.buffer = AppendSegmentHeader(e.buffer, &m.Segment)
	return e.EndFrameBefore(len(m.Segment.Payload))
}

// ParseDelivery decodes a Delivery. Record and the payload alias the frame's body.
func ParseDelivery(frame Frame) (m Delivery, err error) {
	d := NewDecoder(frame)
	m = Delivery{ID: d.GetUint(), Age: d.GetDuration(), Record: d.GetRest()}
	if err := d.Err(); err != nil {
		return m, err
	}
	m.Segment, err = ParseSegment(m.Record[min(FrameHeaderSize, len(m.Record)):])
	return m, err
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
