package leader_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// fleet has 4 central relays, then edges in 12 regions.
type fleet struct {
	state   *state.State
	tracker *leader.Tracker
	ids     []string
	report  topology.Report
	now     time.Duration
}

func newFleet(relayCount int) *fleet {
	f := &fleet{state: state.New(), tracker: leader.NewTracker(rand.New(rand.NewPCG(1, 0)))}
	f.state.Apply(state.Command{Initialize: 1})
	for index := range relayCount {
		node := topology.Node{
			ID: fmt.Sprint("r", index), Role: topology.RoleRelay, Tier: topology.TierCentral, Region: fmt.Sprint(index % 12), Address: "host:1", EgressRate: 1e6,
		}
		if index >= 4 {
			node.Tier = topology.TierEdge
		}
		f.state.Apply(state.Command{Activate: &state.Activation{Node: node, BootID: 1}})
		f.ids = append(f.ids, node.ID)
	}
	f.runFor(time.Second, f.ids)
	return f
}

// runFor advances time while only the given nodes send heartbeats, and returns the number of moves.
func (f *fleet) runFor(duration time.Duration, ids []string) (moveCount int) {
	for range duration / leader.MaintenanceInterval {
		f.now += leader.MaintenanceInterval
		for _, id := range ids {
			f.tracker.RecordHeartbeat(f.state.Nodes[id], f.state.Revision, f.report, true, f.now)
		}
		maintenance := f.tracker.PlanMaintenance(f.state, f.now)
		f.state.Apply(state.Command{Maintain: &maintenance})
		moveCount += len(maintenance.Moves)
	}
	return moveCount
}

func TestSilentDrainingRelayIsNeverSealed(t *testing.T) {
	f := newFleet(6)
	f.state.Apply(state.Command{StartDrain: &state.Drain{NodeID: "r0", Cause: state.DrainByOperator}})
	f.runFor(time.Minute, f.ids[1:])
	if node := f.state.Nodes["r0"]; node.State != topology.StateDraining || node.Alive {
		t.Fatalf("node %+v, expected draining and not alive", node)
	}
}

func TestLeaderThatHearsNobodyChangesNothing(t *testing.T) {
	f := newFleet(10)
	revision := f.state.Revision
	f.runFor(time.Minute, nil)
	f.runFor(time.Second, f.ids[:2])
	f.runFor(time.Second, f.ids[:7])
	f.runFor(time.Second, f.ids)
	if f.state.Revision != revision {
		t.Fatalf("revision rose from %d to %d", revision, f.state.Revision)
	}
}

func TestReturnedRelayFillsSlowlyOnlyWhileSubscribed(t *testing.T) {
	for subscriptionCount, expected := range []int{128, 10} {
		f := newFleet(4)
		f.report.Subscriptions = subscriptionCount
		if moveCount := f.runFor(10*time.Second, f.ids[1:]); moveCount != 128 {
			t.Fatalf("%d moves after the expiry, expected 128", moveCount)
		}
		if moveCount := f.runFor(2*time.Second, f.ids); moveCount != expected {
			t.Fatalf("%d subscriptions: %d moves in 2 s, expected %d", subscriptionCount, moveCount, expected)
		}
	}
}

func TestLoadSampleIsBoundedAndCoversFleet(t *testing.T) {
	f, seen := newFleet(800), map[string]bool{}
	for range 500 {
		ids, regionCount := f.tracker.SampleLoads("5").NodeIDs, 0
		for _, id := range ids {
			if seen[id] = true; f.state.Nodes[id].Region == "5" {
				regionCount++
			}
		}
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(ids))))
		if len(ids) > leader.MaxSampleSize || distinctCount != len(ids) || regionCount < 16 || !slices.Contains(ids, "r0") {
			t.Fatalf("sample %v has %d relays of the region and %d distinct ones", ids, regionCount, distinctCount)
		}
	}
	if len(seen) != 800 {
		t.Fatalf("%d of 800 relays were sampled", len(seen))
	}
}

func TestLoadSampleCarriesServedWaits(t *testing.T) {
	f := newFleet(4)
	for reported, expected := range map[time.Duration]time.Duration{0: 0, 2250 * time.Millisecond: 3 * time.Second} {
		f.report.ServedWait = reported
		f.runFor(time.Second, f.ids)
		if got := f.tracker.SampleLoads("").Expand(time.Time{}).Relays[3].ServedWait; got != expected {
			t.Errorf("ServedWait = %v for a report of %v, expected %v", got, reported, expected)
		}
	}
}

func TestStreamTotalsFollowReportsAndExpiry(t *testing.T) {
	f := newFleet(4)
	f.report.Streams = []topology.StreamReport{{Stream: "star", Viewers: 10, ParentRate: 0.1}}
	f.runFor(time.Second, f.ids)
	f.runFor(5*time.Second, f.ids[1:])
	if total := f.tracker.GetStreamTotals().Get("star"); total.ViewerCount != 30 {
		t.Fatalf("total %+v, expected 30 viewers", total)
	}
	f.report.Streams = nil
	f.runFor(time.Second, f.ids)
	if totals := f.tracker.GetStreamTotals(); totals.Len() != 0 {
		t.Fatalf("totals %+v, expected none", totals)
	}
}

