// Package h2client is the client's side of an HTTP/2 connection, as a state machine without I/O or goroutines. It
// makes GET requests with Chromium's settings, windows and headers, and passes response bodies on without a copy.
package h2client

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Chromium's settings. It updates a window when half of it is consumed.
const (
	StreamWindow     = 6 << 20
	ConnectionWindow = 15 << 20

	headerTableSize   = 64 << 10
	maxHeaderListSize = 256 << 10
	// fetchWeight is the stream weight of fetch and XMLHttpRequest, minus one.
	fetchWeight = 219
)

// The protocol's defaults.
const (
	defaultWindow = 65535
	maxFrameSize  = 16 << 10
)

// ErrNotProcessed is the cause of a reset after which the request may be sent again.
var ErrNotProcessed = errors.New("the server did not process the request")

// BrowserHeaders follow the pseudo-headers of every request. They are those of a shop's page in Chromium on a phone.
var BrowserHeaders = []hpack.HeaderField{
	{Name: "sec-ch-ua-platform", Value: `"Android"`},
	{Name: "user-agent", Value: "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) " +
		"Chrome/156.0.0.0 Mobile Safari/537.36"},
	{Name: "sec-ch-ua", Value: `"Chromium";v="156", "Not_A Brand";v="24"`},
	{Name: "sec-ch-ua-mobile", Value: "?1"},
	{Name: "accept", Value: "*/*"},
	{Name: "origin", Value: "https://shop.example"},
	{Name: "sec-fetch-site", Value: "cross-site"},
	{Name: "sec-fetch-mode", Value: "cors"},
	{Name: "sec-fetch-dest", Value: "empty"},
	{Name: "referer", Value: "https://shop.example/"},
	{Name: "accept-encoding", Value: "gzip, deflate, br, zstd"},
	{Name: "accept-language", Value: "en-US,en;q=0.9"},
	{Name: "priority", Value: "u=1, i"},
}

// Head holds the fields of a response that a player needs.
type Head struct {
	Status               int
	Location, RetryAfter string
	IsGzip               bool
}

// Handler receives one response. It may call Conn.Get and Conn.Cancel.
type Handler interface {
	HandleHead(Head)
	// HandleData gets the next bytes of the body, which are valid during the call. No call follows one with isLast.
	HandleData(data []byte, isLast bool)
	// HandleReset is the last call for a response that the server or the connection cuts off.
	HandleReset(cause error)
}

// Stream is one request.
type Stream struct {
	id      uint32
	handler Handler
	hasHead bool
	// consumedSize counts the bytes since the last WINDOW_UPDATE.
	consumedSize int
}

// Conn is one connection. It is not safe for concurrent use.
type Conn struct {
	// HeadCache is optional, and may be shared.
	HeadCache *HeadCache

	framer  *http2.Framer
	encoder *requestEncoder
	// streams lists the open streams by ID.
	streams      []*Stream
	nextStreamID uint32
	isGoingAway  bool
	receiver
}

// NewConn writes the preface to output, which then gets one Write for each frame, as Chromium's socket does.
// Conn ignores write errors: the owner of output detects them and calls Fail.
func NewConn(authority string, output io.Writer) *Conn {
	c := &Conn{encoder: newRequestEncoder(authority), nextStreamID: 1}
	c.decoder = hpack.NewDecoder(headerTableSize, c.addField)
	c.decoder.SetMaxStringLength(maxHeaderListSize)
	c.framer = http2.NewFramer(output, &c.frameReader)

	preface := bytes.NewBufferString(http2.ClientPreface)
	prefaceFramer := http2.NewFramer(preface, nil)
	prefaceFramer.WriteSettings(
		http2.Setting{ID: http2.SettingHeaderTableSize, Val: headerTableSize},
		http2.Setting{ID: http2.SettingEnablePush, Val: 0},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: StreamWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderListSize},
	)
	prefaceFramer.WriteWindowUpdate(0, ConnectionWindow-defaultWindow)
	output.Write(preface.Bytes())
	return c
}

// AcceptsRequests is false once the server has sent GOAWAY or the connection has failed.
func (c *Conn) AcceptsRequests() bool { return !c.isGoingAway }

// CountStreams returns the number of open streams.
func (c *Conn) CountStreams() int { return len(c.streams) }

// Get sends a request for target, a path with its query. It does not call handler.
func (c *Conn) Get(target string, handler Handler) *Stream {
	stream := &Stream{id: c.nextStreamID, handler: handler}
	c.nextStreamID += 2
	c.streams = append(c.streams, stream)

	c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: stream.id, BlockFragment: c.encoder.encodeRequest(target), EndStream: true, EndHeaders: true,
		Priority: http2.PriorityParam{Exclusive: true, Weight: fetchWeight},
	})
	return stream
}

// Cancel resets the stream unless it has ended. Its handler gets no further call.
func (c *Conn) Cancel(stream *Stream) {
	stream.handler = nil
	if c.removeStream(stream) {
		c.framer.WriteRSTStream(stream.id, http2.ErrCodeCancel)
	}
}

// Fail resets every open stream with cause, after the connection is lost or Receive has returned an error.
func (c *Conn) Fail(cause error) { c.resetStreamsAbove(0, cause) }

func (c *Conn) resetStreamsAbove(lastID uint32, cause error) {
	c.isGoingAway = true
	for _, stream := range slices.Clone(c.streams) {
		if stream.id > lastID && c.removeStream(stream) {
			stream.handler.HandleReset(cause)
		}
	}
}

// findStream returns nil for a stream that has ended or was cancelled.
func (c *Conn) findStream(id uint32) *Stream {
	for _, stream := range c.streams {
		if stream.id == id {
			return stream
		}
	}
	return nil
}

// removeStream reports whether the stream was open.
func (c *Conn) removeStream(stream *Stream) bool {
	index := slices.Index(c.streams, stream)
	if index >= 0 {
		c.streams = slices.Delete(c.streams, index, index+1)
	}
	return index >= 0
}
