package hls

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testSegmentSize = 100_000
	testLinkRate    = 1e9
)

// testRelay is a Server with the real edge and admission, on a table that the test publishes to.
type testRelay struct {
	*Server
	listener *httptest.Server
	stream   *live.Stream
}

type connectedUpstream struct{}

func (connectedUpstream) IsIsolated() bool   { return false }
func (connectedUpstream) IsLost(string) bool { return false }

// testListener gives connections a send buffer below testSegmentSize, so that writes are partial.
type testListener struct {
	net.Listener
	isSecure bool
}

func (l testListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if err := conn.(*net.TCPConn).SetWriteBuffer(testSegmentSize / 8); err != nil || !l.isSecure {
		return conn, err
	}
	return &rawsocket.CoalescingConn{Conn: conn}, nil
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createKeys(t *testing.T) *auth.Keys {
	directory := filepath.Join(t.TempDir(), "keys")
	requireNoError(t, auth.CreateKeys(directory))
	keys, err := auth.LoadRoleKeys(directory, topology.RoleRelay)
	requireNoError(t, err)
	return keys
}

// startRelay serves the stream "shop", whose epoch 1 has two renditions and segments 100 to 102.
func startRelay(t *testing.T, keys *auth.Keys, nodeID string, isSecure bool) *testRelay {
	view, mux, table := newView(), http.NewServeMux(), live.NewOriginTable()
	listener := httptest.NewUnstartedServer(mux)
	if listener.Listener = (testListener{listener.Listener, isSecure}); isSecure {
		listener.StartTLS()
	} else {
		listener.Start()
	}
	self := view.Nodes[nodeID]
	self.PublicURL, self.EgressRate = listener.URL, testLinkRate
	shared := admission.NewController(*self, admission.Settings{}, 1)
	shared.SetAccepting(true)
	limiter, registry := budget.NewLimiter(testLinkRate), prometheus.NewRegistry()
	viewers, err := edge.Start(t.Context(), edge.Options{GetPlayback: func() topology.Playback { return topology.PlaybackPublic }, Keys: keys, Table: table, Upstream: connectedUpstream{}, Admission: shared, Limiter: limiter, Registerer: registry})
	requireNoError(t, err)
	r := &testRelay{listener: listener, stream: table.Acquire("shop"), Server: NewServer(Options{
		Self: *self, Keys: keys, Table: table, Admit: viewers.Admit, IsLost: connectedUpstream{}.IsLost, Admission: shared,
		Limiter: limiter, GetView: func() *topology.View { return view }, Logger: slog.New(slog.DiscardHandler), Registerer: registry,
	})}
	r.AddRoutes(mux)
	mux.HandleFunc("/other", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "other") })
	listener.Client().CheckRedirect = func(request *http.Request, _ []*http.Request) error {
		if !strings.HasPrefix(request.URL.String(), listener.URL) {
			return http.ErrUseLastResponse // the view's other relays do not exist
		}
		return nil
	}
	t.Cleanup(listener.Close)
	t.Cleanup(r.Close)
	r.setStatus(wire.StateLive, 1, 2)
	for index := range uint32(3) {
		r.publish(1, index, 100+uint64(index))
	}
	return r
}

func (r *testRelay) setStatus(state wire.StreamState, epoch uint32, renditionCount int) {
	renditions := []segment.Rendition{{Name: "low", Bitrate: 8 * testSegmentSize}, {Name: "high", Bitrate: 16 * testSegmentSize}}
	r.stream.SetStatus(wire.Status{State: state, Broadcast: segment.Broadcast{Epoch: epoch, Format: segment.FormatFMP4, Renditions: renditions[:renditionCount]}})
}

func buildFragments(number uint64, rendition int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%8d/%d", number, rendition), testSegmentSize/10)
}

func (r *testRelay) publish(epoch, index uint32, number uint64) {
	var set segment.Set
	for rendition := range r.stream.GetStatus().Broadcast.Renditions {
		payload := append(media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), 0, media.Numbers{Sequence: number, Discontinuity: uint64(epoch)}), buildFragments(number, rendition)...)
		set = append(set, segment.Segment{Sequence: segment.NewSequence(epoch, index), Rendition: uint8(rendition), Duration: time.Second, Payload: payload})
	}
	r.stream.Publish(set, 0)
}

