package hls

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/intake"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testSegmentSize = 100_000
	lastPartSize    = 30_000
	testLinkRate    = 1e9
	firstNumber     = 100
	// Only the relay secretRelayID requires testCDNSecret.
	secretRelayID = "edge-secret"
	testCDNSecret = "secret"
)

// testCluster is Servers with the real edge, admission and public server, on one table that the test publishes to.
// Its stream "shop" has two renditions, and starts with four segments.
type testCluster struct {
	t              *testing.T
	keys           *auth.Keys
	view           atomic.Pointer[topology.View]
	loads          atomic.Pointer[topology.Loads]
	relays         map[string]*testRelay
	stream         *live.Stream
	client         *http.Client
	userAgent      string
	upgradedBefore time.Time
	checker        *conformance.Checker

	show, epoch, index    uint32
	number, discontinuity uint64
	start                 time.Time
	timelineStart         time.Duration // after start, at which the decode time is 0
	names                 []string      // of the renditions
}

type testRelay struct {
	*Server
	url      string
	limiter  *budget.Limiter
	upstream *testUpstream
}

type testUpstream struct{ isShort, isLost, isUnsteady, isIsolated, isParentFull atomic.Bool }

func (u *testUpstream) IsIsolated() bool               { return u.isIsolated.Load() }
func (u *testUpstream) AcceptsResume(isMove bool) bool { return !isMove || !u.isUnsteady.Load() }
func (u *testUpstream) IsIsolatedAlone() bool          { return false }
func (u *testUpstream) IsSiteLimited() bool            { return false }
func (u *testUpstream) MustQueue(string, bool) bool    { return u.isShort.Load() }

func (u *testUpstream) PeekReservations(string) (segment.RenditionSet, bool) { return 0, false }

func (u *testUpstream) Reserve(string, live.Reservation) (isGranted, isRefused bool) {
	return !u.isParentFull.Load(), u.isParentFull.Load()
}
func (u *testUpstream) IsLost(string) bool { return u.isLost.Load() }

var requireNoError = testutil.RequireNoError

// startCluster takes a relay's tier from its ID. protocol is "" for plain HTTP, or an ALPN name.
func startCluster(t *testing.T, protocol string, nodeIDs ...string) *testCluster {
	c := startEmptyCluster(t, protocol, nodeIDs...)
	c.publish(4)
	return c
}

// startEmptyCluster is startCluster without the segments.
func startEmptyCluster(t *testing.T, protocol string, nodeIDs ...string) *testCluster {
	t.Parallel()
	directory := t.TempDir()
	requireNoError(t, auth.CreateKeys(directory))
	keys, err := auth.LoadRoleKeys(directory, topology.RoleRelay)
	requireNoError(t, err)
	table, transport := live.NewOriginTable(), &http.Transport{}
	c := &testCluster{t: t, keys: keys, relays: map[string]*testRelay{}, stream: table.Acquire("shop"), number: firstNumber, discontinuity: 1, start: time.Now(), names: []string{"low", "high"}}
	c.checker = conformance.NewChecker()
	var tlsConfig *tls.Config
	if protocol != "" {
		example := httptest.NewUnstartedServer(nil)
		example.EnableHTTP2 = protocol == "h2"
		example.StartTLS()
		example.Close()
		transport = example.Client().Transport.(*http.Transport)
		tlsConfig = &tls.Config{NextProtos: []string{protocol}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &example.TLS.Certificates[0], nil }}
	}
	c.client = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	t.Cleanup(transport.CloseIdleConnections)
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for _, id := range nodeIDs {
		view.Nodes[id] = c.startRelay(id, table, tlsConfig)
	}
	c.view.Store(view)
	c.changeView(func(*topology.View) {})
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	return c
}

