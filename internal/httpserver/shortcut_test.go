package httpserver

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
)

func FuzzParseSimpleGet(f *testing.F) {
	f.Add("GET /v1/streams/a/live?pin=1 HTTP/1.1\r\nHost: a:1\r\nAccept: */*\r\n\r\n")
	f.Add("GET / HTTP/1.1\r\nHost: a\r\n\r\nGET / HTTP/1.1\r\nHost: a\r\n\r\n")
	f.Add("GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\n")
	f.Fuzz(func(t *testing.T, head string) {
		target, ok := parseSimpleGet(head)
		if !ok {
			return
		}
		reader := bufio.NewReader(strings.NewReader(head))
		request, err := http.ReadRequest(reader)
		if err != nil || request.RequestURI != target || request.ContentLength != 0 || reader.Buffered() != 0 {
			t.Errorf("accepted %q with target %q, which net/http reads as %+v with error %v", head, target, request, err)
		}
	})
}