// tickUntil runs the control loop's part until isDone.
func (r *testRelay) tickUntil(t *testing.T, isDraining bool, isDone func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for r.Tick(isDraining); !isDone(); r.Tick(isDraining) {
		requireNoError(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *testRelay) fetch(t *testing.T, path string, expectedStatus int) string {
	t.Helper()
	response, err := r.listener.Client().Get(r.listener.URL + path)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if strings.Contains(path, sessionDirectory) && response.Header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("%s: no CORS header with status %d", path, response.StatusCode)
	}
	if expectedStatus != 0 && response.StatusCode != expectedStatus {
		t.Fatalf("%s: got status %d and body %.200s, expected %d", path, response.StatusCode, body, expectedStatus)
	}
	return string(body)
}

// join returns the path of a new session's directory.
func (r *testRelay) join(t *testing.T, query string) string {
	return regexp.MustCompile(`/v1/streams/shop/hls/[^/]+/`).FindString(r.fetch(t, FormatEntryPath("shop")+query, http.StatusOK))
}

func (r *testRelay) getReport() (report topology.Report) {
	r.Admission.FillReport(&report)
	return report
}

func TestSessionPlaysToTheEnd(t *testing.T) {
	for _, isSecure := range []bool{false, true} {
		t.Run(fmt.Sprint("secure=", isSecure), func(t *testing.T) {
			t.Parallel()
			r := startRelay(t, createKeys(t), "edge-0", isSecure)
			variant := r.join(t, "") + "1/"
			if text := r.fetch(t, variant+playlistName, http.StatusOK); !strings.HasSuffix(text, "102.m4s\n") || !strings.Contains(text, "SEQUENCE:100\n") {
				t.Fatalf("the first playlist is\n%s", text)
			}
			r.fetch(t, variant+playlistName+"?_HLS_msn=105", http.StatusBadRequest)
			r.fetch(t, variant+"103.m4s", http.StatusNotFound)
			time.AfterFunc(20*time.Millisecond, func() { r.publish(1, 3, 103) })
			if text := r.fetch(t, variant+playlistName+"?_HLS_msn=103", http.StatusOK); !strings.HasSuffix(text, "103.m4s\n") {
				t.Fatalf("the blocked reload returned\n%s", text)
			}
			if r.fetch(t, variant+"103.m4s", http.StatusOK) != string(buildFragments(103, 1)) || r.fetch(t, variant+"1.mp4", http.StatusOK) != string(media.AppendInit(nil, nil)) {
				t.Fatal("a segment differs from what was published")
			}
			if body := r.fetch(t, "/other", http.StatusOK); body != "other" {
				t.Fatalf("another handler's request on the same connection got %q", body)
			}

			// The next broadcast has only the lower rendition, which the variant then carries and the session pays for.
			previousRate := r.getReport().ViewerRate
			r.setStatus(wire.StateLive, 2, 1)
			r.publish(2, 0, 104)
			r.tickUntil(t, false, func() bool { return r.getReport().ViewerRate < previousRate })
			r.setStatus(wire.StateEnded, 2, 1)
			r.tickUntil(t, false, r.feedsByStream["shop"].hasEnded)
			if text := r.fetch(t, variant+playlistName, http.StatusOK); !strings.HasSuffix(text, "104.m4s\n#EXT-X-ENDLIST\n") || r.fetch(t, variant+"104.m4s", http.StatusOK) != string(buildFragments(104, 0)) {
				t.Fatalf("the last playlist is\n%s", text)
			}
		})
	}
}

func TestSessionIsBoundByItsReservation(t *testing.T) {
	t.Parallel()
	r := startRelay(t, createKeys(t), "edge-0", false)
	session := r.join(t, "?rendition=low")
	counts := map[string]int{}
	if r.AddViewerCounts(counts); counts["shop"] != 1 || r.getReport().Viewers != 1 || r.getReport().ViewerRate < testSegmentSize {
		t.Fatalf("got the counts %v and the report %+v, expected one viewer", counts, r.getReport())
	}
	r.fetch(t, session+"1/"+playlistName, http.StatusNotFound)
	r.fetch(t, strings.Replace(session, "shop", "other", 1)+"0/"+playlistName, http.StatusUnauthorized)
	downloadCount := 0
	for r.fetch(t, session+"0/100.m4s", 0) == string(buildFragments(100, 0)) {
		if downloadCount++; downloadCount > 1000 {
			t.Fatal("the session has no budget")
		}
	}
	if downloadCount < int(budgetBurst.Seconds()) || r.Limiter.GetTotal() < float64(downloadCount*testSegmentSize) {
		t.Errorf("%d segments were served, and %.0f bytes were charged to the limiter", downloadCount, r.Limiter.GetTotal())
	}
	r.tickUntil(t, false, func() bool { return r.getReport().Viewers == 0 })
	if len(r.sessionsByID)+len(r.sessionsByTicket)+len(r.feeds)+len(r.feedsByStream) > 0 || r.getReport().ViewerRate != 0 {
		t.Errorf("an expired session left state: %+v", r.getReport())
	}
}

func TestSessionMovesToAnotherRelay(t *testing.T) {
	t.Parallel()
	keys := createKeys(t)
	first, second := startRelay(t, keys, "edge-0", false), startRelay(t, keys, "cloud-0", false)
	fixed, movable := first.join(t, ""), first.join(t, "?steering=1")
	if second.fetch(t, movable+"1/"+playlistName, http.StatusOK) != first.fetch(t, movable+"1/"+playlistName, http.StatusOK) || second.getReport().Viewers != 1 {
		t.Fatal("the relays' playlists differ, or the second holds no reservation")
	}
	if first.Evict(testLinkRate) != testLinkRate {
		t.Fatal("a session was evicted although no other relay is known to have capacity")
	}
	first.Admission.SetView(first.GetView())
	first.Admission.SetLoads(&topology.Loads{Relays: []topology.RelayLoad{{NodeID: "edge-1", ReserveFree: testLinkRate}}})
	if remaining := first.Evict(testLinkRate); remaining == testLinkRate || first.getReport().Viewers != 1 {
		t.Fatalf("%d viewers are left, expected the one that cannot move", first.getReport().Viewers)
	}
	first.fetch(t, movable+"1/"+playlistName, http.StatusNotFound)
	first.fetch(t, fixed+"1/"+playlistName, http.StatusOK)

	second.fetch(t, FormatEntryPath("shop"), http.StatusTemporaryRedirect)
	second.Admission.SetAccepting(false)
	second.fetch(t, fixed+"1/"+playlistName, http.StatusNotFound)
	if manifest := second.fetch(t, fixed+steeringName+"?_HLS_pathway=p", http.StatusOK); strings.Contains(manifest, fixed) || !second.IsSteering() {
		t.Errorf("a player that follows steering did not get a ticket that says so: %s", manifest)
	}
}

func TestFullRelayQueuesWithRetryAfter(t *testing.T) {
	r := startRelay(t, createKeys(t), "edge-0", false)
	r.Admission.SetLinkRate(testSegmentSize)
	response, err := http.Get(r.listener.URL + FormatEntryPath("shop"))
	requireNoError(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" || !bytes.Contains(body, []byte(`"ticket"`)) {
		t.Fatalf("got status %d, headers %v and body %s", response.StatusCode, response.Header, body)
	}
}

func TestConnectionAnswersPipelinedAndMalformedRequests(t *testing.T) {
	r := startRelay(t, createKeys(t), "edge-0", false)
	request := " " + r.join(t, "") + "0/100.m4s HTTP/1.1\r\nHost: relay\r\n\r\n"
	for _, malformed := range []string{"GET\r\n", "GET / HTTP/1.1\r\nX: " + strings.Repeat("x", maxHeadSize-len("GET / HTTP/1.1\r\nX: "))} {
		conn, err := net.Dial("tcp", r.listener.Listener.Addr().String())
		requireNoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET"+request+"HEAD"+request+malformed)
		requireNoError(t, err)
		answers, err := io.ReadAll(conn)
		requireNoError(t, err)
		if statuses := fmt.Sprintf("%s", regexp.MustCompile(`HTTP/1.1 \d+`).FindAll(answers, -1)); statuses != "[HTTP/1.1 200 HTTP/1.1 200 HTTP/1.1 400]" || len(answers)/testSegmentSize != 1 {
			t.Errorf("got %s in %d bytes", statuses, len(answers))
		}
	}
}

func TestHigherBitratesEvictOnlySessionsThatDoNotFit(t *testing.T) {
	r := startRelay(t, createKeys(t), "edge-0", false)
	for range 3 {
		outcome := r.Admit(t.Context(), &wire.WatchRequest{Stream: "shop"})
		r.addSession("shop", fmt.Sprint(outcome.Grant.SessionID), claim{id: outcome.Grant.SessionID}, outcome.Grant)
	}
	r.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{
		Epoch: 2, Format: segment.FormatFMP4, Renditions: []segment.Rendition{{Name: "low", Bitrate: 8 * 0.4 * testLinkRate}},
	}})
	r.tickUntil(t, false, func() bool { return r.Admission.GetReserved() > testLinkRate/2 })
	if count, reserved := r.Admission.CountClients(), r.Admission.GetReserved(); count != 2 || reserved > testLinkRate {
		t.Errorf("%d sessions reserve %.0f bytes/s, expected the 2 that fit in %.0f", count, reserved, testLinkRate)
	}
}
