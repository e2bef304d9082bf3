package leader

import (
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/placement"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// registrationDuration is how long the relays have to register with a restored directory before it places the slots.
	registrationDuration = 4 * time.Second
	// precedenceDuration is the first part of it, in which only the processes that were already activated register.
	precedenceDuration = 2500 * time.Millisecond
	// recoveryDuration is how long one leader of a restored directory waits for cloud relays that it has no record of.
	recoveryDuration = time.Minute
)

var errRegistering = fmt.Errorf("%w: the nodes are registering with the restored directory", state.ErrUnavailable)

// CheckpointEncoder returns protocol.HeartbeatReply.Checkpoint. It takes Tracker.Lock itself.
type CheckpointEncoder func() (json.RawMessage, error)

// checkpointCache holds the encoders of one checkpoint.
type checkpointCache struct {
	id       topology.CheckpointID
	encoders map[checkpointVariant]CheckpointEncoder
}

// checkpointVariant is what the content of a checkpoint depends on, of an origin's report.
type checkpointVariant struct {
	base             uint64
	missingDeletions topology.VersionSpan
}

// PrepareCheckpoint returns the encoder of what an origin's checkpoint lacks, or nil if it is current. It follows an
// AnswerHeartbeat whose reply has Activated.
func (t *Tracker) PrepareCheckpoint(replicated *state.State, stored *topology.CheckpointReport) CheckpointEncoder {
	cache, current := &t.checkpoints, replicated.Lineage.CheckpointID
	if stored == nil {
		return nil
	}
	lacksFields := replicated.IsUpgraded() && !stored.IsMergeable && stored.SavedVersion != 0 // upgraded from release 5e76e0c
	variant := checkpointVariant{replicated.FindCheckpointBase(*stored), replicated.FindMissingDeletions(*stored)}
	if stored.CheckpointID == current && !lacksFields && !replicated.NeedsDroppedFields(*stored) &&
		variant.missingDeletions.IsEmpty() {
		return nil
	}
	if cache.id != current {
		*cache = checkpointCache{id: current, encoders: map[checkpointVariant]CheckpointEncoder{}}
	}
	if cache.encoders[variant] == nil {
		cache.encoders[variant] = sync.OnceValues(func() (json.RawMessage, error) {
			checkpoint, err := replicated.MakeCheckpoint(t.Lock, *stored)
			if err != nil {
				return nil, err
			}
			return json.Marshal(checkpoint)
		})
	}
	return cache.encoders[variant]
}

// checkStoredCheckpoint fails if this leader may be deposed, so that the origin asks the other replicas.
func checkStoredCheckpoint(replicated *state.State, stored *topology.CheckpointReport) error {
	if stored == nil || replicated.Lineage.Includes(stored.CheckpointID) {
		return nil
	}
	return fmt.Errorf("the origin has checkpoint %+v, which is not part of this replica's %+v",
		stored.CheckpointID, replicated.Lineage.CheckpointID)
}

// observePredecessor notes a node that knows more than this directory, which may have been bootstrapped by mistake.
func (t *Tracker) observePredecessor(replicated *state.State, heartbeat *protocol.Heartbeat) {
	hasLaterView := max(heartbeat.Revision, heartbeat.CachedRevision) > replicated.Revision
	isRefused := checkStoredCheckpoint(replicated, heartbeat.Report.Checkpoint) != nil
	t.hasPredecessor = t.hasPredecessor || hasLaterView || isRefused
	if isRefused {
		t.refusedOrigin, t.hasNewRefusal = heartbeat.NodeID, true
	}
}

// checkConfirmation returns an error while this directory may be older than one that the cluster has had.
func (t *Tracker) checkConfirmation(replicated *state.State) error {
	if replicated.IsAdopting || t.hasPredecessor {
		return replicated.CheckConfirmation()
	}
	return nil
}

