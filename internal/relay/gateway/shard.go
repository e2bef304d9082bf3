package gateway

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	monitorInterval  = 100 * time.Millisecond
	shardIdleTimeout = time.Minute
	// connectGrace is how long a new shard's links count as connecting, not as down.
	connectGrace = 500 * time.Millisecond
)

// shard is the gateway's pair of links to one origin shard, and the sessions that use them.
type shard struct {
	gateway      *Gateway
	index        int
	createdAt    time.Time
	resendBudget *budget.Limiter // wire bytes to one hall
	fullAt       atomic.Pointer[time.Time]

	mutex        sync.RWMutex // taken after Gateway.mutex and before session.mutex
	links        [hallCount]*link.Conn
	sessions     map[uint64]*session
	cost         float64 // of all sessions
	ingressRates [hallCount]float64
}

// getLag bounds the delay of conn in its slower direction.
func getLag(conn *link.Conn) time.Duration {
	return max(conn.GetStaleness(), conn.GetPeerStaleness(), conn.GetQueueDelay())
}

func isReachable(conn *link.Conn) bool { return conn.IsHealthy() && getLag(conn) < link.StalenessLimit }

// run keeps the links open until ctx ends or the shard has long had no session.
func (s *shard) run(ctx context.Context) {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := &s.gateway.options
	for hall := range hallCount {
		client := link.Client{
			PeerRole: topology.RoleOrigin, Service: link.ServiceIngest,
			Options: link.Options{Keys: options.Keys, NodeID: options.NodeID, Limiter: options.Limiter},
			GetAddress: func() string {
				if origin := options.Directory.GetView().FindOrigins(s.index)[hall]; origin != nil {
					return origin.Address
				}
				return ""
			},
			Serve: func(conn *link.Conn) { s.serveLink(hall, conn) },
		}
		clients.Go(func() { client.Run(ctx) })
	}
	s.monitor(ctx)
}

func (s *shard) monitor(ctx context.Context) {
	ticker := alarm.NewTicker(monitorInterval)
	defer ticker.Stop()
	var filter pathFilter
	for usedAt, previous := s.createdAt, pathGood; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now := time.Now()
		s.mutex.RLock()
		links, ingressRates, cost, isUsed := s.links, s.ingressRates, s.cost, len(s.sessions) > 0
		s.mutex.RUnlock()
		if isUsed {
			usedAt = now
		} else if now.Sub(usedAt) > shardIdleTimeout && s.gateway.removeShardIfEmpty(s) {
			return
		}
		if now.Sub(s.createdAt) < connectGrace {
			continue
		}
		options := &s.gateway.options
		path, resendRate := pathLost, math.Inf(1)
		for hall, conn := range links {
			if conn.IsHealthy() {
				spareRate := float64(conn.GetPeerStatus())
				path = min(path, classifyPath(getLag(conn), spareRate, ingressRates[hall]))
				resendRate = min(resendRate, computeResendRate(cost/float64(hallCount), spareRate, ingressRates[hall],
					options.EgressRate/float64(options.Directory.GetView().ShardCount)))
			}
		}
		if path != pathLost {
			s.resendBudget.SetRate(resendRate)
		}
		if path = filter.apply(path, now); isUsed && path != previous {
			options.Logger.Info("path to the halls changed", "shard", s.index, "state", path)
		}
		if path >= pathSlow || previous >= pathSlow {
			s.offerHandoffs(path, now)
		}
		previous = path
	}
}

// offerHandoffs asks the broadcasters that are due to find a gateway that reaches a
// hall. Only such a gateway accepts, so nobody moves while both halls are really down.
func (s *shard) offerHandoffs(path pathState, now time.Time) {
	for _, session := range s.listSessions() {
		if !session.escape.isDue(path, now) {
			continue
		}
		if fallbacks := s.gateway.options.Capacity.PickFallbacks(); len(fallbacks) > 0 {
			session.requestHandoff(wire.Handoff{URL: fallbacks[0], Reason: wire.HandoffUpstreamLost})
		}
	}
}

func (s *shard) listSessions() []*session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	sessions := make([]*session, 0, len(s.sessions))
	for _, session := range s.sessions {
		sessions = append(sessions, session)
	}
	return sessions
}

func (s *shard) addSession(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions[session.id], s.cost = session, s.cost+session.cost
	for hall, conn := range s.links {
		session.setLink(hall, conn)
	}
}

// removeSession detaches session from the halls. isEnded releases its reservation there.
func (s *shard) removeSession(session *session, isEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, session.id)
	s.cost -= session.cost
	for hall, conn := range s.links {
		session.setLink(hall, nil)
		if conn != nil {
			conn.Send(wire.Close{ID: session.id, Ended: isEnded})
		}
	}
}

func (s *shard) flushLinks() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, conn := range s.links {
		if conn != nil {
			conn.FlushLazy()
		}
	}
}

func (s *shard) findSession(id uint64) *session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.sessions[id]
}

func (s *shard) setLink(hall int, conn *link.Conn, ingressRate float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links[hall], s.ingressRates[hall] = conn, ingressRate
	for _, session := range s.sessions {
		session.setLink(hall, conn)
	}
}

func (s *shard) serveLink(hall int, conn *link.Conn) {
	logger := s.gateway.options.Logger.With("shard", s.index, "hall", topology.Halls[hall], "origin", conn.PeerID)
	// Two links to one origin would acknowledge a single copy.
	peer := s.gateway.options.Directory.GetView().Nodes[conn.PeerID]
	if peer == nil || peer.Hall != topology.Halls[hall] || peer.Shard != s.index {
		logger.Warn("the origin at this hall's address belongs to another hall or shard")
		return
	}
	logger.Info("ingest link opened")
	s.setLink(hall, conn, peer.IngressRate)
	var err error
	for err == nil {
		var frame wire.Frame
		if frame, err = conn.Receive(); err == nil {
			err = s.handleFrame(hall, frame)
		}
	}
	s.setLink(hall, nil, 0)
	logger.Info("ingest link closed", "error", err)
}

func (s *shard) handleFrame(hall int, frame wire.Frame) error {
	switch frame.Type {
	case wire.TypeStored:
		return dispatch(s, hall, frame, wire.ParseStored, (*session).handleStored)
	case wire.TypeMissing:
		return dispatch(s, hall, frame, wire.ParseMissing, (*session).handleMissing)
	case wire.TypeOpenResult:
		return dispatch(s, hall, frame, wire.ParseOpenResult, (*session).handleOpenResult)
	}
	return nil
}

// dispatch passes a message to the session named by its first field, if that session still exists.
func dispatch[T any](s *shard, hall int, frame wire.Frame, parse func(wire.Frame) (T, error), handle func(*session, int, T)) error {
	message, err := parse(frame)
	if err != nil {
		return err
	}
	decoder := wire.NewDecoder(frame)
	if session := s.findSession(decoder.GetUint()); session != nil {
		handle(session, hall, message)
	}
	return nil
}

// reserveResend takes wireSize bytes from the budget for resends, unless that is in debt or the relay's link is busy.
func (s *shard) reserveResend(now time.Time, wireSize int) bool {
	if allowance, _ := s.gateway.options.Limiter.GetAllowance(now); allowance <= 0 {
		return false
	}
	// Sessions ask about three times a second, so the budget may run that far ahead.
	if _, delay := s.resendBudget.GetAllowance(now); delay > wire.IngestStatusInterval {
		return false
	}
	s.resendBudget.Charge(now, wireSize)
	return true
}
