package live

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const maxSubscriptionsPerLink = 200_000

// ServerOptions configures a Server.
type ServerOptions struct {
	// NodeID is set on a parent, which is the holder of the slots that its
	// subscribers name. It is empty on an origin, where the subscriber is the holder.
	NodeID string
	// Admit decides whether there is capacity for a subscription that passed the fence.
	Admit func(request wire.Subscribe, load Load) bool
	// LargeRate, unless 0, is the growth of one subscription, in bytes per second, above which ShedIncreases may end it.
	LargeRate float64
}

// Load is what a Server has promised, in wire bytes per second.
type Load struct {
	Subscriptions int
	LeasedRate    float64
	DirectRate    float64 // of pulls that name no slot
	// StreamRate is set only for ServerOptions.Admit: the most that the subscription can add, or 0 if that is not known yet.
	StreamRate float64
}

// Server serves a Table to other nodes, and is the resource at which fencing
// tokens are checked: a subscription under a superseded token is refused or ended.
type Server struct {
	table   *Table
	options ServerOptions

	leasedRate, directRate atomic.Int64
	maxSendCount           atomic.Int64
	hasIncreases           atomic.Bool

	mutex             sync.Mutex
	slots             map[string]*slotState // by slot ID; "" holds the direct pulls
	lastToken         uint64                // of the latest view
	subscriptionCount int
	conns             map[*link.Conn]struct{}
}

type slotState struct {
	topology.Slot
	viewToken   uint64 // the LastToken of the latest view that had the slot
	subscribers map[*subscriber]struct{}
}

// NewServer returns a server of table.
func NewServer(table *Table, options ServerOptions) *Server {
	return &Server{table: table, options: options, slots: map[string]*slotState{}, conns: map[*link.Conn]struct{}{}}
}

// Serve handles one link.ServiceLive connection until it fails. Its subscriptions end with it.
func (s *Server) Serve(conn *link.Conn) {
	peers := map[uint64]*subscriber{}
	s.mutex.Lock()
	s.conns[conn] = struct{}{}
	s.mutex.Unlock()
	for {
		frame, err := conn.Receive()
		if err != nil || s.handleFrame(conn, peers, frame) != nil {
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.conns, conn)
	for _, peer := range peers {
		s.removeLocked(peer)
	}
}

func (s *Server) handleFrame(conn *link.Conn, peers map[uint64]*subscriber, frame wire.Frame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch frame.Type {
	case wire.TypeSubscribe:
		request, err := wire.ParseSubscribe(frame)
		if err != nil {
			return err
		}
		if peers[request.ID] != nil {
			return fmt.Errorf("subscription %d repeats an ID", request.ID)
		}
		s.subscribeLocked(conn, peers, request)
	case wire.TypeRequest:
		request, err := wire.ParseRequest(frame)
		if peer := peers[request.ID]; err == nil && peer != nil {
			peer.handleRequest(request)
		}
		return err
	case wire.TypeUnsubscribe:
		request, err := wire.ParseUnsubscribe(frame)
		if peer := peers[request.ID]; err == nil && peer != nil {
			s.removeLocked(peer)
		}
		return err
	}
	return nil
}

func (s *Server) subscribeLocked(conn *link.Conn, peers map[uint64]*subscriber, request wire.Subscribe) {
	holder := s.options.NodeID
	if holder == "" {
		holder = conn.PeerID
	}
	slot := s.fenceLocked(topology.Slot{ID: request.Slot, Holder: holder, Token: request.Token})
	if request.Token < slot.Token {
		conn.Send(wire.Rejection{ID: request.ID, Token: slot.Token, Holder: slot.Holder})
		return
	}
	// Requests for unknown names can reach the limit, so it must not end the link's other subscriptions.
	isOverLimit := len(peers) >= maxSubscriptionsPerLink || len(peers) >= maxSubscriptionsPerLink/2 && !request.Urgent
	if isOverLimit || segment.ValidateStreamName(request.Stream) != nil || !s.admitLocked(request) {
		conn.Send(wire.Rejection{ID: request.ID})
		return
	}
	peer := &subscriber{server: s, conn: conn, id: request.ID, peers: peers, slot: slot}
	peer.subscription = s.table.Subscribe(request.Stream, Lease{Slot: request.Slot, Token: request.Token, Urgent: request.Urgent}, peer)
	peers[peer.id], slot.subscribers[peer] = peer, struct{}{}
	s.subscriptionCount++
}

func (s *Server) admitLocked(request wire.Subscribe) bool {
	load := s.getLoadLocked()
	for _, rendition := range s.table.PeekStatus(request.Stream).Broadcast.Renditions {
		load.StreamRate += computeDeliveryRate(rendition)
	}
	return s.options.Admit(request, load)
}

// ShedIncreases ends subscriptions that have grown since the last call, by higher bitrates or by over LargeRate, while
// getExcess is positive. Those subscribers continue at another source, and other streams keep their rate.
func (s *Server) ShedIncreases(getExcess func(Load) float64) {
	if !s.hasIncreases.Swap(false) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slot := range s.slots {
		for peer := range slot.subscribers {
			if peer.takeIncrease() && getExcess(s.getLoadLocked()) > 0 {
				peer.conn.Send(wire.Rejection{ID: peer.id})
				s.removeLocked(peer)
			}
		}
	}
}

func (s *Server) removeLocked(peer *subscriber) {
	peer.subscription.Close()
	peer.setRate(0)
	delete(peer.peers, peer.id)
	delete(peer.slot.subscribers, peer)
	s.subscriptionCount--
}

// Fence records a grant of a slot, ends every subscription under an older
// token, and returns the newest grant of that slot known here.
func (s *Server) Fence(slot topology.Slot) topology.Slot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fenceLocked(slot).Slot
}

