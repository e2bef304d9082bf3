package control

import (
	"log/slog"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	linkRate        = 1e6
	viewerCost      = 1000
	viewerCores     = 40e-6
	broadcasterCost = 5000
)

var viewerCosts = []float64{viewerCost, 2 * viewerCost}

// testRelay is a Core with fake duties, whose clients follow every handoff at once, and one peer.
type testRelay struct {
	isFaultShared bool
	*Core
	now      time.Time
	peerFree float64
	observed Observations

	viewerCount                             int
	encoder                                 *ledger.Entry
	broadcasterCount, subscriptionCount     int
	handoffCounts                           map[wire.HandoffReason]int
	upgradeCount, refreshCount, reportCount int
	isIsolated, isUnsteady                  bool
}

type (
	testEdge     struct{ *testRelay }
	testHLS      struct{}
	testGateway  struct{ *testRelay }
	testParent   struct{ *testRelay }
	testUpstream struct{ *testRelay }
)

func (e testEdge) UpgradeViewers()  { e.upgradeCount++ }
func (e testEdge) RefreshSessions() { e.refreshCount++ }

func (testEdge) DisplaceViewers(float64) {}

// testClient follows a handoff at once.
type testClient struct {
	relay *testRelay
	entry *ledger.Entry
}

func (c testClient) CanMove(wire.HandoffReason) bool { return true }

func (c testClient) Move(handoff wire.Handoff) {
	c.relay.Admission.Release(c.entry)
	c.relay.viewerCount--
	c.relay.handoffCounts[handoff.Reason]++
}

func (testHLS) Tick(bool) {}

func (g testGateway) GetCounts(time.Time) forwarding.Counts {
	return forwarding.Counts{QueuedByOrigins: 2}
}

func (testParent) FenceView(*topology.View)                          {}
func (p testParent) ShedIncreases(getExcess func(live.Load) float64) { getExcess(p.GetLoad()) }
func (p testParent) GetLoad() live.Load                              { return live.Load{Subscriptions: p.subscriptionCount} }
func (testParent) GetRatesByStream() map[string]float64              { return map[string]float64{"cold": 5} }
func (testParent) IsLateAtMostPeers() bool                           { return false }
func (testParent) CountSubscribers() (int, int)                      { return 0, 0 }
func (testParent) PaceLinks(time.Time)                               {}
func (testParent) PrioritizeMostWatched()                            {}
func (testParent) EndLeastWatched(float64, float64) int              { return 0 }
func (testParent) GetOutsideRates() map[string]float64               { return nil }
func (testParent) GetOutsideSentSize() float64                       { return 0 }
func (testParent) AreMostPeersAfterCut() bool                        { return false }
func (testParent) AreMostPeersUnsteady() bool                        { return false }
func (testParent) MeasureQueues() ([]float64, float64)               { return nil, 0 }
func (testGateway) JudgeInput(time.Time) bool                        { return false }
func (testUpstream) Observe(upstream.Observations)                   {}
func (testUpstream) AreLinksClear() bool                             { return false }
func (testUpstream) SetView(*topology.View)                          {}
func (testUpstream) ListUnhealthySources() []string                  { return nil }
func (testUpstream) SetDemotedIDs(map[string]bool)                   {}
func (u testUpstream) DeclinesMoves() bool                           { return u.isUnsteady }
func (u testUpstream) IsIsolated() bool                              { return u.isIsolated }

func newNode(id string, state topology.NodeState) *topology.Node {
	return &topology.Node{ID: id, PublicURL: id, Role: topology.RoleRelay, Tier: topology.TierEdge, EgressRate: linkRate, Alive: true, State: state}
}

