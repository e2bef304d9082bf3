//go:build video

package video

import (
	"bufio"
	"bytes"
	"compress/gzip"
	_ "embed"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
)

// Every playlist that a player of these tests receives is checked against the specification's MUSTs: over HTTPS by
// a hook in the page, and over plain HTTP by a passive proxy in front of each relay.

//go:embed playlisthook.js
var playlistHookScript string

// playlistAudit reports the first violation among its playlists when its test ends.
type playlistAudit struct {
	checker *conformance.Checker

	mutex      sync.Mutex
	count      int
	violations []error
}

func newPlaylistAudit(t *testing.T) *playlistAudit {
	audit := &playlistAudit{checker: conformance.NewChecker()}
	t.Cleanup(func() {
		audit.mutex.Lock()
		defer audit.mutex.Unlock()
		if len(audit.violations) > 0 {
			t.Errorf("%d of %d playlists violate a MUST; the first: %v",
				len(audit.violations), audit.count, audit.violations[0])
		} else if audit.count > 0 {
			t.Logf("%d playlists conform", audit.count)
		}
	})
	return audit
}

func (a *playlistAudit) addPlaylist(url string, body []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.count++
	if err := a.checker.Add(url, body); err != nil {
		a.violations = append(a.violations, err)
	}
}

// auditPlaylists checks, when the test ends, the playlists that the page has fetched since its last navigation.
func (p *page) auditPlaylists(t *testing.T) {
	audit := newPlaylistAudit(t)
	t.Cleanup(func() {
		for _, response := range evaluateScript[[]struct{ URL, Body string }](t, p, "globalThis.listPlaylists?.() ?? []") {
			audit.addPlaylist(response.URL, []byte(response.Body))
		}
	})
}

// startProxy returns the base URL of a proxy that passes bytes to and from address unchanged.
func (a *playlistAudit) startProxy(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	baseURL := "http://" + listener.Addr().String()
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go a.forwardConnection(client.(*net.TCPConn), address, baseURL)
		}
	}()
	return baseURL
}

func (a *playlistAudit) forwardConnection(client *net.TCPConn, address, baseURL string) {
	defer client.Close()
	relay, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer relay.Close()
	requests := make(chan *http.Request, 64)
	go func() {
		defer relay.(*net.TCPConn).CloseWrite()
		input := bufio.NewReader(io.TeeReader(client, relay))
		for request, err := http.ReadRequest(input); err == nil; request, err = http.ReadRequest(input) {
			requests <- request
			io.Copy(io.Discard, request.Body)
		}
		close(requests)
		io.Copy(io.Discard, input) // the connection was upgraded to another protocol
	}()
	output := bufio.NewReader(io.TeeReader(relay, client))
	for _, err := output.Peek(1); err == nil; _, err = output.Peek(1) {
		request := <-requests
		if request == nil {
			break
		}
		response, err := http.ReadResponse(output, request)
		if err != nil || response.StatusCode < http.StatusOK {
			break
		}
		a.readResponse(baseURL+request.RequestURI, response)
	}
	io.Copy(io.Discard, output)
}

func (a *playlistAudit) readResponse(url string, response *http.Response) {
	path := response.Request.URL.Path
	isPlaylist := strings.HasSuffix(path, ".m3u8") || strings.HasSuffix(path, "/steering.json")
	if !isPlaylist || response.StatusCode != http.StatusOK || response.Request.Method != http.MethodGet {
		io.Copy(io.Discard, response.Body)
		return
	}
	body, err := io.ReadAll(response.Body)
	if err == nil && response.Header.Get("Content-Encoding") == "gzip" {
		var reader *gzip.Reader
		if reader, err = gzip.NewReader(bytes.NewReader(body)); err == nil {
			body, err = io.ReadAll(reader)
		}
	}
	if err == nil {
		a.addPlaylist(url, body)
	}
}
