package forwarding

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// TickInterval is the period of Shard.Tick.
	TickInterval     = 100 * time.Millisecond
	shardIdleTimeout = time.Minute
	// connectTimeout is how long a new shard's links count as connecting, not as down.
	connectTimeout = 500 * time.Millisecond
)

// Link is the part of link.Conn that a gateway uses. No method blocks, and each encodes its message before it returns.
type Link interface {
	Send(wire.Message)
	SendLazily(wire.Message)
	SendSpaced(wire.Message)
	SendDeferred(wire.Message)
	IsHealthy() bool
	GetStaleness() time.Duration
	GetPeerStaleness() time.Duration
	GetQueueDelay() time.Duration
	GetPeerStatus() uint64
}

// getLag bounds the delay of conn in its slower direction.
func getLag(conn Link) time.Duration {
	return max(conn.GetStaleness(), conn.GetPeerStaleness(), conn.GetQueueDelay())
}

func isReachable(conn Link) bool {
	return conn != nil && conn.IsHealthy() && getLag(conn) < link.StalenessLimit
}

// Shard is the gateway's pair of links to one origin shard, and the sessions that use them.
type Shard struct {
	Index int

	gateway   *Gateway
	createdAt time.Time
	fullAt    atomic.Pointer[time.Time]

	// Owned by Tick.
	random       *rand.Rand
	filter       pathFilter
	path         pathState
	usedAt       time.Time
	backlogAt    time.Time // when a session last had a segment to request
	resendCredit float64   // wire bytes to both halls; a request may overdraw it

	mutex        sync.RWMutex // taken after Gateway.mutex and before Session.mutex
	links        [hallCount]Link
	sessions     []*Session          // by ascending id
	fences       []*Session          // of later shards; see fenceEarlierShards
	ending       map[uint64]*Session // by id; see awaitEndResults
	cost         float64             // of all sessions
	ingressRates [hallCount]float64
	spareRatio   float64 // of the fuller hall's spare ingress to that in use, as a minimum that rises slowly
}

func newShard(g *Gateway, index int, now time.Time, seed uint64) *Shard {
	return &Shard{
		Index: index, gateway: g, createdAt: now, usedAt: now, random: rand.New(rand.NewPCG(seed, 0)),
		ending: map[uint64]*Session{},
	}
}

// GetAddress returns the address of a hall's origin, or "" while it is unknown.
func (s *Shard) GetAddress(hall int) string {
	if origin := s.gateway.environment.Directory.GetView().FindOrigins(s.Index)[hall]; origin != nil {
		return origin.Address
	}
	return ""
}

// Tick judges the links. After it returns true, the shard has left the gateway and its links must be closed.
func (s *Shard) Tick(now time.Time) (isRemoved bool) {
	s.expireEnds(now)
	s.mutex.RLock()
	links, ingressRates, isUsed := s.links, s.ingressRates, len(s.sessions) > 0
	s.mutex.RUnlock()
	if s.isUsed() {
		s.usedAt = now
	} else if now.Sub(s.usedAt) > shardIdleTimeout && s.gateway.removeShardIfEmpty(s) {
		return true
	}
	if now.Sub(s.createdAt) < connectTimeout {
		return false
	}
	options := &s.gateway.options
	path, spareRatio := pathLost, maxSpareRatio
	var loads []hallLoad
	for hall, conn := range links {
		if conn != nil && conn.IsHealthy() {
			spareRate := float64(conn.GetPeerStatus())
			load := newHallLoad(spareRate, ingressRates[hall])
			spareRatio, loads = min(spareRatio, load.spareRate/load.usedRate), append(loads, load)
			path = min(path, classifyPath(getLag(conn), spareRate, ingressRates[hall]))
		}
	}
	if !isRecent(now, s.gateway.input.lateAt.Load(), timing.SteadyTime) {
		s.mutex.Lock()
		s.spareRatio = min(spareRatio, s.spareRatio+spareRatioRise)
		s.mutex.Unlock()
	}
	s.requestResends(now, loads)
	if path = s.filter.apply(path, now); isUsed && path != s.path {
		options.Logger.Info("path to the halls changed", "shard", s.Index, "state", path)
	}
	if path >= pathSlow || s.path >= pathSlow {
		s.offerHandoffs(now, path)
	}
	s.path = path
	return false
}

