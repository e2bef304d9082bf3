package deterministic

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// recoveryMeter finds, from the frames alone, the bytes that faults add to the shared links:
//
//   - a second copy of media that its relay has received, or of a chunk that a gateway has received;
//   - catch-up, that is media whose capture had ended when a relay requested it from a cursor;
//   - the deliveries for a moved viewer, for as long as its previous relay's subscription lingers;
//   - what a relay in the site sends to a viewer that has moved there from outside.
//
// Live media that has only waited for the link is no recovery.
type recoveryMeter struct {
	partCounts map[deliveredKey]int
	// routes counts a relay's subscriptions to a stream. Those of a failed link stay counted, as its route stays open.
	routes map[routeKey]int
	// endedUntil is, by stream, the instant until which a move may follow the end of the previous subscription.
	endedUntil map[string]time.Duration
	chunks     map[chunkKey]struct{}
}

type recoveryKind uint8

const (
	recoveryDuplicate recoveryKind = iota
	recoveryCatchUp
	recoveryMove
	recoverySiteViewer
	recoveryKindCount
)

type routeKey struct {
	relay  *model.Process
	stream string
}

type deliveredKey struct {
	routeKey
	sequence  segment.Sequence
	rendition uint8
}

type chunkKey struct {
	broadcaster *model.Host
	capturedAt  int64 // Unix microseconds
}

// subscriptionMeter observes one link of a subscriber. It is nil if that crosses no shared link.
type subscriptionMeter struct {
	link          *nodeLink
	subscriptions map[uint64]*meteredSubscription
}

type meteredSubscription struct {
	route      routeKey
	movedUntil time.Duration
	// rewoundAt is, by rendition, the instant of the latest request from a cursor.
	rewoundAt [segment.MaxRenditions]time.Duration
}

// recordRecovery counts size bytes on the shared links between two hosts.
func (sim *simulation) recordRecovery(kind recoveryKind, from, to *model.Host, size int) {
	for _, l := range sim.network.links {
		if slices.Contains(sim.network.findPath(from, to), l.SharedLink) {
			l.recoverySizes[kind] += budget.GetWireSize(size)
		}
	}
}

func (sim *simulation) newSubscriptionMeter(l *nodeLink) *subscriptionMeter {
	if sim.FindPath == nil || len(sim.FindPath(l.socket.GetPeerHost(), l.owner.host)) == 0 {
		return nil
	}
	if totals := &sim.network.recovery; totals.routes == nil {
		totals.routes, totals.partCounts = map[routeKey]int{}, map[deliveredKey]int{}
		totals.endedUntil = map[string]time.Duration{}
	}
	meter := &subscriptionMeter{link: l, subscriptions: map[uint64]*meteredSubscription{}}
	l.observeSent = meter.recordSent
	return meter
}

// recordSent leaves a malformed frame to the server.
func (m *subscriptionMeter) recordSent(encoded []byte) {
	sim := m.link.owner.sim
	routes, endedUntil := sim.network.recovery.routes, sim.network.recovery.endedUntil
	switch frame := (wire.Frame{Type: wire.Type(encoded[0]), Body: encoded[wire.FrameHeaderSize:]}); frame.Type {
	case wire.TypeSubscribe:
		request, _ := wire.ParseSubscribe(frame)
		added := &meteredSubscription{route: routeKey{m.link.owner.process, request.Stream}}
		if routes[added.route] == 0 && request.MayUseReserve && sim.Now() >= endedUntil[request.Stream] {
			added.movedUntil = sim.Now() + timing.SubscriptionLinger
		}
		routes[added.route]++
		m.subscriptions[request.ID] = added
	case wire.TypeRequest:
		if request, _ := wire.ParseRequest(frame); request.After != 0 && request.After != live.FutureCursor {
			m.subscriptions[request.ID].rewoundAt[request.Rendition] = sim.Now()
		}
	case wire.TypeUnsubscribe:
		request, _ := wire.ParseUnsubscribe(frame)
		route := m.subscriptions[request.ID].route
		if routes[route]--; routes[route] == 0 {
			endedUntil[route.stream] = sim.Now() + timing.ViewerSilenceTimeout
		}
	}
}

func (m *subscriptionMeter) recordReceived(frame wire.Frame) {
	if m == nil || frame.Type != wire.TypeDelivery {
		return
	}
	sim := m.link.owner.sim
	delivery, _ := wire.ParseDelivery(frame) // the router reports a malformed frame
	header, subscription := &delivery.Segment, m.subscriptions[delivery.ID]
	key := deliveredKey{subscription.route, header.Sequence, header.Rendition}
	partCounts, endPart := sim.network.recovery.partCounts, delivery.FirstPart+delivery.PartCount
	isDuplicate := partCounts[key] >= endPart
	partCounts[key] = max(partCounts[key], endPart)
	capturedAt := sim.ConvertWallTime(header.CaptureTime.Add(header.Duration))
	isCatchUp := delivery.FirstPart == 0 && delivery.IsComplete && capturedAt < subscription.rewoundAt[header.Rendition]
	from, to := m.link.socket.GetPeerHost(), m.link.owner.host
	switch {
	case isDuplicate:
		sim.recordRecovery(recoveryDuplicate, from, to, len(frame.Body))
	case sim.Now() < subscription.movedUntil:
		sim.recordRecovery(recoveryMove, from, to, len(frame.Body))
	case isCatchUp:
		sim.recordRecovery(recoveryCatchUp, from, to, len(frame.Body))
	}
}

// meterIngest observes a broadcaster's socket at its gateway. A chunk counts when it crosses the link, and not when a
// paused gateway reads it.
func (sim *simulation) meterIngest(socket *model.Socket, gateway *node) {
	if sim.FindPath == nil {
		return
	}
	var frames frameBuffer
	socket.OnArrival = func(message model.Message) {
		frames.visitFrames(message.Data, func(_ []byte, frame wire.Frame) bool {
			sim.recordIngest(socket, gateway, frame)
			return true
		})
	}
}

func (sim *simulation) recordIngest(socket *model.Socket, gateway *node, frame wire.Frame) {
	if frame.Type != wire.TypeIngestChunk {
		return
	}
	var chunk segment.Chunk
	prefix, _, _ := wire.ParseIngestChunk(frame, &chunk) // the gateway reports a malformed frame
	totals := &sim.network.recovery
	if totals.chunks == nil {
		totals.chunks = map[chunkKey]struct{}{}
	}
	key := chunkKey{socket.GetPeerHost(), chunk.Anchor.CaptureTime.Add(chunk.Offset).UnixMicro()}
	if _, isDuplicate := totals.chunks[key]; prefix.Requested {
		sim.recordRecovery(recoveryCatchUp, socket.GetPeerHost(), gateway.host, len(frame.Body))
	} else if isDuplicate {
		sim.recordRecovery(recoveryDuplicate, socket.GetPeerHost(), gateway.host, len(frame.Body))
	}
	totals.chunks[key] = struct{}{}
}

// recordForwarded takes a frame that a hall has read from a gateway's socket.
func (sim *simulation) recordForwarded(socket *model.Socket, hall *node, frame wire.Frame) {
	if sim.FindPath == nil || frame.Type != wire.TypeChunk {
		return
	}
	if prefix, _ := wire.ParseChunk(frame, &segment.Chunk{}); prefix.Backfill { // the hall reports a malformed frame
		sim.recordRecovery(recoveryCatchUp, socket.GetPeerHost(), hall.host, len(frame.Body))
	}
}