func (c *testCluster) startRelay(id string, table *live.Table, tlsConfig *tls.Config) *topology.Node {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(c.t, err)
	raw, err := listener.SyscallConn()
	requireNoError(c.t, err)
	// Connections inherit a send buffer below testSegmentSize, so that writes are partial.
	raw.Control(func(descriptor uintptr) {
		unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, testSegmentSize/3)
	})
	tier, _, _ := strings.Cut(id, "-")
	self := &topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.Tier(tier), PublicURL: "http://" + listener.Addr().String(), EgressRate: testLinkRate, State: topology.StateActive, Alive: true}
	if tlsConfig != nil {
		self.PublicURL = "https://" + listener.Addr().String()
	}
	controller, limiter, registry, logger := admission.NewController(*self, admission.Settings{}, 1), budget.NewLimiter(testLinkRate), prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	engine := delivery.StartEngine(c.t.Context(), limiter, testLinkRate)
	audiences := overflow.NewTable(overflow.Options{Keys: c.keys, Streams: table, GetView: c.view.Load, GetLoads: c.loads.Load})
	upstream := &testUpstream{}
	viewers := edge.New(edge.Options{
		GetPlayback: func() topology.Playback { return topology.PlaybackPublic }, Keys: c.keys, Table: table, Upstream: upstream,
		Admission: controller, Overflow: audiences, Registerer: registry,
	}, engine, time.Now, rand.Uint64())
	mux := http.NewServeMux()
	r := &testRelay{url: self.PublicURL, limiter: limiter, upstream: upstream, Server: NewServer(Options{
		Self: *self, Keys: c.keys, Table: table, Admit: viewers.AdmitJoin, Upstream: upstream, Admission: controller,
		Overflow: audiences,
		Now:      time.Now, Seed: rand.Uint64(), GetView: c.view.Load, SpareConnectionCount: 10, Logger: logger, Sessions: new(diagnosis.SessionLog), Registerer: registry,
	})}
	if id == secretRelayID {
		r.CDNSecret = testCDNSecret
	}
	public := httpserver.NewPublic(httpserver.PublicOptions{
		Engine: engine, ServeSession: r.ServeSession,
		Serve:   func(x *delivery.Exchange) bool { return viewers.ServeViewer(x) || r.ServeJoin(x) || r.ServeResource(x) },
		Handler: mux, HasSession: func(string) bool { return true }, TLS: tlsConfig, MaxRequestRate: 100_000,
		Headroom: intake.Headroom{CoreCount: 4, LinkRate: testLinkRate, ConnectionCount: 1000}, Limiter: limiter, Logger: logger, Registerer: registry,
	})
	mux.HandleFunc("/other", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "other") })
	go public.ServePort(listener, httpserver.EntryPort)
	c.t.Cleanup(func() { public.Close(); r.Close() })
	c.relays[id] = r
	return self
}

// changeView gives every relay the changed view, and load hints from the others' reports.
func (c *testCluster) changeView(change func(*topology.View)) {
	view := *c.view.Load()
	view.Nodes = maps.Clone(view.Nodes)
	for id, node := range view.Nodes {
		view.Nodes[id] = new(*node)
	}
	change(&view)
	c.view.Store(&view)
	loads := &topology.Loads{ReceivedAt: time.Now(), UpgradedBefore: c.upgradedBefore}
	for id, r := range c.relays {
		r.Admission.SetAccepting(view.Nodes[id].IsUsable())
		r.Admission.SetView(&view)
		report := r.getReport()
		loads.Relays = append(loads.Relays, topology.RelayLoad{NodeID: id, Free: report.Free, ReserveFree: report.ReserveFree, Spare: report.Spare, Refill: report.Refill})
	}
	for _, r := range c.relays {
		r.Admission.SetLoads(loads)
	}
}

// fill leaves the relay free of its link for newcomers, until the returned function is called.
func (c *testCluster) fill(id string, free float64) (release func()) {
	r := c.relays[id]
	rate := r.getReport().Free - free
	entry := r.Admission.Open(time.Now(), "other", ledger.Cost{Kind: ledger.KindPlaylist, Rate: rate})
	c.changeView(func(*topology.View) {})
	return func() {
		r.Admission.Release(entry)
		c.changeView(func(*topology.View) {})
	}
}

func (c *testCluster) setBroadcast(bitrates ...uint64) {
	c.epoch, c.index = c.epoch+1, 0
	broadcast := segment.Broadcast{Epoch: c.epoch, Format: segment.FormatFMP4}
	for index, bitrate := range bitrates {
		broadcast.Renditions = append(broadcast.Renditions, segment.Rendition{Name: c.names[index], Bitrate: bitrate})
	}
	c.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: broadcast, Show: c.show})
}

func buildFragments(number uint64, rendition int) string {
	return string(bytes.Repeat(fmt.Appendf(nil, "%8d/%d", number, rendition), testSegmentSize/10))
}

func (c *testCluster) buildSet(isIndependent bool) (set segment.Set) {
	startTime := time.Duration(c.number-firstNumber) * time.Second
	for rendition := range c.stream.GetStatus().Broadcast.Renditions {
		header := media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), startTime-c.timelineStart, media.Numbers{Sequence: c.number, Discontinuity: c.discontinuity})
		set = append(set, segment.Segment{
			Sequence: segment.NewSequence(c.epoch, c.index), Rendition: uint8(rendition), Independent: isIndependent,
			CaptureTime: c.start.Add(startTime), Duration: time.Second, Payload: append(header, buildFragments(c.number, rendition)...),
		})
	}
	c.index, c.number = c.index+1, c.number+1
	return set
}

