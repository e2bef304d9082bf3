package httpserver

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// Shortcut serves a frequent GET request without net/http, at under half the cost of a connection. It returns
// nil to leave target to the server's handler, and has no side effects. Otherwise respond may be called
// with the connection's socket, which it must close. Neither function may block.
type Shortcut func(target string) (respond func(*Socket))

// parseSimpleGet returns the target if head is exactly one well-formed HTTP/1.1 GET request without a body.
// It may reject what net/http accepts, but never the reverse.
func parseSimpleGet(head string) (target string, ok bool) {
	head, isComplete := strings.CutSuffix(head, "\r\n\r\n")
	requestLine, fields, _ := strings.Cut(head, "\r\n")
	target, isGet := strings.CutPrefix(requestLine, "GET ")
	target, isVersion1 := strings.CutSuffix(target, " HTTP/1.1")
	path, query, _ := strings.Cut(target, "?")
	if !isComplete || !isGet || !isVersion1 || !strings.HasPrefix(path, "/") || !isWord(path, "/-_.") || !isWord(query, "-_.=&%+") {
		return "", false
	}
	hostCount := 0
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, hasColon := strings.Cut(field, ":")
		isHost := strings.EqualFold(name, "Host")
		if !hasColon || name == "" || !isWord(name, "-") || strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' }) ||
			strings.EqualFold(name, "Content-Length") || strings.EqualFold(name, "Transfer-Encoding") || isHost && !isWord(strings.TrimSpace(value), "-.:[]") {
			return "", false
		}
		if isHost {
			hostCount++
		}
	}
	return target, hostCount == 1
}

// isWord reports whether text has only ASCII letters, digits and punctuation's characters.
func isWord(text, punctuation string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool {
		return (r|0x20 < 'a' || r|0x20 > 'z') && (r < '0' || r > '9') && !strings.ContainsRune(punctuation, r)
	})
}

// shortResponse is an http.ResponseWriter that collects a response.
type shortResponse struct {
	bytes.Buffer
	refusalLabel
	header     http.Header
	statusCode int
}

func (r *shortResponse) Header() http.Header        { return r.header }
func (r *shortResponse) WriteHeader(statusCode int) { r.statusCode = statusCode }

func collectResponse(write func(http.ResponseWriter)) *shortResponse {
	response := &shortResponse{header: http.Header{}, statusCode: http.StatusOK}
	write(response)
	return response
}

func (r *shortResponse) encodeHead() []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, 512))
	fmt.Fprintf(buffer, "HTTP/1.1 %d %s\r\nContent-Length: %d\r\n", r.statusCode, http.StatusText(r.statusCode), r.Len())
	r.header.Write(buffer) // a buffer does not fail
	buffer.WriteString("\r\n")
	return buffer.Bytes()
}

// EncodeResponse returns the HTTP/1.1 response that write produces.
func EncodeResponse(write func(http.ResponseWriter)) (head, body []byte) {
	response := collectResponse(write)
	return response.encodeHead(), response.Bytes()
}

// Refuse sends the redirect or error that write produces, which must fit the socket's buffer, and closes the socket.
// Without TLS a new connection costs little more than a request, so none is kept.
func (s *Socket) Refuse(write func(http.ResponseWriter)) {
	response := collectResponse(write)
	response.header.Set("Access-Control-Allow-Origin", "*")
	response.header.Set("Connection", "close")
	data := append(response.encodeHead(), response.Bytes()...)
	rawio.WriteAndClose(s.Descriptor, data)
	cost := Cost{CPUTime: s.acceptTime + min(time.Since(s.startedAt), maxRefusalTime), WireSize: float64(budget.GetWireSize(len(data)))}
	s.server.dispatcher.chargeTask(cost)
	s.server.dispatcher.recordRefusal(Cost{cost.CPUTime, cost.WireSize + connectionWireSize})
	s.server.metrics.countRefusal(response.getReason(response.statusCode))
}