// FenceView calls Fence for every slot of view. A hot stream's slots leave the view when the last is vacated, so it
// also fences every other slot below view.LastToken.
func (s *Server) FenceView(view *topology.View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fenceAll := func(slots []topology.Slot) {
		for _, slot := range slots {
			s.fenceLocked(slot).viewToken = view.LastToken
		}
	}
	s.lastToken = 0 // a slot of the view has its own token
	for _, slots := range view.Groups {
		fenceAll(slots)
	}
	for _, slots := range view.HotStreams {
		fenceAll(slots)
	}
	s.lastToken = view.LastToken
	for id, slot := range s.slots {
		if id != "" && slot.viewToken != view.LastToken && slot.Token < view.LastToken {
			s.fenceLocked(topology.Slot{ID: id, Token: view.LastToken})
			delete(s.slots, id)
		}
	}
}

func (s *Server) fenceLocked(grant topology.Slot) *slotState {
	slot := s.slots[grant.ID]
	if slot == nil {
		slot = &slotState{subscribers: map[*subscriber]struct{}{}}
		if slot.ID = grant.ID; grant.ID != "" {
			slot.Token = s.lastToken
		}
		s.slots[grant.ID] = slot
	}
	if grant.ID != "" && grant.Token > slot.Token {
		slot.Holder, slot.Token = grant.Holder, grant.Token
		for peer := range slot.subscribers {
			peer.conn.Send(wire.Rejection{ID: peer.id, Token: grant.Token, Holder: grant.Holder})
			s.removeLocked(peer)
		}
	}
	return slot
}

// GetLoad returns what the server has promised.
func (s *Server) GetLoad() Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getLoadLocked()
}

func (s *Server) getLoadLocked() Load {
	return Load{Subscriptions: s.subscriptionCount, LeasedRate: float64(s.leasedRate.Load()), DirectRate: float64(s.directRate.Load())}
}

// IsLateAtMostPeers reports whether most connected nodes say that they hear this one late, which points to its outbound link.
func (s *Server) IsLateAtMostPeers() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lateCount := 0
	for conn := range s.conns {
		if conn.GetPeerStaleness() > link.StalenessLimit {
			lateCount++
		}
	}
	return 2*lateCount > len(s.conns)
}

// GetRatesByStream returns the promised rate of each stream that has remote subscribers.
func (s *Server) GetRatesByStream() map[string]float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rates := map[string]float64{}
	for _, slot := range s.slots {
		for peer := range slot.subscribers {
			stream := peer.subscription.stream
			stream.mutex.Lock()
			rates[stream.Name] += float64(peer.rate)
			stream.mutex.Unlock()
		}
	}
	return rates
}

// GetMaxSendCount returns the most times that one rendition of one segment has
// been sent. The sum of two halls' values bounds their combined reads per segment.
func (s *Server) GetMaxSendCount() int { return int(s.maxSendCount.Load()) }
