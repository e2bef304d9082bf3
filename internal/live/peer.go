package live

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Link is the part of a link.Conn that a Server uses. Its methods must not block.
type Link interface {
	Send(wire.Message)
	SendWithPayload(prefix, payload []byte)
	SendPartsSpaced(prefix, payload []byte)
	GetQueueSize() int
	SetBacklog(link.Backlog)
	GetPeerStaleness() time.Duration
	GetPeerState() link.PeerState
}

// Peer is one connected subscriber node. One goroutine calls its methods.
type Peer struct {
	server        *Server
	link          Link
	tier          topology.Tier
	backlog       backlog
	nodeID        string
	serial        uint64
	subscribers   map[uint64]*subscriber // by ID; guarded by server.mutex
	hasSubscribed bool                   // guarded by server.mutex
}

// Serve handles one link.ServiceLive connection until it fails. Its subscriptions end with it.
func (s *Server) Serve(conn *link.Conn) {
	peer := s.AddPeer(conn.PeerID, conn.Peer.Tier, conn)
	defer peer.Close()
	for {
		if frame, err := conn.Receive(); err != nil || peer.HandleFrame(frame) != nil {
			return
		}
	}
}

// AddPeer starts serving relay nodeID of tier on link. The caller must Close the result.
func (s *Server) AddPeer(nodeID string, tier topology.Tier, link Link) *Peer {
	peer := &Peer{server: s, link: link, nodeID: nodeID, tier: tier, subscribers: map[uint64]*subscriber{}}
	peer.backlog.link, peer.backlog.now = link, s.table.Now
	if peer.isOutsideSite() {
		peer.backlog.sentSize, peer.backlog.gate = &s.outsideSentSize, &s.gate
	}
	link.SetBacklog(&peer.backlog)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers[peer] = struct{}{}
	s.lastSerial++
	peer.serial = s.lastSerial
	peer.sendAccessNoticeLocked()
	return peer
}

// setViewLocked sends every peer the wire.AccessNotice of view.
func (s *Server) setViewLocked(view *topology.View) {
	if s.view == view {
		return
	}
	s.view = view
	for _, peer := range slices.SortedFunc(maps.Keys(s.peers), func(a, b *Peer) int { return cmp.Compare(a.serial, b.serial) }) {
		peer.sendAccessNoticeLocked()
	}
}

func (p *Peer) sendAccessNoticeLocked() {
	view := p.server.view
	if view == nil {
		return
	}
	node := view.Nodes[p.nodeID]
	notice := wire.AccessNotice{
		Revision: view.Revision, RequiresToken: view.Policy.Playback == topology.PlaybackToken,
		IsSealed: node != nil && node.State == topology.StateSealed,
	}
	if notice.RequiresToken || notice.IsSealed {
		p.link.Send(notice)
	}
}

// Close ends the peer's subscriptions.
func (p *Peer) Close() {
	s := p.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.peers, p)
	for _, removed := range slices.SortedFunc(maps.Values(p.subscribers), compareSerials) {
		s.removeLocked(removed)
	}
}

// HandleFrame returns an error for a malformed frame, after which the link must be closed.
func (p *Peer) HandleFrame(frame wire.Frame) error {
	s := p.server
	if frame.Type == wire.TypeNamesRequest {
		request, err := wire.ParseNamesRequest(frame)
		if answer, isAnswered := s.answerNames(request); err == nil && isAnswered {
			p.link.Send(answer)
		}
		return err
	}
	if frame.Type == wire.TypeSubscribe {
		return p.handleSubscribe(frame)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch frame.Type {
	case wire.TypeRequest:
		request, err := wire.ParseRequest(frame)
		if remote := p.subscribers[request.ID]; err == nil && remote != nil {
			remote.handleRequestLocked(request)
		}
		return err
	case wire.TypeReserve:
		request, err := wire.ParseReserve(frame)
		if remote := p.subscribers[request.ID]; err == nil && remote != nil {
			remote.handleReserveLocked(request)
		}
		return err
	case wire.TypeAudience:
		audience, err := wire.ParseAudience(frame)
		if remote := p.subscribers[audience.ID]; err == nil && remote != nil {
			remote.subscription.setAudience(max(audience.ViewerCount, 1))
		}
		return err
	case wire.TypeUnsubscribe:
		request, err := wire.ParseUnsubscribe(frame)
		if remote := p.subscribers[request.ID]; err == nil && remote != nil {
			s.removeLocked(remote)
		}
		return err
	}
	return nil
}

func (p *Peer) handleSubscribe(frame wire.Frame) error {
	request, err := wire.ParseSubscribe(frame)
	if err != nil {
		return err
	}
	s := p.server
	s.mutex.Lock()
	isRepeat := p.subscribers[request.ID] != nil
	if !isRepeat {
		s.subscribeLocked(p, request)
	}
	s.mutex.Unlock()
	if isRepeat {
		return fmt.Errorf("subscription %d repeats an ID", request.ID)
	}
	if s.options.HandleUnknown != nil && s.table.PeekStatus(request.Stream).State == wire.StateUnknown {
		s.options.HandleUnknown(request.Stream)
	}
	return nil
}