func newTestRelay(t *testing.T, viewerCount, broadcasterCount int) *testRelay {
	self := *newNode("self", topology.StateActive)
	r := &testRelay{now: time.Unix(1000, 0), handoffCounts: map[wire.HandoffReason]int{}}
	r.Core = NewCore(r.now, Options{
		Self: self, Admission: admission.NewController(self, admission.Settings{}, 1), Limiter: budget.NewLimiter(linkRate),
		Clock: new(auth.TicketClock), Logger: slog.New(slog.DiscardHandler),
	})
	r.Duties = Duties{
		Edge: testEdge{r}, HLS: testHLS{}, Gateway: testGateway{r}, Parent: testParent{r}, Upstream: testUpstream{r},
		Table: live.NewOriginTable(), ReportNow: func() { r.reportCount++ },
	}
	r.observed.Resources.CoreLimit = 1
	r.setState(topology.StateActive)
	for range viewerCount {
		if !r.admitViewer(admission.Client{Resume: true}, 0) {
			t.Fatalf("viewer %d was not admitted", r.viewerCount)
		}
	}
	for ; r.broadcasterCount < broadcasterCount; r.broadcasterCount++ {
		var decision forwarding.Decision
		move := func(time.Time, wire.Handoff) {
			decision.Release()
			r.broadcasterCount--
		}
		if decision = r.getCapacity().Admit(forwarding.Request{Stream: "shop", Move: move, Cost: broadcasterCost, Resume: true}); !decision.Admit || len(r.getCapacity().PickFallbacks()) != 1 {
			t.Fatalf("broadcaster got %+v, expected admission and one fallback", decision)
		}
	}
	r.run(20 * time.Second)
	return r
}

func (r *testRelay) getCapacity() GatewayCapacity {
	return GatewayCapacity{Admission: r.Admission, Now: func() time.Time { return r.now }}
}

func (r *testRelay) setState(state topology.NodeState) {
	nodes := map[string]*topology.Node{"self": newNode("self", state), "peer": newNode("peer", topology.StateActive)}
	r.ApplyDirectory(r.now, &topology.View{Nodes: nodes}, r.loads, true)
}

func (r *testRelay) admitViewer(client admission.Client, requested int) bool {
	client.Stream, client.Pinned = "star", true
	request := admission.ViewerRequest{Client: client, Rates: viewerCosts, Requested: requested, AcceptLower: client.Resume}
	decision := r.Admission.AdmitViewer(r.now, &request)
	if decision.Action == admission.Admit {
		r.Admission.SetSession(decision.Entry, testClient{r, decision.Entry})
		r.viewerCount++
	}
	return decision.Action == admission.Admit
}

// tick advances by elapsed, during which the process got at most grantedCores and waited for the rest of its need.
func (r *testRelay) tick(elapsed time.Duration, grantedCores float64) {
	sample, neededCores := &r.observed.Resources, 0.004+viewerCores*float64(r.viewerCount)
	r.now = r.now.Add(elapsed)
	sample.At = r.now
	sample.CPUTime += time.Duration(min(neededCores, grantedCores) * float64(elapsed))
	if neededCores > grantedCores && grantedCores > 0 {
		sample.WaitTime += elapsed
	}
	peer := topology.RelayLoad{NodeID: "peer", Free: r.peerFree, ReserveFree: r.peerFree, Refill: r.peerFree}
	loads := &topology.Loads{ReceivedAt: r.now, Relays: []topology.RelayLoad{peer}}
	loads.Health.IsFaultShared = r.isFaultShared
	r.ApplyDirectory(r.now, r.view, loads, true)
	r.Tick(r.now, &r.observed)
}

func (r *testRelay) run(duration time.Duration) {
	for range duration / admission.TickInterval {
		r.tick(admission.TickInterval, r.observed.Resources.CoreLimit)
	}
}

func TestStarvedRelayShedsItsExcessAndOnlyToPeersWithCapacity(t *testing.T) {
	for _, test := range []struct{ coreLimit, peerFree, expectedCount float64 }{
		{0.022, linkRate, 235},
		{0.012, linkRate, 0}, // it could carry 80, which is less than half
		{0.012, 0, 400},
	} {
		r := newTestRelay(t, 400, 0)
		r.peerFree, r.observed.Resources.CoreLimit = test.peerFree, test.coreLimit
		r.tick(admission.TickInterval, test.coreLimit)
		report := r.GetReport(r.now, false)
		isCountExpected := math.Abs(float64(report.Viewers)-test.expectedCount) <= 30
		hasCapacity := report.Free > 0 || r.admitViewer(admission.Client{}, 0)
		if !isCountExpected || hasCapacity || r.reportCount != 1 {
			t.Errorf("%+v: report = %+v, expected no free capacity and an early report", test, report)
		}
	}
}

