package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var liveStatus = wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{
	Epoch: 2, Renditions: []segment.Rendition{{Name: "low", Bitrate: 8000}, {Name: "high", Bitrate: 72_000}},
}}

// testViewer is an edge.Connection that keeps what it is sent.
type testViewer struct {
	*edge.Session
	rendition   int
	path        delivery.Path
	records     []wire.Session
	handoffs    []wire.Handoff
	hasFullPath bool
}

func (v *testViewer) GetRendition() int          { return v.rendition }
func (v *testViewer) HasUnsentRecords() bool     { return false }
func (v *testViewer) IsPathFull() bool           { return v.hasFullPath }
func (v *testViewer) MeasurePath() delivery.Path { return v.path }

func (v *testViewer) Upgrade(rendition uint8)      { v.rendition = int(rendition) }
func (v *testViewer) Move(rendition uint8)         { v.rendition = int(rendition) }
func (v *testViewer) CloseWithRecord(wire.Message) { v.Release(fanout.CloseDisplaced) }

func (v *testViewer) DeferRecord(record wire.Message) { v.SendRecord(record) }

func (v *testViewer) SendRecord(record wire.Message) {
	if handoff, isHandoff := record.(wire.Handoff); isHandoff {
		v.handoffs = append(v.handoffs, handoff)
	} else {
		v.records = append(v.records, record.(wire.Session))
	}
}

// testCore is an edge with one peer.
type testCore struct {
	*edge.Core
	now                time.Time
	registry           *prometheus.Registry
	isSiteLimited      bool
	isIsolated, isLost bool
	mustQueue          bool
	// needsReservations is false for a parent that has granted every rendition.
	needsReservations bool
	evidence          ledger.Evidence
	sessionID         uint64
	path              delivery.Path // of the next viewer
}

func (c *testCore) IsIsolated() bool            { return c.isIsolated }
func (c *testCore) IsIsolatedAlone() bool       { return c.isIsolated }
func (c *testCore) AcceptsResume(bool) bool     { return true }
func (c *testCore) MustQueue(string, bool) bool { return c.mustQueue }
func (c *testCore) IsSiteLimited() bool         { return c.isSiteLimited }
func (c *testCore) IsLost(string) bool          { return c.isLost }

func (c *testCore) PeekReservations(stream string) (segment.RenditionSet, bool) {
	if !c.needsReservations {
		return 0, false
	}
	return c.Table.PeekReservations(stream)
}

func (c *testCore) Reserve(stream string, request live.Reservation) (isGranted, isRefused bool) {
	if !c.needsReservations {
		return true, false
	}
	return c.Table.Reserve(stream, request)
}

func newTestCore(t *testing.T) *testCore {
	c := &testCore{now: time.Unix(1000, 0), registry: prometheus.NewRegistry()}
	controller := admission.NewController(topology.Node{ID: "self", Tier: topology.TierCloud, EgressRate: linkRate}, admission.Settings{}, 1)
	controller.SetAccepting(true)
	c.Core = edge.NewCore(edge.Options{
		Keys: loadKeys(t), Table: live.NewRelayTable(func(string) {}), Upstream: c, Admission: controller, Registerer: c.registry,
		GetPlayback: func() topology.Playback { return topology.PlaybackPublic },
	}, func() time.Time { return c.now }, 1)
	c.setPeer("peer", 0)
	return c
}

func (c *testCore) setPeer(id string, free float64) {
	c.Admission.SetView(&topology.View{Nodes: map[string]*topology.Node{id: {
		ID: id, PublicURL: id, ResumeURL: id + "-resume", Role: topology.RoleRelay, Tier: topology.TierEdge, EgressRate: linkRate, Alive: true, State: topology.StateActive,
	}}})
	c.Admission.SetLoads(&topology.Loads{ReceivedAt: c.now, Relays: []topology.RelayLoad{{NodeID: id, Free: free, ReserveFree: free}}})
}

