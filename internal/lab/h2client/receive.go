package h2client

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const frameHeaderSize = 9

// receiver is a connection's position in its input.
type receiver struct {
	// frame collects a frame's header, and the payload of any frame but unpadded DATA.
	frame       []byte
	frameReader bytes.Reader
	// data is the header of the DATA frame being passed on. Its Length counts the bytes to come.
	data http2.FrameHeader

	decoder *hpack.Decoder
	// hasEmptyTable is true if the latest block has set the size of the decoder's table to 0.
	hasEmptyTable bool
	// head and endsStream describe the header block being decoded.
	head       Head
	endsStream bool
	// consumedSize counts the bytes since the connection's last WINDOW_UPDATE.
	consumedSize int
}

// Receive processes the next bytes from the server. After an error the connection is unusable.
func (c *Conn) Receive(input []byte) (err error) {
	for len(input) > 0 && err == nil {
		if c.data.Length == 0 {
			input, err = c.collectFrame(input)
			continue
		}
		size := min(len(input), int(c.data.Length))
		c.data.Length -= uint32(size)
		isLast := c.data.Length == 0 && c.data.Flags.Has(http2.FlagDataEndStream)
		err = c.deliverData(c.data.StreamID, input[:size], size, isLast)
		input = input[size:]
	}
	return err
}

// fillFrame moves input to c.frame until that has size bytes, and returns the rest.
func (c *Conn) fillFrame(input []byte, size int) []byte {
	count := min(len(input), max(0, size-len(c.frame)))
	c.frame = append(c.frame, input[:count]...)
	return input[count:]
}

// collectFrame consumes input up to the end of a frame, or up to the payload of an unpadded DATA frame.
func (c *Conn) collectFrame(input []byte) (rest []byte, err error) {
	if input = c.fillFrame(input, frameHeaderSize); len(c.frame) < frameHeaderSize {
		return nil, nil
	}
	header := http2.FrameHeader{
		Length: binary.BigEndian.Uint32(c.frame) >> 8, Type: http2.FrameType(c.frame[3]), Flags: http2.Flags(c.frame[4]),
		StreamID: binary.BigEndian.Uint32(c.frame[5:]) &^ (1 << 31),
	}
	if header.Length > maxFrameSize {
		return nil, fmt.Errorf("%v frame has %d bytes, expected at most %d", header.Type, header.Length, maxFrameSize)
	}
	if header.Type == http2.FrameData && header.Length > 0 && !header.Flags.Has(http2.FlagDataPadded) {
		c.data = header
		c.frame = c.frame[:0]
		return input, nil
	}
	size := frameHeaderSize + int(header.Length)
	if input = c.fillFrame(input, size); len(c.frame) < size {
		return nil, nil
	}
	c.frameReader.Reset(c.frame)
	c.frame = c.frame[:0]
	frame, err := c.framer.ReadFrame()
	if err != nil {
		return nil, err
	}
	return input, c.handleFrame(frame)
}

func (c *Conn) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		return c.deliverData(frame.StreamID, frame.Data(), int(frame.Length), frame.StreamEnded())
	case *http2.HeadersFrame:
		c.head = Head{}
		c.endsStream = frame.StreamEnded()
		if !frame.HeadersEnded() {
			return c.decodeFragment(frame.HeaderBlockFragment(), false)
		} else if err := c.decodeBlock(frame.HeaderBlockFragment()); err != nil {
			return err
		}
		return c.deliverHead(frame.StreamID)
	case *http2.ContinuationFrame:
		err := c.decodeFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
		if err != nil || !frame.HeadersEnded() {
			return err
		}
		return c.deliverHead(frame.StreamID)
	case *http2.RSTStreamFrame:
		if stream := c.findStream(frame.StreamID); c.removeStream(stream) {
			stream.handler.HandleReset(convertResetCode(frame.ErrCode))
		}
	case *http2.GoAwayFrame:
		c.resetStreamsAbove(frame.LastStreamID, ErrNotProcessed)
	case *http2.SettingsFrame:
		if size, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
			c.encoder.setTableSize(size)
		}
		if !frame.IsAck() {
			c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return fmt.Errorf("stream %d has a PUSH_PROMISE, although SETTINGS_ENABLE_PUSH is 0", frame.StreamID)
	}
	return nil
}

func convertResetCode(code http2.ErrCode) error {
	if code == http2.ErrCodeRefusedStream {
		return ErrNotProcessed
	}
	return fmt.Errorf("the server reset the stream with %v", code)
}

func (c *Conn) addField(field hpack.HeaderField) {
	switch field.Name {
	case ":status":
		c.head.Status, _ = strconv.Atoi(field.Value) // deliverHead rejects 0
	case "location":
		c.head.Location = field.Value
	case "retry-after":
		c.head.RetryAfter = field.Value
	case "content-encoding":
		c.head.IsGzip = field.Value == "gzip"
	}
}

// decodeFragment also decodes the header blocks of cancelled streams, which may change the dynamic table.
func (c *Conn) decodeFragment(fragment []byte, isLast bool) error {
	c.hasEmptyTable = false
	if _, err := c.decoder.Write(fragment); err != nil || !isLast {
		return err
	}
	return c.decoder.Close()
}

// deliverHead passes on c.head, which is complete.
func (c *Conn) deliverHead(streamID uint32) error {
	stream := c.findStream(streamID)
	if stream == nil {
		return nil
	}
	if !stream.hasHead && c.head.Status < http.StatusContinue {
		return fmt.Errorf("the response on stream %d has no valid :status", streamID)
	}
	if c.endsStream {
		c.removeStream(stream) // so that Cancel in HandleHead sends no reset
	}
	if !stream.hasHead && (c.head.Status >= http.StatusOK || c.endsStream) {
		stream.hasHead = true
		stream.handler.HandleHead(c.head)
	}
	if c.endsStream && stream.handler != nil {
		stream.handler.HandleData(nil, true)
	}
	return nil
}

// deliverData passes on data, which took windowSize bytes of the windows.
func (c *Conn) deliverData(streamID uint32, data []byte, windowSize int, isLast bool) error {
	c.consumeWindow(0, &c.consumedSize, windowSize, ConnectionWindow)
	stream := c.findStream(streamID)
	switch {
	case stream == nil:
		return nil
	case !stream.hasHead:
		return fmt.Errorf("stream %d has DATA before its response head", streamID)
	case isLast:
		c.removeStream(stream)
	default:
		c.consumeWindow(streamID, &stream.consumedSize, windowSize, StreamWindow)
	}
	stream.handler.HandleData(data, isLast)
	return nil
}

func (c *Conn) consumeWindow(streamID uint32, consumedSize *int, addedSize, window int) {
	if *consumedSize += addedSize; *consumedSize > window/2 {
		c.framer.WriteWindowUpdate(streamID, uint32(*consumedSize))
		*consumedSize = 0
	}
}
