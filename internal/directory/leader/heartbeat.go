package leader

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// ErrForbidden marks a request that the role of its certificate does not permit.
var ErrForbidden = errors.New("forbidden")

// MakeActivation returns the command to commit before a heartbeat with Activate is answered. role is the sender's.
func (t *Tracker) MakeActivation(
	replicated *state.State, role topology.Role, heartbeat *protocol.Heartbeat,
) (state.Command, error) {
	node := *heartbeat.Activate
	if node.Role != role || node.ID != heartbeat.NodeID {
		return state.Command{}, fmt.Errorf("%w: node %q with a certificate of role %s cannot activate %s %q", ErrForbidden, heartbeat.NodeID, role, node.Role, node.ID)
	}
	t.observePredecessor(replicated, heartbeat)
	if err := t.checkConfirmation(replicated); err != nil && role != topology.RoleOrigin {
		return state.Command{}, err
	}
	activation := &state.Activation{Node: node, BootID: heartbeat.BootID, PreviousIncarnation: node.Incarnation}
	if stored := heartbeat.Report.Checkpoint; stored != nil && role == topology.RoleOrigin {
		if !stored.AppliesOrders && topology.HasOrders(replicated.Deletions) {
			const format = "%w: origin %q runs an earlier release, which would ignore clips and kept or " +
				"deleted shows; upgrade it"
			return state.Command{}, fmt.Errorf(format, state.ErrInvalid, node.ID)
		}
		activation.Checkpoint = stored.CheckpointID
		if replicated.IsUpgraded() {
			activation.HighestEpoch = stored.HighestEpoch
		}
	}
	return state.Command{Activate: activation}, nil
}

// IsStaleActivation reports whether an activation failed with err only because it expected an earlier incarnation.
// The heartbeat is then answered, and the reply tells the node the present one.
func IsStaleActivation(err error) bool { return errors.Is(err, state.ErrConflict) }

// AnswerHeartbeat records the heartbeat of a sender with role, and returns the reply without Checkpoint.
func (t *Tracker) AnswerHeartbeat(replicated *state.State, role topology.Role, heartbeat *protocol.Heartbeat, now time.Duration) (reply protocol.HeartbeatReply, err error) {
	reply.Revision, reply.IsAdopting = replicated.Revision, replicated.IsAdopting
	t.observePredecessor(replicated, heartbeat)
	authorityError := t.CheckAuthority(replicated)
	if node := replicated.Nodes[heartbeat.NodeID]; node != nil && node.IsActivated() {
		if node.Role != role {
			return reply, fmt.Errorf("%w: node %q has role %s, but the certificate has role %s", ErrForbidden, node.ID, node.Role, role)
		}
		reply.Incarnation, reply.Activated = node.Incarnation, node.BootID == heartbeat.BootID
		if reply.Activated {
			if err := checkStoredCheckpoint(replicated, heartbeat.Report.Checkpoint); err != nil {
				return protocol.HeartbeatReply{}, err
			}
			if session := t.openSession(node, now); !session.Reported {
				session.inheritedCues, session.firstHeardAt = heartbeat.RecentCues, now
			}
			t.RecordHeartbeat(node, heartbeat.Revision, heartbeat.Report, heartbeat.HasStreams, now)
			if session := t.GetSession(node); replicated.IsAdopting {
				session.previousStreams = heartbeat.PreviousStreams
			} else if role == topology.RoleOrigin {
				reply.PendingStreams = session.listPendingStreams(replicated, heartbeat.PreviousStreams)
				session.previousStreams = slices.DeleteFunc(slices.Clone(reply.PendingStreams), func(report topology.StreamReport) bool {
					return !isUnadopted(replicated, report)
				})
			}
		}
		if role == topology.RoleOrigin {
			reply.Audiences, reply.InputlessShows = t.countAudiences(heartbeat.Report.Streams), t.inputlessShows[node.Shard]
		} else if role == topology.RoleRelay {
			if heartbeat.Report.Encoders > 0 || heartbeat.Report.CanTranscode {
				reply.LadderStreams, reply.SlowViewerStreams = t.ladderStreams, t.slowViewerStreams
			}
			reply.Audiences = t.countViewers(heartbeat.Report.CountedStreams)
			reply.Loads = t.SampleLoads(node.Region)
			reply.Loads.Health = t.assessment.GetHint(&node.Node)
			reply.Loads.Queue.Boots, reply.Loads.ClusterTime = t.boots, t.GetClusterTime(now)
		}
	}
	if authorityError != nil {
		mayActivate := role == topology.RoleOrigin || t.checkConfirmation(replicated) == nil
		if mayActivate && !reply.Activated { // this reply makes it do so
			return reply, nil
		}
		return protocol.HeartbeatReply{}, authorityError
	}
	if heartbeat.Revision < replicated.Revision && (reply.Activated || heartbeat.Activate == nil) {
		reply.Delta, err = t.deltas.encodeDelta(replicated, heartbeat.Revision)
	}
	return reply, err
}

// deltaCache holds the encoded deltas to the current revision, by base revision. Most nodes ask for the same few.
type deltaCache struct {
	revision uint64
	encoded  map[uint64]json.RawMessage
}

const maxCachedDeltas = 64

func (c *deltaCache) encodeDelta(replicated *state.State, base uint64) (json.RawMessage, error) {
	if c.revision != replicated.Revision || len(c.encoded) >= maxCachedDeltas {
		*c = deltaCache{revision: replicated.Revision, encoded: map[uint64]json.RawMessage{}}
	}
	if encoded, found := c.encoded[base]; found {
		return encoded, nil
	}
	encoded, err := json.Marshal(replicated.ComputeDelta(base))
	if err == nil {
		c.encoded[base] = encoded
	}
	return encoded, err
}
