package delivery

import (
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// headerTableSize is the protocol's default.
	headerTableSize = 4096
	// maxBlockSize bounds a compressed header block. A larger one cannot be skipped, and so ends its connection.
	maxBlockSize = 2 * maxHeadSize
)

// headerBlock is a HEADERS frame and its CONTINUATION frames.
type headerBlock struct {
	streamID        uint32
	endsStream      bool
	isSelfDependent bool
	fragments       []byte
}

// headParser collects the fields of a header block, and checks them by section 8 of RFC 9113.
type headParser struct {
	Request
	scheme       string
	size         int
	pseudoCount  int
	hasLength    bool
	isMalformed  bool
	hasAuthority bool
	isChecked    bool // it is a valid request
}

func (p *headParser) addField(decoded hpack.HeaderField) {
	field := Field{decoded.Name, decoded.Value}
	if p.size += len(field.Name) + len(field.Value) + len(": \r\n"); p.size > maxHeadSize {
		return
	}
	if decoded.IsPseudo() {
		p.addPseudoField(field)
		return
	}
	isValid := field.isValid() && field.Name == strings.ToLower(field.Name)
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		isValid = false
	case "te":
		isValid = isValid && field.Value == "trailers"
	case "content-length":
		length, err := strconv.ParseUint(field.Value, 10, 63)
		isValid = isValid && err == nil && !p.hasLength
		p.contentLength = int64(length)
		p.hasLength = true
	case "accept-encoding":
		p.acceptsGzip = AcceptsGzip(field.Value)
	case "host":
		if !p.hasAuthority {
			p.Host = field.Value
		}
	}
	p.isMalformed = p.isMalformed || !isValid
	p.lacksCMCD = p.lacksCMCD && !strings.HasPrefix(field.Name, "cmcd-")
	p.Fields = append(p.Fields, field)
}

func (p *headParser) addPseudoField(field Field) {
	var value *string
	switch field.Name {
	case ":method":
		value = &p.Method
	case ":path":
		value = &p.Target
	case ":scheme":
		value = &p.scheme
	case ":authority":
		value = &p.Host
		p.hasAuthority = true
	}
	p.pseudoCount++
	if value == nil || *value != "" || field.Value == "" || len(p.Fields) > 0 {
		p.isMalformed = true
	} else {
		*value = field.Value
	}
}

func (p *headParser) isValidRequest() bool {
	if p.isChecked {
		return true
	}
	return !p.isMalformed && p.scheme != "" && httpguts.ValidHeaderFieldName(p.Method) && isValidTarget(p.Target) &&
		httpguts.ValidHostHeader(p.Host)
}

func (f *http2Framer) handleHeaders(frame *http2.HeadersFrame) error {
	if frame.StreamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	block := headerBlock{
		streamID: frame.StreamID, endsStream: frame.StreamEnded(), fragments: frame.HeaderBlockFragment(),
		isSelfDependent: frame.HasPriority() && frame.Priority.StreamDep == frame.StreamID,
	}
	if frame.HeadersEnded() {
		return f.handleBlock(&block)
	}
	block.fragments = append([]byte(nil), block.fragments...)
	f.block = block
	return nil
}

func (f *http2Framer) handleContinuation(frame *http2.ContinuationFrame) error {
	if frame.StreamID != f.block.streamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	f.block.fragments = append(f.block.fragments, frame.HeaderBlockFragment()...)
	if len(f.block.fragments) > maxBlockSize {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if !frame.HeadersEnded() {
		return nil
	}
	block := f.block
	f.block = headerBlock{}
	return f.handleBlock(&block)
}

// decodeBlock returns a parser that is valid until the worker's next request.
func (f *http2Framer) decodeBlock(fragments []byte) (*headParser, error) {
	w := f.worker
	if request, isMatch := f.template.matchBlock(fragments, &w.path); isMatch {
		w.head = headParser{Request: request, pseudoCount: 1, isChecked: true}
		return &w.head, nil
	}
	if f.decoder == nil {
		f.decoder = hpack.NewDecoder(headerTableSize, w.head.addField)
	}
	w.head = headParser{Request: Request{Fields: w.fields[:0], lacksCMCD: true}}
	_, err := f.decoder.Write(fragments)
	w.fields = w.head.Fields
	if err != nil || f.decoder.Close() != nil {
		return nil, http2.ConnectionError(http2.ErrCodeCompression)
	}
	f.template.recordBlock(fragments, &w.head)
	return &w.head, nil
}

func (f *http2Framer) handleBlock(block *headerBlock) error {
	head, err := f.decodeBlock(block.fragments)
	if err != nil {
		return err
	}
	if !f.isIdleStream(block.streamID) {
		return f.handleTrailers(block, head)
	}
	f.lastStreamID = block.streamID
	isTooLarge := head.size > maxHeadSize
	lacksBody := block.endsStream && head.contentLength > 0
	switch {
	case block.isSelfDependent || (!isTooLarge && (lacksBody || !head.isValidRequest())):
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeProtocol}
	case len(f.exchanges) >= maxStreamCount || f.isLast:
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeRefusedStream}
	}
	declaredSize := int64(-1)
	if head.hasLength {
		declaredSize = head.contentLength
	}
	if !block.endsStream && head.contentLength == 0 {
		head.contentLength = -1 // the stream stays open until an empty DATA frame or trailers
	}
	x := f.openExchange(head.Request)
	x.streamID = block.streamID
	x.sendWindow = f.streamWindow
	if x.upload != nil {
		x.upload.declaredSize = declaredSize
	}
	if isTooLarge {
		x.Fields = nil
		x.Respond(headTooLargeResponse, ClassControl)
	} else {
		f.serveExchange(x)
	}
	return nil
}

// handleTrailers discards the fields of a stream's second header block.
func (f *http2Framer) handleTrailers(block *headerBlock, head *headParser) error {
	x := f.findExchange(block.streamID)
	switch {
	case x == nil && head.pseudoCount > 0:
		return http2.ConnectionError(http2.ErrCodeProtocol) // a request with an ID that is not above all earlier ones
	case x == nil || !x.isReceiving():
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeStreamClosed}
	case !block.endsStream || head.pseudoCount > 0 || head.isMalformed:
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeProtocol}
	}
	return f.endRequest(x)
}
