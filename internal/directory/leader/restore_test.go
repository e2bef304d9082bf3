package leader_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var lostCheckpoint = topology.Checkpoint{
	ClusterID: "cluster", Lineage: topology.Lineage{CheckpointID: topology.CheckpointID{DirectoryID: "lost", Version: 5}},
	Shards: topology.ShardTable{Count: 1}, Policy: topology.Policy{Playback: topology.PlaybackPublic}, EpochBound: 1000,
}

func foundDirectory(t *testing.T, first *state.State) *showFixture {
	f := &showFixture{t: t, state: first}
	f.state.Apply(state.Command{Initialize: 1})
	f.state.Apply(state.Command{Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "new"}})
	f.state.Apply(state.Command{Upgrade: state.LatestVersion})
	f.changeLeader()
	return f
}

func restoreDirectory(t *testing.T) *showFixture {
	restored, err := state.Restore(&lostCheckpoint)
	if err != nil {
		t.Fatal(err)
	}
	return foundDirectory(t, restored)
}

// sendHeartbeat does what the directory's server does.
func (f *showFixture) sendHeartbeat(role topology.Role, heartbeat protocol.Heartbeat) (protocol.HeartbeatReply, error) {
	if heartbeat.Activate != nil {
		command, err := f.tracker.MakeActivation(f.state, role, &heartbeat)
		if err == nil {
			err = f.state.Apply(command).Err
		}
		if err != nil {
			return protocol.HeartbeatReply{}, err
		}
	}
	return f.tracker.AnswerHeartbeat(f.state, role, &heartbeat, f.now)
}

func (f *showFixture) activateOrigin(hall string, stored topology.CheckpointID) error {
	node := topology.Node{ID: hall, Role: topology.RoleOrigin, Hall: hall, Address: "host:1"}
	report := topology.Report{Checkpoint: &topology.CheckpointReport{CheckpointID: stored}}
	_, err := f.sendHeartbeat(node.Role, protocol.Heartbeat{NodeID: hall, BootID: 1, Activate: &node, Report: report})
	return err
}

// isRelayAnswered asks as a running relay with revision, and as a restarted one that has cached it.
func (f *showFixture) isRelayAnswered(revision uint64) (isAnswered bool) {
	node := topology.Node{ID: "edge", Role: topology.RoleRelay, Tier: topology.TierEdge, Address: "host:1", EgressRate: 1}
	for _, heartbeat := range []protocol.Heartbeat{
		{NodeID: node.ID, BootID: 1, Activate: &node, CachedRevision: revision}, {NodeID: node.ID, Revision: revision},
	} {
		reply, _ := f.sendHeartbeat(node.Role, heartbeat)
		isAnswered = isAnswered || reply.Delta != nil
	}
	return isAnswered
}

func TestUnconfirmedDirectoryAnswersNoNode(t *testing.T) {
	later := topology.CheckpointID{DirectoryID: "lost", Version: 6}
	for name, f := range map[string]*showFixture{
		"restored": restoreDirectory(t), "bootstrapped": foundDirectory(t, state.New()),
	} {
		if f.isRelayAnswered(900) {
			t.Errorf("the %s directory gives a relay its policy before any origin has joined", name)
		}
		if err := f.activateOrigin("a", topology.CheckpointID{}); !errors.Is(err, state.ErrUnavailable) {
			t.Errorf("the %s directory answers an empty origin with %v, expected that it is unavailable", name, err)
		}
		if err := f.activateOrigin("b", later); !errors.Is(err, state.ErrInvalid) {
			t.Errorf("the %s directory answers an origin that knows more with %v, expected a refusal", name, err)
		}
		if f.isRelayAnswered(0) || f.tracker.CheckAuthority(f.state) == nil {
			t.Errorf("the %s directory has authority, although only an empty origin has joined", name)
		}
	}
}

func TestRestoredDirectoryAdoptsRunningShowBeforeItIssuesEpochs(t *testing.T) {
	f := restoreDirectory(t)
	f.activateOrigin("a", topology.CheckpointID{})
	f.activateOrigin("b", lostCheckpoint.CheckpointID)
	for ; !f.isRelayAnswered(900); f.now += leader.MaintenanceInterval {
		f.state.Apply(state.Command{Maintain: new(f.tracker.PlanMaintenance(f.state, f.now))})
		if f.now > 5*time.Second {
			t.Fatalf("the directory answers no relay after both origins have joined: %v", f.tracker.CheckAuthority(f.state))
		}
	}
	if holder := f.state.Groups[0][0].Holder; f.now < 3*time.Second || holder == "" {
		t.Fatalf("the first view comes after %v with holder %q, expected that relays have time to register", f.now, holder)
	}
	f.setStoredInput(7, 2, 0)
	f.reports[0].Checkpoint = &topology.CheckpointReport{CheckpointID: lostCheckpoint.CheckpointID}
	f.expectEvents(2*time.Minute, "stream.started opened show=2 epoch=7")
	if f.state.CheckAdoption() == nil || f.tracker.PlanMaintenance(f.state, f.now).Recovery != nil {
		t.Fatal("the directory goes on although no origin holds its checkpoint, so the next restore would repeat epochs")
	}
	f.reports[0].Checkpoint.CheckpointID = f.state.Lineage.CheckpointID
	f.expectEvents(time.Second)
	f.issueGrant(2)
}

