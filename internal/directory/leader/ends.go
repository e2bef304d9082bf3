package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// StreamEnd merges what the origins of a stream's shard report of its last epochs. They are asked only about an open show
// without input.
type StreamEnd struct {
	topology.StoredEnd
	// IsPending: an origin that is alive has yet to answer. IsComplete: both halls have answered.
	IsPending, IsComplete bool
	// IsAfterOutage: the leader has heard one of them for less than timing.BroadcastGrace.
	IsAfterOutage bool
}

// FindStreamEnd returns the origins' present answer about stream.
func (t *Tracker) FindStreamEnd(replicated *state.State, stream string, now time.Duration) (end StreamEnd) {
	shard, answerCount := replicated.FindStreamShard(stream), 0
	for _, node := range replicated.Nodes {
		if node.Role != topology.RoleOrigin || node.Shard != shard || !node.Alive {
			continue
		}
		session := t.GetSession(node)
		if !session.HasStreams() {
			end.IsPending = true
			continue
		}
		end.IsAfterOutage = end.IsAfterOutage || now-session.liveSince < timing.BroadcastGrace
		stored, isAnswered := session.storedEnds[stream]
		end.LastEpoch = max(end.LastEpoch, stored.LastEpoch)
		end.EndedEpoch = max(end.EndedEpoch, stored.EndedEpoch, session.endedEpochs[stream])
		if isAnswered {
			answerCount++
		} else if session.storedEnds != nil {
			end.IsPending = true
		}
	}
	end.IsComplete = answerCount >= len(topology.Halls)
	return end
}