func TestHeadroomDividesRoomByAudience(t *testing.T) {
	f := newFleet(4)
	f.report = topology.Report{Free: 1000, ReserveFree: 6000, ParentRate: 750_000, Streams: []topology.StreamReport{{Stream: "star", Viewers: 10, ParentRate: 25_000}}}
	f.runFor(time.Second, f.ids)
	// Each relay offers 500 + 1,000 bytes/s to its 10 viewers, and each of two holders 200,000 bytes/s.
	if headroom := f.tracker.ComputeHeadroom(f.state, "star"); headroom != (auth.Headroom{ViewerBitrate: 1200, FanOutPercent: 400}) {
		t.Errorf("headroom = %+v, expected 1200 bit/s and 400%%", headroom)
	}
	if headroom := f.tracker.ComputeHeadroom(f.state, "unwatched"); headroom != (auth.Headroom{}) {
		t.Errorf("headroom = %+v, expected no limit", headroom)
	}
}

func TestStreamRecordsAreBoundedAndNoEpochRepeats(t *testing.T) {
	const streamCount = state.MaxStreamCount + 3000
	f := newFleet(4)
	epochs := map[string]uint32{}
	openStream := func(name string) {
		result := f.state.Apply(state.Command{Open: &state.Open{Stream: name, TokenIssuedAt: 9}})
		if result.Err != nil || result.Epoch <= epochs[name] {
			t.Fatalf("stream %s got %+v after epoch %d", name, result, epochs[name])
		}
		epochs[name] = result.Epoch
	}
	for index := range streamCount {
		for range 1 + index%3 {
			openStream(fmt.Sprint("s", index))
		}
	}
	for index := range 500 {
		f.state.Apply(state.Command{End: &state.End{Stream: fmt.Sprint("s", index), RevokeAt: 1}})
		f.report.Streams = append(f.report.Streams, topology.StreamReport{Stream: fmt.Sprint("s", 500+index), Epoch: 1})
	}
	if f.runFor(10*time.Second, f.ids); len(f.state.Streams) != streamCount {
		t.Fatalf("%d of %d records remain, although no origin has reported", len(f.state.Streams), streamCount)
	}
	for _, hall := range topology.Halls {
		f.state.Apply(state.Command{Activate: &state.Activation{Node: topology.Node{ID: hall, Role: topology.RoleOrigin, Hall: hall, Address: "host:1"}, BootID: 1}})
		f.ids = append(f.ids, hall)
	}
	if f.runFor(20*time.Second, f.ids); len(f.state.Streams) != state.MaxStreamCount {
		t.Fatalf("%d records remain, expected %d", len(f.state.Streams), state.MaxStreamCount)
	}
	snapshot, err := f.state.EncodeSnapshot()
	if err == nil {
		f.state, err = state.DecodeSnapshot(snapshot)
	}
	if err != nil {
		t.Fatal(err)
	}
	for index := range streamCount {
		name := fmt.Sprint("s", index)
		if _, found := f.state.Streams[name]; !found && (index < 1000 || index >= streamCount-1000) {
			t.Fatalf("stream %s is revoked, on air or recent, and was forgotten", name)
		} else if !found && index%2 == 0 {
			f.state.Apply(state.Command{End: &state.End{Stream: name, RevokeAt: 1}}) // this creates a record too
		}
		if index >= 500 {
			openStream(name)
		}
	}
}

func TestUpgradeTimeAdvancesByTheShareThatFits(t *testing.T) {
	f, start := newFleet(6), time.Unix(1_800_000_000, 0)
	oldest := start.Add(-time.Minute).UnixMilli()
	startTimes := [...]int64{oldest, oldest + 1000, oldest + 2000, oldest + 3000, oldest + 43000}
	for _, test := range []struct {
		upgradeFree, queuedRate float64
		grantedRate, expected   int64
	}{
		{upgradeFree: -50},
		{upgradeFree: 50, queuedRate: 50},
		{upgradeFree: 20, grantedRate: 10},
		{upgradeFree: 20, expected: oldest + 400},
		{upgradeFree: 100, expected: oldest + 2000},
		{upgradeFree: 175, expected: oldest + 23000},
	} {
		f.report = topology.Report{
			Deficit: 400, Refill: 50, UpgradeFree: test.upgradeFree, QueuedRate: test.queuedRate,
			UpgradeBacklog: &topology.UpgradeBacklog{
				GrantedRate: test.grantedRate, WaitingRate: 100 - test.grantedRate, StartTimes: startTimes,
			},
			ClusterTime: start.Add(f.now).UnixMilli(),
		}
		f.runFor(time.Second, f.ids)
		if got := f.tracker.SampleLoads("").UpgradedBefore; got < test.expected-20 || got > test.expected+20 {
			t.Fatalf("UpgradedBefore = %d with %+v, expected %d", got, test, test.expected)
		}
	}
}

