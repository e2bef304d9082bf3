package deterministic

import (
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// fenceMonitor checks, from one process's views and frames, that it delivers nothing under a token that it knows to be superseded.
type fenceMonitor struct {
	node   *node
	tokens map[string]uint64 // the highest seen, by slot ID
}

func (m *fenceMonitor) recordToken(slot string, token uint64) {
	m.tokens[slot] = max(m.tokens[slot], token)
}

func (m *fenceMonitor) recordView(view *topology.View) {
	for _, slots := range view.Groups {
		for _, slot := range slots {
			m.recordToken(slot.ID, slot.Token)
		}
	}
	for _, slots := range view.HotStreams {
		for _, slot := range slots {
			m.recordToken(slot.ID, slot.Token)
		}
	}
}

// linkFenceMonitor holds the subscriptions of one link, by ID.
type linkFenceMonitor struct {
	*fenceMonitor
	subscriptions map[uint64]wire.Subscribe
	isTrusted     bool // the peer's tokens count as known
}

func (m *fenceMonitor) addLink(peerTier topology.Tier) linkFenceMonitor {
	return linkFenceMonitor{m, map[uint64]wire.Subscribe{}, peerTier != topology.TierEdge}
}

// recordReceived leaves a malformed frame to the server.
func (m linkFenceMonitor) recordReceived(frame wire.Frame) {
	switch frame.Type {
	case wire.TypeSubscribe:
		if request, err := wire.ParseSubscribe(frame); err == nil && request.Slot != "" {
			m.subscriptions[request.ID] = request
			if m.isTrusted {
				m.recordToken(request.Slot, request.Token)
			}
		}
	case wire.TypeUnsubscribe:
		request, _ := wire.ParseUnsubscribe(frame)
		delete(m.subscriptions, request.ID)
	}
}

// checkSent takes the start of an encoded frame.
func (m linkFenceMonitor) checkSent(encoded []byte) {
	if wire.Type(encoded[0]) != wire.TypeDelivery {
		return
	}
	decoder := wire.NewDecoder(wire.Frame{Type: wire.TypeDelivery, Body: encoded[wire.FrameHeaderSize:]})
	if request := m.subscriptions[decoder.GetUint()]; request.Token < m.tokens[request.Slot] {
		m.node.sim.addBreach(invariantFencing, "%s delivered stream %q under token %d of slot %s, although it knows token %d",
			m.node.getName(), request.Stream, request.Token, request.Slot, m.tokens[request.Slot])
	}
}
