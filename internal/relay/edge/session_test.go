package edge_test

import (
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const linkRate = 1e6

type connectedUpstream struct{}

func (connectedUpstream) IsIsolated() bool            { return false }
func (connectedUpstream) AcceptsResume(bool) bool     { return true }
func (connectedUpstream) IsIsolatedAlone() bool       { return false }
func (connectedUpstream) MustQueue(string, bool) bool { return false }
func (connectedUpstream) IsSiteLimited() bool         { return false }
func (connectedUpstream) IsLost(string) bool          { return false }

func (connectedUpstream) PeekReservations(string) (segment.RenditionSet, bool) { return 0, false }
func (connectedUpstream) Reserve(string, live.Reservation) (bool, bool)        { return true, false }

var requireNoError = testutil.RequireNoError

func loadKeys(t *testing.T) *auth.Keys {
	keyDirectory := t.TempDir()
	requireNoError(t, auth.CreateKeys(keyDirectory))
	keys, err := auth.LoadRoleKeys(keyDirectory, topology.RoleRelay)
	requireNoError(t, err)
	return keys
}

// startEdge returns a single relay and its URL.
func startEdge(t *testing.T) (*edge.Edge, string) {
	shared := admission.NewController(topology.Node{Tier: topology.TierEdge, EgressRate: linkRate}, admission.Settings{DisableAdmitLow: true}, 1)
	shared.SetAccepting(true)
	limiter, logger := budget.NewLimiter(linkRate), slog.New(slog.DiscardHandler)
	engine := delivery.StartEngine(t.Context(), limiter, linkRate)
	started := edge.New(edge.Options{
		Keys: loadKeys(t), GetPlayback: func() topology.Playback { return topology.PlaybackPublic }, Table: live.NewOriginTable(), Upstream: connectedUpstream{}, Admission: shared,
		Logger: logger, Registerer: prometheus.NewRegistry(),
	}, engine, time.Now, 1)
	server := httpserver.NewPublic(httpserver.PublicOptions{
		Engine: engine, Serve: started.ServeViewer, Handler: http.NotFoundHandler(), HasSession: func(string) bool { return false },
		MaxRequestRate: 100_000, Headroom: intake.Headroom{CoreCount: 1e6, LinkRate: 1e12, ConnectionCount: 1000},
		Limiter: limiter, Logger: logger,
	})
	t.Cleanup(server.Close)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	url := "http://" + listener.Addr().String()
	go server.ServePort(listener, httpserver.EntryPort)
	return started, url
}

// setBroadcast gives the stream two renditions that take the given shares of the link.
func setBroadcast(e *edge.Edge, stream string, epoch uint32, lowShare, highShare float64) {
	e.Table.Acquire(stream).SetStatus(wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{
		Epoch: epoch, Format: segment.FormatSynthetic,
		Renditions: []segment.Rendition{{Name: "low", Bitrate: uint64(8 * lowShare * linkRate)}, {Name: "high", Bitrate: uint64(8 * highShare * linkRate)}},
	}})
}

func attachViewers(t *testing.T, url, stream string, count int, acceptsLower bool) {
	for range count {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+(&wire.WatchRequest{Stream: stream, AcceptLower: acceptsLower}).FormatTarget(), nil)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		if response.StatusCode != http.StatusOK {
			t.Fatalf("status = %d, expected 200", response.StatusCode)
		}
	}
}

func TestHigherBitratesNeverOverfillTheLink(t *testing.T) {
	for name, test := range map[string]struct {
		highShare           float64
		acceptsLower        bool
		expectedViewerCount int
		expectsDeficit      bool
	}{
		"capacity for all": {0.07, true, 10, false},
		"some are lowered": {0.2, true, 10, true},
		"some are closed":  {0.2, false, 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			e, url := startEdge(t)
			setBroadcast(e, "other", 1, 0.01, 0.03)
			setBroadcast(e, "star", 1, 0.01, 0.03)
			attachViewers(t, url, "other", 5, false)
			attachViewers(t, url, "star", 10, test.acceptsLower)
			setBroadcast(e, "star", 2, 0.02, test.highShare)
			for e.CountInEpoch("star", 1) > 0 {
				runtime.Gosched()
			}
			counts := e.Admission.CountViewers()
			var report topology.Report
			e.Admission.FillReport(&report)
			if report.ViewerRate > 0.95*linkRate || report.Deficit > 0 != test.expectsDeficit || counts["other"] != 5 || counts["star"] != test.expectedViewerCount {
				t.Errorf("viewers = %v and report = %+v, expected %+v within the link, and 5 viewers of the other stream", counts, report, test)
			}
		})
	}
}

func TestRefusalsOverHTTP(t *testing.T) {
	e, url := startEdge(t)
	setBroadcast(e, "star", 1, 0.01, 2)
	for target, expected := range map[string]int{
		"star/live?hops=x": http.StatusBadRequest, "star/live": http.StatusServiceUnavailable,
	} {
		response, err := http.Get(url + "/v1/streams/" + target)
		requireNoError(t, err)
		if response.Body.Close(); response.StatusCode != expected {
			t.Errorf("status of %s = %d, expected %d", target, response.StatusCode, expected)
		}
	}
	if delivery, _ := e.TakeObservations(); delivery.SampleCount > 0 {
		t.Errorf("an edge without viewers has %g samples", delivery.SampleCount)
	}
}
