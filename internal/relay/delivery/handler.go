package delivery

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
)

const (
	// readTimeout covers a request's body and writeTimeout its whole response, unless the handler sets other deadlines.
	readTimeout  = 5 * time.Second
	writeTimeout = 30 * time.Second
	// maxBufferedSize of a response is collected before any is sent. One that ends within it gets Content-Length.
	maxBufferedSize = 64 << 10
)

// responseWriter is the http.ResponseWriter of an exchange, and its Producer. It supports http.ResponseController.
type responseWriter struct {
	recorder
	options  *HandlerOptions
	exchange *Exchange
	reader   uploadReader
	cancel   func()
	drained  chan struct{} // also signalled when the exchange closes
	err      error         // of an earlier write

	connectionState any // when the request arrived

	deadline       time.Time
	hasOwnDeadline bool

	isHead, isVersion10              bool
	isStarted, isChunked, isHijacked bool
	isCloseDelimited                 bool  // the body ends with the connection
	remainingSize                    int64 // of a declared Content-Length
}

// HandlerOptions says how an http.Handler answers an exchange.
type HandlerOptions struct {
	Handler http.Handler
	Logger  *slog.Logger // gets the handler's panics
	// ChargeResponse, if set, is told the size of a response that is no refusal, and that the handler has completed
	// without waiting for the link. Nothing else limits the rate of those. It runs under the worker's lock, and may get
	// one response in several calls.
	ChargeResponse func(size int)
}

// ServeHandler has a handler answer x on a goroutine of its own. Beyond maxBufferedSize, its writes block until the
// link has room for them. They are of ClassBackground.
func (x *Exchange) ServeHandler(options *HandlerOptions) {
	parsed, err := url.ParseRequestURI(x.Target)
	if err != nil {
		x.Respond(newTextResponse(http.StatusBadRequest, "malformed request target"), ClassControl)
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	now := time.Now()
	w := &responseWriter{
		recorder: recorder{header: http.Header{}}, options: options, exchange: x, cancel: cancel,
		drained: make(chan struct{}, 1),
		reader:  uploadReader{exchange: x, deadline: now.Add(readTimeout)}, deadline: now.Add(writeTimeout),
	}
	if x.upload == nil {
		x.upload = newUpload()
	}
	x.upload.cancelHandler = cancel
	x.producer, w.connectionState = w, x.GetConnectionState()
	request := w.newRequest(parsed).WithContext(ctx)
	go w.run(request)
}

func (w *responseWriter) newRequest(parsed *url.URL) *http.Request {
	x := w.exchange
	c := x.connection
	r := &http.Request{
		Method: x.Method, URL: parsed, RequestURI: x.Target, Host: x.Host,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: make(http.Header, len(x.Fields)), Body: http.NoBody, ContentLength: x.contentLength,
		RemoteAddr: netip.AddrPortFrom(c.Peer.Unmap(), 0).String(),
	}
	for _, field := range x.Fields {
		r.Header.Add(field.Name, field.Value)
	}
	if framer, isHTTP1 := c.framer.(*http1Framer); isHTTP1 {
		w.isVersion10 = framer.isVersion10
	} else {
		r.Proto, r.ProtoMajor, r.ProtoMinor = "HTTP/2.0", 2, 0
	}
	if x.IsEncrypted() {
		r.TLS = &tls.ConnectionState{HandshakeComplete: true}
	}
	if x.hasBody() {
		r.Body = io.NopCloser(w.reader.newBody())
	}
	w.isHead = x.Method == http.MethodHead
	return r
}

func (w *responseWriter) run(request *http.Request) {
	defer w.cancel()
	defer func() {
		if cause := recover(); cause != nil {
			w.exchange.GetWorker().Do(w.exchange.Abort)
			if cause != http.ErrAbortHandler {
				w.options.Logger.Error("HTTP handler panicked",
					"path", request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			}
		}
	}()
	w.options.Handler.ServeHTTP(w, request)
	if !w.isHijacked {
		w.finish()
	}
}

func (w *responseWriter) HandleDrained() { alarm.Signal(w.drained) }

func (w *responseWriter) HandleClose(CloseReason) {
	w.cancel()
	alarm.Signal(w.drained)
}

func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	w.reader.deadline = deadline
	return nil
}

// SetWriteDeadline also exempts the connection from the limit on idle ones while the handler runs.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	if w.deadline = deadline; !w.hasOwnDeadline {
		w.hasOwnDeadline = true
		w.exchange.GetWorker().Do(w.exchange.removeWriteTimeout)
	}
	return nil
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	w.recorder.Write(data)
	if len(w.body) > maxBufferedSize {
		w.FlushError()
	}
	return len(data), w.err
}

// WriteSharedBody writes the whole body of a response, which must never change. An exchange's writer does not copy it,
// and lets the handler return before the client reads it.
func WriteSharedBody(w http.ResponseWriter, body []byte) {
	if writer, isExchange := w.(*responseWriter); isExchange && !writer.isStarted && len(writer.body) == 0 {
		writer.WriteHeader(http.StatusOK)
		writer.body = slices.Clip(body)
	} else {
		w.Write(body) // a write error means that the client has left
	}
}

