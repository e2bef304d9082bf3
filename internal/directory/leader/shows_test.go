package leader_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// showFixture is a directory with one stream, and two origins whose reports the test sets.
type showFixture struct {
	t           *testing.T
	state       *state.State
	tracker     *leader.Tracker
	now         time.Duration
	wallTime    time.Time
	reports     [2]*topology.Report // nil while that origin is down
	heardEdgeID string              // of an edge that reports too, or ""
}

func newShowFixture(t *testing.T) *showFixture {
	f := &showFixture{t: t, state: state.New(), wallTime: time.Unix(1_800_000_000, 0)}
	f.state.Apply(state.Command{Initialize: 1})
	f.state.Apply(state.Command{Upgrade: state.LatestVersion})
	for _, hall := range topology.Halls {
		f.state.Apply(state.Command{Activate: &state.Activation{Node: topology.Node{ID: hall, Role: topology.RoleOrigin, Hall: hall, Address: "host:1", IngressRate: 1, EgressRate: 1}, BootID: 1}})
	}
	f.changeLeader()
	return f
}

// changeLeader discards all that a snapshot lacks.
func (f *showFixture) changeLeader() {
	snapshot, err := f.state.EncodeSnapshot()
	if err == nil {
		f.state, err = state.DecodeSnapshot(snapshot)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	f.tracker, f.now = leader.NewTracker(rand.New(rand.NewPCG(1, 1))), 0
}

func (f *showFixture) issueGrant(expectedShow uint32) {
	f.t.Helper()
	if result := f.state.Apply(state.Command{Open: &state.Open{Stream: "shop", NamesShow: true}}); result.Show != expectedShow {
		f.t.Fatalf("epoch %d has show %d, expected %d", result.Epoch, result.Show, expectedShow)
	}
}

func makeInputReport(epoch uint32, isInterrupted bool, endedEpoch uint32) *topology.Report {
	report := &topology.Report{EndedEpochs: map[string]uint32{"shop": endedEpoch}}
	if epoch != 0 {
		report.Streams = []topology.StreamReport{{Stream: "shop", Epoch: epoch, Interrupted: isInterrupted}}
	}
	return report
}

func (f *showFixture) setInput(epoch uint32, isInterrupted bool, endedEpoch uint32) {
	report := makeInputReport(epoch, isInterrupted, endedEpoch)
	f.reports = [2]*topology.Report{report, report}
}

// expectEvents runs for duration, and commits every update twice, as a retry may.
func (f *showFixture) expectEvents(duration time.Duration, expected ...string) {
	f.t.Helper()
	for end := f.now + duration; f.now < end; f.now += leader.ShowInterval {
		for index, report := range f.reports {
			if report != nil {
				f.tracker.RecordHeartbeat(f.state.Nodes[topology.Halls[index]], 0, *report, true, f.now)
				report.Recordings = slices.Clone(report.Recordings)
				for position := range report.Recordings {
					report.Recordings[position].GrowthAge += leader.ShowInterval
				}
			}
		}
		if f.heardEdgeID != "" {
			f.tracker.RecordHeartbeat(f.state.Nodes[f.heardEdgeID], 0, topology.Report{}, true, f.now)
		}
		update := f.tracker.PlanShows(f.state, 30*time.Second, f.now, f.wallTime)
		f.wallTime = f.wallTime.Add(leader.ShowInterval)
		update.Receivers = []string{"hook"}
		f.state.Apply(state.Command{UpdateShows: &update})
		f.state.Apply(state.Command{UpdateShows: &update})
	}
	events, first, _ := f.state.ListEvents("hook", 100)
	f.state.Apply(state.Command{RecordDelivery: &state.EventDelivery{Receiver: "hook", Next: first + uint64(len(events))}})
	var actual []string
	for _, event := range events {
		description := fmt.Sprintf("%s %s show=%d epoch=%d", event.Type, event.Reason, event.Show, event.Epoch)
		if event.MissingCount > 0 {
			description += fmt.Sprint(" missing=", event.MissingCount)
		}
		actual = append(actual, description)
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("events are %q, expected %q", actual, expected)
	}
}

func startShow(t *testing.T) *showFixture {
	f := newShowFixture(t)
	f.issueGrant(1)
	f.setInput(1, false, 0)
	f.expectEvents(10*time.Second, "stream.started opened show=1 epoch=1")
	return f
}

func TestShowContinuesAcrossEpochsAndLeaders(t *testing.T) {
	f := startShow(t)
	f.issueGrant(1) // a change of ladder
	f.reports[0] = makeInputReport(2, false, 0)
	f.reports[1] = makeInputReport(1, true, 0)
	f.expectEvents(5 * time.Second)
	f.changeLeader()
	f.expectEvents(time.Minute)
	f.setInput(2, true, 0)
	f.expectEvents(29*time.Second, "stream.unhealthy input_lost show=1 epoch=2")
	f.issueGrant(1)
	f.setInput(0, false, 0)
	f.expectEvents(20 * time.Second) // the grant waits in a queue
	f.setInput(3, false, 0)
	f.expectEvents(time.Second, "stream.recovered reconnected show=1 epoch=3")
	f.reports = [2]*topology.Report{}
	f.expectEvents(10*time.Minute, "stream.unhealthy origins_unreachable show=1 epoch=3")
	f.setInput(0, false, 0)
	f.expectEvents(25 * time.Second)
	f.setInput(3, false, 0)
	f.expectEvents(time.Second, "stream.recovered resumed show=1 epoch=3")
}

func TestShowTimesOut(t *testing.T) {
	f := startShow(t)
	f.setInput(1, true, 0)
	f.expectEvents(30*time.Second, "stream.unhealthy input_lost show=1 epoch=1")
	f.expectEvents(10*time.Second, "stream.ended timeout show=1 epoch=1")
	f.issueGrant(2)
	f.setInput(2, false, 0)
	f.expectEvents(time.Second, "stream.started opened show=2 epoch=2")
}

func TestGrantOvertakesTimeout(t *testing.T) {
	f := startShow(t)
	f.issueGrant(1)
	timeout := state.ShowChange{Event: state.Event{Type: state.EventEnded, Reason: state.ReasonTimeout, Stream: "shop", Show: 1, Epoch: 1}, GrantedEpoch: 1}
	f.state.Apply(state.Command{UpdateShows: &state.ShowUpdate{Changes: []state.ShowChange{timeout}, Receivers: []string{"hook"}}})
	f.expectEvents(time.Second)
}

func TestExplicitEndIsImmediate(t *testing.T) {
	f := startShow(t)
	f.reports[0] = makeInputReport(0, false, 1) // the other hall's report is stale
	f.expectEvents(leader.ShowInterval, "stream.ended publisher show=1 epoch=1")
	f.expectEvents(5 * time.Second)

	f.issueGrant(2)
	f.issueGrant(2) // epoch 2 began and ended between two reports
	f.setInput(3, false, 2)
	f.expectEvents(2*time.Second, "stream.started opened show=2 epoch=2", "stream.ended publisher show=2 epoch=2", "stream.started opened show=3 epoch=3")

	f.state.Apply(state.Command{End: &state.End{Stream: "shop"}})
	f.changeLeader()
	f.expectEvents(leader.ShowInterval, "stream.ended operator show=3 epoch=3")
	f.expectEvents(time.Minute)
	f.issueGrant(4)
}

func TestFirstReleaseStreamGetsNoStaleEvents(t *testing.T) {
	f := newShowFixture(t)
	for range 7 {
		f.state.Apply(state.Command{Open: &state.Open{Stream: "shop"}})
	}
	f.issueGrant(8)
	f.setInput(8, false, 7)
	f.expectEvents(5*time.Second, "stream.started opened show=8 epoch=8")
}

func (f *showFixture) setStoredInput(epoch, storedShow, endedEpoch uint32) {
	f.setInput(epoch, false, endedEpoch)
	f.reports[0].Streams[0].Show = storedShow
}

func TestEventsNameTheShowThatIsStored(t *testing.T) {
	f := startShow(t)
	f.issueGrant(1) // it is attached only after the show has ended
	f.setInput(0, false, 0)
	f.expectEvents(time.Minute, "stream.unhealthy input_lost show=1 epoch=1", "stream.ended timeout show=1 epoch=2")
	f.issueGrant(3)
	f.setStoredInput(2, 1, 0)
	f.expectEvents(5*time.Second, "stream.started opened show=1 epoch=2")
	f.setStoredInput(3, 3, 0)
	f.expectEvents(5*time.Second, "stream.ended publisher show=1 epoch=2", "stream.started opened show=3 epoch=3")
	f.issueGrant(3) // before the directory has heard of the end
	f.setStoredInput(4, 3, 3)
	f.expectEvents(5*time.Second, "stream.ended publisher show=3 epoch=3", "stream.started opened show=4 epoch=4")
}

func TestReturningHallDoesNotStartEndedShow(t *testing.T) {
	f := startShow(t)
	f.reports = [2]*topology.Report{nil, makeInputReport(0, false, 0)}
	f.expectEvents(time.Minute, "stream.unhealthy input_lost show=1 epoch=1", "stream.ended timeout show=1 epoch=1")
	f.reports[0] = makeInputReport(1, false, 0) // from before its pause
	f.expectEvents(2 * time.Second)
	f.reports[0] = makeInputReport(1, true, 0)
	f.expectEvents(10 * time.Second)
	f.issueGrant(2)
}

func TestOperatorEndAfterRestoreNamesTheEpochOnAir(t *testing.T) {
	f := startShow(t)
	f.state.InheritedEpochBound = 101_000
	f.state.Apply(state.Command{End: &state.End{Stream: "shop"}})
	f.expectEvents(time.Second, "stream.ended operator show=1 epoch=1")
	f.issueGrant(101_001)
}

func TestOnlyDelayedEventsEnterTheCheckpoint(t *testing.T) {
	f := startShow(t)
	isSaveDue := func() bool { return f.tracker.PlanEventQueue(f.state, []string{"hook"}, f.now) != nil }
	for range 2 {
		if isSaveDue() {
			t.Error("a save is due although every event is delivered")
		}
	}
	ended := state.ShowChange{Event: state.Event{Type: state.EventEnded, Stream: "shop", Show: 1, Epoch: 1}}
	f.state.Apply(state.Command{UpdateShows: &state.ShowUpdate{Receivers: []string{"hook"}, Changes: []state.ShowChange{ended}}})
	if atOnce, later := isSaveDue(), isSaveDue(); atOnce || !later {
		t.Errorf("a save is due at once: %t, and at the next call: %t; expected false and true", atOnce, later)
	}
}

// activateEdges adds the gateway "edge", and another edge that keeps reporting.
func (f *showFixture) activateEdges() {
	f.heardEdgeID = "other"
	for _, id := range []string{"edge", f.heardEdgeID} {
		edge := topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierEdge, Address: id + ":1", EgressRate: 1}
		f.state.Apply(state.Command{Activate: &state.Activation{Node: edge}})
	}
}