func TestSaturationEndsByItself(t *testing.T) {
	t.Run("of most relays", func(t *testing.T) { checkRecoveryFromSaturation(t, true, 3*time.Second) })
	t.Run("of one relay", func(t *testing.T) { checkRecoveryFromSaturation(t, false, healthscore.BasePenalty) })
}

func checkRecoveryFromSaturation(t *testing.T, isFaultShared bool, recoveryTime time.Duration) {
	r := newTestRelay(t, 700, 0)
	r.isFaultShared = isFaultShared
	before := r.GetReport(r.now, false)
	for range 20 {
		// Every viewer is late, as on a slow link.
		r.observed.Delivery = ledger.Delivery{WriteLag: 3 * time.Second}
		for index := range uint64(100) {
			r.observed.Delivery.AddSample(1, 0.5)
			r.observed.Delivery.AddPathSample(index, true, 1)
		}
		r.tick(time.Second, 0.002)
	}
	if report := r.GetReport(r.now, false); report.ReserveFree > 0 || report.Viewers != 700 {
		t.Fatalf("report = %+v while saturated, expected no free capacity and every viewer", report)
	}
	r.observed.Delivery = ledger.Delivery{}
	r.run(recoveryTime)
	if after := r.GetReport(r.now, false); math.Abs(after.Limit-before.Limit)+math.Abs(after.Free-before.Free) > 1 {
		t.Fatalf("report = %+v after the saturation, expected the capacity of %+v", after, before)
	}
}

func TestPauseMovesNobodyAndIsFollowedByASlowStart(t *testing.T) {
	r := newTestRelay(t, 300, 0)
	before := r.GetReport(r.now, false)
	r.peerFree = linkRate
	r.tick(5*time.Second, 0)
	for range healthscore.BasePenalty/admission.TickInterval - 1 {
		r.tick(admission.TickInterval, r.observed.Resources.CoreLimit)
		if report := r.GetReport(r.now, false); report.Limit >= before.Limit || report.Viewers != 300 {
			t.Fatalf("report = %+v during the penalty, expected every viewer and a limit below %v", report, before.Limit)
		}
	}
	r.run(admission.TickInterval)
	if after := r.GetReport(r.now, false); after.Limit != before.Limit || !r.admitViewer(admission.Client{}, 0) {
		t.Fatalf("report = %+v after the penalty, expected the limit %v and an admission", after, before.Limit)
	}
}

func TestSharedPauseLowersNoCapacity(t *testing.T) {
	r := newTestRelay(t, 300, 0)
	r.isFaultShared = true
	before := r.GetReport(r.now, false)
	r.peerFree, r.observed.Delivery.WriteLag = linkRate, 5*time.Second
	r.tick(5*time.Second, 0)
	if after := r.GetReport(r.now, false); after.Limit != before.Limit || after.Viewers != 300 {
		t.Fatalf("report = %+v after a pause, expected the limit and the viewers of %+v", after, before)
	}
	if r.admitViewer(admission.Client{}, 0) {
		t.Fatal("a newcomer was admitted while writes are late")
	}
}

func TestSlowLinkIsCutAndItsExcessHandedOff(t *testing.T) {
	r := newTestRelay(t, 400, 2)
	r.peerFree = linkRate
	for index := range uint64(100) {
		r.observed.Delivery.AddSample(0.5, 0.5)
		r.observed.Delivery.AddPathSample(index, true, 0.5)
	}
	r.run(admission.TickInterval)
	if count := r.handoffCounts[wire.HandoffOverload]; count < 200 || count > 300 {
		t.Fatalf("%d of 400 viewers were handed off from a link that delivers half, expected 200 to 300", count)
	}
}

func TestViewersInTheReserveMoveToFreeCapacity(t *testing.T) {
	r := newTestRelay(t, 600, 0)
	if used := r.GetReport(r.now, false).ReserveUsed; used <= 0 || len(r.handoffCounts) > 0 {
		t.Fatalf("ReserveUsed = %.0f with handoffs %v, expected some and none", used, r.handoffCounts)
	}
	r.peerFree = linkRate
	r.run(time.Second)
	if report := r.GetReport(r.now, false); report.ReserveUsed > 0 || r.handoffCounts[wire.HandoffRebalance] != 140 {
		t.Fatalf("report = %+v with handoffs %v, expected a whole reserve after 140", report, r.handoffCounts)
	}
}

