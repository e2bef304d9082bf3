package agent

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestOriginRepeatsItsPreviousStreamsUntilTheyAreAdopted(t *testing.T) {
	s := newTestSession()
	s.description.Role, s.answeredStreams = topology.RoleOrigin, []topology.StreamReport{{Stream: "shop", Epoch: 1}}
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
