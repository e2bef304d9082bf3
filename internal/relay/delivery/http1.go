package delivery

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// lingerTimeout lets a client that is still sending read its response before a close resets the connection.
const lingerTimeout = 500 * time.Millisecond

// http1Framer speaks HTTP/1.1 (RFC 9112). It has one exchange at a time. A request with a body is the last of its
// connection, so all later input belongs to that body, and none of it can be taken for a request.
type http1Framer struct {
	*Connection
	isVersion10 bool
	mustLinger  bool // the client may be sending
	isLingering bool
}

func (f *http1Framer) getExchange() *Exchange {
	if len(f.exchanges) == 0 {
		return nil
	}
	return f.exchanges[0]
}

func (f *http1Framer) isReading() bool {
	if x := f.getExchange(); x != nil && x.hasBody() {
		return len(x.upload.data) < maxUploadSize
	}
	return len(f.input) <= maxHeadSize
}

func (f *http1Framer) hasIncompleteHead() bool { return false }

func (f *http1Framer) consumeInput(data []byte) (size int) {
	if f.getExchange() == nil && !f.isLast {
		size = f.consumeHead(data)
	}
	x := f.getExchange()
	isDiscarded := f.isLast && (x == nil || x.hasResponse)
	switch {
	case x != nil && x.hasBody():
		x.upload.add(data[size:])
	case isDiscarded && size < len(data):
		f.credit -= 1 + len(data)/creditedOutputSize
	default:
		return size
	}
	return len(data)
}

// consumeHead begins an exchange if data starts with a whole head.
func (f *http1Framer) consumeHead(data []byte) (size int) {
	start := len(data) - len(bytes.TrimLeft(data, "\r\n"))
	size = findHeadEnd(data[start:min(len(data), start+maxHeadSize)])
	if size == 0 && len(data)-start < maxHeadSize {
		f.credit -= min(start, 1)
		return start
	}
	f.credit--
	if size == 0 {
		f.mustLinger = true
		f.openExchange(Request{}).Respond(headTooLargeResponse, ClassControl)
		return len(data)
	}
	head, err := parseHead(string(data[start:start+size]), f.worker.fields[:0])
	if err != nil {
		f.openExchange(Request{}).Respond(newTextResponse(http.StatusBadRequest, err.Error()), ClassControl)
		return len(data)
	}
	f.worker.fields = head.Fields
	f.isVersion10 = head.isVersion10
	f.mustLinger = head.contentLength != 0
	f.isLast = head.isLast || head.isVersion10 || head.contentLength != 0
	f.serveExchange(f.openExchange(head.Request))
	return start + size
}

// findHeadEnd returns the size of data up to and including its first empty line, or 0.
func findHeadEnd(data []byte) (size int) {
	for {
		length := bytes.IndexByte(data[size:], '\n')
		if length < 0 {
			return 0
		}
		isEmpty := length == 0 || (length == 1 && data[size] == '\r')
		if size += length + 1; isEmpty {
			return size
		}
	}
}

type http1Head struct {
	Request
	isVersion10, isLast bool
}

