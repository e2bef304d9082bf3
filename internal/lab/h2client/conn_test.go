package h2client

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// recordedResponse is a Handler that fails the test on a call out of order.
type recordedResponse struct {
	t       *testing.T
	head    Head
	body    []byte
	isEnded bool
	cause   error
}

func (r *recordedResponse) HandleHead(head Head) {
	if r.isEnded || r.head.Status != 0 {
		r.t.Fatalf("head %+v follows %+v or the end", head, r.head)
	}
	r.head = head
}

func (r *recordedResponse) HandleData(data []byte, isLast bool) {
	if r.isEnded || r.head.Status == 0 {
		r.t.Fatalf("%d bytes precede the head or follow the end", len(data))
	}
	r.body = append(r.body, data...)
	r.isEnded = isLast
}

func (r *recordedResponse) HandleReset(cause error) {
	if r.isEnded {
		r.t.Fatalf("reset %v follows the end", cause)
	}
	r.isEnded = true
	r.cause = cause
}

func TestResponsesOfTheStandardServer(t *testing.T) {
	large := make([]byte, ConnectionWindow+StreamWindow) // needs updates of both windows
	rand.NewChaCha8([32]byte{}).Read(large)
	longLocation := "/" + strings.Repeat("~", 2*maxFrameSize) // needs CONTINUATION
	cancelled := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.RequestURI {
		case "/large?a=1":
			w.Write(large)
		case "/redirect":
			w.Header().Set("Location", longLocation)
			w.WriteHeader(http.StatusTemporaryRedirect)
		case "/abort":
			panic(http.ErrAbortHandler)
		case "/block":
			http.NewResponseController(w).Flush()
			<-r.Context().Done()
			close(cancelled)
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	socket, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	testutil.RequireNoError(t, err)
	defer socket.Close()

	conn := NewConn("relay.test", socket)
	responses, streams := map[string]*recordedResponse{}, map[string]*Stream{}
	for _, target := range []string{"/large?a=1", "/redirect", "/abort", "/block"} {
		responses[target] = &recordedResponse{t: t}
		streams[target] = conn.Get(target, responses[target])
	}
	random, buffer := rand.New(rand.NewPCG(1, 2)), make([]byte, 20000)
	for conn.CountStreams() > 0 {
		size, err := socket.Read(buffer[:1+random.IntN(len(buffer))>>random.IntN(12)])
		testutil.RequireNoError(t, errors.Join(err, conn.Receive(buffer[:size])))
		if responses["/block"].head.Status != 0 {
			conn.Cancel(streams["/block"])
		}
	}
	<-cancelled
	if r := responses["/large?a=1"]; r.cause != nil || !bytes.Equal(r.body, large) {
		t.Errorf("the large response has %d bytes and error %v, expected the %d sent", len(r.body), r.cause, len(large))
	}
	if r := responses["/redirect"]; r.head.Status != http.StatusTemporaryRedirect || r.head.Location != longLocation {
		t.Errorf("the redirect has status %d and a location of %d bytes", r.head.Status, len(r.head.Location))
	}
	if cause := responses["/abort"].cause; cause == nil || errors.Is(cause, ErrNotProcessed) {
		t.Errorf("the aborted response has error %v, expected a reset", cause)
	}
}

// statusOK is the header block of ":status: 200".
var statusOK = []byte{0x88}

func writeGoAwayConversation() []byte {
	var input bytes.Buffer
	server := http2.NewFramer(&input, nil)
	server.WriteSettings()
	server.WritePing(false, [8]byte{1})
	server.WriteGoAway(1, http2.ErrCodeNo, nil)
	server.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: statusOK, EndHeaders: true})
	server.WriteDataPadded(1, false, []byte("pay"), make([]byte, 5))
	server.WriteData(1, true, []byte("load"))
	return input.Bytes()
}

// receivePieces makes two requests, and passes input on in pieces of pieceSize bytes.
func receivePieces(t *testing.T, input []byte, pieceSize int) (first, second *recordedResponse, err error) {
	conn := NewConn("relay.test", io.Discard)
	first, second = &recordedResponse{t: t}, &recordedResponse{t: t}
	conn.Get("/", first)
	conn.Get("/", second)
	for ; len(input) > 0 && err == nil; input = input[min(pieceSize, len(input)):] {
		err = conn.Receive(input[:min(pieceSize, len(input))])
	}
	conn.Fail(io.EOF)
	return first, second, err
}

func TestGoAwayResetsOnlyUnprocessedStreams(t *testing.T) {
	first, second, err := receivePieces(t, writeGoAwayConversation(), 1)
	if err != nil || first.cause != nil || string(first.body) != "payload" || second.cause != ErrNotProcessed {
		t.Errorf("responses are %+v and %+v with error %v, expected a payload and ErrNotProcessed", first, second, err)
	}
}

// FuzzReceive checks that the result does not depend on how the input is split.
func FuzzReceive(f *testing.F) {
	f.Add(writeGoAwayConversation(), uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, pieceSize uint8) {
		whole, _, wholeErr := receivePieces(t, input, len(input))
		split, _, splitErr := receivePieces(t, input, 1+int(pieceSize))
		if whole.head != split.head || !bytes.Equal(whole.body, split.body) || (wholeErr == nil) != (splitErr == nil) {
			t.Fatalf("response is %+v (%v) in one piece, and %+v (%v) in several", whole, wholeErr, split, splitErr)
		}
	})
}
