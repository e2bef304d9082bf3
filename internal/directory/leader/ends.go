package leader

import (
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// FindEndedEpoch returns the highest epoch of stream that an origin reports as explicitly ended, or 0. isPending is true
// while an origin of its shard is alive and has not said whether it stores an end. It is asked only about an open show
// without input.
func (t *Tracker) FindEndedEpoch(replicated *state.State, stream string) (epoch uint32, isPending bool) {
	shard := replicated.FindStreamShard(stream)
	for _, node := range replicated.Nodes {
		if node.Role != topology.RoleOrigin || node.Shard != shard || !node.Alive {
			continue
		}
		session := t.GetSession(node)
		if !session.HasStreams() {
			isPending = true
			continue
		}
		storedEpoch, isAnswered := session.storedEnds[stream]
		epoch = max(epoch, storedEpoch, session.endedEpochs[stream])
		isPending = isPending || !isAnswered && session.storedEnds != nil
	}
	return epoch, isPending
}
