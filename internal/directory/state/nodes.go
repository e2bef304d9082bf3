package state

import (
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/placement"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	maxNodeCount  = 20_000
	maxTextLength = 255
)

func (s *State) validateNode(node topology.Node) error {
	isRelay := node.Role == topology.RoleRelay
	switch {
	case node.ID == "" || node.Address == "":
		return fmt.Errorf("id %q and address %q must not be empty", node.ID, node.Address)
	case max(len(node.ID), len(node.Address), len(node.Region), len(node.PublicURL), len(node.ResumeURL)) > maxTextLength:
		return fmt.Errorf("id, address, region, public URL and resume URL are limited to %d bytes each", maxTextLength)
	case len(node.Rack) > maxTextLength:
		return fmt.Errorf("rack has %d bytes, and the limit is %d", len(node.Rack), maxTextLength)
	case !isRelay && node.Role != topology.RoleOrigin:
		return fmt.Errorf("role %q is not relay or origin", node.Role)
	case isRelay && node.Tier != topology.TierCentral && node.Tier != topology.TierCloud && node.Tier != topology.TierEdge:
		return fmt.Errorf("tier %q is not central, cloud or edge", node.Tier)
	case isRelay && !(node.EgressRate > 0):
		return fmt.Errorf("egress rate %v is not positive", node.EgressRate)
	case !isRelay && (node.Tier != "" || !slices.Contains(topology.Halls[:], node.Hall)):
		return fmt.Errorf("an origin needs hall a or b and no tier, but has hall %q and tier %q", node.Hall, node.Tier)
	case !isRelay && (node.Shard < 0 || node.Shard >= s.GetTargetShardCount()):
		return fmt.Errorf("shard %d is outside 0 to %d; to add it, first run `vokalo shard grow %d`", node.Shard, s.GetTargetShardCount()-1, node.Shard+1)
	}
	return nil
}

func (s *State) activateNode(activation Activation) error {
	id := activation.Node.ID
	if err := s.validateNode(activation.Node); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := s.checkOriginCheckpoint(activation.Checkpoint); err != nil {
		return err
	}
	if s.Trust.IsRevoked(id) {
		return fmt.Errorf("%w: node %q is revoked; its replacement needs another id", ErrInvalid, id)
	}
	previous := s.Nodes[id]
	if previous == nil {
		if autoscale.IsLaunchedID(id) && !s.IsRecovering {
			return fmt.Errorf("%w: instance %q was never ordered or has been removed", ErrInvalid, id)
		}
		if len(s.Nodes) >= maxNodeCount {
			return fmt.Errorf("%w: the cluster already has %d nodes", ErrInvalid, maxNodeCount)
		}
		previous = &Node{Node: activation.Node, EnrolledKey: s.RestoredKeys[id]}
		previous.Incarnation, previous.State = 0, ""
	}
	wasCloud := previous.Tier == topology.TierCloud
	switch {
	case previous.IsActivated() && previous.BootID == activation.BootID:
		return nil
	case previous.Role != activation.Node.Role || wasCloud != (activation.Node.Tier == topology.TierCloud):
		return fmt.Errorf("%w: id %q belongs to a node with role %q and tier %q", ErrInvalid, id, previous.Role, previous.Tier)
	case wasCloud && (previous.State == topology.StateSealed || previous.State == StateBarred):
		return fmt.Errorf("%w: instance %q is %s and can never serve again", ErrInvalid, id, previous.State)
	case previous.Incarnation != activation.PreviousIncarnation:
		return fmt.Errorf("%w: node %q has incarnation %d, not %d", ErrConflict, id, previous.Incarnation, activation.PreviousIncarnation)
	}
	s.LastIncarnation++
	node := &Node{Node: activation.Node, BootID: activation.BootID}
	node.Incarnation, node.State, node.Alive = s.LastIncarnation, topology.StateActive, true
	if previous.State == topology.StateDraining && previous.DrainCause != DrainByNode {
		node.State, node.DrainCause = previous.State, previous.DrainCause
	}
	if slices.Contains(s.OperatorDrains, id) && node.Role == topology.RoleRelay {
		node.State, node.DrainCause = topology.StateDraining, DrainByOperator
	}
	if s.HasVersion(Version3) {
		node.EnrolledKey = previous.EnrolledKey
	}
	s.Nodes[id] = node
	s.applyRelayPolicy(node)
	if node.Role == topology.RoleOrigin {
		s.recordOriginDisk(activation)
	}
	s.recordChange(change{kind: changedNode, name: id})
	return nil
}