// CheckAuthority returns an error while this directory must give no node a view, a checkpoint or an epoch. A view from
// before the nodes have registered again would take a running tree apart.
func (t *Tracker) CheckAuthority(replicated *state.State) error {
	err := t.checkConfirmation(replicated)
	switch {
	case err != nil && t.refusedOrigin != "":
		return fmt.Errorf("%w; origin %q has a later checkpoint, so repeat the restore", err, t.refusedOrigin)
	case err != nil || !replicated.IsUnplaced() || t.hasNothingToPlace:
		return err
	case t.refusedOrigin != "":
		return fmt.Errorf("%w: origin %q has had a later checkpoint than the restored one; see docs/guides/recovery.md",
			state.ErrUnavailable, t.refusedOrigin)
	}
	return errRegistering
}

// AwaitsRunningNodes reports whether the processes of role that ran through a restore may not have registered yet.
func (t *Tracker) AwaitsRunningNodes(replicated *state.State, role topology.Role, now time.Duration) bool {
	if role == topology.RoleRelay {
		now -= t.registrationStart
	}
	return replicated.IsUnplaced() && now < precedenceDuration
}

// PlanInheritance returns what to commit before a heartbeat from a node of tier is answered, or nil. Only the central
// site is believed about withdrawals, since a stolen edge could revoke any node.
func (t *Tracker) PlanInheritance(replicated *state.State, tier topology.Tier, heartbeat *protocol.Heartbeat) *state.Inheritance {
	if !replicated.IsUnplaced() || t.CheckAuthority(replicated) == nil {
		return nil
	}
	known := &state.Inheritance{Revision: max(heartbeat.Revision, heartbeat.CachedRevision), Trust: heartbeat.Trust}
	if tier == topology.TierEdge || tier == topology.TierCloud {
		known.Trust = topology.Trust{Generation: heartbeat.Trust.Generation}
	}
	if !replicated.CanInherit(*known) {
		return nil
	}
	return known
}

// planMoves waits for the registration after a restore. Otherwise the first edges to register would get every slot.
// An origin that knows more restarts the wait: it may belong to a shard that the checkpoint lacks.
func (t *Tracker) planMoves(replicated *state.State, input placement.Input, now time.Duration) []placement.Move {
	if t.checkConfirmation(replicated) != nil || t.hasNewRefusal {
		t.registrationStart, t.hasNewRefusal = now, false
	}
	if replicated.IsUnplaced() && now-t.registrationStart < registrationDuration {
		return nil
	}
	moves := placement.PlanMoves(input)
	t.hasNothingToPlace = t.hasNothingToPlace || len(moves) == 0
	return moves
}

// planRecovery returns nil if there is nothing to commit.
func (t *Tracker) planRecovery(replicated *state.State, now time.Duration) *state.Recovery {
	if replicated.CheckAdoption() != nil {
		t.recoveryStart = now
	}
	if !replicated.IsRecovering || now-t.recoveryStart < recoveryDuration {
		return nil
	}
	return &state.Recovery{IsFinished: true}
}

// findSavedShardVersion returns state.Maintenance.SavedShardVersion.
func (t *Tracker) findSavedShardVersion(replicated *state.State, nodes []*state.Node) uint64 {
	halls := map[string]bool{}
	for _, node := range nodes {
		stored := t.sessions[node.ID].Report.Checkpoint
		isAdded := node.Role == topology.RoleOrigin && node.Shard == replicated.ShardCount-1
		if isAdded && stored != nil && stored.ErasedVersion >= replicated.PendingShardVersion {
			halls[node.Hall] = true
		}
	}
	if len(halls) < len(topology.Halls) {
		return 0
	}
	return replicated.PendingShardVersion
}

// CheckpointCopies counts the origins that store checkpoints, those that have saved a version, and the live ones that have not.
type CheckpointCopies struct{ OriginCount, SavedCount, AwaitedCount int }

// CountCheckpointCopies returns the origins' progress with version of the checkpoint.
func (t *Tracker) CountCheckpointCopies(replicated *state.State, version uint64, now time.Duration) (copies CheckpointCopies) {
	for _, node := range replicated.Nodes {
		session := t.GetSession(node)
		hasReported := session != nil && session.Reported
		if node.Role != topology.RoleOrigin || hasReported && session.Report.Checkpoint == nil {
			continue
		}
		copies.OriginCount++
		if hasReported && session.Report.Checkpoint.SavedVersion >= version {
			copies.SavedCount++
		} else if session.IsLive(now) || node.Alive && !hasReported {
			copies.AwaitedCount++
		}
	}
	return copies
}
