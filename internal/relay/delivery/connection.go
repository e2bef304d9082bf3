package delivery

import (
	"bytes"
	"container/list"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// A connection without an exchange is closed after firstRequestTimeout, after idleTimeout once it has had one, and
	// retryGrace after the hint of a refusal.
	firstRequestTimeout = 5 * time.Second
	idleTimeout         = 30 * time.Second
	retryGrace          = 3 * time.Second
	// minEvictionAge protects a burst of joins that connect before they send, until there are twice too many.
	minEvictionAge = time.Second

	// inputBufferSize holds a frame or a head, and bounds what a connection without credit keeps.
	inputBufferSize = 20 << 10
)

// Handler answers the requests of a connection. Its methods run under the worker's lock, and must not block.
type Handler interface {
	// ServeExchange must see to it that x gets a response or is aborted, now or later.
	ServeExchange(x *Exchange)
	// HandleRefusal is called when response, a redirect or an error, is queued.
	HandleRefusal(x *Exchange, response *Response)
}

// ConnectionOptions describes a client's connection.
type ConnectionOptions struct {
	Handler       Handler
	Peer          netip.Addr
	IsMultiplexed bool // HTTP/2; otherwise HTTP/1.1
	IsEncrypted   bool // of a Socket that is no TCPSocket
	// Logger, if set, gets a panic in the handling of the connection's requests, which then ends only this connection.
	Logger *slog.Logger
}

// framer is one version of HTTP.
type framer interface {
	// consumeInput handles the complete requests or frames at the start of data, and returns their size.
	consumeInput(data []byte) (size int)
	// isReading reports whether there is a use, or room, for more input.
	isReading() bool
	// hasIncompleteHead reports whether consumeInput has taken the start of a request's head, and not its end.
	hasIncompleteHead() bool
	// handleInputEnd follows the client's last input.
	handleInputEnd()
	// releaseInput notes that size bytes of a request's body have left x.upload.
	releaseInput(x *Exchange, size int)
	// sendContinue tells a client that waits for it to send the body of x.
	sendContinue(x *Exchange)
	// takeOutput frames what exchanges have queued, of which pacedLimit bytes may be paced. See Socket.Write.
	takeOutput(pacedLimit int) (head, body []byte, isShared bool)
	// getWindow returns how many bytes of x's body the client accepts.
	getWindow(x *Exchange) int
	// finishExchange closes x, whose response has been framed.
	finishExchange(x *Exchange)
	// abortExchange closes x, and tells the client.
	abortExchange(x *Exchange, reason CloseReason)
	// shutDown closes a connection that has no exchange, in good order.
	shutDown()
}

// Connection is one client's socket, and the exchanges on it. Its methods need its worker's lock.
type Connection struct {
	ConnectionOptions
	worker    *Worker
	socket    Socket
	tcp       *TCPSocket // socket, if it is one
	framer    framer
	exchanges []*Exchange // in the order of their requests
	input     []byte      // received and not consumed
	task      Task        // writes paced output
	probe     probe
	state     any // see Exchange.KeepConnection
	// firstExchanges is the storage of exchanges, until there are more.
	firstExchanges [2]*Exchange
	objects        prefetch.List // see updateObjects

	index          int           // in Worker.connections; -1 once closed
	idleElement    *list.Element // in Worker.idle
	activeAt       time.Time     // when an exchange last closed
	wroteAt        time.Time     // when the kernel last took output
	incompleteAt   time.Time     // since when it has had a part of a request or frame; zero if it has none
	idleTimeout    time.Duration
	credit         int
	resetCredit    int
	uncreditedSize int // of output
	creditedAt     time.Time
	interest       readiness.Interest

	isReadable, isUrgent bool // in the worker's queue of that name
	hasArrival           bool // the poller has reported input since the latest read
	isHungUp             bool
	hasInputEnded        bool
	isKept               bool
	isLast               bool // it takes no further request, and closes after its exchanges
	isBlocked            bool // the socket or the client's flow control holds output back
	hasStream            bool
	isTuned              bool
}

