package upstream

import (
	"bytes"
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// leaseRenewalInterval is the subscriber's heartbeat. Its subscriptions end with the link's timeout.
	leaseRenewalInterval = time.Second
	failbackDelay        = 5 * time.Second
	sourceIdleTimeout    = 10 * time.Second
	// healthLogInterval bounds the log of a source whose health flaps, as all do on an overloaded machine.
	healthLogInterval = 5 * time.Second
)

// source is a parent or origin, and the one connection to it. All fields are guarded by Manager.mutex.
type source struct {
	id, address string
	role        topology.Role
	disconnect  context.CancelFunc
	usedAt      time.Time

	conn  *link.Conn // nil while disconnected
	paths map[uint64]*path

	healthy           bool
	healthySince      time.Time
	unreachableShards uint64

	loggedAt            time.Time
	unloggedChangeCount int
}

// getSource returns the source for node and keeps it connected. It returns nil for this relay or no node.
func (m *Manager) getSource(node *topology.Node, now time.Time) *source {
	if node == nil || node.ID == m.self.ID {
		return nil
	}
	s := m.sources[node.ID]
	if s == nil || s.address != node.Address {
		if s != nil {
			s.disconnect()
		}
		ctx, cancel := context.WithCancel(m.ctx)
		s = &source{id: node.ID, address: node.Address, role: node.Role, disconnect: cancel, paths: map[uint64]*path{}}
		m.sources[node.ID] = s
		client := link.Client{
			GetAddress: func() string { return node.Address }, PeerRole: node.Role, Service: link.ServiceLive,
			Options: link.Options{Keys: m.keys, NodeID: m.self.ID, Limiter: m.limiter, HeartbeatInterval: leaseRenewalInterval, BatchReads: m.batchReads},
			Serve:   func(conn *link.Conn) { m.serveSource(s, conn) },
		}
		go client.Run(ctx)
	}
	s.usedAt = now
	return s
}

// getOrigins returns the sources for the halls of shard.
func (m *Manager) getOrigins(shard int, now time.Time) (origins []*source) {
	for _, node := range m.origins[shard] {
		if s := m.getSource(node, now); s != nil {
			origins = append(origins, s)
		}
	}
	return origins
}

// updateHealth reports whether anything changed that routes depend on.
func (s *source) updateHealth(now time.Time) (changed bool) {
	healthy, unreachableShards := s.conn.IsHealthy(), uint64(0)
	if healthy {
		unreachableShards = s.conn.GetPeerStatus()
	}
	if changed = healthy != s.healthy || unreachableShards != s.unreachableShards; changed {
		s.healthy, s.unreachableShards, s.healthySince = healthy, unreachableShards, now
	}
	return changed
}

func (m *Manager) serveSource(s *source, conn *link.Conn) {
	m.setConnection(s, conn)
	defer m.setConnection(s, nil)
	for {
		frame, err := conn.Receive()
		if err == nil {
			err = m.handleFrame(s, frame)
		}
		if err != nil {
			m.logger.Info("upstream link lost", "peer", s.id, "error", err)
			return
		}
	}
}

func (m *Manager) setConnection(s *source, conn *link.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, p := range s.paths {
		m.forgetPath(p)
	}
	now := time.Now()
	s.conn = conn
	s.updateHealth(now)
	m.reviewAll(now)
}

func (m *Manager) handleFrame(s *source, frame wire.Frame) error {
	if frame.Type == wire.TypeDelivery {
		return m.handleDelivery(s, frame)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	switch frame.Type {
	case wire.TypeStreamStatus:
		message, err := wire.ParseStreamStatus(frame)
		if p := s.paths[message.ID]; err == nil && p != nil {
			p.status = message.Status
			m.review(p.route, now)
		}
		return err
	case wire.TypeRejection:
		message, err := wire.ParseRejection(frame)
		if p := s.paths[message.ID]; err == nil && p != nil {
			m.handleRejection(p, message, now)
		}
		return err
	}
	return nil
}

func (m *Manager) handleRejection(p *path, message wire.Rejection, now time.Time) {
	m.forgetPath(p)
	if message.Token > p.token {
		successor := topology.Slot{ID: p.slot, Holder: message.Holder, Token: message.Token}
		if successor.Token > m.newerGrants[p.slot].Token {
			m.newerGrants[p.slot] = successor
		}
		m.fence(successor)
	} else {
		p.route.avoid(p.source, now)
	}
	m.review(p.route, now)
}

func (m *Manager) handleDelivery(s *source, frame wire.Frame) error {
	delivery, err := wire.ParseDelivery(frame)
	if err != nil {
		return err
	}
	now := time.Now()
	// The kernel acknowledges about every second packet, on this relay's egress.
	m.limiter.Charge(now, budget.AckCost*(1+len(frame.Body)/8192))
	m.mutex.Lock()
	p := s.paths[delivery.ID]
	isNew := p != nil && p.route.stream.IsNew(delivery.Segment.Sequence, delivery.Segment.Rendition)
	if len(frame.Body) >= largeSegmentSize {
		m.extendPolling(now.Add(largePollTime))
	}
	if isNew {
		p.route.progressAt = now
	}
	m.mutex.Unlock()
	if !isNew {
		return nil
	}
	entry := &live.Entry{Segment: delivery.Segment, Record: bytes.Clone(delivery.Record), EndedAt: now.Add(-delivery.Age), ArrivedAt: now}
	entry.Payload = entry.Record[wire.SegmentOverhead:]
	if err := entry.VerifyChecksum(); err != nil {
		return err
	}
	p.route.stream.Insert(entry)
	return nil
}
