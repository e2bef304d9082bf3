// Package playback is the viewer's side of docs/reference/viewer-protocol.md as a state
// machine without I/O: joining, redirects, the queue, resuming and handoffs.
//
// A driver owns the sockets and the clock. It passes what it reads to a Machine,
// and calls Advance at the machine's deadline. Instants are durations since any
// fixed point of a monotonic clock. The machine filters nothing: its Observer
// sees every record of the current connection, in the order read.
package playback

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Connection is one HTTP request and its response.
type Connection struct {
	race.Attempt
	isClosed   bool
	sendsParts bool // as its latest session record says
	parser     parser
}

// Response is the head of an HTTP response.
type Response = race.Response

// MaxRefusalSize bounds the Body that a driver reads.
const MaxRefusalSize = race.MaxResponseSize

// Driver performs a Machine's I/O. Its methods must not call the Machine.
type Driver interface {
	// Open starts the request. The driver later calls HandleResponse, then for a
	// 200 HandleData, and HandleFailure if the connection fails or ends.
	Open(*Connection)
	// Close is called exactly once for each Open. Later input is ignored. After a response
	// with IsKeptAlive, the driver keeps the socket for the next Open of the same Relay.
	Close(*Connection)
	// SetReading suspends or continues input from an accepted connection.
	SetReading(connection *Connection, isReading bool)
}

// Observer receives a Machine's events. Its methods must not call the Machine,
// and pointers and slices are valid only during the call.
type Observer interface {
	// OnAccept reports that relay accepted a join, resume or handoff, and is now
	// the one being read.
	OnAccept(relay string, session *wire.Session)
	// OnSession reports a repeated session record.
	OnSession(session *wire.Session)
	// OnRefusal reports one relay's refusal of a join or resume. Another relay may
	// yet accept.
	OnRefusal(relay string, refusal *wire.Refusal)
	// OnWait reports that no relay accepted, and that the next try follows after
	// delay. refusal is relay's decisive answer, or nil if none answered; cause is
	// then the last failure.
	OnWait(delay time.Duration, relay string, refusal *wire.Refusal, cause error)
	// OnPayload delivers the bytes at offset of the segment being read, whose header so far
	// ends with the record being read. The bytes of a record that neither OnSegment nor
	// PartObserver.OnPart completes are discarded, and are delivered again from that record's offset.
	OnPayload(header *segment.Segment, offset int, data []byte)
	// OnSegment completes a segment of size bytes whose checksum matches. The
	// header has no Payload.
	OnSegment(header *segment.Segment, size int)
	// OnGap reports a gap record.
	OnGap(gap segment.Gap)
	// OnHeartbeat reports a heartbeat record.
	OnHeartbeat(heartbeat wire.Heartbeat)
	// OnHandoffDeclined reports that a handoff's target did not accept, and that
	// the old connection is read again.
	OnHandoffDeclined()
	// OnDisconnect reports the loss of the accepted connection; a resume follows.
	// cause wraps ErrMalformed if the relay sent invalid bytes.
	OnDisconnect(cause error)
	// OnFinish is the last event. err is nil if the broadcast ended, and otherwise
	// the *wire.Refusal that no retry can cure.
	OnFinish(err error)
}

// PartObserver is implemented by an Observer that needs each part record.
type PartObserver interface {
	// OnPart completes a part of size bytes that continues its segment with a matching
	// checksum. The header has no Payload. OnSegment follows if header.Last is set.
	OnPart(header *segment.Part, size int)
}

// ChoiceObserver is implemented by an Observer that needs the decisions of Config.StepsDown.
type ChoiceObserver interface {
	// OnChoice reports that the viewer has closed its connection to request the rendition with the given index.
	OnChoice(rendition int)
}
