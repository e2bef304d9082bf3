package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxRevokedCount bounds topology.Trust, which every delta carries whole.
const maxRevokedCount = 1024

// Withdrawal makes the cluster refuse credentials from now on.
type Withdrawal struct {
	// NodeID, unless empty, is the node whose certificates are revoked. That retires the shared certificates too,
	// since the node may have held one.
	NodeID string `json:"node,omitempty"`
	// MayBeUnknown permits a NodeID that has no record.
	MayBeUnknown       bool `json:"may_be_unknown,omitempty"`
	SharedCertificates bool `json:"shared_certificates,omitempty"`
	SharedStreamKeys   bool `json:"shared_stream_keys,omitempty"`
	// At is the present in Unix seconds. It needs Version3.
	At int64 `json:"at,omitempty"`
}

// Enrollment spends the launch token of an ordered cloud instance on one key.
type Enrollment struct {
	NodeID    string `json:"node"`
	PublicKey []byte `json:"public_key"`
}

// withdrawCredentials changes nothing when it is repeated.
func (s *State) withdrawCredentials(withdrawal Withdrawal) error {
	trust := s.Trust
	if id := withdrawal.NodeID; id != "" && !trust.IsRevoked(id) {
		switch {
		case s.Nodes[id] == nil && !withdrawal.MayBeUnknown:
			return fmt.Errorf("%w: node %q", ErrNotFound, id)
		case len(id) > maxTextLength:
			return fmt.Errorf("%w: the node ID has %d bytes, and the limit is %d", ErrInvalid, len(id), maxTextLength)
		case len(trust.RevokedIDs) >= maxRevokedCount:
			return fmt.Errorf("%w: %d nodes are revoked already; rotate the keys instead", ErrConflict, maxRevokedCount)
		}
		trust.RevokedIDs = slices.Sorted(slices.Values(slices.Concat(trust.RevokedIDs, []string{id})))
		trust.Generation++
		s.countRevocation()
		s.dropRevokedNode(id)
	}
	if withdrawal.SharedCertificates && trust.Generation == 0 {
		trust.Generation, trust.CertificatesRetiredAt = 1, withdrawal.At
	}
	isRetiring := s.AwaitsCertificateRetirement || s.Trust.Generation == 0 && trust.Generation > 0
	s.AwaitsCertificateRetirement = s.HasVersion(Version3) && isRetiring && !withdrawal.SharedCertificates
	trust.HasRetiredStreamKeys = trust.HasRetiredStreamKeys || withdrawal.SharedStreamKeys
	if trust.Generation != s.Trust.Generation || trust.HasRetiredStreamKeys != s.Trust.HasRetiredStreamKeys {
		s.Trust = trust
		s.recordCheckpointChange()
		s.recordChange(change{kind: changedPolicy})
	}
	return nil
}

// dropRevokedNode deletes an owned node. It leaves a cloud instance in a state in which the autoscaler terminates it.
func (s *State) dropRevokedNode(id string) {
	switch node := s.Nodes[id]; {
	case node == nil:
	case node.Tier != topology.TierCloud:
		s.deleteNode(id)
	case node.IsActivated():
		s.setNodeState(node, topology.StateSealed, DrainByOperator)
	default:
		node.State = StateBarred
	}
}

// enrollInstance accepts a repetition with the same key, whose answer may have been lost.
func (s *State) enrollInstance(enrollment Enrollment) error {
	node := s.Nodes[enrollment.NodeID]
	switch {
	case node == nil || node.State != StateOrdered:
		return fmt.Errorf("%w: instance %q is not waiting for its first start", ErrConflict, enrollment.NodeID)
	case node.EnrolledKey != nil && !bytes.Equal(node.EnrolledKey, enrollment.PublicKey):
		return fmt.Errorf("%w: the launch token of instance %q has been used", ErrConflict, enrollment.NodeID)
	}
	if node.EnrolledKey == nil && s.HasVersion(Version3) {
		s.recordCheckpointChange()
	}
	node.EnrolledKey = enrollment.PublicKey
	return nil
}

// listEnrolledKeys returns topology.Checkpoint.EnrolledKeys.
func (s *State) listEnrolledKeys() map[string][]byte {
	keys := map[string][]byte{}
	maps.Copy(keys, s.RestoredKeys)
	for id, node := range s.Nodes {
		if node.EnrolledKey != nil {
			keys[id] = node.EnrolledKey
		}
	}
	return keys
}
