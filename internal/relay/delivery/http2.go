package delivery

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderSize = 9
	// maxFrameSize and initialWindow are the protocol's defaults. Larger frames would save 0.05% of the bytes.
	maxFrameSize  = 16 << 10
	initialWindow = 1<<16 - 1
	// maxStreamCount is the least that RFC 9113 recommends.
	maxStreamCount = 100
	// maxControlSize bounds the acknowledgements and resets that wait for a client that does not read.
	maxControlSize = 16 << 10
	// maxCancelledSize is the backlog that a connection may still deliver after its client has reset a stream.
	maxCancelledSize = 64 << 10
)

// frameParser parses complete frames for all connections of a worker. They check the order of frames themselves.
type frameParser struct {
	framer *http2.Framer
	reader bytes.Reader
}

// parseFrame returns a frame that is valid until the next call.
func (p *frameParser) parseFrame(data []byte) (http2.Frame, error) {
	if p.framer == nil {
		p.framer = http2.NewFramer(io.Discard, &p.reader)
		p.framer.AllowIllegalReads = true
		p.framer.SetReuseFrames()
	}
	p.reader.Reset(data)
	return p.framer.ReadFrame()
}

// http2Framer speaks HTTP/2 (RFC 9113). An exchange is an open or half-closed stream. Priorities are ignored, since
// deadlines order the output.
type http2Framer struct {
	*Connection
	template requestTemplate
	decoder  *hpack.Decoder
	control  []byte // frames that precede the next output

	// block is the header block whose CONTINUATION is due; its streamID is 0 if none is.
	block headerBlock

	lastStreamID  uint32
	sendWindow    int // of the connection
	streamWindow  int // with which a stream starts
	receiveWindow int // of the connection, which is never above that of a stream
	releasedSize  int // of request bodies, and not yet added to receiveWindow

	hasPreface, hasSettings bool
	isFailed                bool // GOAWAY has been queued
}

func newHTTP2Framer(c *Connection) *http2Framer {
	f := &http2Framer{
		Connection: c, sendWindow: initialWindow, streamWindow: initialWindow, receiveWindow: maxUploadSize,
	}
	f.queueSettings()
	return f
}

func (f *http2Framer) isReading() bool { return true }

func (f *http2Framer) handleInputEnd() { f.close(CloseByPeer, f.hasStream) }

func (f *http2Framer) hasIncompleteHead() bool { return f.block.streamID != 0 }

func (f *http2Framer) consumeInput(data []byte) (size int) {
	if !f.hasPreface {
		size = min(len(data), len(http2.ClientPreface))
		if string(data[:size]) != http2.ClientPreface[:size] {
			f.fail(http2.ErrCodeProtocol)
		} else if size < len(http2.ClientPreface) {
			return 0
		}
		f.hasPreface = true
	}
	for f.hasCredit() && !f.isFailed && !f.isClosed() && len(data)-size >= frameHeaderSize {
		length := int(data[size])<<16 | int(data[size+1])<<8 | int(data[size+2])
		end := size + frameHeaderSize + length
		if length > maxFrameSize {
			f.fail(http2.ErrCodeFrameSize)
		} else if end > len(data) {
			break
		} else {
			f.consumeFrame(data[size:end])
			size = end
		}
	}
	if f.isFailed {
		f.credit -= 1 + len(data)/creditedOutputSize
		return len(data)
	}
	return size
}

func (f *http2Framer) consumeFrame(data []byte) {
	frameType := http2.FrameType(data[3])
	if frameType != http2.FrameData {
		f.credit -= 1 + len(data)/creditedOutputSize
	}
	isOutOfOrder := (f.block.streamID != 0) != (frameType == http2.FrameContinuation)
	if isOutOfOrder || (!f.hasSettings && frameType != http2.FrameSettings) {
		f.fail(http2.ErrCodeProtocol)
		return
	}
	frame, err := f.worker.frames.parseFrame(data)
	if err == nil {
		err = f.handleFrame(frame)
	} else if frameType == http2.FrameHeaders {
		err = http2.ConnectionError(http2.ErrCodeProtocol) // its fields are lost, and with them the decoder's state
	}
	if err != nil {
		f.handleError(err)
	}
	if len(f.control) > maxControlSize {
		f.close(CloseStalled, true)
	}
}

func (f *http2Framer) handleError(err error) {
	if streamError, ok := errors.AsType[http2.StreamError](err); ok {
		f.resetStream(streamError.StreamID, streamError.Code, CloseByPeer)
	} else if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		f.fail(http2.ErrCode(code))
	} else {
		f.fail(http2.ErrCodeFrameSize) // the payload is too short for its flags
	}
}

