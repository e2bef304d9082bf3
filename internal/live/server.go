package live

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const maxSubscriptionsPerLink = 200_000

// Direct pulls come from edges, whose number grows with the audience. These limits keep an origin's load independent of it.
const (
	// maxDirectPullCount is the number of direct pulls of one stream.
	maxDirectPullCount = 4
	// maxDirectReplayCount is the number of times that a cached segment is sent to direct pulls that start after its arrival.
	maxDirectReplayCount = 8
)

// ServerOptions configures a Server.
type ServerOptions struct {
	// NodeID is set on a parent, which is the holder of the slots that its
	// subscribers name. It is empty on an origin, where the subscriber is the holder.
	NodeID string
	// Admit decides whether there is capacity for a subscription that passed the fence.
	Admit func(request wire.Subscribe, load Load) bool
	// AdmitClaim, if set, decides whether there is capacity for a reservation.
	AdmitClaim func(Claim, Load) wire.ReservationAnswer
	// LargeRate, unless 0, is the growth of one subscription, in bytes per second, above which ShedIncreases may end it.
	LargeRate float64
	// GetIncreaseExcess, if set, is as for ShedIncreases. A request that adds over LargeRate is refused while it is positive.
	GetIncreaseExcess func(Load) float64
	// HandleUnknown, if set, follows a subscription to a stream in wire.StateUnknown. No mutex is held.
	HandleUnknown func(stream string)
}

// Load is what a Server has promised, in wire bytes per second.
type Load struct {
	Subscriptions int
	LeasedRate    float64
	DirectRate    float64 // of pulls that name no slot
	OutsideRate   float64 // the part of both that relays outside the site have requested
	// StreamRate is set only for ServerOptions.Admit: the most that the subscription can add, or 0 if that is not known yet.
	StreamRate float64
}

// Server serves a Table to other nodes, and is the resource at which fencing
// tokens are checked: a subscription under a superseded token is refused or ended.
type Server struct {
	table   *Table
	options ServerOptions

	leasedRate, directRate atomic.Int64
	outsideSentSize        atomic.Int64
	outsideRate            atomic.Int64
	gate                   priorityGate
	holds                  holdTable
	maxSendCount           atomic.Int64
	hasIncreases           atomic.Bool

	mutex             sync.Mutex
	slots             map[string]*slotState // by slot ID; "" holds the direct pulls
	lastToken         uint64                // of the latest view
	view              *topology.View        // nil before FenceView
	subscriptionCount int
	lastSerial        uint64
	peers             map[*Peer]struct{}
	directPullCounts  map[string]int // by stream
}

type slotState struct {
	topology.Slot
	viewToken   uint64 // the LastToken of the latest view that had the slot
	subscribers map[*subscriber]struct{}
}

// NewServer returns a server of table.
func NewServer(table *Table, options ServerOptions) *Server {
	return &Server{table: table, options: options, slots: map[string]*slotState{}, peers: map[*Peer]struct{}{}, directPullCounts: map[string]int{}}
}

// listSubscribers returns the slot's subscribers in their order of creation.
func (s *slotState) listSubscribers() []*subscriber {
	return slices.SortedFunc(maps.Keys(s.subscribers), compareSerials)
}

func compareSerials(a, b *subscriber) int { return cmp.Compare(a.serial, b.serial) }

func (s *Server) subscribeLocked(peer *Peer, request wire.Subscribe) {
	grant := topology.Slot{ID: request.Slot, Holder: cmp.Or(s.options.NodeID, peer.nodeID), Token: request.Token}
	// An edge may be in other hands.
	// Its token is neither fenced with nor passed upstream until a view or a trusted peer has it.
	if peer.tier == topology.TierEdge {
		grant.Token = 0
	}
	slot := s.fenceLocked(grant)
	if request.Token < slot.Token {
		peer.link.Send(wire.Rejection{ID: request.ID, Token: slot.Token, Holder: slot.Holder})
		return
	}
	// Reaching the limit must not end the link's other subscriptions.
	count, isDirect := len(peer.subscribers), request.Slot == ""
	isOverLimit := count >= maxSubscriptionsPerLink || count >= maxSubscriptionsPerLink/2 && !request.MayUseReserve ||
		isDirect && s.directPullCounts[request.Stream] >= maxDirectPullCount
	if isOverLimit || segment.ValidateStreamName(request.Stream) != nil || !s.admitLocked(request) {
		peer.link.Send(wire.Rejection{ID: request.ID})
		return
	}
	if isDirect {
		s.directPullCounts[request.Stream]++
	}
	s.lastSerial++
	added := &subscriber{server: s, peer: peer, flow: flow{id: request.ID}, serial: s.lastSerial, slot: slot,
		token: request.Token, mayUseReserve: request.MayUseReserve, stream: s.table.Acquire(request.Stream)}
	defer added.stream.Release() // the subscription keeps it
	added.subscription = s.table.Subscribe(request.Stream,
		Lease{Slot: request.Slot, Token: slot.Token, MayUseReserve: request.MayUseReserve, AcceptsExpired: true, isDirect: isDirect}, added)
	added.subscription.setAudience(1)
	peer.subscribers[added.id], slot.subscribers[added] = added, struct{}{}
	peer.hasSubscribed = true
	s.subscriptionCount++
}