func TestShowOutlastsALongCutOfTheSite(t *testing.T) {
	cutSite := func() *showFixture {
		f := startShow(t)
		f.activateEdges()
		f.tracker.PlanMaintenance(f.state, f.now) // opens the sessions
		f.heardEdgeID = ""
		f.setInput(1, true, 0)
		f.reports[0].Streams[0].CutGateway = "edge"
		f.expectEvents(30*time.Second, "stream.unhealthy input_lost show=1 epoch=1")
		f.setInput(0, false, 0)
		f.expectEvents(59 * time.Minute)
		return f
	}
	f := cutSite()
	f.heardEdgeID = "other" // the link is back, and the gateway is not
	f.expectEvents(30 * time.Second)
	f.expectEvents(5*time.Second, "stream.ended timeout show=1 epoch=1")
	cutSite().expectEvents(2*time.Minute, "stream.ended timeout show=1 epoch=1")
}

func TestShowOutlastsACutOfItsGateway(t *testing.T) {
	for _, hasExited := range []bool{false, true} {
		f, isDisconnected := startShow(t), new(atomic.Bool)
		f.activateEdges()
		report := topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Ingest: &topology.IngestReport{Epoch: 1}}}}
		f.tracker.RecordHeartbeat(f.state.Nodes["edge"], 0, report, true, f.now)
		f.tracker.GetSession(f.state.Nodes["edge"]).IsDisconnected = isDisconnected
		isDisconnected.Store(hasExited)
		f.setInput(1, true, 0)
		f.expectEvents(30*time.Second, "stream.unhealthy input_lost show=1 epoch=1")
		if !hasExited {
			isDisconnected.Store(true) // by the replica's timeout
			f.expectEvents(90 * time.Second)
		}
		f.expectEvents(10*time.Second, "stream.ended timeout show=1 epoch=1")
	}
}

