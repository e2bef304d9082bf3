package wire

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Messages on a link.ServiceLive connection, from link.Version 3 on. An earlier source ignores them.
const (
	TypeReserve     Type = 61 // to the source
	TypeReservation Type = 62
)

// Reserve asks a source to hold capacity for a Request that viewers who are not admitted yet would add.
type Reserve struct {
	ID        uint64
	Rendition uint8
	// ViewerCount viewers wait for the stream at the subscriber. It is 0 for a second feed.
	ViewerCount int
	// NeedsCache says that the Request will ask for every cached segment.
	NeedsCache bool
}

// AppendFrame implements Message.
func (m Reserve) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeReserve)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Rendition))
	e.PutUint(uint64(m.ViewerCount))
	e.PutBool(m.NeedsCache)
	return e.EndFrame()
}

// ParseReserve decodes a Reserve.
func ParseReserve(frame Frame) (Reserve, error) {
	d := NewDecoder(frame)
	return Reserve{
		ID: d.GetUint(), Rendition: uint8(d.GetBoundedUint(segment.MaxRenditions - 1)),
		ViewerCount: int(d.GetBoundedUint(math.MaxInt32)), NeedsCache: d.GetBool(),
	}, d.Err()
}

// ReservationAnswer says whether a source holds the capacity, and if not, where that is missing.
type ReservationAnswer uint8

// After AnswerUpstreamFull another parent would only add a second read at the halls.
const (
	AnswerGranted ReservationAnswer = iota
	AnswerSourceFull
	AnswerUpstreamFull // the halls or the site's link
	// AnswerEnded follows no Reserve. The source has ended the whole subscription, since the site's link is short.
	AnswerEnded
)

// Reservation answers a Reserve.
type Reservation struct {
	ID        uint64
	Rendition uint8
	Answer    ReservationAnswer
}

// AppendFrame implements Message.
func (m Reservation) AppendFrame(buffer []byte) []byte {
	e := BeginFrame(buffer, TypeReservation)
	e.PutUint(m.ID)
	e.PutUint(uint64(m.Rendition))
	e.PutUint(uint64(m.Answer))
	return e.EndFrame()
}

// ParseReservation decodes a Reservation.
func ParseReservation(frame Frame) (Reservation, error) {
	d := NewDecoder(frame)
	return Reservation{
		ID: d.GetUint(), Rendition: uint8(d.GetBoundedUint(segment.MaxRenditions - 1)),
		Answer: ReservationAnswer(d.GetBoundedUint(uint64(AnswerEnded))),
	}, d.Err()
}
