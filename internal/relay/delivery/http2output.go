package delivery

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func appendFrame(buffer []byte, kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) []byte {
	buffer = append(buffer, byte(len(payload)>>16), byte(len(payload)>>8), byte(len(payload)), byte(kind), byte(flags))
	return append(binary.BigEndian.AppendUint32(buffer, streamID), payload...)
}

func (f *http2Framer) queueFrame(kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	f.control = appendFrame(f.control, kind, flags, streamID, payload)
	f.markUrgent()
}

// queueSettings does not make the output urgent, so that it leaves with the acknowledgement of the client's settings.
func (f *http2Framer) queueSettings() {
	var payload []byte
	for _, setting := range [...]http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		{ID: http2.SettingInitialWindowSize, Val: maxUploadSize},
	} {
		payload = binary.BigEndian.AppendUint16(payload, uint16(setting.ID))
		payload = binary.BigEndian.AppendUint32(payload, setting.Val)
	}
	f.control = appendFrame(make([]byte, 0, 64), http2.FrameSettings, 0, 0, payload)
	increment := binary.BigEndian.AppendUint32(nil, maxUploadSize-initialWindow)
	f.control = appendFrame(f.control, http2.FrameWindowUpdate, 0, 0, increment)
}

func (f *http2Framer) queueWindowUpdate(streamID uint32, increment int) {
	f.queueFrame(http2.FrameWindowUpdate, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(increment)))
}

func (f *http2Framer) queueReset(streamID uint32, code http2.ErrCode) {
	f.queueFrame(http2.FrameRSTStream, 0, streamID, binary.BigEndian.AppendUint32(nil, uint32(code)))
}

func (f *http2Framer) queueGoAway(code http2.ErrCode) {
	payload := binary.BigEndian.AppendUint32(nil, f.lastStreamID)
	f.queueFrame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint32(payload, uint32(code)))
}

var continueResponse = &Response{Status: http.StatusContinue, isOpenEnded: true}

func (f *http2Framer) sendContinue(x *Exchange) {
	f.queueFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, x.streamID, continueResponse.getHTTP2Block())
}

func (f *http2Framer) getWindow(x *Exchange) int { return min(f.sendWindow, x.sendWindow) }

func (f *http2Framer) takeOutput(pacedLimit int) (head, body []byte, isShared bool) {
	buffer := append(f.worker.plaintext[:0], f.control...)
	f.control = nil
	// Playlists and parts go first, so that a page or a replay on the connection cannot use up the window or the limit.
	for _, isBackground := range [...]bool{false, true} {
		for _, x := range f.exchanges {
			if !x.hasResponse || (x.class == ClassBackground) != isBackground {
				continue
			}
			limit := max(f.getWindow(x), 0)
			if x.isPaced {
				limit = min(limit, pacedLimit)
				pacedLimit -= min(limit, len(x.body))
			}
			buffer = f.appendResponse(buffer, x, x.takeBody(limit))
		}
	}
	f.worker.plaintext = buffer
	return nil, buffer, false
}

// appendResponse frames x's head, if that is due, and piece of its body.
func (f *http2Framer) appendResponse(buffer []byte, x *Exchange, piece []byte) []byte {
	x.isFramed = x.isEnding && len(x.body) == 0
	x.sendWindow -= len(piece)
	f.sendWindow -= len(piece)
	if x.head != nil {
		endsStream := x.isFramed && len(piece) == 0
		buffer = appendHeaderBlock(buffer, x.streamID, x.head.getHTTP2Block(), endsStream)
		if x.head = nil; endsStream {
			return buffer
		}
	}
	for len(piece) > maxFrameSize {
		buffer = appendFrame(buffer, http2.FrameData, 0, x.streamID, piece[:maxFrameSize])
		piece = piece[maxFrameSize:]
	}
	if x.isFramed {
		return appendFrame(buffer, http2.FrameData, http2.FlagDataEndStream, x.streamID, piece)
	} else if len(piece) > 0 {
		return appendFrame(buffer, http2.FrameData, 0, x.streamID, piece)
	}
	return buffer
}

func appendHeaderBlock(buffer []byte, streamID uint32, block []byte, endsStream bool) []byte {
	kind, flags := http2.FrameHeaders, http2.Flags(0)
	if endsStream {
		flags = http2.FlagHeadersEndStream
	}
	for len(block) > maxFrameSize {
		buffer = appendFrame(buffer, kind, flags, streamID, block[:maxFrameSize])
		block = block[maxFrameSize:]
		kind, flags = http2.FrameContinuation, 0
	}
	return appendFrame(buffer, kind, flags|http2.FlagHeadersEndHeaders, streamID, block)
}

type blockEncoder struct {
	*hpack.Encoder
	buffer bytes.Buffer
}

var blockEncoders = sync.Pool{New: func() any {
	e := &blockEncoder{}
	e.Encoder = hpack.NewEncoder(&e.buffer)
	return e
}}

// getHTTP2Block returns a header block that is valid on any connection: it sets the dynamic table's size to 0.
func (r *Response) getHTTP2Block() []byte {
	r.http2Once.Do(func() {
		e := blockEncoders.Get().(*blockEncoder)
		defer blockEncoders.Put(e)
		e.buffer.Reset()
		e.SetMaxDynamicTableSize(0)
		e.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(r.Status)}) // a buffer does not fail
		for _, field := range r.listFields() {
			e.WriteField(hpack.HeaderField{Name: strings.ToLower(field.Name), Value: field.Value})
		}
		r.http2Block = bytes.Clone(e.buffer.Bytes())
	})
	return r.http2Block
}