func TestShowOutlastsChangesOfLeaderInACutOfItsGateway(t *testing.T) {
	f := startShow(t)
	f.activateEdges()
	changeLeader := func() {
		f.changeLeader()
		f.tracker.PlanMaintenance(f.state, f.now) // opens the sessions
	}
	changeLeader()
	f.setInput(1, true, 0)
	f.reports[0].Streams[0].CutGateway = "edge"
	f.expectEvents(time.Minute, "stream.unhealthy input_lost show=1 epoch=1")
	f.setInput(0, false, 0) // the broadcast has expired at the origins
	changeLeader()
	f.expectEvents(2 * time.Minute)
	f.expectEvents(10*time.Second, "stream.ended timeout show=1 epoch=1")
}

func TestStoredEndEndsAShowAfterARestartOfTheHalls(t *testing.T) {
	f := startShow(t)
	f.setInput(0, false, 0)
	f.expectEvents(time.Second, "stream.unhealthy input_lost show=1 epoch=1")
	reply, err := f.tracker.AnswerHeartbeat(f.state, topology.RoleOrigin, &protocol.Heartbeat{NodeID: topology.Halls[0], BootID: 1}, f.now)
	if err != nil || !slices.Equal(reply.InputlessShows, []string{"shop"}) {
		t.Fatalf("got InputlessShows %q and error %v, expected the open show", reply.InputlessShows, err)
	}
	f.reports[0] = &topology.Report{StoredEnds: map[string]topology.StoredEnd{"shop": {LastEpoch: 1, EndedEpoch: 1}}}
	f.expectEvents(time.Minute, "stream.ended publisher show=1 epoch=1")
}

