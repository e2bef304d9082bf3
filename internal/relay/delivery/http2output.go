package delivery

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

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

// settingsAckDelay covers the time between a client's preface and its first request.
const settingsAckDelay = 20 * time.Millisecond

// queueSettingsAck lets the first acknowledgement on a long path wait for the first response. A packet of its own would
// take a tenth of the initial congestion window.
func (f *http2Framer) queueSettingsAck() {
	f.control = appendFrame(f.control, http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	if f.lastStreamID == 0 && f.measurePath().MinRoundTrip >= longRoundTrip {
		f.worker.SetTimer(&f.task, f.worker.now.Add(settingsAckDelay))
	} else {
		f.markUrgent()
	}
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
			piece := x.takeBody(limit)
			if len(piece) > 0 || x.head != nil || x.isEnding && len(x.body) == 0 {
				buffer = append(buffer, body...) // only the last frames can stay in the cache
				buffer, body = f.frameResponse(buffer, x, piece)
			}
		}
	}
	f.worker.plaintext = buffer
	if body == nil {
		return nil, buffer, false
	}
	return buffer, body, false
}

// frameResponse appends x's head, if that is due, and the frames of piece of its body. It returns those frames
// separately if they are in the worker's cache.
func (f *http2Framer) frameResponse(buffer []byte, x *Exchange, piece []byte) (_, cached []byte) {
	x.isFramed = x.isEnding && len(x.body) == 0
	x.sendWindow -= len(piece)
	f.sendWindow -= len(piece)
	if x.head != nil {
		endsStream := x.isFramed && len(piece) == 0
		buffer = appendHeaderBlock(buffer, x.streamID, x.head.getHTTP2Block(), endsStream)
		if x.head = nil; endsStream {
			return buffer, nil
		}
	}
	isLive := x.isShared && x.class != ClassBackground // the cache would keep a whole recording in memory
	if isLive && len(piece) >= minCachedSize && len(piece) <= maxPieceSize {
		return buffer, f.worker.bodies.frameBody(piece, x.streamID, x.isFramed)
	}
	return appendDataFrames(buffer, x.streamID, piece, x.isFramed), nil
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
