package hls

import (
	"bytes"
	"errors"
	"strings"
)

// head is what matters of an HTTP/1.1 request's head.
type head struct {
	method, target string
	isLast         bool // the connection cannot carry another request
}

// parseHead returns the size of the head at the start of data, or 0 if that is incomplete.
func parseHead(data []byte) (h head, size int, err error) {
	for {
		length := bytes.IndexByte(data[size:], '\n')
		if length < 0 {
			return head{}, 0, nil
		}
		line := bytes.TrimSuffix(data[size:size+length], []byte("\r"))
		switch {
		case size == 0:
			if h, err = parseRequestLine(string(line)); err != nil {
				return head{}, 0, err
			}
		case len(line) == 0:
			return h, size + length + 1, nil
		case hasFieldName(line, "connection:"):
			value := bytes.TrimSpace(line[len("connection:"):])
			h.isLast = h.isLast || !bytes.EqualFold(value, []byte("keep-alive"))
		case hasFieldName(line, "content-length:") || hasFieldName(line, "transfer-encoding:"):
			h.isLast = true // a body is never read, so it must never be taken for a request
		}
		size += length + 1
	}
}

func hasFieldName(line []byte, prefix string) bool {
	const lowerCaseBit = 0x20
	return len(line) >= len(prefix) && line[0]|lowerCaseBit == prefix[0] && bytes.EqualFold(line[:len(prefix)], []byte(prefix))
}

func parseRequestLine(line string) (head, error) {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	// The target may be echoed in a Location header, where it must stay a path on this host.
	isPath := strings.HasPrefix(target, "/") && !strings.HasPrefix(target, "//")
	for index := range len(target) {
		isPath = isPath && target[index] > ' ' && target[index] < 0x7f && target[index] != '\\'
	}
	if !isPath || version != "HTTP/1.1" && version != "HTTP/1.0" {
		return head{}, errors.New("malformed request line")
	}
	return head{method: method, target: target, isLast: version == "HTTP/1.0"}, nil
}