func TestNewLeaderAwaitsTheStoredEndOfEachHall(t *testing.T) {
	f := startShow(t)
	f.changeLeader()
	requireEnd := func(hallIndex int, report topology.Report, expected leader.StreamEnd) {
		t.Helper()
		f.tracker.RecordHeartbeat(f.state.Nodes[topology.Halls[hallIndex]], 0, report, true, f.now)
		expected.IsAfterOutage = f.now < timing.BroadcastGrace
		if actual := f.tracker.FindStreamEnd(f.state, "shop", f.now); actual != expected {
			t.Fatalf("got %+v, expected %+v", actual, expected)
		}
	}
	open, ended := topology.StoredEnd{LastEpoch: 1}, topology.StoredEnd{LastEpoch: 2, EndedEpoch: 2}
	requireEnd(0, topology.Report{}, leader.StreamEnd{IsPending: true}) // as release 547cd82 reports
	requireEnd(1, topology.Report{StoredEnds: map[string]topology.StoredEnd{}}, leader.StreamEnd{IsPending: true})
	requireEnd(1, topology.Report{StoredEnds: map[string]topology.StoredEnd{"shop": open}}, leader.StreamEnd{StoredEnd: open})
	requireEnd(0, topology.Report{StoredEnds: map[string]topology.StoredEnd{"shop": ended}}, leader.StreamEnd{StoredEnd: ended, IsComplete: true})
	requireEnd(0, topology.Report{EndedEpochs: map[string]uint32{"shop": 1}}, leader.StreamEnd{StoredEnd: topology.StoredEnd{LastEpoch: 1, EndedEpoch: 1}})
	for f.now <= timing.BroadcastGrace {
		f.now += time.Second
		f.tracker.RecordHeartbeat(f.state.Nodes[topology.Halls[1]], 0, topology.Report{}, true, f.now)
		requireEnd(0, topology.Report{}, leader.StreamEnd{})
	}
}

func TestSlowInputIsUnhealthy(t *testing.T) {
	f := startShow(t)
	gateway := topology.Node{ID: "c0", Role: topology.RoleRelay, Tier: topology.TierCentral, Address: "host:2", PublicURL: "http://host", EgressRate: 1, IngressRate: 1}
	f.state.Apply(state.Command{Activate: &state.Activation{Node: gateway, BootID: 1}})
	for _, speed := range []float32{0.3, 0} {
		streams := []topology.StreamReport{{Stream: "shop", Ingest: &topology.IngestReport{Epoch: 1, SlowSpeed: speed}}}
		f.tracker.RecordHeartbeat(f.state.Nodes["c0"], 0, topology.Report{Streams: streams}, true, f.now)
		f.tracker.Lock.Lock()
		f.tracker.SumReports()
		f.tracker.Lock.Unlock()
		expected := map[bool]string{true: "stream.unhealthy input_slow", false: "stream.recovered resumed"}[speed > 0]
		f.expectEvents(time.Minute, expected+" show=1 epoch=1")
	}
}
