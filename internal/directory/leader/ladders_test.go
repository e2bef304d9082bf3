package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestHotAndAnnouncedStreamsNeedLadders(t *testing.T) {
	f, now := newFleet(4), time.Unix(1_800_000_000, 0)
	f.report.Limit = 100e6 // 5% of four relays is 20 MB/s
	f.runFor(time.Second, f.ids)
	var inputs, audiences []topology.StreamReport
	for name, stream := range map[string]struct {
		viewerCount int
		bitrate     uint64
	}{"share": {50, 3_200_000}, "below-share": {49, 3_200_000}, "few": {9, 32_000_000}, "many": {5000, 1000}} {
		inputs = append(inputs, topology.StreamReport{Stream: name, Epoch: 1, Bitrates: topology.BitrateRange{Highest: stream.bitrate}})
		audiences = append(audiences, topology.StreamReport{Stream: name, Viewers: stream.viewerCount})
	}
	f.state.Apply(state.Command{Activate: &state.Activation{Node: topology.Node{ID: "o", Role: topology.RoleOrigin, Hall: "a", Address: "host:1", EgressRate: 1}, BootID: 1}})
	f.tracker.RecordHeartbeat(f.state.Nodes["o"], 0, topology.Report{Streams: inputs}, true, f.now)
	f.tracker.RecordHeartbeat(f.state.Nodes["r0"], 0, topology.Report{Limit: f.report.Limit, Streams: audiences}, true, f.now)
	for name, delay := range map[string]time.Duration{"soon": 9 * time.Minute, "later": 11 * time.Minute, "over": -2 * time.Hour} {
		sale := state.Sale{ID: name, Stream: name, Opens: now.Add(delay), Ends: now.Add(delay + time.Hour), ExpectedViewers: 1}
		f.state.Apply(state.Command{AddSale: &state.SaleAddition{Sale: sale, Now: now}})
	}
	f.tracker.UpdateLadderStreams(f.state, now)
	for encoderCount, expected := range [][]string{nil, {"many", "share", "soon"}} {
		heartbeat := protocol.Heartbeat{NodeID: "r1", BootID: 1, Report: topology.Report{Encoders: encoderCount}}
		if reply, err := f.tracker.AnswerHeartbeat(f.state, topology.RoleRelay, &heartbeat, f.now); err != nil || !slices.Equal(reply.LadderStreams, expected) {
			t.Errorf("a relay with %d encoders got %q and error %v, expected %q", encoderCount, reply.LadderStreams, err, expected)
		}
	}
}

func TestStreamWithASlowViewerIsNamedWhileItIsWatched(t *testing.T) {
	f := newFleet(2)
	f.runFor(time.Second, f.ids)
	watched := []topology.StreamReport{{Stream: "other", Viewers: 1}, {Stream: "shop", Viewers: 1}}
	late := &topology.LateReport{SlowStreams: []string{"shop"}}
	for step, test := range []struct {
		report   topology.Report
		expected []string
	}{
		{topology.Report{Streams: watched}, nil},
		{topology.Report{Streams: watched, Late: late}, []string{"shop"}},
		{topology.Report{Streams: watched}, []string{"shop"}},
		{topology.Report{Streams: watched[:1]}, nil},
	} {
		f.tracker.RecordHeartbeat(f.state.Nodes["r0"], 0, test.report, true, f.now)
		f.tracker.UpdateLadderStreams(f.state, time.Time{})
		heartbeat := protocol.Heartbeat{NodeID: "r1", BootID: 1, Report: topology.Report{CanTranscode: true}}
		reply, err := f.tracker.AnswerHeartbeat(f.state, topology.RoleRelay, &heartbeat, f.now)
		if err != nil || !slices.Equal(reply.SlowViewerStreams, test.expected) || len(reply.LadderStreams) > 0 {
			t.Errorf("step %d: %q, hot streams %q and error %v, expected %q alone",
				step, reply.SlowViewerStreams, reply.LadderStreams, err, test.expected)
		}
	}
}
