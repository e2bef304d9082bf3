package delivery

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/vokalo-live/vokalo/internal/budget"
)

// failer is a *testing.T or a *rapid.T.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// virtualRelay is a worker in virtual time, and its Handler. It answers /SIZE with that many bytes of ClassSegment, and
// keeps any other request in pending.
type virtualRelay struct {
	failer
	*Worker
	time    time.Time
	pending []*Exchange
	// writeOrder has the socket of each write.
	writeOrder []*fakeSocket
}

func newVirtualRelay(t failer, limiter *budget.Limiter) *virtualRelay {
	r := &virtualRelay{failer: t, time: time.Unix(1e9, 0)}
	r.Worker = NewWorker(limiter, func() time.Time { return r.time })
	return r
}

func (r *virtualRelay) run(duration time.Duration) {
	for end := r.time.Add(duration); ; {
		nextAt := r.Step(r.time)
		if nextAt.IsZero() || nextAt.After(end) {
			r.time = end
			return
		}
		r.time = nextAt
	}
}

func newBody(size int) []byte {
	return bytes.Repeat([]byte("0123456"), size/7+1)[:size]
}

func newSizedResponse(size int) *Response {
	return &Response{Status: http.StatusOK, Body: newBody(size)}
}

func (r *virtualRelay) ServeExchange(x *Exchange) {
	if size, err := strconv.ParseUint(strings.TrimPrefix(x.Target, "/"), 10, 20); err == nil {
		x.Respond(newSizedResponse(int(size)), ClassSegment)
	} else {
		r.pending = append(r.pending, x)
	}
}

func (r *virtualRelay) HandleRefusal(*Exchange, *Response) {}

// fakeSocket takes room bytes, and has backlog bytes unacknowledged.
type fakeSocket struct {
	relay         *virtualRelay
	connection    *Connection
	input, output bytes.Buffer
	unsent        []byte
	room, backlog int
	busyTime      time.Duration
	writeCount    int
	pacingRate    float64 // 0 if it is not paced

	isInputEnded, isTuned, isClosed bool
}

func (r *virtualRelay) addSocket(isMultiplexed bool) *fakeSocket {
	s := &fakeSocket{relay: r, room: math.MaxInt}
	r.Do(func() { s.connection = r.AddConnection(s, ConnectionOptions{Handler: r, IsMultiplexed: isMultiplexed}) })
	return s
}

// notify tells the worker of what the test has changed, and lets it do all that is due at once.
func (s *fakeSocket) notify() {
	s.relay.Do(s.connection.HandleReady)
	s.relay.run(0)
}

func (s *fakeSocket) send(data string) {
	s.input.WriteString(data)
	s.notify()
}

func (s *fakeSocket) Read(data []byte) (int, error) {
	size, _ := s.input.Read(data)
	if size == 0 && s.isInputEnded {
		return 0, io.EOF
	}
	return size, nil
}

func (s *fakeSocket) Write(head, body []byte, _ bool, _ *[]byte) (int, error) {
	if len(s.unsent) > 0 || s.isClosed {
		s.relay.Fatalf("Write was called with %d bytes unsent, and isClosed is %v", len(s.unsent), s.isClosed)
	}
	s.unsent = append(bytes.Clone(head), body...)
	s.writeCount++
	s.relay.writeOrder = append(s.relay.writeOrder, s)
	return s.Flush()
}

func (s *fakeSocket) Flush() (int, error) {
	size := min(s.room, len(s.unsent))
	s.output.Write(s.unsent[:size])
	s.unsent = s.unsent[size:]
	s.room -= size
	return size, nil
}

func (s *fakeSocket) Close(bool) {
	if s.isClosed {
		s.relay.Fatalf("the socket was closed twice")
	}
	s.isClosed = true
}

func (s *fakeSocket) IsPacedBelow(rate float64) bool { return s.pacingRate > 0 && s.pacingRate < rate }

func (s *fakeSocket) GetUnsentSize() int         { return len(s.unsent) }
func (s *fakeSocket) GetBacklog() int            { return s.backlog }
func (s *fakeSocket) GetBusyTime() time.Duration { return s.busyTime }
func (s *fakeSocket) IsPeerUnreachable() bool    { return false }
func (s *fakeSocket) IsReceiverFull() bool       { return false }
func (s *fakeSocket) TuneForLongPath()           { s.isTuned = true }

