package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// startViewerRelay starts a mock relay whose handler returns the records that follow
// the session, or nil if it has answered otherwise.
func startViewerRelay(t *testing.T, handle func(http.ResponseWriter, *http.Request, wire.WatchRequest) []byte) *httptest.Server {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := wire.ParseWatchRequest("star", r.URL.RawQuery)
		if records := handle(w, r, request); records != nil {
			session := wire.Session{Ticket: "resume", Broadcast: Broadcast{Renditions: []Rendition{{Name: "low"}}}}
			w.Write(append(session.AppendFrame(nil), records...))
		}
	}))
	t.Cleanup(server.Close)
	return server
}

func encodeViewerSegment(index uint32) []byte {
	payload := slices.Repeat([]byte{byte(index)}, 3*viewerReadSize)
	s := Segment{Sequence: segment.NewSequence(1, index), Checksum: segment.ComputeChecksum(payload), Payload: payload}
	return append(wire.AppendSegmentHeader(nil, &s), payload...)
}

func newTestViewer(t *testing.T, entry *httptest.Server) *Viewer {
	viewer, err := NewViewer(ViewerOptions{Entries: []string{entry.URL + "/"}, Stream: "star", TLSConfig: entry.Client().Transport.(*http.Transport).TLSClientConfig})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(viewer.Close)
	return viewer
}