// offerHandoffs asks the broadcasters that are due to find a gateway that reaches a
// hall. Only such a gateway accepts, so nobody moves while both halls are really down.
func (s *Shard) offerHandoffs(now time.Time, path pathState) {
	for _, session := range s.appendSessions(nil) {
		if !session.handoffs.isDue(path, now, s.random) {
			continue
		}
		if fallbacks := s.gateway.options.Capacity.PickFallbacks(); len(fallbacks) > 0 {
			session.requestHandoff(now, wire.Handoff{URL: fallbacks[0], Reason: wire.HandoffUpstreamLost})
		}
	}
}

func (s *Shard) appendSessions(sessions []*Session) []*Session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return append(sessions, s.sessions...)
}

// addSession requires that session has the highest id so far.
func (s *Shard) addSession(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions, s.cost = append(s.sessions, session), s.cost+session.cost
	for hall, conn := range s.links {
		session.setLink(hall, conn)
	}
}

func (s *Shard) removeSession(session *Session, isEnded bool) {
	request := session.makeClose(isEnded)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, _ := s.findPositionLocked(session.id)
	s.sessions, s.cost = slices.Delete(s.sessions, position, position+1), s.cost-session.cost
	for hall, conn := range s.links {
		session.setLink(hall, nil)
		if conn != nil {
			conn.Send(request)
		}
	}
}

func (s *Shard) findPositionLocked(id uint64) (position int, isFound bool) {
	return slices.BinarySearchFunc(s.sessions, id, func(session *Session, id uint64) int { return cmp.Compare(session.id, id) })
}

// findSession returns nil for a session that has ended.
func (s *Shard) findSession(id uint64) *Session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if position, isFound := s.findPositionLocked(id); isFound {
		return s.sessions[position]
	}
	return nil
}

// AddLink opens every session on a new link to the node peerID. On an error the link must be closed; otherwise
// RemoveLink must follow its end.
func (s *Shard) AddLink(hall int, peerID string, conn Link) error {
	// Two links to one origin would acknowledge a single copy.
	peer := s.gateway.environment.Directory.GetView().Nodes[peerID]
	if peer == nil || peer.Role != topology.RoleOrigin || peer.Hall != topology.Halls[hall] || peer.Shard != s.Index {
		return fmt.Errorf("origin %q is not hall %s of shard %d", peerID, topology.Halls[hall], s.Index)
	}
	s.setLink(hall, conn, peer.IngressRate)
	return nil
}

// RemoveLink voids everything that hall has reported.
func (s *Shard) RemoveLink(hall int) { s.setLink(hall, nil, 0) }

func (s *Shard) setLink(hall int, conn Link, ingressRate float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links[hall], s.ingressRates[hall] = conn, ingressRate
	for _, session := range s.sessions {
		session.setLink(hall, conn)
	}
	for _, session := range s.fences {
		if conn != nil {
			conn.Send(wire.Fence{Grant: session.grant})
		}
	}
}

// HandleFrame applies a frame from hall's link. It returns an error for a malformed one, which must end the link.
func (s *Shard) HandleFrame(now time.Time, hall int, frame wire.Frame) error {
	switch frame.Type {
	case wire.TypeStored:
		return dispatch(s, now, hall, frame, wire.ParseStored, (*Session).handleStoredLocked)
	case wire.TypeMissing:
		return dispatch(s, now, hall, frame, wire.ParseMissing, (*Session).handleMissingLocked)
	case wire.TypeUpgradeOffer:
		return dispatch(s, now, hall, frame, wire.ParseUpgradeOffer, (*Session).handleUpgradeOfferLocked)
	case wire.TypePartDemand:
		return dispatch(s, now, hall, frame, wire.ParsePartDemand, (*Session).handlePartDemandLocked)
	case wire.TypeHeldParts:
		return dispatch(s, now, hall, frame, wire.ParseHeldParts, (*Session).handleHeldPartsLocked)
	case wire.TypeTimeline:
		return dispatch(s, now, hall, frame, wire.ParseTimelineUpdate, (*Session).handleTimelineLocked)
	case wire.TypeEndResult:
		return s.handleEndResult(hall, frame)
	case wire.TypeOpenResult:
		return dispatch(s, now, hall, frame, wire.ParseOpenResult, (*Session).handleOpenResultLocked)
	}
	return nil
}

// dispatch passes a message to the session named by its first field, if that session still exists.
func dispatch[T any](s *Shard, now time.Time, hall int, frame wire.Frame, parse func(wire.Frame) (T, error), handle func(*Session, time.Time, int, T)) error {
	message, err := parse(frame)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(frame)
	if session := s.findSession(decoder.GetUint()); session != nil {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		handle(session, now, hall, message)
	}
	return nil
}
