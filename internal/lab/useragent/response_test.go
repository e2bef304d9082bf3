package useragent

import (
	"testing"
)

func TestParseResponse(t *testing.T) {
	for _, test := range []struct {
		input            string
		isAtEnd, isError bool
		status           int
		text             string // Location, Body and the rest, concatenated
	}{
		{input: "HTTP/1.1 200 OK\r\nA: b\r\n\r\nrecords", status: 200, text: "records"},
		{input: "HTTP/1.1 200 OK\r\nA: b\r\n\r"},
		{input: "HTTP/1.1 307 R\r\nlocation: http://a:1/b\r\n\r\n", status: 307, text: "http://a:1/b"},
		{input: "HTTP/1.1 503 U\r\nContent-Length: 2\r\n\r\n{"},
		{input: "HTTP/1.1 503 U\r\nContent-Length: 2\r\n\r\n{}", status: 503, text: "{}"},
		{input: "HTTP/1.1 503 U\r\n\r\n{}"},
		{input: "HTTP/1.1 503 U\r\n\r\n{}", isAtEnd: true, status: 503, text: "{}"},
		{input: "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", isError: true},
		{input: "SSH-2.0\r\n\r\n", isError: true},
	} {
		response, rest, err := parseResponse([]byte(test.input), test.isAtEnd)
		if text := response.Location + string(response.Body) + string(rest); (err != nil) != test.isError || response.Status != test.status || text != test.text {
			t.Errorf("%q gives status %d, %q and error %v; expected %+v", test.input, response.Status, text, err, test)
		}
	}
}

// FuzzParseResponse checks that more input never changes a complete response.
func FuzzParseResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 503 U\r\nContent-Length: 2\r\n\r\n{}"), []byte("x"))
	f.Add([]byte("HTTP/1.1 307 R\r\nLocation: x\r\n\r\n"), []byte("\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input, more []byte) {
		first, _, _ := parseResponse(input, false)
		second, _, _ := parseResponse(append(input[:len(input):len(input)], more...), false)
		if first.Status != 0 && (first.Status != second.Status || first.Location != second.Location || string(first.Body) != string(second.Body)) {
			t.Fatalf("response is %+v, and %+v with more input", first, second)
		}
	})
}