// findDrainable returns the relay that drain may act on.
func (s *State) findDrainable(drain Drain) (*Node, error) {
	node := s.Nodes[drain.NodeID]
	switch {
	case node == nil:
		return nil, fmt.Errorf("%w: node %q", ErrNotFound, drain.NodeID)
	case node.Role != topology.RoleRelay:
		return nil, fmt.Errorf("%w: node %q has role %s; only relays drain", ErrInvalid, node.ID, node.Role)
	case !node.IsActivated():
		return nil, fmt.Errorf("%w: instance %q is %s and has never activated", ErrConflict, node.ID, node.State)
	case drain.Cause == DrainByAutoscaler && node.Tier != topology.TierCloud:
		return nil, fmt.Errorf("%w: node %q has tier %s; the autoscaler drains only cloud relays", ErrInvalid, node.ID, node.Tier)
	case drain.Cause == DrainByNode && drain.Incarnation != node.Incarnation:
		return nil, fmt.Errorf("%w: node %q has incarnation %d, not %d", ErrConflict, node.ID, node.Incarnation, drain.Incarnation)
	}
	return node, nil
}

func (s *State) startDrain(drain Drain) error {
	node, err := s.findDrainable(drain)
	switch {
	case err != nil:
		return err
	case node.State == topology.StateActive:
		s.setNodeState(node, topology.StateDraining, drain.Cause)
	case node.State == topology.StateDraining && (drain.Cause == DrainByOperator || node.DrainCause == DrainByAutoscaler):
		node.DrainCause = drain.Cause
		s.recordOperatorDrain(node.ID)
	}
	node.IsStopping = node.IsStopping || drain.Cause == DrainByNode && s.HasVersion(Version3)
	return nil
}

func (s *State) cancelDrain(drain Drain) error {
	node, err := s.findDrainable(drain)
	switch {
	case err != nil || node.State == topology.StateActive:
		return err
	case node.State == topology.StateSealed:
		return fmt.Errorf("%w: node %q is sealed; only an owned node returns, by restarting", ErrConflict, node.ID)
	case node.IsStopping && !node.Alive && drain.Cause == DrainByOperator:
		// The process may only be cut off, so it keeps draining. The next one does not.
		s.setNodeState(node, topology.StateDraining, DrainByNode)
		return nil
	case node.IsStopping:
		return fmt.Errorf("%w: node %q is shutting down, and exits whether or not it drains", ErrConflict, node.ID)
	case drain.Cause != DrainByOperator && drain.Cause != node.DrainCause:
		return fmt.Errorf("%w: the drain of node %q was started by the %s", ErrConflict, node.ID, node.DrainCause)
	}
	s.setNodeState(node, topology.StateActive, "")
	return nil
}

func (s *State) setNodeState(node *Node, state topology.NodeState, cause DrainCause) {
	node.State, node.DrainCause = state, cause
	s.recordChange(change{kind: changedNode, name: node.ID})
	s.recordOperatorDrain(node.ID)
}

// recordOperatorDrain updates OperatorDrains after a change of the node id.
func (s *State) recordOperatorDrain(id string) {
	node := s.Nodes[id]
	isDraining := node != nil && node.State == topology.StateDraining && node.DrainCause == DrainByOperator
	switch index, isListed := slices.BinarySearch(s.OperatorDrains, id); {
	case isListed == isDraining || !s.HasVersion(Version3):
		return
	case isDraining:
		s.OperatorDrains = slices.Concat(s.OperatorDrains[:index], []string{id}, s.OperatorDrains[index:])
	default:
		s.OperatorDrains = slices.Concat(s.OperatorDrains[:index], s.OperatorDrains[index+1:])
	}
	s.recordCheckpointChange()
}

// setInstanceState makes id ordered or barred.
func (s *State) setInstanceState(id string, state topology.NodeState) error {
	if node := s.Nodes[id]; node != nil && node.State != state && node.State != StateOrdered {
		return fmt.Errorf("%w: instance %q is %s and cannot become %s", ErrConflict, id, node.State, state)
	}
	if s.Nodes[id] == nil && state == StateBarred && s.IsRecovering {
		return fmt.Errorf("%w: instance %q may have clients from before the directory was restored", ErrConflict, id)
	}
	if s.Nodes[id] == nil {
		s.Nodes[id] = &Node{Node: topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierCloud}}
	}
	s.Nodes[id].State = state
	return nil
}

