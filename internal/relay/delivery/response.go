package delivery

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Field is a header field. Names compare without case.
type Field struct{ Name, Value string }

// AllowAnyOrigin is part of every public response: credentials are never cookies.
var AllowAnyOrigin = Field{"Access-Control-Allow-Origin", "*"}

// Response is immutable from its first use, and may be shared by all who request it, on any worker. Its encodings are
// made once, at their first use.
type Response struct {
	Status int
	// Header has neither Content-Length nor a field about the connection.
	Header []Field
	Body   []byte
	// IsCompressible sends an HTTP/2 client that accepts it the gzip of Body. Apple's players, which require
	// that, use HTTP/2.
	IsCompressible bool
	// IncompressibleSize bytes at the end of Body are media, which its gzip only stores.
	IncompressibleSize int
	// IsLast ends the connection after the response, unless other exchanges or a session share it.
	IsLast bool
	// RefusalCode is the wire.Refusal's code, if the response is one.
	RefusalCode string

	// isOpenEnded leaves out Content-Length, unless Header has it.
	isOpenEnded bool

	http1Once, http2Once, gzipOnce sync.Once
	http1Head, http2Block          []byte
	compressed                     *Response
}

// NewStreamHead returns the head of a response whose body is written with Exchange.Write, and ends an HTTP/1.1
// connection.
func NewStreamHead(header ...Field) *Response {
	return &Response{Status: http.StatusOK, Header: header, IsLast: true, isOpenEnded: true}
}

// NewRedirect returns a temporary redirect, which no cache stores.
func NewRedirect(location string) *Response {
	return &Response{Status: http.StatusTemporaryRedirect, Header: []Field{AllowAnyOrigin, {"Location", location}}}
}

// IsRefusal reports whether r is a redirect or an error.
func (r *Response) IsRefusal() bool {
	return r.Status >= http.StatusMultipleChoices && r.Status != http.StatusNotModified
}

// GetRetryAfter returns the hint of a refusal, or 0.
func (r *Response) GetRetryAfter() time.Duration {
	seconds, _ := strconv.Atoi(findField(r.Header, "Retry-After")) // 0 without a hint
	return time.Duration(seconds) * time.Second
}

// GetSize returns the size of r in HTTP/1.1, without compression.
func (r *Response) GetSize() int { return len(r.getHTTP1Head()) + len(r.Body) }

func isBodyAllowed(status int) bool {
	return status != http.StatusNoContent && status != http.StatusNotModified
}

// listFields returns Header with Content-Length.
func (r *Response) listFields() []Field {
	if r.isOpenEnded || !isBodyAllowed(r.Status) {
		return r.Header
	}
	return append(slices.Clip(r.Header), Field{"Content-Length", strconv.Itoa(len(r.Body))})
}

// recorder is an http.ResponseWriter that collects a response. It implements wire.RefusalRecorder.
type recorder struct {
	header      http.Header
	status      int // 0 until WriteHeader
	body        []byte
	refusalCode string
}

func (r *recorder) Header() http.Header       { return r.header }
func (r *recorder) RecordRefusal(code string) { r.refusalCode = code }

func (r *recorder) WriteHeader(status int) {
	if r.status == 0 {
		r.status = status
	}
}

func (r *recorder) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.body = append(r.body, data...)
	return len(data), nil
}

// newHead returns the response without its body. It drops the fields that a framer writes, and any that is invalid.
func (r *recorder) newHead() *Response {
	r.WriteHeader(http.StatusOK)
	response := &Response{Status: r.status, IsLast: r.header.Get("Connection") == "close", RefusalCode: r.refusalCode}
	response.Header = append(make([]Field, 0, len(r.header)+2), AllowAnyOrigin)
	for _, name := range slices.Sorted(maps.Keys(r.header)) {
		if name == "Connection" || name == "Content-Length" || name == AllowAnyOrigin.Name {
			continue
		}
		for _, value := range r.header[name] {
			if field := (Field{name, value}); field.isValid() {
				response.Header = append(response.Header, field)
			}
		}
	}
	return response
}

// RecordResponse returns the response that write produces.
func RecordResponse(write func(http.ResponseWriter)) *Response {
	r := &recorder{header: http.Header{}}
	write(r)
	response := r.newHead()
	response.Body = r.body
	return response
}

// newTextResponse is the last of its connection.
func newTextResponse(status int, text string) *Response {
	header := []Field{AllowAnyOrigin, {"Content-Type", "text/plain; charset=utf-8"}}
	return &Response{Status: status, Header: header, Body: []byte(text + "\n"), IsLast: true}
}