// newHead adds the fields that net/http would.
func (w *responseWriter) newHead() *Response {
	if _, hasDate := w.header["Date"]; !hasDate {
		w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	}
	if _, hasType := w.header["Content-Type"]; !hasType && len(w.body) > 0 {
		w.header.Set("Content-Type", http.DetectContentType(w.body))
	}
	return w.recorder.newHead()
}

// newOpenHead returns the head of a response whose body is not complete, and chooses how that is delimited.
func (w *responseWriter) newOpenHead() *Response {
	head := w.newHead()
	head.isOpenEnded = true
	length, err := strconv.ParseInt(w.header.Get("Content-Length"), 10, 64)
	switch {
	case err == nil:
		w.remainingSize = length
		head.Header = append(head.Header, Field{"Content-Length", strconv.FormatInt(length, 10)})
	case !w.isHead && !w.isVersion10 && !w.exchange.IsMultiplexed():
		w.isChunked = true
		head.Header = append(head.Header, Field{"Transfer-Encoding", "chunked"})
	case !w.isHead && w.isVersion10:
		// Only a reset tells the client that such a body is incomplete.
		w.isCloseDelimited = true
		w.setResetOnClose(true)
	}
	return head
}

func (w *responseWriter) setResetOnClose(resets bool) {
	c := w.exchange.connection
	c.worker.Do(func() {
		if c.tcp != nil && !c.isClosed() {
			c.tcp.SetResetOnClose(resets)
		}
	})
}

// FlushError sends what has been written, and waits until the kernel has taken it.
func (w *responseWriter) FlushError() error {
	var head *Response
	if !w.isStarted {
		head = w.newOpenHead()
		w.isStarted = true
	}
	piece := w.body
	w.body = nil
	w.remainingSize -= int64(len(piece))
	if w.isChunked && len(piece) > 0 {
		piece = slices.Concat(fmt.Appendf(nil, "%x\r\n", len(piece)), piece, []byte("\r\n"))
	}
	w.sendPiece(head, piece)
	return w.err
}

// sendPiece sends head, unless that is nil, and piece. It sets w.err if it fails.
func (w *responseWriter) sendPiece(head *Response, piece []byte) {
	x := w.exchange
	isQueued := false
	for w.err == nil {
		isBlocked := false
		x.GetWorker().Do(func() {
			if x.isClosed {
				w.err = errExchangeClosed
				return
			}
			if !isQueued {
				if head != nil {
					x.setHead(head)
				}
				x.queueBody(piece, ClassBackground, time.Time{})
			}
			isBlocked = x.AwaitDrain()
		})
		if isQueued = true; !isBlocked {
			return
		}
		if !waitForSignal(w.drained, w.deadline) {
			w.err = os.ErrDeadlineExceeded
		}
	}
}

func (w *responseWriter) finish() {
	x := w.exchange
	if !w.isStarted {
		var response *Response
		if w.isHead && len(w.body) == 0 {
			response = w.newOpenHead()
		} else {
			response = w.newHead()
		}
		if isBodyAllowed(response.Status) {
			response.Body = w.body
		}
		x.GetWorker().Do(func() {
			w.chargeResponse(response)
			x.Respond(response, ClassBackground)
		})
		return
	}
	w.FlushError()
	if w.isChunked {
		w.sendPiece(nil, []byte("0\r\n\r\n"))
	}
	if isTruncated := w.remainingSize > 0 && !w.isHead; w.err != nil || isTruncated {
		x.GetWorker().Do(x.Abort)
		return
	}
	if w.isCloseDelimited {
		w.setResetOnClose(false)
	}
	x.GetWorker().Do(x.End)
}

// chargeResponse charges the body in advance, unless it waits behind another of its connection. One connection could
// otherwise use up the budget with responses that it never takes.
func (w *responseWriter) chargeResponse(response *Response) {
	x, charge := w.exchange, w.options.ChargeResponse
	if charge == nil || response.IsRefusal() || x.isClosed {
		return
	}
	size := response.GetSize()
	if w.isHead || slices.ContainsFunc(x.connection.exchanges, func(other *Exchange) bool { return len(other.body) > 0 }) {
		size, x.chargePiece = size-len(response.Body), charge
	}
	charge(size)
}

// Hijack takes an HTTP/1.1 connection away from its worker. It returns a *net.TCPConn, or a *tls.Conn on a
// *rawsocket.CoalescingConn on one.
func (w *responseWriter) Hijack() (conn net.Conn, buffered *bufio.ReadWriter, err error) {
	x := w.exchange
	c := x.connection
	if c.IsMultiplexed || c.tcp == nil || w.isStarted {
		return nil, nil, http.ErrNotSupported
	}
	var unread []byte
	c.worker.Do(func() {
		if x.isClosed || c.socket.GetUnsentSize() > 0 {
			err = errors.New("the connection is closed, or an earlier response has not been sent")
			return
		}
		unread = append(x.upload.data, c.input...)
		x.producer = nil
		c.detach()
		c.closeExchanges("")
		if err = c.worker.poller.setInterest(c, 0); err != nil {
			c.socket.Close(true)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	w.isHijacked = true
	if conn, err = c.tcp.Release(); err != nil {
		return nil, nil, err
	}
	reader := bufio.NewReaderSize(io.MultiReader(bytes.NewReader(unread), conn), len(unread))
	reader.Peek(len(unread)) // a hijacker expects every byte that was read from the socket to be buffered
	return conn, bufio.NewReadWriter(reader, bufio.NewWriterSize(conn, 1)), nil
}