func TestOriginOfAnUnknownShardRefutesTheRestore(t *testing.T) {
	f := restoreDirectory(t)
	f.activateOrigin("a", topology.CheckpointID{})
	f.activateOrigin("b", lostCheckpoint.CheckpointID) // it was cut off while the shard was added
	later := &topology.CheckpointReport{CheckpointID: topology.CheckpointID{DirectoryID: "lost", Version: 9}}
	for ; f.now < time.Minute; f.now += time.Second {
		f.sendHeartbeat(topology.RoleOrigin, protocol.Heartbeat{NodeID: "added", Report: topology.Report{Checkpoint: later}})
		f.state.Apply(state.Command{Maintain: new(f.tracker.PlanMaintenance(f.state, f.now))})
		if f.isRelayAnswered(900) {
			t.Fatalf("a relay gets a view after %v", f.now)
		}
	}
}

func TestUpgradedOriginGetsWhatItsEarlierReleaseDropped(t *testing.T) {
	f := foundDirectory(t, state.New())
	for savedVersion, expected := range map[uint64]bool{0: false, f.state.Lineage.Version: true} {
		stored := &topology.CheckpointReport{CheckpointID: f.state.Lineage.CheckpointID, SavedVersion: savedVersion}
		if isSent := f.tracker.PrepareCheckpoint(f.state, stored) != nil; isSent != expected {
			t.Errorf("with saved_version %d, sent=%t, expected %t", savedVersion, isSent, expected)
		}
	}
}

func TestClusterIsNotReadyOnceAnOriginHasDisconnected(t *testing.T) {
	f := foundDirectory(t, state.New())
	f.activateOrigin("a", topology.CheckpointID{})
	f.activateOrigin("b", topology.CheckpointID{})
	session := f.tracker.GetSession(f.state.Nodes["b"])
	session.IsDisconnected = new(atomic.Bool)
	session.IsDisconnected.Store(true)
	if err := f.tracker.CheckReadiness(f.state, f.now); err == nil || !strings.Contains(err.Error(), "hall b") {
		t.Errorf("error %v, expected that hall b has no live origin", err)
	}
}

func TestUpgradedOriginGetsTheFieldsOfVersion3(t *testing.T) {
	f := foundDirectory(t, state.New())
	stored := topology.CheckpointReport{CheckpointID: f.state.Lineage.CheckpointID, IsMergeable: true, LacksVersion3Fields: true}
	if f.tracker.PrepareCheckpoint(f.state, &stored) == nil || f.state.FindCheckpointBase(stored) != 0 {
		t.Error("the origin gets no whole checkpoint")
	}
}

func TestStreamIsPendingUntilItsEndIsSavedOrDelivered(t *testing.T) {
	for _, command := range []state.Command{
		{UpdateShows: &state.ShowUpdate{Receivers: []string{"hook"}, SavesEvents: true}},
		{RecordDelivery: &state.EventDelivery{Receiver: "hook", Next: 2}},
	} {
		f := startShow(t)
		requirePending := func(stage string, expected bool) {
			reply, err := f.sendHeartbeat(topology.RoleOrigin, protocol.Heartbeat{
				NodeID: "a", BootID: 1, Report: *makeInputReport(0, false, 1), HasStreams: true,
				PreviousStreams: []topology.StreamReport{{Stream: "shop", Epoch: 1, Show: 1}},
			})
			if err != nil || (len(reply.PendingStreams) > 0) != expected {
				t.Errorf("%s, pending_streams is %+v with error %v", stage, reply.PendingStreams, err)
			}
		}
		requirePending("while the show is open", true)
		update := f.tracker.PlanShows(f.state, time.Minute, f.now, time.Time{})
		update.Receivers = []string{"hook"}
		f.state.Apply(state.Command{UpdateShows: &update})
		requirePending("while its end is queued", true)
		f.state.Apply(command)
		requirePending("once its end is safe", false)
	}
}