func TestViewerQueuesRedirectsResumesAndFollowsHandoffs(t *testing.T) {
	refusing := startViewerRelay(t, func(w http.ResponseWriter, _ *http.Request, _ wire.WatchRequest) []byte {
		(&Refusal{Code: wire.CodeUnavailable, RetryAfterMillis: 10}).WriteResponse(w)
		return nil
	})
	var serving *httptest.Server
	serving = startViewerRelay(t, func(_ http.ResponseWriter, _ *http.Request, request wire.WatchRequest) []byte {
		switch request.After.Index() {
		case 0:
			declined := wire.Handoff{URL: refusing.URL, Reason: wire.HandoffDrain}.AppendFrame(nil)
			return slices.Concat(encodeViewerSegment(1), declined, encodeViewerSegment(2), encodeViewerSegment(3)[:viewerReadSize])
		case 2:
			return slices.Concat(encodeViewerSegment(3), wire.Handoff{URL: serving.URL, Reason: wire.HandoffDrain}.AppendFrame(nil))
		}
		gap := wire.AppendGap(nil, Gap{First: request.After + 1, Last: request.After + 2})
		return slices.Concat(gap, encodeViewerSegment(6), wire.End{}.AppendFrame(nil))
	})
	entry := startViewerRelay(t, func(w http.ResponseWriter, r *http.Request, request wire.WatchRequest) []byte {
		if request.Ticket == "" {
			(&Refusal{Code: wire.CodeQueued, RetryAfterMillis: 10, Ticket: "queue"}).WriteResponse(w)
		} else {
			http.Redirect(w, r, serving.URL+r.RequestURI, http.StatusTemporaryRedirect)
		}
		return nil
	})
	viewer := newTestViewer(t, entry)
	var events []string
	for {
		event, err := viewer.ReadEvent(t.Context())
		if err == io.EOF {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		switch event.Kind {
		case ViewerSegment:
			events = append(events, fmt.Sprint(event.Segment.Sequence, " ", event.Rendition.Name, " ", event.Segment.VerifyChecksum()))
		case ViewerGap, ViewerQueued:
			events = append(events, string(event.Kind))
		}
	}
	if expected := []string{"queued", "1.1 low <nil>", "1.2 low <nil>", "1.3 low <nil>", "gap", "1.6 low <nil>"}; !slices.Equal(events, expected) {
		t.Errorf("events are %q, expected %q", events, expected)
	}
}

func TestViewerErrors(t *testing.T) {
	viewer := newTestViewer(t, startViewerRelay(t, func(w http.ResponseWriter, _ *http.Request, _ wire.WatchRequest) []byte {
		(&Refusal{Code: wire.CodeUnauthorized}).WriteResponse(w)
		return nil
	}))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := viewer.ReadEvent(cancelled); err != context.Canceled {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
	_, err := viewer.ReadEvent(t.Context())
	if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || refusal.Code != wire.CodeUnauthorized {
		t.Errorf("error is %v, expected the refusal", err)
	}
	viewer.Close()
	if _, err := viewer.ReadEvent(t.Context()); err != ErrViewerClosed {
		t.Errorf("error is %v, expected ErrViewerClosed", err)
	}
	if _, err := NewViewer(ViewerOptions{Stream: "star", Entries: []string{"edge:80"}}); err == nil {
		t.Error("an entry without a scheme was accepted")
	}
}

func TestQueuedViewerKeepsItsConnectionAndReplacesAClosedOne(t *testing.T) {
	var addresses []string // the viewer makes one request at a time
	entry := startViewerRelay(t, func(w http.ResponseWriter, r *http.Request, _ wire.WatchRequest) []byte {
		if addresses = append(addresses, r.RemoteAddr); len(addresses) == 5 {
			if !r.TLS.DidResume {
				t.Error("the second connection did not resume the TLS session")
			}
			return wire.End{}.AppendFrame(nil)
		}
		(&Refusal{Code: wire.CodeQueued, RetryAfterMillis: 1, Ticket: "queue"}).WriteResponse(w)
		return nil
	})
	viewer := newTestViewer(t, entry)
	for queuedCount := 0; ; {
		event, err := viewer.ReadEvent(t.Context())
		if err == io.EOF {
			break
		} else if err != nil || event.Kind == ViewerUnavailable {
			t.Fatalf("event is %+v with error %v", event, err)
		}
		if queuedCount++; queuedCount == 3 {
			entry.CloseClientConnections()
		}
	}
	entry.Close() // waits for the handler
	if count := len(slices.Compact(addresses)); count != 2 {
		t.Errorf("4 joins and a discovery used %d connections, expected 2", count)
	}
}

func TestViewerDeliversEveryByteInPartsAcrossAResume(t *testing.T) {
	encodePart := func(index uint8, earlier, payload string) []byte {
		part := Part{Sequence: segment.NewSequence(1, 2), Index: index, Last: index == 1, Checksum: segment.ComputeChecksum([]byte(earlier + payload)), Payload: []byte(payload)}
		return wire.AppendPart(nil, &part)
	}
	relay := startViewerRelay(t, func(_ http.ResponseWriter, _ *http.Request, request wire.WatchRequest) []byte {
		last := encodePart(1, "ab", "cd")
		if request.Parts && request.PartCount == 1 {
			return append(last, wire.End{}.AppendFrame(nil)...)
		}
		return slices.Concat(encodeViewerSegment(1), encodePart(0, "", "ab"), last[:len(last)-1])
	})
	viewer, err := NewViewer(ViewerOptions{Entries: []string{relay.URL}, Stream: "star", Parts: true, TLSConfig: relay.Client().Transport.(*http.Transport).TLSClientConfig})
	if err != nil {
		t.Fatal(err)
	}
	defer viewer.Close()
	var events []string
	for event := (ViewerEvent{}); err == nil; event, err = viewer.ReadEvent(t.Context()) {
		switch event.Kind {
		case ViewerPart:
			events = append(events, fmt.Sprintf("part %v/%d %.4q", event.Part.Sequence, event.Part.Index, event.Part.Payload))
		case ViewerSegment:
			events = append(events, fmt.Sprintf("segment %v %.4q", event.Segment.Sequence, event.Segment.Payload))
		}
	}
	expected := []string{`part 1.1/0 "\x01\x01\x01\x01"`, `segment 1.1 "\x01\x01\x01\x01"`, `part 1.2/0 "ab"`, `part 1.2/1 "cd"`, `segment 1.2 "abcd"`}
	if err != io.EOF || !slices.Equal(events, expected) {
		t.Errorf("events are %q with error %v, expected %q", events, err, expected)
	}
}
