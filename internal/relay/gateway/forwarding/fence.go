package forwarding

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// fenceEarlierShards tells the shards that stored the stream before s.shard that s is admitted. Each hall is told again
// on every new link until finishSession. A change of ladder fences nothing: its previous epoch is still on air.
func (g *Gateway) fenceEarlierShards(now time.Time, s *Session) {
	if s.ladder.Continues != 0 || s.isBackfill {
		return
	}
	for _, assignment := range g.environment.Directory.GetView().GetShardTable().ListAssignments(s.stream) {
		if assignment.Shard >= s.shard.Index {
			return
		}
		g.mutex.Lock()
		if !g.isStopped {
			shard := g.acquireShardLocked(now, assignment.Shard)
			shard.addFence(s)
			s.fencedShards = append(s.fencedShards, shard)
		}
		g.mutex.Unlock()
	}
}

func (s *Shard) addFence(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fences = append(s.fences, session)
	for _, conn := range s.links {
		if conn != nil {
			conn.Send(wire.Fence{Grant: session.grant})
		}
	}
}

func (s *Shard) removeFence(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fences = slices.DeleteFunc(s.fences, func(other *Session) bool { return other == session })
}

// isUsed reports whether a session needs the shard's links.
func (s *Shard) isUsed() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.sessions)+len(s.fences) > 0
}