func TestLoweredViewersAreUpgradedAndSessionsRefreshed(t *testing.T) {
	r := newTestRelay(t, 0, 0)
	r.admitViewer(admission.Client{Resume: true}, 1)
	if r.run(time.Second); r.upgradeCount == 0 || r.refreshCount != 1 {
		t.Fatalf("%d upgrades and %d refreshes in a second, expected some and 1", r.upgradeCount, r.refreshCount)
	}
}

func TestRelaySealsOnlyWhenEmptyAndThenAdmitsNobody(t *testing.T) {
	for name, test := range map[string]struct{ block, unblock func(*testRelay) }{
		"no capacity elsewhere": {func(r *testRelay) { r.peerFree = 0 }, func(r *testRelay) { r.peerFree = linkRate }},
		"subscriber":            {func(r *testRelay) { r.subscriptionCount = 1 }, func(r *testRelay) { r.subscriptionCount = 0 }},
		"encoder":               {func(r *testRelay) { r.encoder = r.Admission.AdmitEncoder(r.now, "shop") }, func(r *testRelay) { r.Admission.Release(r.encoder) }},
		"timed-out broadcaster": {func(r *testRelay) { r.HandleBroadcasterTimeout(r.now, "shop") }, func(*testRelay) {}},
	} {
		r, request := newTestRelay(t, 100, 3), wire.Subscribe{Slot: "1.0", MayUseReserve: true}
		r.peerFree = linkRate
		test.block(r)
		r.setState(topology.StateDraining)
		if r.run(maxSealDelay / 2); r.GetReport(r.now, false).Sealed || !r.AdmitSubscription(request, live.Load{}) {
			t.Fatalf("%s: the relay sealed", name)
		}
		test.unblock(r)
		if r.run(maxSealDelay); !r.GetReport(r.now, false).Sealed || r.viewerCount+r.broadcasterCount > 0 || r.reportCount != 1 {
			t.Fatalf("%s: report = %+v, expected one early report of an empty, sealed relay", name, r.GetReport(r.now, false))
		}
		if r.setState(topology.StateActive); r.admitViewer(admission.Client{Resume: true}, 0) || r.AdmitSubscription(request, live.Load{}) {
			t.Fatalf("%s: the sealed relay admitted a viewer or a subscription", name)
		}
	}
}

func TestOnlyAnOwnedRelayServesFromItsCachedView(t *testing.T) {
	for tier, expected := range map[topology.Tier]topology.NodeState{topology.TierEdge: topology.StateActive, topology.TierCloud: ""} {
		self := newNode("self", topology.StateActive)
		self.Tier = tier
		if state := GetOwnState(&topology.View{Nodes: map[string]*topology.Node{"self": self}}, self, false); state != expected {
			t.Errorf("state of tier %s = %q, expected %q", tier, state, expected)
		}
	}
}

func TestReportHasStreamsTheClusterTimeAndNoCapacityWhileIsolated(t *testing.T) {
	r, clusterTime := newTestRelay(t, 3, 0), time.Unix(5000, 0)
	r.isIsolated, r.observed.Delay = true, time.Second
	r.ApplyDirectory(r.now, r.view, &topology.Loads{ReceivedAt: r.now, ClusterTime: clusterTime}, true)
	r.observed.Resources = resource.Sample{}
	r.run(2 * time.Second)
	report, expectedStreams := r.GetReport(r.now, true), []topology.StreamReport{{Stream: "cold", ParentRate: 5}, {Stream: "star", Viewers: 3}}
	if !reflect.DeepEqual(report.Streams, expectedStreams) || report.Free+report.ReserveFree+report.Refill > 0 || report.QueuedBroadcasters != 2 ||
		report.ClusterTime != clusterTime.UnixMilli()+2000 || !report.IsClockSynchronized || report.DeliveryDelay != time.Second {
		t.Fatalf("report = %+v", report)
	}
}

func TestRelayThatDeclinesMovesAdvertisesNoCapacityForThem(t *testing.T) {
	r := newTestRelay(t, 3, 0)
	r.isUnsteady = true
	if report := r.GetReport(r.now, false); report.Refill+report.Spare > 0 || report.Free == 0 {
		t.Fatalf("report = %+v, expected capacity for newcomers only", report)
	}
}
