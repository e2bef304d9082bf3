package delivery

import (
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxHeadSize bounds a request's line and header fields.
const maxHeadSize = 12 << 10

var headTooLargeResponse = newTextResponse(http.StatusRequestHeaderFieldsTooLarge,
	fmt.Sprintf("the request's head exceeds %d bytes", maxHeadSize))

// Request is the head of a request.
type Request struct {
	Method string
	// Target is the path and the query as they were sent. It starts with a slash, or is "*".
	Target string
	Host   string
	// Fields are valid until Handler.ServeExchange returns, or for as long as the exchange has neither a response nor
	// a producer.
	Fields []Field
	// contentLength is -1 for a body of unknown length.
	contentLength int64
	acceptsGzip   bool // HTTP/2 only
	lacksCMCD     bool // HTTP/2 only
}

// MayHaveCMCD is false if no field's name starts with "cmcd-". It saves reading Fields, which miss the cache.
func (r *Request) MayHaveCMCD() bool { return !r.lacksCMCD }

// IsRead reports whether the request is a GET or HEAD without a body.
func (r *Request) IsRead() bool {
	return r.contentLength == 0 && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// AcceptsGzip reports whether a Response with IsCompressible would be compressed for r.
func (r *Request) AcceptsGzip() bool { return r.acceptsGzip }

// GetField returns the first value of the header field called name, or "".
func (r *Request) GetField(name string) string { return findField(r.Fields, name) }

// findField returns the first value of the field called name, or "".
func findField(fields []Field, name string) string {
	for _, field := range fields {
		if field.hasName(name) {
			return field.Value
		}
	}
	return ""
}

func (f Field) hasName(name string) bool {
	return len(f.Name) == len(name) && strings.EqualFold(f.Name, name)
}

func (f Field) isValid() bool {
	return httpguts.ValidHeaderFieldName(f.Name) && httpguts.ValidHeaderFieldValue(f.Value)
}

// AcceptsGzip reports whether the value of an Accept-Encoding field names gzip with a weight above 0.
func AcceptsGzip(acceptEncoding string) bool {
	for entry := range strings.SplitSeq(acceptEncoding, ",") {
		coding, parameter, _ := strings.Cut(entry, ";")
		if strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			weight, hasWeight := strings.CutPrefix(strings.TrimSpace(parameter), "q=")
			return !hasWeight || strings.Trim(weight, "0.") != ""
		}
	}
	return false
}

// isValidTarget keeps a target that is echoed in a Location field or a log on one line.
func isValidTarget(target string) bool {
	return hasOnlyVisibleBytes(target) && (strings.HasPrefix(target, "/") || target == "*")
}

func hasOnlyVisibleBytes(text string) bool {
	for index := range len(text) {
		if text[index] <= ' ' || text[index] == 0x7f {
			return false
		}
	}
	return true
}
