package useragent

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
)

// maxResponseSize bounds a response's head together with a refusal's body.
const maxResponseSize = 2 * playback.MaxRefusalSize

// response is the head of an HTTP response, with the body unless the status is 200.
type response struct {
	playback.Response
	// contentLength is -1 if the close ends the body.
	contentLength int
	// retryAfterS is 0 without a Retry-After in seconds.
	retryAfterS     int
	isGzip, isHTTP2 bool
}

// parseResponse decodes the start of an HTTP/1.1 response, without the allocations
// of net/http. result.Status is 0 if more input is needed. For a 200, rest is
// the start of the body. isAtEnd says that the relay has closed the connection.
func parseResponse(input []byte, isAtEnd bool) (result response, rest []byte, err error) {
	head, body, isComplete := bytes.Cut(input, []byte("\r\n\r\n"))
	result.contentLength = -1
	if isComplete {
		if result, err = parseHead(head); err != nil {
			return response{}, nil, err
		}
	}
	switch {
	case result.Status == http.StatusOK:
		return result, body, nil
	case result.contentLength >= 0 && len(body) >= result.contentLength:
		result.Body = body[:result.contentLength]
		return result, body[result.contentLength:], nil
	case result.Status == http.StatusTemporaryRedirect && result.contentLength < 0:
		return result, nil, nil
	case isComplete && result.contentLength < 0 && isAtEnd:
		result.Body = body
		return result, nil, nil
	case len(input) > maxResponseSize:
		return response{}, nil, fmt.Errorf("response exceeds %d bytes", maxResponseSize)
	}
	return response{}, nil, nil
}

func parseHead(head []byte) (result response, err error) {
	if len(head) < 12 || !bytes.HasPrefix(head, []byte("HTTP/1.")) {
		return result, fmt.Errorf("response starts with %.16q, expected an HTTP status line", head)
	}
	if result.Status, err = strconv.Atoi(string(head[9:12])); err != nil || result.Status < http.StatusOK {
		return result, fmt.Errorf("response has status %q, expected 200 to 999", head[9:12])
	}
	result.contentLength, result.IsKeptAlive = -1, true
	for line := range bytes.Lines(head) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case bytes.EqualFold(name, []byte("Location")):
			result.Location = string(value)
		case bytes.EqualFold(name, []byte("Retry-After")):
			result.retryAfterS, _ = strconv.Atoi(string(value))
		case bytes.EqualFold(name, []byte("Content-Encoding")):
			result.isGzip = string(value) == "gzip"
		case bytes.EqualFold(name, []byte("Connection")):
			result.IsKeptAlive = !bytes.EqualFold(value, []byte("close"))
		case bytes.EqualFold(name, []byte("Transfer-Encoding")):
			return result, fmt.Errorf("response has Transfer-Encoding %q, expected none", value)
		case bytes.EqualFold(name, []byte("Content-Length")):
			if result.contentLength, err = strconv.Atoi(string(value)); err != nil || result.contentLength < 0 {
				return result, fmt.Errorf("response has Content-Length %q", value)
			}
		}
	}
	result.IsKeptAlive = result.IsKeptAlive && result.contentLength >= 0
	return result, nil
}
