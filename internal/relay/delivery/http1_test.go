package delivery

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func formatRequest(target string) string { return "GET " + target + " HTTP/1.1\r\nHost: test\r\n\r\n" }

func (s *fakeSocket) listStatuses() (statuses string) {
	for reader := bufio.NewReader(&s.output); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return strings.TrimSpace(statuses)
		}
		if _, err := io.Copy(io.Discard, response.Body); err == nil {
			statuses += " " + response.Status[:3]
		}
	}
}

func TestHTTP1Requests(t *testing.T) {
	post := "POST /1 HTTP/1.1\r\nHost: a\r\n"
	for name, test := range map[string]struct {
		input, expected string
		staysOpen       bool
	}{
		"pipelined":        {formatRequest("/5000") + "\r\n" + formatRequest("/1") + "GET /", "200 200", true},
		"absolute form":    {formatRequest("http://test/1"), "200", true},
		"close":            {post + "Connection: Close\r\n\r\n" + formatRequest("/1"), "200", false},
		"version 1.0":      {"GET /1 HTTP/1.0\n\n", "200", false},
		"request in body":  {post + "Content-Length: 33\r\n\r\n" + formatRequest("/1"), "200", false},
		"two lengths":      {post + "Content-Length: 0\r\nTransfer-Encoding: chunked\r\n\r\n", "400", false},
		"unknown encoding": {post + "Transfer-Encoding: gzip\r\n\r\n", "400", false},
		"folded field":     {post + "A: b\r\n Content-Length: 5\r\n\r\n", "400", false},
		"no host":          {"GET /1 HTTP/1.1\r\n\r\n", "400", false},
		"large head":       {post + "A: " + strings.Repeat("a", maxHeadSize), "431", false},
	} {
		r := newVirtualRelay(t, nil)
		s := r.addSocket(false)
		s.send(test.input)
		r.run(time.Second)
		if statuses := s.listStatuses(); statuses != test.expected || s.isClosed == test.staysOpen {
			t.Errorf("%s: the statuses are %q and isClosed is %v, expected %+v",
				name, statuses, s.isClosed, test.expected)
		}
	}
}

func TestClientThatHasClosedItsSendingHalfGetsItsResponses(t *testing.T) {
	s := newVirtualRelay(t, nil).addSocket(false)
	s.isInputEnded, s.room = true, 100
	s.send(formatRequest("/5000") + formatRequest("/5000"))
	s.room = 1e6
	if s.notify(); s.listStatuses() != "200 200" || !s.isClosed {
		t.Errorf("isClosed is %v, expected a close after two responses", s.isClosed)
	}
}

func TestIdleConnectionsAreBoundedUnlessTheyServeASession(t *testing.T) {
	r := newVirtualRelay(t, nil)
	r.maxIdleCount.Store(2)
	kept := r.addSocket(false)
	kept.send(formatRequest("/session"))
	r.Do(func() {
		r.pending[0].KeepConnection("session", 1)
		r.pending[0].Respond(newSizedResponse(1), ClassControl)
	})
	oldest, second := r.addSocket(false), r.addSocket(false)
	r.run(minEvictionAge)
	if r.addSocket(false); kept.isClosed || !oldest.isClosed || second.isClosed {
		t.Errorf("isClosed is %v, %v and %v, expected only the second", kept.isClosed, oldest.isClosed, second.isClosed)
	}
	if r.run(firstRequestTimeout + maxSweepDelay); !second.isClosed || kept.isClosed {
		t.Errorf("isClosed is %v without a request and %v after one", second.isClosed, kept.isClosed)
	}
	if r.run(idleTimeout + maxSweepDelay); !kept.isClosed || r.sessionCount.Load() != 0 {
		t.Errorf("after the idle timeout, isClosed is %v and sessionCount %d", kept.isClosed, r.sessionCount.Load())
	}
}

// A connection that stays open must agree with net/http on where the next request starts.
func FuzzParseHead(f *testing.F) {
	f.Add([]byte("GET /a?b HTTP/1.1\r\nHost: x\r\nConnection: keep-alive\r\n\r\nGET"))
	f.Add([]byte("GET /a HTTP/1.1\nHost: x\ncontent-LENGTH: 3\n\nabc"))
	f.Add([]byte("GET /a HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		size := findHeadEnd(data)
		head, err := parseHead(string(data[:size]), nil)
		if err != nil {
			return
		}
		if strings.ContainsAny(head.Target, "\r\n ") {
			t.Fatalf("target %q cannot go into a Location header", head.Target)
		}
		source := bytes.NewReader(data)
		reader := bufio.NewReader(source)
		reference, err := http.ReadRequest(reader)
		if err != nil {
			return
		}
		referenceSize := len(data) - source.Len() - reader.Buffered()
		if referenceSize != size || reference.ContentLength != head.contentLength {
			t.Fatalf("got %+v of %d bytes, but net/http read %d bytes: %+v", head, size, referenceSize, reference)
		}
	})
}
