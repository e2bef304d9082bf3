package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestOriginRepeatsItsPreviousStreamsUntilTheyAreAdopted(t *testing.T) {
	s := newTestSession()
	s.description.Role, s.previous.streams = topology.RoleOrigin, []topology.StreamReport{{Stream: "shop", Epoch: 1}}
	s.incarnation.Store(1)
	reporter := func(bool) topology.Report { return topology.Report{} }
	for _, isAdopting := range []bool{true, true, false} {
		reply := &protocol.HeartbeatReply{Activated: true, IsAdopting: isAdopting}
		if _, _, err := s.applyReply(time.Time{}, s.makeHeartbeat(reporter, true), reply); err != nil {
			t.Fatal(err)
		}
		if streams := s.makeHeartbeat(reporter, true).PreviousStreams; (len(streams) == 1) != isAdopting {
			t.Errorf("after a reply with adopting=%t, previous_streams is %+v", isAdopting, streams)
		}
	}
}

func TestOriginKeepsEndedShowsWhileTheyArePending(t *testing.T) {
	s := newTestSession()
	s.description.Role = topology.RoleOrigin
	s.incarnation.Store(1)
	report := topology.Report{Streams: []topology.StreamReport{{Stream: "ended", Epoch: 3, Show: 2}, {Stream: "next", Epoch: 1, Show: 1}}}
	reporter := func(bool) topology.Report { return report }
	s.makeHeartbeat(reporter, true)
	report = topology.Report{
		Streams:     []topology.StreamReport{{Stream: "next", Epoch: 2, Show: 2}},
		EndedEpochs: map[string]uint32{"ended": 3, "next": 1, "short": 7},
	}
	ended := []topology.StreamReport{{Stream: "ended", Epoch: 3, Show: 2}, {Stream: "next", Epoch: 1, Show: 1}, {Stream: "short", Epoch: 7}}
	for index := range len(ended) + 1 {
		heartbeat := s.makeHeartbeat(reporter, true)
		if !slices.Equal(heartbeat.PreviousStreams, ended[index:]) {
			t.Fatalf("previous_streams is %+v, expected %+v", heartbeat.PreviousStreams, ended[index:])
		}
		reply := &protocol.HeartbeatReply{Activated: true, PendingStreams: ended[min(index+1, len(ended)):]}
		if _, _, err := s.applyReply(time.Time{}, heartbeat, reply); err != nil {
			t.Fatal(err)
		}
	}
}