// join returns nil and the outcome unless the viewer is admitted.
func (c *testCore) join(request wire.WatchRequest) (*testViewer, edge.Outcome) {
	outcome := c.Decide(&edge.Join{Request: &request, Path: c.path}, liveStatus)
	if outcome.Acceptance == nil {
		return nil, outcome
	}
	session, record := c.OpenSession(&request, outcome.Acceptance)
	v := &testViewer{Session: session, rendition: record.Rendition, records: []wire.Session{record}}
	session.Attach(v)
	return v, outcome
}

func (c *testCore) joinMany(stream string, count int) (viewers []*testViewer) {
	for range count {
		c.Admission.Tick(c.now, &c.evidence)
		if v, _ := c.join(c.newResume(stream, "high")); v != nil {
			viewers = append(viewers, v)
		}
	}
	return viewers
}

func (c *testCore) newResume(stream, rendition string) wire.WatchRequest {
	c.sessionID += admission.TagMask + 1
	ticket := c.Keys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: c.now, Session: c.sessionID}, stream)
	return wire.WatchRequest{Stream: stream, Rendition: rendition, Ticket: ticket, Pinned: true, IsCurrentUnknown: true}
}

func (c *testCore) getCounter(t *testing.T, name, label string) float64 {
	families, err := c.registry.Gather()
	requireNoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name && metric.Label[0].GetValue() == label {
				return metric.Counter.GetValue()
			}
		}
	}
	return 0
}

func (c *testCore) move(isDraining bool) {
	for _, move := range c.Admission.PlanMoves(c.now, isDraining) {
		move.Session.Move(move.Handoff)
	}
}

func countHandoffs(viewers []*testViewer) (count int) {
	for _, v := range viewers {
		count += len(v.handoffs)
	}
	return count
}

func TestResumeIsNotRedirectedToTheRelayThatItLeft(t *testing.T) {
	c := newTestCore(t)
	viewer, _ := c.join(c.newResume("star", "high"))
	request := wire.WatchRequest{Stream: "star", Ticket: viewer.records[0].Ticket}

	// The fallback does not accept, and its hint says that only the viewer's relay has capacity.
	fallback := admission.NewController(topology.Node{ID: "fallback", EgressRate: linkRate}, admission.Settings{}, 1)
	view := &topology.View{Nodes: map[string]*topology.Node{}}
	for _, id := range []string{"self", "other"} {
		view.Nodes[id] = &topology.Node{
			ID: id, PublicURL: id, Role: topology.RoleRelay, Tier: topology.TierEdge, EgressRate: linkRate, Alive: true, State: topology.StateActive,
		}
	}
	fallback.SetView(view)
	fallback.SetLoads(&topology.Loads{ReceivedAt: c.now, Relays: []topology.RelayLoad{{NodeID: "self", ReserveFree: linkRate}}})
	options := c.Options
	options.Admission, options.Registerer = fallback, nil
	core := edge.NewCore(options, func() time.Time { return c.now }, 1)
	for request.Hops = range 5 {
		if outcome := core.Decide(&edge.Join{Request: &request}, liveStatus); outcome.RedirectURL != "other" {
			t.Errorf("hop %d has outcome %+v, expected a redirect to other", request.Hops, outcome)
		}
	}
}