func (s *Server) admitLocked(request wire.Subscribe) bool {
	load := s.getLoadLocked()
	for _, rendition := range s.table.PeekStatus(request.Stream).Broadcast.Renditions {
		load.StreamRate += budget.ComputeSubscriptionCost(rendition.Bitrate, false)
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
	var increased []*subscriber
	for _, slot := range s.slots {
		for candidate := range slot.subscribers {
			if candidate.takeIncrease() {
				increased = append(increased, candidate)
			}
		}
	}
	slices.SortFunc(increased, compareSerials)
	for _, candidate := range slices.Backward(increased) {
		s.shedIfExcessLocked(candidate, getExcess)
	}
}

func (s *Server) shedIfExcessLocked(candidate *subscriber, getExcess func(Load) float64) (isShed bool) {
	if isShed = getExcess != nil && getExcess(s.getLoadLocked()) > 0; isShed {
		candidate.peer.link.Send(wire.Rejection{ID: candidate.id})
		s.removeLocked(candidate)
	}
	return isShed
}

func (s *Server) isLargeIncrease(rate int64) bool {
	return s.options.LargeRate > 0 && float64(rate) > s.options.LargeRate
}

func (s *Server) removeLocked(removed *subscriber) {
	removed.subscription.Close()
	removed.setRate(0)
	removed.setOutsideRate(0)
	removed.releaseHolds(^segment.RenditionSet(0), s.table.Now())
	removed.peer.backlog.closeFlow(&removed.flow)
	delete(removed.peer.subscribers, removed.id)
	delete(removed.slot.subscribers, removed)
	s.subscriptionCount--
	if name := removed.subscription.stream.Name; removed.slot.ID == "" {
		if s.directPullCounts[name]--; s.directPullCounts[name] == 0 {
			delete(s.directPullCounts, name)
		}
	}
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
	s.setViewLocked(view)
	fenceAll := func(slots []topology.Slot) {
		for _, slot := range slots {
			s.fenceLocked(slot).viewToken = view.LastToken
		}
	}
	s.lastToken = 0 // a slot of the view has its own token
	for _, slots := range view.Groups {
		fenceAll(slots)
	}
	for _, name := range slices.Sorted(maps.Keys(view.HotStreams)) {
		fenceAll(view.HotStreams[name])
	}
	s.lastToken = view.LastToken
	var vacatedIDs []string
	for id, slot := range s.slots {
		if id != "" && slot.viewToken != view.LastToken && slot.Token < view.LastToken {
			vacatedIDs = append(vacatedIDs, id)
		}
	}
	slices.Sort(vacatedIDs)
	for _, id := range vacatedIDs {
		s.fenceLocked(topology.Slot{ID: id, Token: view.LastToken})
		delete(s.slots, id)
	}
}

func (s *Server) fenceLocked(grant topology.Slot) *slotState {
	slot := s.slots[grant.ID]
	if slot == nil {
		slot = &slotState{subscribers: map[*subscriber]struct{}{}}
		slot.ID = grant.ID
		if grant.ID != "" {
			slot.Token = s.lastToken
		}
		s.slots[grant.ID] = slot
	}
	if grant.ID != "" && grant.Token > slot.Token {
		slot.Holder, slot.Token = grant.Holder, grant.Token
		for _, fenced := range slot.listSubscribers() {
			if fenced.token >= grant.Token {
				continue
			}
			fenced.peer.link.Send(wire.Rejection{ID: fenced.id, Token: grant.Token, Holder: grant.Holder})
			s.removeLocked(fenced)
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
	return Load{
		Subscriptions: s.subscriptionCount, LeasedRate: float64(s.leasedRate.Load()),
		DirectRate: float64(s.directRate.Load()), OutsideRate: float64(s.outsideRate.Load()),
	}
}

// IsLateAtMostPeers reports whether most subscribing nodes get this one's frames late, which points to its
// outbound link.
func (s *Server) IsLateAtMostPeers() bool {
	return s.isTrueOfMostPeers(func(peer *Peer) bool {
		return peer.link.GetPeerStaleness()+peer.backlog.GetDelay() > timing.LinkStalenessLimit
	})
}

// CountSubscribers returns how many of the connected nodes that have subscribed are heard, and how many are not,
// or take no media.
func (s *Server) CountSubscribers() (heardCount, silentCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer := range s.peers {
		if peer.hasSubscribed && peer.link.GetPeerState().Silence < maxSubscriberSilence && !peer.backlog.isStalled() {
			heardCount++
		} else if peer.hasSubscribed {
			silentCount++
		}
	}
	return heardCount, silentCount
}

// isTrueOfMostPeers leaves out the nodes that have never subscribed: they only stand by, or watch this one's
// heartbeats.
func (s *Server) isTrueOfMostPeers(isTrue func(*Peer) bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	balance := 0
	for peer := range s.peers {
		if peer.hasSubscribed && isTrue(peer) {
			balance++
		} else if peer.hasSubscribed {
			balance--
		}
	}
	return balance > 0
}

// GetRatesByStream returns the promised rate of each stream that has remote subscribers.
func (s *Server) GetRatesByStream() map[string]float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rates := map[string]float64{}
	for _, slot := range s.slots {
		for remote := range slot.subscribers {
			stream := remote.subscription.stream
			stream.mutex.Lock()
			rates[stream.Name] += float64(remote.rate)
			stream.mutex.Unlock()
		}
	}
	return rates
}

// GetMaxSendCount returns the most times that one rendition of one segment has
// been sent. The sum of two halls' values bounds their combined reads per segment.
func (s *Server) GetMaxSendCount() int { return int(s.maxSendCount.Load()) }
