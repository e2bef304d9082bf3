package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// startFailingEntry starts a relay that queues clients until it has listed other, and is unavailable from then on.
func startFailingEntry(t *testing.T, other *httptest.Server) *httptest.Server {
	var hasListed atomic.Bool
	return startViewerRelay(t, func(w http.ResponseWriter, r *http.Request, _ wire.WatchRequest) []byte {
		switch {
		case r.URL.Path == wire.EntriesPath:
			hasListed.Store(true)
			json.NewEncoder(w).Encode(wire.Entries{Regions: map[string][]string{"north": {other.URL}}})
		case hasListed.Load():
			(&Refusal{Code: wire.CodeUnavailable, RetryAfterMillis: 1}).WriteResponse(w)
		default:
			(&Refusal{Code: wire.CodeQueued, RetryAfterMillis: 1, Ticket: "queue"}).WriteResponse(w)
		}
		return nil
	})
}

func TestWaitingClientsOutliveTheirOnlyEntry(t *testing.T) {
	other := startViewerRelay(t, func(w http.ResponseWriter, r *http.Request, _ wire.WatchRequest) []byte {
		(&Refusal{Code: wire.CodeBadRequest, Message: "reached"}).WriteResponse(w)
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var viewerErr error
	for viewer := newTestViewer(t, startFailingEntry(t, other)); viewerErr == nil; {
		_, viewerErr = viewer.ReadEvent(ctx)
	}
	_, publisherErr := OpenPublisher(ctx, PublisherOptions{
		Entries: []string{startFailingEntry(t, other).URL}, Stream: "shop", Token: "token", Format: FormatFMP4, Renditions: []Rendition{{Name: "low", Bitrate: 1}},
		TLSConfig: other.Client().Transport.(*http.Transport).TLSClientConfig,
	})
	for name, err := range map[string]error{"viewer": viewerErr, "publisher": publisherErr} {
		if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || refusal.Message != "reached" {
			t.Errorf("the %s ended with %v, expected the refusal of the discovered relay", name, err)
		}
	}
}

func TestAdmittedViewerMakesOneRequest(t *testing.T) {
	var requestCount atomic.Int32
	entry := startViewerRelay(t, func(http.ResponseWriter, *http.Request, wire.WatchRequest) []byte {
		requestCount.Add(1)
		return wire.End{}.AppendFrame(encodeViewerSegment(1))
	})
	var err error
	for viewer := newTestViewer(t, entry); err == nil; {
		_, err = viewer.ReadEvent(t.Context())
	}
	if entry.Close(); err != io.EOF || requestCount.Load() != 1 {
		t.Errorf("got %v after %d requests, expected the end after 1", err, requestCount.Load())
	}
}

func TestDiscoveredEntriesStartInTheRegionAndKeepHTTPS(t *testing.T) {
	entries := wire.Entries{Region: "north", Regions: map[string][]string{"north": {"https://n/", "http://plain"}, "south": {"https://s", "ftp://s"}}}
	if selected := selectEntries(entries, "https://entry"); !slices.Equal(selected, []string{"https://n", "https://s"}) {
		t.Errorf("selected %q", selected)
	}
}

func TestUnansweredClientDiscoversOtherRegions(t *testing.T) {
	var own []string
	for _, name := range "abcdefgh" {
		own = append(own, "https://"+string(name))
	}
	if d := (discoverer{entries: own}); d.takeTurn(true) || !d.takeTurn(false) {
		t.Error("expected a client with 8 entries to use discovery only when it has no answer")
	}
	entries := wire.Entries{Region: "north", Regions: map[string][]string{"north": own, "south": {"https://south"}}}
	if selected := selectEntries(entries, own[0]); !slices.Contains(selected, "https://south") {
		t.Errorf("selected %q, expected a relay of another region among them", selected)
	}
}

func TestClientsWithSilentEntriesReachTheirBackup(t *testing.T) {
	backup := startViewerRelay(t, func(w http.ResponseWriter, r *http.Request, _ wire.WatchRequest) []byte {
		(&Refusal{Code: wire.CodeBadRequest, Message: "reached"}).WriteResponse(w)
		return nil
	})
	entries := []string{"https://a.invalid", "https://b.invalid", "https://c.invalid"}
	tlsConfig := backup.Client().Transport.(*http.Transport).TLSClientConfig
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != backup.Listener.Addr().String() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	viewer, viewerErr := NewViewer(ViewerOptions{
		Entries: entries, BackupEntries: []string{backup.URL}, Stream: "shop", Dial: dial, TLSConfig: tlsConfig,
	})
	for viewerErr == nil {
		_, viewerErr = viewer.ReadEvent(ctx)
	}
	_, publisherErr := OpenPublisher(ctx, PublisherOptions{
		Entries: entries, BackupEntries: []string{backup.URL}, Stream: "shop", Token: "token", Format: FormatFMP4,
		Renditions: []Rendition{{Name: "low", Bitrate: 1}}, Dial: dial, TLSConfig: tlsConfig,
	})
	for name, err := range map[string]error{"viewer": viewerErr, "publisher": publisherErr} {
		if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || refusal.Message != "reached" {
			t.Errorf("the %s ended with %v, expected the refusal of the backup", name, err)
		}
	}
	if _, err := NewViewer(ViewerOptions{Entries: entries, BackupEntries: []string{"http://plain"}, Stream: "shop"}); err == nil {
		t.Error("a viewer with HTTPS entries accepted a plain backup")
	}
}