func TestRefusalsHaveTheirCodeAndAreCounted(t *testing.T) {
	ended := wire.Status{State: wire.StateEnded, Broadcast: liveStatus.Broadcast, LastSequence: 2<<32 | 9}
	for name, test := range map[string]struct {
		prepare      func(*testCore, *wire.WatchRequest)
		status       wire.Status
		expectedCode string
	}{
		"forged ticket": {func(_ *testCore, r *wire.WatchRequest) { r.Ticket = "forged" }, liveStatus, wire.CodeUnauthorized},
		"broadcaster's ticket": {func(c *testCore, r *wire.WatchRequest) {
			r.Ticket = c.Keys.SignTicket(auth.Ticket{Kind: auth.TicketBroadcastResume, NotBefore: c.now}, "star")
		}, liveStatus, wire.CodeUnauthorized},
		"newcomer after the end": {func(_ *testCore, r *wire.WatchRequest) { r.Ticket = "" }, ended, wire.CodeUnknownStream},
		"resume after the end":   {func(_ *testCore, r *wire.WatchRequest) { r.After = 2<<32 | 5 }, ended, wire.CodeEnded},
		"resume of a later show": {func(_ *testCore, r *wire.WatchRequest) { r.After = 3 << 32 }, ended, wire.CodeUnavailable},
		"lost stream":            {func(c *testCore, _ *wire.WatchRequest) { c.isLost = true }, liveStatus, wire.CodeUnavailable},
		"isolated relay":         {func(c *testCore, _ *wire.WatchRequest) { c.isIsolated = true }, wire.Status{}, wire.CodeUnavailable},
		"draining relay":         {func(c *testCore, _ *wire.WatchRequest) { c.Admission.SetAccepting(false) }, liveStatus, wire.CodeUnavailable},
	} {
		c := newTestCore(t)
		request := c.newResume("star", "")
		test.prepare(c, &request)
		refusal := c.Decide(&edge.Join{Request: &request}, test.status).Refusal
		if refusal == nil || refusal.Code != test.expectedCode || c.getCounter(t, "vokalo_viewer_refusals_total", test.expectedCode) != 1 || c.Admission.HasClients() {
			t.Errorf("%s: refusal = %+v, expected one of code %q", name, refusal, test.expectedCode)
		}
	}
}

func TestPendingStreamIsDecidedOnTheSecondCall(t *testing.T) {
	for isAcceptanceExpected, status := range map[bool]wire.Status{true: liveStatus, false: {}} {
		c := newTestCore(t)
		request := c.newResume("star", "")
		join := edge.Join{Request: &request}
		if outcome := c.Decide(&join, wire.Status{}); outcome != (edge.Outcome{}) || !join.IsResume() {
			t.Fatalf("first outcome = %+v, expected none", outcome)
		}
		if outcome := c.Decide(&join, status); (outcome.Acceptance != nil) != isAcceptanceExpected || (outcome.Refusal != nil) == isAcceptanceExpected {
			t.Errorf("second outcome = %+v for status %+v", outcome, status)
		}
	}
}

func TestOneQueueTicketHoldsOnePosition(t *testing.T) {
	c := newTestCore(t)
	viewers := c.joinMany("star", 200)
	request := wire.WatchRequest{Stream: "star", Pinned: true}
	retry := func(ticket string) (*testViewer, edge.Outcome) {
		request.Ticket = ticket
		return c.join(request)
	}
	advance := func(duration time.Duration) {
		for range duration / admission.TickInterval {
			c.now = c.now.Add(admission.TickInterval)
			c.Admission.Tick(c.now, &c.evidence)
		}
	}
	_, outcome := retry("")
	shared := outcome.Refusal.Ticket
	advance(20 * time.Second)
	_, outcome = retry(shared)
	renewed := outcome.Refusal.Ticket
	if _, outcome := retry(shared); renewed == shared || outcome.Refusal.Ticket != shared {
		t.Fatal("the ticket was not renewed for its first bearer, or was renewed for its second too")
	}
	// Clients that have waited 5 s ask for more than is freed.
	for _, v := range viewers[:20] {
		v.Release(fanout.CloseByPeer)
	}
	for range 2000 {
		c.Admission.AdmitViewer(c.now, &admission.ViewerRequest{Client: admission.Client{Stream: "star", Pinned: true, Waited: 5 * time.Second}})
	}
	advance(2 * time.Second)
	admittedCount := 0
	for _, ticket := range slices.Repeat([]string{shared, renewed}, 10) {
		if v, _ := retry(ticket); v != nil {
			admittedCount++
		}
	}
	if admittedCount != 1 {
		t.Fatalf("one ticket and its renewal admitted %d viewers, expected 1", admittedCount)
	}
}

