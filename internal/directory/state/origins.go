package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// CheckOriginVacancy refuses origin if another ID is registered for its hall and shard: relays would split that hall's
// segments between two disks. The leader calls it before it proposes an activation. Apply does not, because a stored log may
// contain such a pair and must replay unchanged; one of that pair may restart while the other is down.
func (s *State) CheckOriginVacancy(origin topology.Node) error {
	hasPosition := func(node *Node) bool {
		return node != nil && node.Role == topology.RoleOrigin && node.Hall == origin.Hall && node.Shard == origin.Shard
	}
	for _, id := range slices.Sorted(maps.Keys(s.Nodes)) {
		if other := s.Nodes[id]; id != origin.ID && hasPosition(other) && (other.Alive || !hasPosition(s.Nodes[origin.ID])) {
			return fmt.Errorf("%w: origin %q already has hall %s of shard %d; correct hall and shard, or to replace it, stop it and run `vokalo node remove %s`",
				ErrInvalid, id, origin.Hall, origin.Shard, id)
		}
	}
	return nil
}
