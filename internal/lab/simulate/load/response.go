package load

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
)

// maxResponseSize bounds a response's head together with a refusal's body.
const maxResponseSize = 2 * playback.MaxRefusalSize

// parseResponse decodes the start of an HTTP/1.1 response, without the allocations
// of net/http. response.Status is 0 if more input is needed. For a 200, rest is
// the start of the records. isAtEnd says that the relay has closed the connection.
func parseResponse(input []byte, isAtEnd bool) (response playback.Response, rest []byte, err error) {
	head, body, isComplete := bytes.Cut(input, []byte("\r\n\r\n"))
	status, contentLength := 0, -1
	if isComplete {
		if len(head) < 12 || !bytes.HasPrefix(head, []byte("HTTP/1.")) {
			return response, nil, fmt.Errorf("response starts with %.16q, expected an HTTP status line", head)
		}
		if status, err = strconv.Atoi(string(head[9:12])); err != nil || status < http.StatusOK {
			return response, nil, fmt.Errorf("response has status %q, expected 200 to 999", head[9:12])
		}
		for line := range bytes.Lines(head) {
			name, value, _ := bytes.Cut(line, []byte(":"))
			switch value = bytes.TrimSpace(value); {
			case bytes.EqualFold(name, []byte("Location")):
				response.Location = string(value)
			case bytes.EqualFold(name, []byte("Transfer-Encoding")):
				return playback.Response{}, nil, fmt.Errorf("response has Transfer-Encoding %q, expected none", value)
			case bytes.EqualFold(name, []byte("Content-Length")):
				if contentLength, err = strconv.Atoi(string(value)); err != nil || contentLength < 0 {
					return playback.Response{}, nil, fmt.Errorf("response has Content-Length %q", value)
				}
			}
		}
	}
	switch {
	case status == http.StatusOK || status == http.StatusTemporaryRedirect:
		rest = body
	case contentLength >= 0 && len(body) >= contentLength:
		response.Body = body[:contentLength]
	case isComplete && isAtEnd && contentLength < 0:
		response.Body = body
	case len(input) > maxResponseSize:
		return playback.Response{}, nil, fmt.Errorf("response exceeds %d bytes", maxResponseSize)
	default:
		return playback.Response{}, nil, nil
	}
	response.Status = status
	return response, rest, nil
}