func TestHandOffMovesTheLargestAudienceOnceAndOnlyToFreeCapacity(t *testing.T) {
	c := newTestCore(t)
	small, large := c.joinMany("small", 5), c.joinMany("large", 20)
	rate := c.Admission.GetReserved() / 25
	c.Admission.SetSubscriptions(1, c.Admission.GetFree(ledger.PriorityDrain)+9.5*rate)
	if c.move(false); countHandoffs(large) > 0 {
		t.Fatalf("%d viewers were handed off without capacity elsewhere", countHandoffs(large))
	}
	c.setPeer("peer", linkRate)
	for range 2 { // the second call finds them moving
		if c.move(false); countHandoffs(large) != 10 || countHandoffs(small) != 0 {
			t.Fatalf("got %d and %d handoffs, expected 10 and 0", countHandoffs(large), countHandoffs(small))
		}
	}
	c.now = c.now.Add(time.Second)
	c.HandOffStreams([]string{"large", "absent"})
	c.HandOffStreams([]string{"large"})
	expected := []wire.Handoff{{URL: "peer-resume", Reason: wire.HandoffOverload}, {URL: "peer", Reason: wire.HandoffUpstreamLost}}
	if !slices.Equal(large[0].handoffs, expected) || countHandoffs(large) != 30 || c.getCounter(t, "vokalo_viewer_handoffs_total", "upstream_lost") != 20 {
		t.Fatalf("handoffs = %v and %d in all, expected %v and 30", large[0].handoffs, countHandoffs(large), expected)
	}
}

func TestViewerThatStaysLateIsMoved(t *testing.T) {
	for name, test := range map[string]struct {
		interval       time.Duration
		isReceiverFull bool
		handoff        wire.HandoffReason
		expectedTimes  []int // seconds
	}{
		"slow path":           {time.Second, false, "", []int{2, 32}},
		"slow reader":         {time.Second, true, "", []int{8, 38}},
		"moved for that":      {time.Second, false, wire.HandoffOverload, []int{30}},
		"late only sometimes": {6 * time.Second, false, "", nil},
	} {
		c := newTestCore(t)
		request := c.newResume("star", "")
		request.Handoff = test.handoff
		v, _ := c.join(request)
		var times []int
		for elapsed := time.Duration(0); elapsed < 45*time.Second; elapsed += test.interval {
			c.setPeer("peer", linkRate)
			if v.HandleLateWrite(c.now.Add(elapsed), test.isReceiverFull); len(v.handoffs) > len(times) {
				times = append(times, int(elapsed.Seconds()))
			}
		}
		if !slices.Equal(times, test.expectedTimes) || c.getCounter(t, "vokalo_viewer_handoffs_total", "late") != float64(len(times)) {
			t.Errorf("%s: handed off at %v s, expected %v", name, times, test.expectedTimes)
		}
	}
}

func TestLateViewerStaysWhileItsLongPathIsFull(t *testing.T) {
	c := newTestCore(t)
	v := c.joinMany("star", 1)[0]
	for second := range 10 {
		c.setPeer("peer", linkRate)
		v.hasFullPath = second < 9
		v.HandleLateWrite(c.now.Add(time.Duration(second)*time.Second), false)
		if isMoved := len(v.handoffs) > 0; isMoved == v.hasFullPath {
			t.Fatalf("at %d s, hasFullPath is %v and the handoffs are %v", second, v.hasFullPath, v.handoffs)
		}
	}
}