// parseHead appends the header fields to fields.
func parseHead(text string, fields []Field) (head http1Head, err error) {
	line, text := cutLine(text)
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	head.Method = method
	head.Target = removeAuthority(target)
	head.isVersion10 = version == "HTTP/1.0"
	isKnownVersion := head.isVersion10 || version == "HTTP/1.1"
	if !httpguts.ValidHeaderFieldName(method) || !isValidTarget(head.Target) || !isKnownVersion {
		return head, errors.New("malformed request line")
	}
	var hostCount, lengthCount int
	for line, text = cutLine(text); line != ""; line, text = cutLine(text) {
		name, value, hasColon := strings.Cut(line, ":")
		field := Field{name, strings.Trim(value, " \t")}
		isValid := hasColon && field.isValid()
		switch {
		case field.hasName("Host"):
			hostCount++
			head.Host = field.Value
			isValid = isValid && httpguts.ValidHostHeader(field.Value)
		case field.hasName("Content-Length"):
			lengthCount++
			length, err := strconv.ParseUint(field.Value, 10, 63)
			head.contentLength = int64(length)
			isValid = isValid && err == nil
		case field.hasName("Transfer-Encoding"):
			lengthCount++
			head.contentLength = -1
			isValid = isValid && strings.EqualFold(field.Value, "chunked") && !head.isVersion10
		case field.hasName("Connection"):
			head.isLast = head.isLast || httpguts.HeaderValuesContainsToken([]string{field.Value}, "close")
		}
		if !isValid {
			return head, fmt.Errorf("malformed header field %.40q", name)
		}
		fields = append(fields, field)
	}
	head.Fields = fields
	switch {
	case hostCount > 1 || (hostCount == 0 && !head.isVersion10):
		return head, fmt.Errorf("the request has %d Host fields, expected 1", hostCount)
	case lengthCount > 1:
		return head, errors.New("the request has more than one Content-Length or Transfer-Encoding field")
	}
	return head, nil
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

// removeAuthority converts a target in absolute form, which a proxy may send, to its path and query.
func removeAuthority(target string) string {
	if !strings.HasPrefix(target, "http://") && !strings.HasPrefix(target, "https://") {
		return target
	}
	_, rest, _ := strings.Cut(target, "://")
	_, path, _ := strings.Cut(rest, "/")
	return "/" + path
}

// handleInputEnd lets a client that has closed its sending half have the responses that come to an end.
func (f *http1Framer) handleInputEnd() {
	x := f.getExchange()
	switch {
	case x == nil && f.socket.GetUnsentSize() > 0:
		f.isLast = true
	case x == nil:
		f.close(CloseByPeer, false)
	case x.upload != nil:
		x.upload.end(io.EOF)
		x.upload.cancelHandler()
	case x.producer != nil || f.hasStream:
		f.close(CloseByPeer, true)
	}
}

func (f *http1Framer) releaseInput(*Exchange, int) { f.markReadable() }

// sendContinue leaves a client whose socket is full to its own timeout, after which it sends the body anyway.
func (f *http1Framer) sendContinue(*Exchange) {
	if f.socket.GetUnsentSize() == 0 && f.writeOutput(nil, []byte("HTTP/1.1 100 Continue\r\n\r\n"), false) {
		f.settle()
	}
}

func (f *http1Framer) getWindow(*Exchange) int { return math.MaxInt }

func (f *http1Framer) takeOutput(pacedLimit int) (head, body []byte, isShared bool) {
	x := f.getExchange()
	if x == nil || (x.isPaced && pacedLimit == 0) {
		return nil, nil, false
	}
	isShared = x.isShared
	if x.head != nil {
		head = x.head.getHTTP1Head()
		if f.isLast && !x.head.IsLast {
			head = slices.Concat(head[:len(head)-len("\r\n")], []byte(closeField+"\r\n"))
			isShared = false
		}
		x.head = nil
	}
	if !x.isPaced {
		pacedLimit = math.MaxInt
	}
	body = x.takeBody(pacedLimit)
	x.isFramed = x.isEnding && len(x.body) == 0
	if x.isFramed && f.isLast && !f.mustLinger && f.tcp != nil {
		f.tcp.ExpectClose()
	}
	return head, body, isShared
}

func (f *http1Framer) finishExchange(x *Exchange) {
	x.close("")
	if len(f.input) > 0 || f.hasInputEnded {
		f.markReadable()
	}
}

func (f *http1Framer) abortExchange(_ *Exchange, reason CloseReason) { f.close(reason, true) }

func (f *http1Framer) shutDown() {
	isLingerOver := f.isLingering && f.worker.now.Sub(f.activeAt) > lingerTimeout
	if !f.mustLinger || f.hasInputEnded || isLingerOver {
		f.close("", false)
		return
	}
	f.isLingering = true
	f.idleTimeout = lingerTimeout
	f.requestSweep(f.worker.now)
	f.markReadable()
}

const closeField = "Connection: close\r\n"

func (r *Response) getHTTP1Head() []byte {
	r.http1Once.Do(func() {
		head := append(make([]byte, 0, 256), "HTTP/1.1 "...)
		head = strconv.AppendInt(head, int64(r.Status), 10)
		head = append(append(append(head, ' '), http.StatusText(r.Status)...), "\r\n"...)
		for _, field := range r.listFields() {
			head = append(append(head, field.Name...), ": "...)
			head = append(append(head, field.Value...), "\r\n"...)
		}
		if r.IsLast {
			head = append(head, closeField...)
		}
		r.http1Head = append(head, "\r\n"...)
	})
	return r.http1Head
}
