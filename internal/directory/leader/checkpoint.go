package leader

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// recoveryDuration is how long one leader of a restored directory waits for cloud relays and broadcasts that it has no record of.
	recoveryDuration      = time.Minute
	maxAdoptedStreamCount = 10_000 // in one command
)

// checkpointCache holds the encoding of one checkpoint.
type checkpointCache struct {
	id      topology.CheckpointID
	encoded json.RawMessage
}

// encodeCheckpoint returns nil if an origin that has the checkpoint stored needs no other.
func (c *checkpointCache) encodeCheckpoint(replicated *state.State, stored topology.CheckpointID) (json.RawMessage, error) {
	switch current := replicated.Lineage.CheckpointID; {
	case stored == current:
		return nil, nil
	case !replicated.Lineage.Includes(stored): // this leader may be deposed, so the origin should ask the other replicas
		return nil, fmt.Errorf("the origin has checkpoint %+v, which is not part of this replica's %+v", stored, current)
	case c.id != current:
		checkpoint, err := replicated.MakeCheckpoint()
		if err == nil {
			c.encoded, err = json.Marshal(checkpoint)
		}
		if err != nil {
			return nil, err
		}
		c.id = current
	}
	return c.encoded, nil
}

// planRecovery returns nil if there is nothing to commit.
func (t *Tracker) planRecovery(replicated *state.State, now time.Duration) *state.Recovery {
	if !replicated.IsRecovering {
		return nil
	}
	recovery := &state.Recovery{IsFinished: now >= recoveryDuration}
	for name, total := range t.streams {
		if _, found := replicated.Streams[name]; !found && total.OriginCount > 0 && len(recovery.Streams) < maxAdoptedStreamCount {
			recovery.Streams = append(recovery.Streams, name)
		}
	}
	slices.Sort(recovery.Streams)
	if len(recovery.Streams) == 0 && !recovery.IsFinished {
		return nil
	}
	return recovery
}
