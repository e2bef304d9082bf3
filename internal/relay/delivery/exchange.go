package delivery

import (
	"bytes"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

// maxUnpacedSize is one packet. Such a response does not wait for the link: a late playlist would delay its segment
// twice.
const maxUnpacedSize = 1400

// Class says what a response carries, and with that by when it is due.
type Class uint8

const (
	// ClassControl is a playlist, a refusal or the like.
	ClassControl Class = iota
	// ClassPart and ClassSegment are live media, which is due before its successor is requested.
	ClassPart
	ClassSegment
	// ClassBacklog is a segment whose successor is there already. With a segment's slack, a player that is behind
	// would stay behind on a full link.
	ClassBacklog
	// ClassBackground is a page or a replay. It gets what live media leaves of the link.
	ClassBackground
)

// A segment's slack is the mean of a fan-out pass. With more, every native viewer would go first.
var slackByClass = [...]time.Duration{
	ClassPart: 200 * time.Millisecond, ClassSegment: time.Second / 2, ClassBacklog: 200 * time.Millisecond,
	ClassBackground: time.Hour,
}

// CloseReason says why an exchange ended before its response did. It is a metric label.
type CloseReason string

const (
	CloseByPeer      CloseReason = "peer_closed" // which includes a reset and a violation of the protocol
	CloseWriteError  CloseReason = "write_error"
	CloseUnreachable CloseReason = "unreachable"
	CloseStalled     CloseReason = "stalled"
	CloseShutdown    CloseReason = "shutdown"
)

// Producer is the source of a response that is not complete. It is detached by Respond, End and Abort.
type Producer interface {
	// HandleDrained follows a true result of AwaitDrain, when all output has gone to the kernel. It must not write.
	HandleDrained()
	// HandleClose reports that the client can no longer be answered. It may be called from within Write.
	HandleClose(CloseReason)
}

// Exchange is one request and its response. Its methods need its worker's lock, and do nothing once it is closed.
type Exchange struct {
	Request
	connection *Connection
	producer   Producer
	upload     *upload // nil unless the request has a body or an http.Handler

	head     *Response // until it is framed
	body     []byte    // not yet framed
	queuedAt time.Time // since when body has waited without progress
	deadline time.Time // of body, while isPaced
	class    Class

	chargePiece    func(size int) // if set, is told of each piece of body that is framed
	respondedAt    time.Time
	hasOwnDeadline bool // it is a live stream, or its handler has replaced writeTimeout

	hasResponse bool
	isShared    bool // body never changes
	isPaced     bool // body waits for the connection's task
	isEnding    bool // nothing follows body
	isFramed    bool // the end has been framed
	awaitsDrain bool
	isClosed    bool

	streamID   uint32 // HTTP/2 only
	sendWindow int
}

// GetWorker returns the worker whose lock guards x.
func (x *Exchange) GetWorker() *Worker { return x.connection.worker }

// GetPeer returns the client's address.
func (x *Exchange) GetPeer() netip.Addr { return x.connection.Peer }

// IsMultiplexed reports whether x's connection takes concurrent requests.
func (x *Exchange) IsMultiplexed() bool { return x.connection.IsMultiplexed }

// IsEncrypted reports whether x's connection has TLS.
func (x *Exchange) IsEncrypted() bool { return x.connection.IsEncrypted }

// IsClosed reports whether x is over.
func (x *Exchange) IsClosed() bool { return x.isClosed }

// RunDeferred runs serve, which continues Handler.ServeExchange at a later time, unless x is closed. See
// ConnectionOptions.Logger.
func (x *Exchange) RunDeferred(serve func()) {
	if x.connection.Logger != nil {
		defer panics.Recover(x.connection.handlePanic)
	}
	if !x.isClosed {
		serve()
	}
}

// GetConnectionState returns the value of the latest KeepConnection on x's connection, or nil.
func (x *Exchange) GetConnectionState() any { return x.connection.state }

// KeepConnection notes that x's connection serves a session, and stores state for its later requests. While fewer
// than maxCount connections of the engine are kept, that exempts it from the limit on idle connections.
func (x *Exchange) KeepConnection(state any, maxCount int) {
	c := x.connection
	c.state = state
	c.updateObjects()
	if !c.isKept && !x.isClosed && c.worker.sessionCount.Load() < int64(maxCount) {
		c.isKept = true
		c.leaveIdleList()
		c.worker.sessionCount.Add(1)
	}
}

// SetProducer has producer told if x closes.
func (x *Exchange) SetProducer(producer Producer) { x.producer = producer }

// Respond sends all of the response.
func (x *Exchange) Respond(response *Response, class Class) {
	x.RespondWithMedia(response, class, time.Time{})
}

// RespondWithMedia is Respond for live media whose capture ended at endedAt; see Worker.LimitDeadline.
func (x *Exchange) RespondWithMedia(response *Response, class Class, endedAt time.Time) {
	if x.isClosed {
		return
	}
	response = response.selectEncoding(x.acceptsGzip)
	x.setHead(response)
	x.hasOwnDeadline = false
	x.producer = nil
	x.isEnding = true
	x.isShared = true
	x.queueBody(response.Body, class, endedAt)
}

// StartStream begins a response that Write continues. first, which it keeps, is sent with head at once. A nil head
// sends none, for a client that is not spoken to in HTTP.
func (x *Exchange) StartStream(head *Response, first []byte) {
	if x.isClosed {
		return
	}
	x.setHead(head)
	x.Request = Request{Method: http.MethodGet} // the strings alias the whole head
	x.connection.hasStream = true
	x.removeWriteTimeout()
	x.queueBody(first, ClassControl, time.Time{})
}

func (x *Exchange) removeWriteTimeout() {
	if !x.isClosed {
		x.hasOwnDeadline = true
		x.connection.leaveIdleList()
	}
}

func (x *Exchange) setHead(head *Response) {
	c := x.connection
	x.head = head
	x.hasResponse = true
	x.respondedAt = c.worker.now
	c.idleTimeout = idleTimeout
	if head == nil {
		c.isLast = true
		return
	}
	isLast := head.IsLast
	if head.IsRefusal() {
		isLast = c.handleRefusal(x, head) || isLast
	} else {
		c.addCredit(responseCredit, 0)
	}
	// A browser that has watched a stream here is likely to swipe back.
	isSharedWithOthers := c.IsMultiplexed && (len(c.exchanges) > 1 || c.isKept || c.hasStream || head.isOpenEnded)
	c.isLast = c.isLast || (isLast && !isSharedWithOthers)
}

// queueBody needs an empty x.body.
func (x *Exchange) queueBody(body []byte, class Class, endedAt time.Time) {
	c := x.connection
	if x.Method == http.MethodHead {
		body = nil
	}
	x.body = body
	x.class = class
	x.queuedAt = c.worker.now
	x.deadline = c.worker.LimitDeadline(c.worker.now.Add(slackByClass[class]), endedAt)
	if x.isPaced = len(body) > maxUnpacedSize; x.isPaced {
		c.worker.Schedule(&c.task, x.deadline)
	} else {
		c.markUrgent()
	}
}

// Write sends data now, as far as the socket and the client's flow control take it, and keeps the rest. The caller is
// a task of the worker, or writes little. If isShared, data never changes, and otherwise it may be reused.
func (x *Exchange) Write(data []byte, isShared bool) {
	if x.isClosed {
		return
	}
	c := x.connection
	if len(x.body) > 0 {
		data, isShared = slices.Concat(x.body, data), false
	} else {
		x.queuedAt = c.worker.now
	}
	x.body = data
	x.isShared = isShared
	x.isPaced = false
	x.deadline = c.worker.now
	c.flush(0)
	if len(x.body) > 0 && !isShared {
		x.body = bytes.Clone(x.body)
	}
}

// IsBlocked reports whether earlier output has yet to go to the kernel.
func (x *Exchange) IsBlocked() bool {
	return x.isClosed || len(x.body) > 0 || x.connection.socket.GetUnsentSize() > 0
}

// AwaitDrain is IsBlocked, and if that is true, has Producer.HandleDrained called when it no longer is.
func (x *Exchange) AwaitDrain() bool {
	x.awaitsDrain = x.IsBlocked()
	return x.awaitsDrain
}

// End completes a stream after what has been written.
func (x *Exchange) End() {
	x.producer = nil
	x.isEnding = true
	if !x.isClosed {
		x.connection.markUrgent()
	}
}

// Abort ends the exchange so that the client sees a failure. In HTTP/1.1 that resets the connection.
func (x *Exchange) Abort() {
	x.producer = nil
	x.abort("")
}

func (x *Exchange) abort(reason CloseReason) {
	if !x.isClosed {
		x.connection.framer.abortExchange(x, reason)
	}
}

// close removes x from its connection.
func (x *Exchange) close(reason CloseReason) {
	c := x.connection
	x.isClosed = true
	x.head = nil
	x.body = nil
	c.exchanges = slices.DeleteFunc(c.exchanges, func(other *Exchange) bool { return other == x })
	c.activeAt = c.worker.now
	if x.upload != nil {
		x.upload.end(errExchangeClosed)
	}
	if producer := x.producer; producer != nil {
		x.producer = nil
		producer.HandleClose(reason)
	}
}

// takeBody removes and returns the next bytes of the body, of which a framer can send limit.
func (x *Exchange) takeBody(limit int) []byte {
	w := x.connection.worker
	piece := x.body[:min(len(x.body), limit)]
	if len(piece) == 0 {
		return nil
	}
	if x.chargePiece != nil {
		x.chargePiece(len(piece))
	}
	isLive := x.class != ClassControl && x.class != ClassBackground
	if isLive {
		w.RecordWriteLag(w.now.Sub(x.queuedAt))
		x.markResponse(len(piece) == len(x.body))
	} else if len(x.body) > initialWindowSize {
		x.connection.tuneSocket()
	}
	x.queuedAt = w.now
	if x.body = x.body[len(piece):]; len(x.body) == 0 {
		x.body = nil
	}
	return piece
}