// buildParts returns the first of the next segment's two parts, and all of it.
func (c *testCluster) buildParts() (first, whole segment.PrefixSet) {
	const chunkDuration = 200 * time.Millisecond
	for _, s := range c.buildSet(true) {
		s.Duration = 2 * chunkDuration
		boundaries := []segment.Boundary{
			{Size: len(s.Payload) - lastPartSize, Duration: chunkDuration, Independent: true},
			{Size: len(s.Payload), Duration: s.Duration},
		}
		whole = append(whole, segment.Prefix{Segment: s, Boundaries: boundaries, IsComplete: true})
		s.Payload, s.Duration = s.Payload[:boundaries[0].Size], chunkDuration
		first = append(first, segment.Prefix{Segment: s, Boundaries: boundaries[:1]})
	}
	return first, whole
}

func (c *testCluster) publish(count int) {
	for range count {
		c.stream.PublishParts(segment.NewSingleParts(c.buildSet(true)), 0)
	}
}

// sweep runs the maintenance that would be due after elapsed without a request. The playlists do not advance.
func (r *testRelay) sweep(elapsed time.Duration) {
	isDraining := r.GetView().Nodes[r.Self.ID].State == topology.StateDraining
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDraining.Store(isDraining)
	if now := r.getInstant(); isDraining {
		r.drainingSince = cmp.Or(r.drainingSince, now)
	}
	r.sweepSessions(r.getInstant() + elapsed)
}

func (r *testRelay) getReport() (report topology.Report) {
	r.Admission.FillReport(&report)
	return report
}

// fetch follows no redirect. expectedStatus 0 accepts any status.
func (c *testCluster) fetch(address string, expectedStatus int) (*http.Response, string) {
	c.t.Helper()
	request, err := http.NewRequest(http.MethodGet, address, nil)
	requireNoError(c.t, err)
	request.Header.Set("User-Agent", c.userAgent)
	response, err := c.client.Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	if response.Header.Get("Access-Control-Allow-Origin") != "*" || expectedStatus != 0 && response.StatusCode != expectedStatus {
		c.t.Fatalf("%s: got status %d, headers %v and body %.200s, expected %d", address, response.StatusCode, response.Header, body, expectedStatus)
	}
	isPlaylist := response.Header.Get("Content-Type") == PlaylistType || strings.Contains(address, "/steering")
	if isPlaylist && response.StatusCode == http.StatusOK {
		requireNoError(c.t, c.checker.Add(address, body))
	}
	return response, string(body)
}

var uriPattern = regexp.MustCompile(`(?m)^[^#\n].*$`)

// listURIs returns the absolute URIs of the playlist at address.
func (c *testCluster) listURIs(address string) (uris []string) {
	c.t.Helper()
	_, text := c.fetch(address, http.StatusOK)
	base, _ := url.Parse(address)
	for _, uri := range uriPattern.FindAllString(text, -1) {
		resolved, err := base.Parse(uri)
		requireNoError(c.t, err)
		uris = append(uris, resolved.String())
	}
	return uris
}

// join returns the variants of a new session.
func (c *testCluster) join(id, query string) []string {
	c.t.Helper()
	return c.listURIs(c.relays[id].url + FormatEntryPath("shop") + query)
}

// joinEarlier returns the playlist of variant 1 of a lowered session that began a minute ago.
func (c *testCluster) joinEarlier(holderID, segmentRelayID string) string {
	ticket := claim{requested: 1, issuedAt: time.Now().Add(-time.Minute)}.signTicket(c.keys, "shop")
	return formatPlaylistURL(c.relays[holderID].url, "shop", sessionName{ticket, "x", formatNodeHash(&c.relays[segmentRelayID].Self), ""}, 1)
}

// allowUpgrades sends the hints of a cluster that has capacity for every upgrade.
func (c *testCluster) allowUpgrades() {
	c.upgradedBefore = time.Now()
	for range 2 {
		c.changeView(func(*topology.View) {})
	}
}

// play requires that the last segment of a playlist is the newest, in rendition, and that relay id serves it with no redirect.
func (c *testCluster) play(address, id string, rendition int) (uris []string) {
	c.t.Helper()
	uris = c.listURIs(address)
	last := uris[len(uris)-1]
	if _, body := c.fetch(last, http.StatusOK); !strings.HasPrefix(last, c.relays[id].url+"/") || body != buildFragments(c.number-1, rendition) {
		c.t.Fatalf("%s has %.20q, expected rendition %d of segment %d from %s at %s", last, body, rendition, c.number-1, id, c.relays[id].url)
	}
	return uris
}
