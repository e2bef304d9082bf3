package state

import (
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// PolicyChange sets the fields of the cluster's policy that are not nil.
type PolicyChange struct {
	Playback *topology.Playback `json:"playback,omitempty"`
	CDNURL   *string            `json:"cdn_url,omitempty"`
	Reserve  *topology.Reserve  `json:"reserve,omitempty"` // needs Version4
}

func (s *State) changePolicy(change PolicyChange) error {
	policy := s.Policy
	if change.Playback != nil {
		policy.Playback = *change.Playback
	}
	if change.CDNURL != nil {
		policy.CDNURL = *change.CDNURL
	}
	if change.Reserve != nil {
		policy.Reserve = *change.Reserve
	}
	if err := policy.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var strictIDs []string
	for id, node := range s.Nodes {
		if node.RequiresPlaybackToken && policy.Playback == topology.PlaybackPublic {
			strictIDs = append(strictIDs, id)
		}
	}
	if len(strictIDs) > 0 {
		return fmt.Errorf("%w: %d relays, such as %q, have relay.require_playback_token; restart them without it first", ErrConflict, len(strictIDs), slices.Min(strictIDs))
	}
	s.setPolicy(policy)
	return nil
}

// applyRelayPolicy lets a relay's own setting tighten the policy. Only a PolicyChange loosens it.
func (s *State) applyRelayPolicy(node *Node) {
	if node.RequiresPlaybackToken {
		policy := s.Policy
		policy.Playback = topology.PlaybackToken
		s.setPolicy(policy)
	}
}

func (s *State) setPolicy(policy topology.Policy) {
	if policy != s.Policy {
		s.Policy = policy
		s.recordCheckpointChange()
		s.recordChange(change{kind: changedPolicy})
	}
}