func TestClosingRecordNamesTheCause(t *testing.T) {
	for _, test := range []struct {
		lateCount      int
		isReceiverFull bool
		reason         fanout.CloseReason
		expected       string // the end of the record
	}{
		{0, false, fanout.CloseByPeer, `"reason":"peer_closed","resumed":true}`},
		{0, false, fanout.CloseUnreachable, `"reason":"unreachable","resumed":true,"abnormal":true}`},
		{1, true, fanout.CloseEnded, `"reason":"ended","cause":"slow_reader","late_write_count":1,"resumed":true,"abnormal":true}`},
		{3, false, fanout.CloseByPeer, `"reason":"peer_closed","handoff":"late","cause":"slow_path","late_write_count":3,"resumed":true,"abnormal":true}`},
	} {
		c, recorder := newTestCore(t), httptest.NewRecorder()
		c.Sessions = new(diagnosis.SessionLog)
		v := c.joinMany("star", 1)[0]
		for second := range test.lateCount {
			c.setPeer("peer", linkRate)
			v.HandleLateWrite(c.now.Add(time.Duration(second)*time.Second), test.isReceiverFull)
		}
		v.Release(test.reason)
		if c.Sessions.ServeHTTP(recorder, httptest.NewRequest("GET", "/?stream=star", nil)); !strings.HasSuffix(recorder.Body.String(), test.expected+"\n") {
			t.Errorf("the record is %s, expected the end %s", recorder.Body, test.expected)
		}
	}
}

func TestLoweredViewerIsUpgraded(t *testing.T) {
	c := newTestCore(t)
	request := c.newResume("star", "high")
	request.AcceptLower = true
	v, _ := c.join(request)
	lowered := v.rendition
	c.UpgradeViewers()
	if v.Release(fanout.CloseStalled); lowered != 0 || v.rendition != 1 || c.getCounter(t, "vokalo_viewer_closes_total", "stalled") != 1 {
		t.Fatalf("renditions = %d then %d, expected 0 then 1, and one counted close", lowered, v.rendition)
	}
}

func TestSessionRecordIsRenewedWhenItIsOutdated(t *testing.T) {
	for name, outdate := range map[string]func(*testCore){
		"ticket is old":      func(c *testCore) { c.now = c.now.Add(auth.TicketLifetime / 2) },
		"fallback has left":  func(c *testCore) { c.setPeer("other", 0) },
		"clock was adjusted": func(c *testCore) { c.Keys.TicketClock.Synchronize(c.now, c.now.Add(time.Hour)) },
	} {
		c := newTestCore(t)
		v := c.joinMany("star", 1)[0]
		c.now = c.now.Add(time.Second)
		c.RefreshSessions()
		outdate(c)
		c.RefreshSessions()
		c.RefreshSessions()
		if _, err := c.Keys.VerifyTicket(v.records[len(v.records)-1].Ticket, "star", c.now.Add(auth.TicketLifetime-time.Second)); len(v.records) != 2 || err != nil {
			t.Errorf("%s: %d session records and error %v, expected 2 and a fresh ticket", name, len(v.records), err)
		}
	}
}

func TestCountsFollowAnyOrderOfAttachesAndReleases(t *testing.T) {
	c, random := newTestCore(t), rand.New(rand.NewPCG(1, 0))
	byStream := map[string][]*testViewer{}
	for range 2000 {
		stream := fmt.Sprint("stream-", random.IntN(5))
		if viewers := byStream[stream]; random.IntN(8) < len(viewers) {
			index := random.IntN(len(viewers))
			viewers[index].Release(fanout.CloseByPeer)
			byStream[stream] = slices.Delete(viewers, index, index+1)
		} else {
			byStream[stream] = append(viewers, c.joinMany(stream, 1)...)
		}
		if count := c.Admission.CountViewers()[stream]; count != len(byStream[stream]) {
			t.Fatalf("stream %s has %d viewers, expected %d", stream, count, len(byStream[stream]))
		}
	}
	c.setPeer("peer", 100*linkRate)
	c.move(true)
	for stream, viewers := range byStream {
		if countHandoffs(viewers) != len(viewers) {
			t.Errorf("%d of the %d viewers of stream %s were handed off", countHandoffs(viewers), len(viewers), stream)
		}
	}
}