func TestRestoreEndsTheShowBeforeTheOneOnAir(t *testing.T) {
	f := restoreDirectory(t)
	f.activateOrigin("a", lostCheckpoint.CheckpointID)
	f.activateOrigin("b", lostCheckpoint.CheckpointID)
	for ; !f.isRelayAnswered(900); f.now += leader.MaintenanceInterval {
		f.state.Apply(state.Command{Maintain: new(f.tracker.PlanMaintenance(f.state, f.now))})
	}
	f.setStoredInput(7, 7, 6)
	f.reports[0].Checkpoint = &topology.CheckpointReport{CheckpointID: f.state.Lineage.CheckpointID}
	f.sendHeartbeat(topology.RoleOrigin, protocol.Heartbeat{
		NodeID: "a", BootID: 1, PreviousStreams: []topology.StreamReport{{Stream: "shop", Epoch: 6, Show: 5}},
	})
	f.expectEvents(time.Minute,
		"stream.started opened show=5 epoch=6", "stream.ended publisher show=5 epoch=6", "stream.started opened show=7 epoch=7")
}

func TestShardThatMissedTheAdoptionEndsItsShows(t *testing.T) {
	f := newShowFixture(t)
	f.state.InheritedEpochBound = 101_000
	f.setInput(0, false, 6)
	heartbeat := protocol.Heartbeat{NodeID: "a", BootID: 1, PreviousStreams: []topology.StreamReport{{Stream: "shop", Epoch: 6, Show: 5}}}
	f.sendHeartbeat(topology.RoleOrigin, heartbeat)
	f.expectEvents(time.Minute, "stream.started opened show=5 epoch=6", "stream.ended publisher show=5 epoch=6")
	if reply, err := f.sendHeartbeat(topology.RoleOrigin, heartbeat); err != nil || len(reply.PendingStreams) > 0 {
		t.Errorf("after the delivery, pending_streams is %+v with error %v", reply.PendingStreams, err)
	}
}

func TestNewGrantDoesNotHideTheShowOfAMissingShard(t *testing.T) {
	f := newShowFixture(t)
	f.state.InheritedEpochBound = 101_000
	f.issueGrant(101_001)
	f.setStoredInput(101_001, 101_001, 0)
	heartbeat := protocol.Heartbeat{NodeID: "a", BootID: 1, PreviousStreams: []topology.StreamReport{{Stream: "shop", Epoch: 6, Show: 5}}}
	f.sendHeartbeat(topology.RoleOrigin, heartbeat)
	f.expectEvents(time.Minute,
		"stream.started opened show=5 epoch=6", "stream.ended publisher show=5 epoch=6", "stream.started opened show=101001 epoch=101001")
	f.setInput(0, false, 101_001)
	f.expectEvents(time.Minute, "stream.ended publisher show=101001 epoch=101001")
}

func TestReturningHallDoesNotRestartAShowBeforeALaterOne(t *testing.T) {
	f := newShowFixture(t)
	f.state.InheritedEpochBound = 101_000
	f.issueGrant(101_001)
	f.setInput(0, false, 101_001)
	f.expectEvents(time.Second, "stream.started opened show=101001 epoch=101001", "stream.ended publisher show=101001 epoch=101001")
	f.issueGrant(101_002)
	f.sendHeartbeat(topology.RoleOrigin, protocol.Heartbeat{NodeID: "a", BootID: 1, PreviousStreams: []topology.StreamReport{{Stream: "shop", Epoch: 6, Show: 5}}})
	f.expectEvents(time.Minute)
}

func TestOperatorEndsTheShowOfAMissingShard(t *testing.T) {
	for hasNewGrant, expectedEpoch := range map[bool]string{false: "6", true: "101001"} {
		f := newShowFixture(t)
		f.state.InheritedEpochBound = 101_000
		if hasNewGrant {
			f.issueGrant(101_001)
		}
		f.state.Apply(state.Command{End: &state.End{Stream: "shop", RevokeAt: 1}})
		f.setInput(0, false, 0)
		heartbeat := protocol.Heartbeat{NodeID: "a", BootID: 1, PreviousStreams: []topology.StreamReport{{Stream: "shop", Epoch: 6, Show: 5}}}
		f.sendHeartbeat(topology.RoleOrigin, heartbeat)
		f.expectEvents(time.Minute, "stream.started opened show=5 epoch=6", "stream.ended operator show=5 epoch="+expectedEpoch)
		f.state.Apply(state.Command{Open: &state.Open{Stream: "shop", TokenIssuedAt: 2, NamesShow: true}})
		f.sendHeartbeat(topology.RoleOrigin, heartbeat)
		f.expectEvents(time.Minute)
	}
}
