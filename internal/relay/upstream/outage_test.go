package upstream

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (n *network) setHallStates(state wire.StreamState) {
	for _, hall := range n.nodes[:2] {
		hall.stream.SetStatus(wire.Status{State: state, Broadcast: testBroadcast})
	}
}

func (v *viewer) requireStateAfter(duration time.Duration, expected wire.StreamState) {
	v.Helper()
	if v.run(duration); v.status.State != expected {
		v.Fatalf("state is %d, expected %d", v.status.State, expected)
	}
}

func TestExpiryDuringACutWaitsForTheBroadcaster(t *testing.T) {
	for _, final := range []wire.StreamState{wire.StateLive, wire.StateExpired} {
		n := newNetwork(t, 2)
		v, _ := n.startViewer(false)
		n.cutSite(n.nodes[4:], true, 0, 1, 2, 3)
		n.setHallStates(wire.StateExpired)
		n.run(45 * time.Second)
		n.cutSite(n.nodes[4:], false, 0, 1, 2, 3)
		resumed := n.findNode("edge-1").addViewer(false)
		v.requireStateAfter(10*time.Second, wire.StateInterrupted)
		resumed.requireStateAfter(0, wire.StateUnknown)
		n.setHallStates(final)
		v.requireStateAfter(timing.BroadcastGrace, final)
		resumed.requireStateAfter(0, final)
	}
}

func TestExpiryWithoutACutHasTheHighestLastSequence(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	n.setHallStates(wire.StateExpired)
	v.requireStateAfter(200*time.Millisecond, wire.StateExpired)
	for index, hall := range n.nodes[:2] {
		last := segment.NewSequence(1, uint32(20+index))
		hall.stream.SetStatus(wire.Status{State: wire.StateExpired, Broadcast: testBroadcast, LastSequence: last})
		if n.run(200 * time.Millisecond); v.status.LastSequence != last {
			t.Errorf("LastSequence is %v, expected %v", v.status.LastSequence, last)
		}
	}
}

func TestGraceOfAForgottenBroadcastRestartsWithItsHalls(t *testing.T) {
	n := newNetwork(t, 1)
	v := n.findNode("parent-0").addViewer(false)
	n.findNode("parent-1").isDown = true
	n.run(time.Second)
	for _, downTime := range []time.Duration{time.Second, timing.BroadcastGrace} {
		n.nodes[0].isDown, n.nodes[1].isDown = true, true
		n.run(downTime)
		n.nodes[0].start()
		n.nodes[1].start()
		v.requireStateAfter(3*time.Second, wire.StateInterrupted)
	}
}

func TestOutageOfAnotherShardDelaysNoExpiry(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	view := *n.view
	view.ShardCount, view.ShardAdditions = 2, []topology.ShardAddition{{}}
	for _, each := range n.nodes {
		each.applyView(&view)
	}
	n.run(10 * time.Second)
	n.setHallStates(wire.StateExpired)
	v.requireStateAfter(200*time.Millisecond, wire.StateExpired)
}

func TestNextBroadcastDoesNotOvertakeAnEnd(t *testing.T) {
	n := newNetwork(t, 1)
	v, _ := n.startViewer(false)
	next, last := testBroadcast, segment.NewSequence(1, 20)
	next.Epoch++
	for _, hall := range n.nodes[:2] {
		hall.stream.SetStatus(wire.Status{State: wire.StateEnded, Broadcast: testBroadcast, LastSequence: last})
		hall.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: next, Show: next.Epoch})
	}
	v.requireStateAfter(200*time.Millisecond, wire.StateLive)
	if v.endStatus.LastSequence != last {
		t.Errorf("the viewer got the end %+v, expected one at %v", v.endStatus, last)
	}
}
