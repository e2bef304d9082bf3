package upstream

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	testStream    = "star"
	chunkDuration = 100 * time.Millisecond
	stepDuration  = 10 * time.Millisecond
)

var testBroadcast = segment.Broadcast{Epoch: 1, Format: "test", Renditions: []segment.Rendition{{Name: "only", Bitrate: 8000}}}

// network is two halls, two parents and some edges on one goroutine, in virtual time. testStream is captured in real time.
type network struct {
	*testing.T
	now, startedAt time.Time
	view           *topology.View
	nodes          []*node
	pipes          []*pipe

	cutter      *segment.Cutter
	chunk       segment.Chunk
	isCapturing bool

	dialDelay time.Duration // from Driver.Connect until a link can open
	dialedAt  map[*Source]time.Time
}

// node implements Driver.
type node struct {
	*network
	topology.Node
	table   *live.Table
	server  *live.Server
	router  *Router      // nil on an origin
	stream  *live.Stream // testStream, on an origin
	sources []*Source

	isDown, isPaused, isFull bool
	isPreviousRelease        bool
	admitClaim               func(live.Claim, live.Load) bool // nil admits all
	subscribeCount           int                              // received
	handedOff, displaced     []string
	isCutFrom                map[*node]bool // also on links that open later
	backlogDelay             time.Duration  // as its heartbeats report it
}

// pipe is one link. It implements Link for the subscriber.
type pipe struct {
	subscriber, server *node
	source             *Source
	connection         *Connection
	peer               *live.Peer
	up, down           []queuedFrame
	heardAt            time.Time
	staleness          time.Duration // of the frame being read
	isCut              bool
}

type queuedFrame struct {
	bytes  []byte
	sentAt time.Time
}

func (f queuedFrame) decode() wire.Frame {
	return wire.Frame{Type: wire.Type(f.bytes[0]), Body: f.bytes[wire.FrameHeaderSize:]}
}

func (p *pipe) Send(message wire.Message) {
	p.up = append(p.up, queuedFrame{message.AppendFrame(nil), p.server.now})
}
func (p *pipe) GetStaleness() time.Duration { return max(p.staleness, p.server.now.Sub(p.heardAt)) }
func (*pipe) SendHeartbeat()                {}

func (p *pipe) GetPeerState() link.PeerState {
	state := link.PeerState{HasHeartbeat: true, Silence: p.server.now.Sub(p.heardAt), Staleness: p.GetStaleness()}
	if !p.server.isPreviousRelease {
		state.Version = link.Version
	}
	state.BacklogDelay = p.server.backlogDelay
	if router := p.server.router; router != nil {
		state.Status, state.Conditions = router.GetUnreachableShards(), router.GetConditions()
	}
	return state
}

// serverEnd implements live.Link.
type serverEnd struct{ *pipe }

func (e serverEnd) Send(message wire.Message)              { e.SendWithPayload(message.AppendFrame(nil), nil) }
func (e serverEnd) SendPartsSpaced(prefix, payload []byte) { e.SendWithPayload(prefix, payload) }
func (e serverEnd) SendWithPayload(prefix, payload []byte) {
	e.down = append(e.down, queuedFrame{slices.Concat(prefix, payload), e.server.now})
}
func (serverEnd) GetQueueSize() int               { return 0 }
func (serverEnd) SetBacklog(link.Backlog)         {}
func (serverEnd) GetPeerStaleness() time.Duration { return 0 }

func (*node) Wake()                       {}
func (n *node) Fence(grant topology.Slot) { n.server.Fence(grant) }
func (n *node) HandOff(streams []string)  { n.handedOff = streams }
func (n *node) Displace(streams []string) { n.displaced = streams }
func (n *node) Connect(source *Source) {
	n.sources, n.dialedAt[source] = append(n.sources, source), n.now
}
func (n *node) Disconnect(source *Source) {
	n.sources = slices.DeleteFunc(n.sources, func(other *Source) bool { return other == source })
}

func newNetwork(t *testing.T, edgeCount int) *network {
	n := &network{T: t, now: time.Unix(1000, 0), cutter: segment.NewCutter(testBroadcast), isCapturing: true}
	n.dialedAt = map[*Source]time.Time{}
	n.startedAt, n.chunk.Anchor.CaptureTime = n.now, n.now
	n.view = &topology.View{ShardCount: 1, LastToken: 1, Nodes: map[string]*topology.Node{}}
	for _, hall := range topology.Halls {
		n.addNode(topology.Node{ID: "hall-" + hall, Role: topology.RoleOrigin, Hall: hall})
	}
	for index := range 2 {
		n.addNode(topology.Node{ID: fmt.Sprint("parent-", index), Role: topology.RoleRelay, Tier: topology.TierCentral})
		for group := range n.view.Groups {
			n.view.Groups[group] = append(n.view.Groups[group], topology.Slot{ID: fmt.Sprint(group, ".", index), Holder: fmt.Sprint("parent-", index), Token: 1})
		}
	}
	for index := range edgeCount {
		n.addNode(topology.Node{ID: fmt.Sprint("edge-", index), Role: topology.RoleRelay, Tier: topology.TierEdge})
	}
	for _, each := range n.nodes {
		each.applyView(n.view)
	}
	n.run(2 * failbackDelay)
	return n
}