// AddConnection takes over socket, and handles the requests that have arrived.
func (w *Worker) AddConnection(socket Socket, options ConnectionOptions) *Connection {
	c := w.newConnection(socket, options)
	c.readInput()
	c.watchSocket()
	return c
}

// AddStream takes over socket, whose client has made its one request by other means, and returns the exchange.
func (w *Worker) AddStream(socket Socket, peer netip.Addr) (*Connection, *Exchange) {
	c := w.newConnection(socket, ConnectionOptions{Peer: peer})
	c.isLast = true
	x := c.openExchange(Request{})
	c.watchSocket()
	return c, x
}

func (w *Worker) newConnection(socket Socket, options ConnectionOptions) *Connection {
	c := &Connection{
		ConnectionOptions: options, worker: w, socket: socket, index: len(w.connections),
		activeAt: w.now, wroteAt: w.now, idleTimeout: firstRequestTimeout, creditedAt: w.now,
		credit: initialCredit, resetCredit: maxResetCredit,
	}
	if c.tcp, _ = socket.(*TCPSocket); c.tcp != nil {
		c.IsEncrypted = c.tcp.IsEncrypted()
	}
	if c.IsEncrypted {
		w.encryptedCount.Add(1)
	}
	c.exchanges = c.firstExchanges[:0]
	c.task.connection = c
	c.task.Run = func(time.Time) { c.flush(w.pieceSize) }
	c.probe.network = ledger.HashNetwork(options.Peer)
	w.connections = append(w.connections, c)
	w.sweepTimes = append(w.sweepTimes, 0)
	w.SetTimer(&w.sweeper, alarm.Align(w.now, SweepInterval))
	if options.IsMultiplexed {
		c.framer = newHTTP2Framer(c)
	} else {
		c.framer = &http1Framer{Connection: c}
	}
	c.updateObjects()
	return c
}

// watchSocket comes after the first response of a connection that then closes, which saves a refusal a system call.
func (c *Connection) watchSocket() {
	w := c.worker
	if c.isLast && c.isUrgent {
		c.flush(0)
	}
	switch {
	case c.isClosed():
	case w.isClosed:
		c.close(CloseShutdown, true)
	case c.tcp != nil && w.poller.addSocket(c) != nil:
		c.close(CloseWriteError, true)
	default:
		c.settle()
	}
}

func (c *Connection) isClosed() bool { return c.index < 0 }

// HandleReady has the worker read from the socket, and continue a partial write.
func (c *Connection) HandleReady() {
	if c.isClosed() {
		return
	}
	c.markReadable()
	c.continueWrite()
}

func (c *Connection) continueWrite() {
	if c.socket.GetUnsentSize() > 0 {
		c.worker.Schedule(&c.task, c.findDeadline())
	}
}

func (c *Connection) markReadable() {
	if !c.isReadable {
		c.isReadable = true
		c.worker.readable.Push(c)
	}
}

func (c *Connection) markUrgent() {
	if !c.isUrgent {
		c.isUrgent = true
		c.worker.urgent.Push(c)
	}
}

// readInput handles up to one buffer of input.
func (c *Connection) readInput() {
	if c.isClosed() {
		return
	}
	if c.Logger != nil {
		defer panics.Recover(c.handlePanic)
	}
	if !c.hasCredit() {
		if c.isHungUp && !c.hasUpload() {
			c.close(CloseByPeer, true)
		}
		return
	}
	data, err := c.fillBuffer()
	isFull := len(data) == inputBufferSize
	consumedSize := c.framer.consumeInput(data)
	hasArrival := c.hasArrival || len(data) > len(c.input)
	if c.hasArrival = false; hasArrival && consumedSize == 0 && !c.hasUpload() {
		c.credit--
	}
	if c.input = nil; consumedSize < len(data) {
		c.input = bytes.Clone(data[consumedSize:])
	}
	if c.input == nil && !c.framer.hasIncompleteHead() {
		c.incompleteAt = time.Time{}
	} else if c.incompleteAt.IsZero() || !c.hasCredit() {
		c.incompleteAt = c.worker.now
	}
	switch {
	case c.isClosed():
	case err != nil && err != io.EOF:
		c.close(CloseByPeer, true)
	case !c.hasCredit():
		c.addTimeCredit(c.worker.now) // which has the connection read again, now or later
	case err == io.EOF:
		c.hasInputEnded = true
		c.framer.handleInputEnd()
	case isFull && consumedSize > 0:
		c.markReadable()
	case c.isHungUp && !c.framer.isReading() && !c.hasUpload():
		c.close(CloseByPeer, true)
	}
}