func (f *http2Framer) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return f.handleHeaders(frame)
	case *http2.ContinuationFrame:
		return f.handleContinuation(frame)
	case *http2.DataFrame:
		return f.handleData(frame)
	case *http2.WindowUpdateFrame:
		return f.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return f.handleSettings(frame)
	case *http2.RSTStreamFrame:
		return f.handleReset(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			f.queueFrame(http2.FramePing, http2.FlagPingAck, 0, frame.Data[:])
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	case *http2.GoAwayFrame:
		f.isLast = true
		f.markUrgent()
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (f *http2Framer) findExchange(streamID uint32) *Exchange {
	for _, x := range f.exchanges {
		if x.streamID == streamID {
			return x
		}
	}
	return nil
}

// isIdleStream reports whether streamID has never been opened.
func (f *http2Framer) isIdleStream(streamID uint32) bool {
	return streamID > f.lastStreamID || streamID%2 == 0
}

func (f *http2Framer) handleReset(frame *http2.RSTStreamFrame) error {
	if f.isIdleStream(frame.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if x := f.findExchange(frame.StreamID); x != nil {
		f.resetCredit--
		f.closeStream(x, CloseByPeer)
		f.markUrgent()
	}
	// A player cancels a download to step down on a slow link. Only closing the connection takes the rest of that
	// download out of the kernel, where it would hold up the lower rendition for seconds.
	isStreaming := slices.ContainsFunc(f.exchanges, func(x *Exchange) bool { return x.hasResponse && !x.isEnding })
	if !isStreaming && f.socket.GetBacklog()+f.socket.GetUnsentSize() > maxCancelledSize {
		f.close(CloseByPeer, true)
	}
	return nil
}

func (f *http2Framer) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	f.hasSettings = true
	streamWindow := f.streamWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			streamWindow = int(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	for _, x := range f.exchanges {
		if x.sendWindow += streamWindow - f.streamWindow; x.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	}
	f.streamWindow = streamWindow
	f.queueSettingsAck()
	return nil
}

func (f *http2Framer) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if f.sendWindow += int(frame.Increment); f.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if f.isIdleStream(frame.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	} else if x := f.findExchange(frame.StreamID); x != nil {
		if x.sendWindow += int(frame.Increment); x.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: x.streamID, Code: http2.ErrCodeFlowControl}
		}
	}
	if f.isBlocked {
		f.markUrgent()
	}
	return nil
}

func (f *http2Framer) handleData(frame *http2.DataFrame) error {
	if f.isIdleStream(frame.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if f.receiveWindow -= int(frame.Length); f.receiveWindow < 0 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	x := f.findExchange(frame.StreamID)
	if x == nil || !x.isReceiving() {
		f.credit--
		f.releaseInput(nil, int(frame.Length))
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeStreamClosed}
	}
	if len(frame.Data()) == 0 || frame.Flags.Has(http2.FlagDataPadded) {
		f.credit--
	}
	x.upload.add(frame.Data())
	f.releaseInput(x, int(frame.Length)-len(frame.Data()))
	if frame.StreamEnded() {
		return f.endRequest(x)
	}
	if x.upload.declaredSize >= 0 && x.upload.totalSize > x.upload.declaredSize {
		return http2.StreamError{StreamID: x.streamID, Code: http2.ErrCodeProtocol}
	}
	return nil
}

func (f *http2Framer) endRequest(x *Exchange) error {
	if x.upload.declaredSize >= 0 && x.upload.totalSize != x.upload.declaredSize {
		return http2.StreamError{StreamID: x.streamID, Code: http2.ErrCodeProtocol}
	}
	x.upload.end(io.EOF)
	return nil
}

// releaseInput returns size bytes to the windows of the connection and of x, which may be nil, in steps of a quarter.
func (f *http2Framer) releaseInput(x *Exchange, size int) {
	const minIncrement = maxUploadSize / 4
	if f.releasedSize += size; f.releasedSize >= minIncrement {
		f.queueWindowUpdate(0, f.releasedSize)
		f.receiveWindow += f.releasedSize
		f.releasedSize = 0
	}
	if x == nil || !x.isReceiving() {
		return
	}
	if x.upload.releasedSize += size; x.upload.releasedSize >= minIncrement {
		f.queueWindowUpdate(x.streamID, x.upload.releasedSize)
		x.upload.releasedSize = 0
	}
}

// closeStream drops what has not been read of x's request.
func (f *http2Framer) closeStream(x *Exchange, reason CloseReason) {
	x.close(reason)
	if x.upload != nil {
		f.releaseInput(nil, len(x.upload.data))
		x.upload.data = nil
	}
}

func (f *http2Framer) resetStream(streamID uint32, code http2.ErrCode, reason CloseReason) {
	f.queueReset(streamID, code)
	if x := f.findExchange(streamID); x != nil {
		f.closeStream(x, reason)
	}
}

func (f *http2Framer) abortExchange(x *Exchange, reason CloseReason) {
	f.resetStream(x.streamID, http2.ErrCodeCancel, reason)
}

func (f *http2Framer) finishExchange(x *Exchange) {
	if x.isReceiving() {
		f.queueReset(x.streamID, http2.ErrCodeNo)
	}
	f.closeStream(x, "")
}

// fail ends every exchange, and the connection once GOAWAY has been written.
func (f *http2Framer) fail(code http2.ErrCode) {
	if f.isFailed {
		return
	}
	f.isFailed = true
	f.isLast = true
	f.queueGoAway(code)
	f.closeExchanges(CloseByPeer)
}

func (f *http2Framer) shutDown() {
	if f.isFailed && len(f.control) == 0 {
		f.close("", false)
	}
	f.fail(http2.ErrCodeNo)
}