func (n *network) addNode(description topology.Node) {
	description.Address, description.Alive, description.State = description.ID, true, topology.StateActive
	added := &node{network: n, Node: description, isCutFrom: map[*node]bool{}}
	n.nodes, n.view.Nodes[description.ID] = append(n.nodes, added), &description
	if added.start(); added.Role == topology.RoleOrigin {
		added.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: testBroadcast})
	}
}

// start gives n the state of a new process.
func (n *node) start() {
	options := live.ServerOptions{Admit: func(wire.Subscribe, live.Load) bool { n.subscribeCount++; return !n.isFull }}
	options.AdmitClaim = func(claim live.Claim, load live.Load) wire.ReservationAnswer {
		if n.admitClaim == nil || n.admitClaim(claim, load) {
			return wire.AnswerGranted
		}
		return wire.AnswerSourceFull
	}
	if n.isDown, n.sources = false, nil; n.Role == topology.RoleOrigin {
		n.table = live.NewOriginTable()
		n.stream = n.table.Acquire(testStream)
	} else {
		n.router = NewRouter(n.Node, n, slog.New(slog.DiscardHandler))
		n.table, options.NodeID = n.router.Table, n.ID
	}
	n.table.Now = func() time.Time { return n.now }
	n.server = live.NewServer(n.table, options)
}

func (n *node) applyView(view *topology.View) {
	if n.server.FenceView(view); n.router != nil {
		n.router.SetView(view)
	}
}

// changeView applies a copy of the view that change has modified, and lets the routes settle.
func (n *network) changeView(change func(*topology.View)) {
	view := *n.view
	view.Nodes, view.HotStreams = maps.Clone(view.Nodes), map[string][]topology.Slot{}
	n.view = &view
	change(&view)
	for _, each := range n.nodes {
		each.applyView(&view)
	}
	n.run(sourceIdleTimeout + time.Second)
}

func (n *network) findNode(id string) *node {
	return n.nodes[slices.IndexFunc(n.nodes, func(each *node) bool { return each.ID == id })]
}

// cutLinks silences the links from subscriber to each of serverIDs.
func (n *network) cutLinks(subscriber *node, serverIDs ...string) {
	for _, p := range n.pipes {
		p.isCut = p.isCut || p.subscriber == subscriber && slices.Contains(serverIDs, p.server.ID)
	}
}

func (n *network) run(duration time.Duration) {
	for end := n.now.Add(duration); n.now.Before(end); {
		n.now = n.now.Add(stepDuration)
		elapsed := n.now.Sub(n.startedAt)
		if elapsed%chunkDuration == 0 && n.isCapturing {
			n.captureChunk()
		}
		n.updatePipes()
		for _, each := range n.nodes {
			if each.router == nil || each.isDown || each.isPaused {
				continue
			}
			if each.router.ProcessEvents(n.now); elapsed%timing.RouteTickInterval == 0 {
				each.router.Tick(n.now)
			}
		}
	}
}

func getChunkPayload(index uint32, offset time.Duration) []byte {
	return fmt.Appendf(nil, "[%d %v]", index, offset)
}

func (n *network) captureChunk() {
	c := &n.chunk
	c.Duration, c.Keyframe, c.Parts = chunkDuration, c.Offset == 0, [][]byte{getChunkPayload(c.Anchor.Index, c.Offset)}
	prefixes, err := n.cutter.Cut(c)
	if err != nil {
		n.Fatal(err)
	}
	c.Anchor, c.Offset = c.GetNextPosition()
	for _, hall := range n.nodes[:2] {
		if !hall.isDown && hall.stream.GetStatus().State.IsOnAir() {
			hall.stream.PublishParts(prefixes, 0)
		}
	}
}

