// Package publishing is the broadcaster's side of docs/reference/ingest-protocol.md as a state machine
// without I/O: the grant, the queue, resending, resuming and handoffs.
//
// A driver owns the sockets and the clock. It passes what it reads to a Machine, writes what
// AppendOutput returns, and calls Advance at the machine's deadline. Instants are durations
// since any fixed point of a monotonic clock.
package publishing

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Causes of Observer.OnConnect. After a handoff, the cause is its reason.
const (
	CauseOpen   = "open"
	CauseResume = "resume"
)

// Causes of Observer.OnDisconnect, besides the driver's errors.
var (
	ErrGatewaySilent = errors.New("the gateway sent no status within the progress timeout")
	ErrGatewaySlow   = errors.New("the gateway did not confirm a chunk within the progress timeout")
	// ErrNextEpochWaits is reported only by a Show.
	ErrNextEpochWaits = errors.New("the epoch is complete, and the next one is not admitted yet")
)

// Connection is one HTTP request, and the attachment that it may be upgraded to.
type Connection struct {
	race.Attempt
	// Request supplies the method and headers; see wire.IngestRequest.NewHTTPRequest.
	Request wire.IngestRequest

	// IsAbandoned, at Driver.Close, says that the unsent bytes are sent again elsewhere, and should be discarded.
	IsAbandoned bool

	machine  *Machine
	isClosed bool
	// The rest is set once the connection is accepted.
	connectedAt  time.Duration
	session      wire.IngestSession
	progress     progressMonitor
	transit      transitMeter
	paddingSize  int // of a probe, and not yet in an output
	cursor       sendCursor
	unsent       []outgoingChunk // passed by cursor, and not yet in an output
	keepaliveAt  time.Duration
	isIdle       bool // keepaliveAt has passed without an output
	isSourceLate bool // see sourceMonitor; not yet in an output
	isEndSent    bool

	failure         error         // why it closed
	handoff         *wire.Handoff // the latest that has not been followed
	nextWideRaceAt  time.Duration // see followHandoff
	replacesStalled bool
	sharesFault     bool // since its latest status, another relay has refused with wire.ReasonSharedFault
}

// Driver performs a Machine's I/O. Its methods must not call the Machine.
type Driver interface {
	// Open starts the request. The driver later calls HandleResponse, or after status 101
	// HandleFrame for each record, and HandleFailure if the connection fails or ends.
	Open(*Connection)
	// Close is called exactly once for each Open. Later input is ignored.
	Close(*Connection)
	// RequestOutput asks the driver to call AppendOutput whenever it can write, until that appends nothing.
	RequestOutput(*Connection)
}

// Observer receives a Machine's events. Its methods must not call the Machine.
type Observer interface {
	// OnConnect reports that relay accepted the broadcast. The previous connection is closed afterwards.
	OnConnect(relay, cause string)
	// OnDisconnect reports that the connection to relay failed, or that it stalled and is being replaced.
	OnDisconnect(relay string, cause error)
	// OnWait reports that no relay accepted, and that the next round follows after delay.
	OnWait(delay time.Duration, outcome race.Outcome)
	// OnHandoffDeclined reports that the broadcast stays at relay, whose handoff nobody accepted.
	OnHandoffDeclined(relay string, reason wire.HandoffReason, outcome race.Outcome)
	// OnAck reports segments that both halls have stored. None is reported twice.
	OnAck(relay string, indexes wire.IndexRanges)
	// OnLoss reports segments that left the resend buffer and will never be acknowledged.
	OnLoss(relay string, indexes wire.IndexRanges)
	// OnFinish is the last event. refusal is one that no retry can cure, or nil if the
	// connection closed after End. relay is that of the latest accepted connection, or "".
	OnFinish(relay string, refusal *wire.Refusal)
}