func TestUpgradeTimeAdvancesOnlyWithCapacityForEveryUpgrade(t *testing.T) {
	f, start := newFleet(6), time.Unix(1_800_000_000, 0)
	run := func(report topology.Report) int64 {
		report.ClusterTime = start.Add(f.now).UnixMilli()
		f.report = report
		f.runFor(time.Second, f.ids)
		return f.tracker.SampleLoads("").UpgradedBefore
	}
	if got := run(topology.Report{Deficit: 100, Refill: 150, QueuedRate: 100}); got != 0 {
		t.Fatalf("UpgradedBefore = %d while a queue takes the capacity, expected 0", got)
	}
	granted := run(topology.Report{Deficit: 100, Refill: 150})
	if age := start.Add(f.now).Sub(time.UnixMilli(granted)); age < 10*time.Second || age > 15*time.Second {
		t.Fatalf("UpgradedBefore is %v ago with capacity for all, expected about 12 s", age)
	}
	f.tracker = leader.NewTracker(rand.New(rand.NewPCG(2, 0)))
	if got := run(topology.Report{Deficit: 100, UpgradedBefore: granted}); got != granted {
		t.Fatalf("UpgradedBefore = %d at a new leader, expected the relays' %d", got, granted)
	}
}

func TestResumesCountOnceTheSourceReportIsGone(t *testing.T) {
	f := newFleet(2)
	frozenAt, target := f.now, f.state.Nodes[f.ids[1]]
	for _, report := range []topology.Report{{Viewers: 5, ResumeCount: 3}, {Viewers: 6, ResumeCount: 4}} {
		f.now += 500 * time.Millisecond
		f.tracker.RecordHeartbeat(target, f.state.Revision, report, false, f.now)
	}
	for oldestReportAt, expected := range map[time.Duration]int{frozenAt: 2, f.now: 5, f.now + time.Second: 6} {
		if count := f.tracker.GetSession(target).CountSettledViewers(oldestReportAt); count != expected {
			t.Errorf("with the oldest report at %v the count is %d, expected %d", oldestReportAt, count, expected)
		}
	}
}

func TestStreamCountsAFrozenRelaysViewersOnce(t *testing.T) {
	f := newFleet(2)
	sendReport := func(index, viewerCount, resumeCount int, hasStreams bool) *leader.Session {
		node, streams := f.state.Nodes[f.ids[index]], []topology.StreamReport{{Stream: "shop", Viewers: viewerCount}}
		f.tracker.RecordHeartbeat(node, f.state.Revision, topology.Report{Viewers: viewerCount, ResumeCount: resumeCount, Streams: streams}, hasStreams, f.now)
		return f.tracker.GetSession(node)
	}
	requireCount := func(stage string, current, stale []*leader.Session) {
		if count := f.tracker.GetStreamTotals().Get("shop").ViewerCount - leader.NewViewerExcess(current, stale).CountViewers("shop"); count != 5 {
			t.Errorf("%s, the stream has %d viewers, expected 5", stage, count)
		}
	}
	source, target := sendReport(0, 3, 0, true), sendReport(1, 1, 0, true)
	both := []*leader.Session{source, target}
	f.now += 1500 * time.Millisecond
	sendReport(1, 5, 3, true) // with one newcomer
	requireCount("while the source is silent", both, nil)
	f.now += 2 * time.Second
	sendReport(1, 5, 3, true)
	requireCount("once it is overdue", both[1:], both[:1])
	sendReport(0, 0, 0, false)
	requireCount("while it runs, and its report of streams is old", both, nil)
	sendReport(0, 0, 0, true)
	requireCount("after its next report of streams", both, nil)
}

func TestLeadersQueueDelayDoesNotCountAsSilence(t *testing.T) {
	f := newFleet(6)
	f.tracker.SetQueueDelay(2 * time.Second)
	if f.runFor(6*time.Second, f.ids[1:]); !f.state.Nodes["r0"].Alive {
		t.Fatal("a lease expired after 6 s, although heartbeats wait for 2 s")
	}
	if f.runFor(2*time.Second, f.ids[1:]); f.state.Nodes["r0"].Alive {
		t.Fatal("a silent node is alive after 8 s")
	}
}

func TestUnservedHeartbeatsKeepTheLease(t *testing.T) {
	f := newFleet(6)
	for range 5 {
		f.tracker.RecordUnservedHeartbeat(f.state, "r0", f.now)
		f.runFor(4*time.Second, f.ids[2:])
	}
	if !f.state.Nodes["r0"].Alive || f.state.Nodes["r1"].Alive {
		t.Fatalf("%+v has sent heartbeats, and %+v none", f.state.Nodes["r0"], f.state.Nodes["r1"])
	}
}