func (c *Connection) handlePanic(recovered *panics.Error) {
	c.Logger.Error("request panicked", "peer", c.Peer, "cause", recovered.Cause, "stack", recovered.Stack)
	c.close(CloseWriteError, true)
}

// IsIdle reports whether every request has been answered in full, or reset.
func (c *Connection) IsIdle() bool { return len(c.exchanges) == 0 }

func (c *Connection) hasUpload() bool { return slices.ContainsFunc(c.exchanges, (*Exchange).hasBody) }

// fillBuffer returns c.input and what the socket has, in the worker's buffer.
func (c *Connection) fillBuffer() (data []byte, err error) {
	w := c.worker
	if w.input == nil {
		w.input = make([]byte, inputBufferSize)
	}
	size := copy(w.input, c.input)
	if c.hasInputEnded {
		return w.input[:size], io.EOF
	}
	for isReading := c.framer.isReading(); isReading && size < len(w.input); {
		var added int
		added, err = c.socket.Read(w.input[size:])
		size += added
		isReading = added > 0 && err == nil
	}
	return w.input[:size], err
}

func (c *Connection) openExchange(request Request) *Exchange {
	x := &Exchange{Request: request, connection: c}
	if request.contentLength != 0 {
		x.upload = newUpload()
	}
	c.exchanges = append(c.exchanges, x)
	c.leaveIdleList()
	return x
}

// serveExchange passes x, whose Fields are in the worker's buffer, to the handler.
func (c *Connection) serveExchange(x *Exchange) {
	c.Handler.ServeExchange(x)
	if x.hasResponse || x.producer != nil {
		x.Fields = nil
	} else {
		x.Fields = slices.Clone(x.Fields)
	}
}

// handleRefusal reports whether the connection should end with response.
func (c *Connection) handleRefusal(x *Exchange, response *Response) (isLast bool) {
	if c.Handler != nil {
		c.Handler.HandleRefusal(x, response)
	}
	if !c.isKept {
		c.addCredit(refusalCredit, 0)
	} else if response.Status < http.StatusBadRequest { // a session that was moved has each request redirected
		c.addCredit(responseCredit, 0)
	}
	if hint := response.GetRetryAfter(); hint > 0 && !c.isKept {
		c.idleTimeout = hint + retryGrace
	}
	// Evicting the oldest instead would close every connection of a long queue just before its retry.
	maxCount := int(c.worker.maxIdleCount.Load())
	return c.worker.idle.Len() >= maxCount-maxCount/8
}

// close ends the connection and its exchanges. See Socket.Close.
func (c *Connection) close(reason CloseReason, isAbort bool) {
	if !c.isClosed() {
		c.detach()
		c.socket.Close(isAbort)
		c.closeExchanges(reason)
	}
}

func (c *Connection) closeExchanges(reason CloseReason) {
	for len(c.exchanges) > 0 {
		c.exchanges[len(c.exchanges)-1].close(reason)
	}
}

// detach removes the connection from its worker, but for the queues, whose readers skip it.
func (c *Connection) detach() {
	w := c.worker
	lastIndex := len(w.connections) - 1
	w.connections[lastIndex].index = c.index
	w.connections[c.index] = w.connections[lastIndex]
	w.connections[lastIndex] = nil
	w.connections = w.connections[:lastIndex]
	w.sweepTimes[c.index] = w.sweepTimes[lastIndex]
	w.sweepTimes = w.sweepTimes[:lastIndex]
	c.index = -1
	c.task.Cancel()
	c.leaveIdleList()
	if c.IsEncrypted {
		w.encryptedCount.Add(-1)
	}
	if c.isKept {
		w.sessionCount.Add(-1)
	}
	if c.interest != 0 {
		w.poller.forgetSocket(c)
	}
}