// updatePipes closes, opens and reads the links.
func (n *network) updatePipes() {
	n.pipes = slices.DeleteFunc(n.pipes, func(p *pipe) bool {
		isClosed := p.server.isDown || p.subscriber.isDown || !slices.Contains(p.subscriber.sources, p.source)
		if isClosed {
			p.peer.Close()
			p.connection.Close()
		}
		return isClosed
	})
	for _, subscriber := range n.nodes {
		for _, source := range subscriber.sources {
			server := n.findNode(source.Node.ID)
			isReachable := !subscriber.isDown && !server.isDown && !subscriber.isCutFrom[server]
			isDialed := n.now.Sub(n.dialedAt[source]) >= n.dialDelay
			if isReachable && isDialed && !slices.ContainsFunc(n.pipes, func(p *pipe) bool { return p.source == source }) {
				p := &pipe{subscriber: subscriber, server: server, source: source, heardAt: n.now}
				p.peer, p.connection = server.server.AddPeer(subscriber.ID, subscriber.Tier, serverEnd{p}),
					subscriber.router.AddConnection(source, p)
				n.pipes = append(n.pipes, p)
			}
		}
	}
	for _, p := range n.pipes {
		if p.isCut || p.subscriber.isCutFrom[p.server] || p.server.isPaused || p.subscriber.isPaused {
			continue
		}
		up, down := p.up, p.down
		p.up, p.down, p.heardAt = nil, nil, n.now
		for _, frame := range up {
			if err := p.peer.HandleFrame(frame.decode()); err != nil {
				n.Fatal(err)
			}
		}
		for _, frame := range down {
			p.staleness = n.now.Sub(frame.sentAt)
			if err := p.connection.HandleFrame(n.now, frame.decode()); err != nil {
				n.Fatal(err)
			}
		}
		p.staleness = 0
	}
}

// listSources returns the nodes from which n pulls testStream.
func (n *node) listSources() (ids []string) {
	if current := n.router.routesByName[testStream]; current != nil {
		for _, p := range current.paths {
			ids = append(ids, p.source.Node.ID)
		}
	}
	return ids
}

// viewer implements live.PartSink.
type viewer struct {
	*node
	subscription *live.Subscription
	status       wire.Status
	endStatus    wire.Status // the latest with wire.StateEnded
	segments     []*live.Entry
	parts        []segment.Part
	worstDelay   time.Duration // from the end of capture, of what was captured after joinedAt
	joinedAt     time.Time
}

func (n *node) addViewer(hasParts bool) *viewer {
	v := &viewer{node: n, joinedAt: n.now}
	if v.subscription = n.table.Subscribe(testStream, live.Lease{}, v); hasParts {
		v.subscription.RequestParts(0, 0)
	} else {
		v.subscription.Request(0, 0)
	}
	return v
}

func (v *viewer) HandleStatus(status wire.Status) {
	if v.status = status; status.State == wire.StateEnded {
		v.endStatus = status
	}
}

func (v *viewer) HandleSegment(entry *live.Entry) {
	v.segments = append(v.segments, entry)
	v.recordDelay(entry.CaptureTime.Add(entry.Duration))
}

func (v *viewer) HandleParts(entry *live.Entry, firstPart int) {
	for index := firstPart; index < len(entry.Boundaries); index++ {
		part := entry.GetPart(index)
		v.parts = append(v.parts, part)
		v.recordDelay(part.CaptureTime.Add(part.Duration))
	}
	if entry.IsComplete {
		v.segments = append(v.segments, entry)
	}
}

func (v *viewer) recordDelay(captureEnd time.Time) {
	if captureEnd.After(v.joinedAt) {
		v.worstDelay = max(v.worstDelay, v.now.Sub(captureEnd))
	}
}

// expectAllMedia requires the right bytes in order, once each, up to the present, and within maxDelay.
func (v *viewer) expectAllMedia(maxDelay time.Duration) {
	v.Helper()
	if len(v.segments) == 0 || v.segments[len(v.segments)-1].Sequence.Index()+2 < v.chunk.Anchor.Index || v.worstDelay > maxDelay {
		v.Fatalf("%s has %d segments while %d is captured, with a delay of %v; expected all within %v", v.ID, len(v.segments), v.chunk.Anchor.Index, v.worstDelay, maxDelay)
	}
	for position, entry := range v.segments {
		var expected []byte
		for offset := time.Duration(0); offset < time.Second; offset += chunkDuration {
			expected = append(expected, getChunkPayload(v.segments[0].Sequence.Index()+uint32(position), offset)...)
		}
		record, err := wire.ParseSegment(entry.Record[wire.FrameHeaderSize:])
		if err != nil || !bytes.Equal(record.Payload, expected) || record.VerifyChecksum() != nil || record.Duration != time.Second || !record.Independent {
			v.Fatalf("%s: segment at position %d is %+v, expected payload %s", v.ID, position, record, expected)
		}
	}
	for position, part := range v.parts {
		if expected := getChunkPayload(v.parts[0].Sequence.Index()+uint32(position/10), time.Duration(position%10)*chunkDuration); !bytes.Equal(part.Payload, expected) {
			v.Fatalf("%s: part at position %d is %s, expected %s", v.ID, position, part.Payload, expected)
		}
	}
}