func (s *State) removeInstance(id string) error {
	if node := s.Nodes[id]; node != nil && node.Tier != topology.TierCloud {
		return fmt.Errorf("%w: node %q is not a cloud instance", ErrInvalid, id)
	}
	s.deleteNode(id)
	return nil
}

func (s *State) removeNode(id string) error {
	switch node := s.Nodes[id]; {
	case node == nil:
		return fmt.Errorf("%w: node %q", ErrNotFound, id)
	case node.Tier == topology.TierCloud:
		return fmt.Errorf("%w: node %q is a cloud instance, which the autoscaler removes after termination", ErrInvalid, id)
	case node.Alive:
		return fmt.Errorf("%w: node %q is alive; drain and stop it first", ErrConflict, id)
	}
	s.deleteNode(id)
	return nil
}

// deleteNode leaves the node's slots to the next Maintenance, which moves them directly to their successors.
func (s *State) deleteNode(id string) {
	if node := s.Nodes[id]; node != nil && node.IsActivated() {
		s.recordChange(change{kind: changedNode, name: id})
	}
	delete(s.Nodes, id)
	s.recordOperatorDrain(id)
}

func (s *State) findProcess(process Process) *Node {
	if node := s.Nodes[process.NodeID]; node != nil && node.IsActivated() && node.Incarnation == process.Incarnation {
		return node
	}
	return nil
}

func (s *State) applyMaintenance(maintenance *Maintenance) {
	getAlive, getInvalid := func(node *Node) *bool { return &node.Alive }, func(node *Node) *bool { return &node.HasInvalidCertificate }
	s.setFlag(maintenance.Alive, getAlive, true)
	s.setFlag(maintenance.Silent, getAlive, false)
	s.setFlag(maintenance.InvalidCertificates, getInvalid, true)
	s.setFlag(maintenance.ValidCertificates, getInvalid, false)
	s.applyRecovery(maintenance.Recovery)
	if maintenance.SavedShardVersion == s.PendingShardVersion {
		s.PendingShardVersion = 0
	}
	s.addShard(maintenance.AddedShard)
	s.forgetStreams(maintenance.IdleStreams)
	s.pruneDeletions(maintenance.ErasedVersion)
	for _, process := range maintenance.Sealed {
		// The seal also applies to an active relay: it may have sealed itself just before its drain was cancelled.
		if node := s.findProcess(process); node != nil && node.State != topology.StateSealed {
			s.setNodeState(node, topology.StateSealed, node.DrainCause)
		}
	}
	for _, move := range maintenance.Moves {
		if holder := s.Nodes[move.Holder]; move.Holder == "" || holder != nil && holder.State == topology.StateActive {
			s.moveSlot(move)
		}
	}
}

func (s *State) setFlag(processes []Process, getFlag func(*Node) *bool, value bool) {
	for _, process := range processes {
		if node := s.findProcess(process); node != nil && *getFlag(node) != value {
			*getFlag(node) = value
			s.recordChange(change{kind: changedNode, name: node.ID})
		}
	}
}

// moveSlot issues a new token, also when it vacates a slot, so that the previous holder is fenced.
func (s *State) moveSlot(move placement.Move) {
	slots, slotLimit := s.HotStreams[move.Stream], placement.MaxExtraSlots
	if move.Stream == "" && move.Group >= 0 && move.Group < topology.GroupCount {
		slots, slotLimit = s.Groups[move.Group][:], 2
	} else if move.Stream == "" {
		return
	}
	isHeld := func(slot topology.Slot) bool { return slot.Holder != "" }
	holdsSlot := func(slot topology.Slot) bool { return isHeld(slot) && slot.Holder == move.Holder }
	if move.Index < 0 || move.Index >= slotLimit || slices.ContainsFunc(slots, holdsSlot) {
		return
	}
	for len(slots) <= move.Index {
		slots = append(slots, topology.Slot{ID: fmt.Sprintf("%08x+%d", uint32(topology.HashString(move.Stream)), len(slots))})
	}
	s.LastToken++
	slots[move.Index].Holder, slots[move.Index].Token = move.Holder, s.LastToken
	if move.Stream == "" {
		s.recordChange(change{kind: changedGroup, group: move.Group})
		return
	}
	s.HotStreams[move.Stream] = slots
	if !slices.ContainsFunc(slots, isHeld) {
		delete(s.HotStreams, move.Stream)
	}
	s.recordChange(change{kind: changedHotStream, name: move.Stream})
}