// http2Client writes frames to a fakeSocket, and checks those that come back.
type http2Client struct {
	*fakeSocket
	*http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer

	streams      map[uint32]*clientStream
	lastStreamID uint32
	// window and streamWindow are the most that the client has ever allowed.
	window, streamWindow int
	ackCount             int // of pings and settings
	goAway               *http2.ErrCode
}

type clientStream struct {
	status           string
	fields           []hpack.HeaderField
	body             []byte
	addedWindow      int
	isEnded, isReset bool
}

func (r *virtualRelay) addHTTP2Client(streamWindow int) *http2Client {
	c := &http2Client{
		fakeSocket: r.addSocket(true), streams: map[uint32]*clientStream{},
		window: initialWindow, streamWindow: streamWindow,
	}
	c.Framer = http2.NewFramer(&c.input, &c.output)
	c.AllowIllegalWrites = true
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	c.SetMaxReadFrameSize(maxFrameSize)
	c.encoder = hpack.NewEncoder(&c.block)
	c.input.WriteString(http2.ClientPreface)
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(streamWindow)})
	return c
}

func (c *http2Client) encodeRequest(target string, fields ...Field) []byte {
	c.block.Reset()
	pseudoFields := []Field{{":method", "GET"}, {":scheme", "https"}, {":authority", "test"}, {":path", target}}
	for _, field := range append(pseudoFields, fields...) {
		c.encoder.WriteField(hpack.HeaderField{Name: field.Name, Value: field.Value, Sensitive: field.Name == ":path"})
	}
	return c.block.Bytes()
}

func (c *http2Client) openStream() (streamID uint32, stream *clientStream) {
	c.lastStreamID = (c.lastStreamID + 1) | 1
	stream = &clientStream{}
	c.streams[c.lastStreamID] = stream
	return c.lastStreamID, stream
}

func (c *http2Client) writeRequest(target string, endsStream bool, fields ...Field) *clientStream {
	streamID, stream := c.openStream()
	c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: c.encodeRequest(target, fields...), EndStream: endsStream, EndHeaders: true,
	})
	return stream
}

func (c *http2Client) addWindow(streamID uint32, increment int) {
	if stream := c.streams[streamID]; stream != nil {
		stream.addedWindow += increment
	} else if streamID == 0 {
		c.window += increment
	}
	c.WriteWindowUpdate(streamID, uint32(increment))
}

// exchangeFrames has the relay handle what was written, and then reads the complete frames that it has sent.
func (c *http2Client) exchangeFrames() {
	for c.notify(); c.output.Len() >= frameHeaderSize; {
		header, _ := http2.ReadFrameHeader(bytes.NewReader(c.output.Bytes()))
		if c.output.Len() < frameHeaderSize+int(header.Length) {
			return
		}
		frame, err := c.ReadFrame()
		if err != nil {
			c.relay.Fatalf("frame %v is invalid: %v", header, err)
		}
		c.checkFrame(frame)
	}
}

func (c *http2Client) checkFrame(frame http2.Frame) {
	t, stream := c.relay, c.streams[frame.Header().StreamID]
	if stream == nil {
		stream = &clientStream{}
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if stream.status != "" || stream.isReset {
			t.Fatalf("stream %d has a head after %+v", frame.StreamID, stream)
		}
		stream.fields = frame.RegularFields()
		stream.status, stream.isEnded = frame.PseudoValue("status"), frame.StreamEnded()
	case *http2.DataFrame:
		stream.body = append(stream.body, frame.Data()...)
		c.window -= len(frame.Data())
		isOverWindow := c.window < 0 || len(stream.body) > c.streamWindow+stream.addedWindow
		if isOverWindow || stream.status == "" || stream.isEnded || stream.isReset {
			t.Fatalf("stream %d has DATA up to byte %d: isOverWindow is %v, status %q, isEnded %v, isReset %v",
				frame.StreamID, len(stream.body), isOverWindow, stream.status, stream.isEnded, stream.isReset)
		}
		stream.isEnded = frame.StreamEnded()
	case *http2.RSTStreamFrame:
		stream.isReset = true
	case *http2.GoAwayFrame:
		c.goAway = &frame.ErrCode
	case *http2.PingFrame:
		c.ackCount++
	case *http2.SettingsFrame:
		c.ackCount++
	}
}

// countingProducer counts its calls.
type countingProducer struct {
	drainCount int
	reasons    []CloseReason
}

func (p *countingProducer) HandleDrained()                 { p.drainCount++ }
func (p *countingProducer) HandleClose(reason CloseReason) { p.reasons = append(p.reasons, reason) }
