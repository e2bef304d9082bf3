package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var errForbidden = errors.New("forbidden")

// newNodeHandler returns the endpoints of the mutual-TLS listener.
func (s *server) newNodeHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+pathRaft, requireRole(s.node, topology.RoleDirectory))
	mux.Handle("/v1/", requireRole(s.requireAdminToken(s.newLeaderAdminHandler()), topology.RoleDirectory))
	mux.Handle("POST "+protocol.PathHeartbeat, requireRole(adaptNodeCall(s, (*term).handleHeartbeat), topology.RoleRelay, topology.RoleOrigin))
	mux.Handle("POST "+protocol.PathOpen, requireRole(adaptNodeCall(s, (*term).handleOpen), topology.RoleRelay))
	mux.Handle("POST "+protocol.PathRenew, requireRole(adaptNodeCall(s, (*term).handleRenew), topology.RoleRelay))
	mux.Handle("POST "+protocol.PathDrain, requireRole(adaptNodeCall(s, (*term).handleDrain), topology.RoleRelay))
	return mux
}

func requireRole(handler http.Handler, roles ...topology.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if role := auth.GetPeerRole(request.TLS); !slices.Contains(roles, role) {
			http.Error(writer, fmt.Sprintf("the certificate has role %q, expected one of %q", role, roles), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// getStatusCode classifies err. Anything unknown is a lack of leadership or quorum, which a retry may overcome.
func getStatusCode(err error) int {
	switch {
	case errors.Is(err, state.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, errForbidden):
		return http.StatusForbidden
	case errors.Is(err, state.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, state.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, topology.ErrRevoked):
		return http.StatusGone
	}
	return http.StatusServiceUnavailable
}

// adaptNodeCall serves handle on the leader.
func adaptNodeCall[Request any](s *server, handle func(*term, context.Context, topology.Role, *Request) (any, error)) http.Handler {
	call := func(request *http.Request) ([]byte, error) {
		current, err := s.getTerm()
		if err != nil {
			return nil, err
		}
		var decoded Request
		if err := protocol.DecodeBody(request.Body, &decoded); err != nil {
			return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
		reply, err := handle(current, request.Context(), auth.GetPeerRole(request.TLS), &decoded)
		if err != nil {
			return nil, err
		}
		return protocol.EncodeBody(reply)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := call(request)
		if err != nil {
			http.Error(writer, err.Error(), getStatusCode(err))
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(body) // a node that has gone retries
	})
}

func (t *term) handleOpen(ctx context.Context, _ topology.Role, request *protocol.OpenRequest) (any, error) {
	result, err := t.commit(ctx, state.Command{Open: &state.Open{Stream: request.Stream, TokenIssuedAt: request.TokenIssuedAt}})
	if err != nil {
		return nil, err
	}
	t.metrics.opens.Inc()
	return t.signGrant(request.Stream, result.Epoch)
}

func (t *term) handleRenew(_ context.Context, _ topology.Role, request *protocol.RenewRequest) (any, error) {
	grant, err := t.keys.VerifyGrant(request.Grant)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	return t.signGrant(grant.Stream, grant.Epoch)
}

func (t *term) signGrant(stream string, epoch uint32) (protocol.OpenReply, error) {
	t.mutex.Lock()
	headroom := t.tracker.ComputeHeadroom(t.state, stream)
	t.mutex.Unlock()
	grant, err := t.keys.SignGrant(auth.Grant{Stream: stream, Epoch: epoch, Headroom: headroom})
	return protocol.OpenReply{Grant: grant}, err
}

func (t *term) handleDrain(ctx context.Context, _ topology.Role, request *protocol.DrainRequest) (any, error) {
	return struct{}{}, t.startDrain(ctx, state.Drain{NodeID: request.NodeID, Cause: state.DrainByNode, Incarnation: request.Incarnation})
}

func (t *term) startDrain(ctx context.Context, drain state.Drain) error {
	err := t.execute(ctx, state.Command{StartDrain: &drain})
	if err == nil {
		t.logger.Info("drain started", "node", drain.NodeID, "cause", drain.Cause)
	}
	return err
}

func (t *term) handleHeartbeat(ctx context.Context, role topology.Role, heartbeat *protocol.Heartbeat) (any, error) {
	t.metrics.heartbeats.Inc()
	if heartbeat.Activate != nil {
		if err := t.activateNode(ctx, role, heartbeat); err != nil {
			return nil, err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reply := protocol.HeartbeatReply{Revision: t.state.Revision}
	if node := t.state.Nodes[heartbeat.NodeID]; node != nil && node.IsActivated() {
		if node.Role != role {
			return nil, fmt.Errorf("%w: node %q has role %s, but the certificate has role %s", errForbidden, node.ID, node.Role, role)
		}
		reply.Incarnation, reply.Activated = node.Incarnation, node.BootID == heartbeat.BootID
		if reply.Activated {
			t.tracker.RecordHeartbeat(node, heartbeat.Revision, heartbeat.Report, heartbeat.HasStreams, t.getElapsed())
		}
		if role == topology.RoleRelay {
			reply.Loads = t.tracker.SampleLoads(node.Region)
			reply.Loads.NextCapacityIn = t.nextCapacityIn
		}
	}
	var err error
	if heartbeat.Revision < t.state.Revision && (reply.Activated || heartbeat.Activate == nil) {
		reply.Delta, err = t.deltas.encodeDelta(t.state, heartbeat.Revision)
	}
	return reply, err
}

// activateNode returns nil also when the expected incarnation is stale; the reply then tells the node the present one.
func (t *term) activateNode(ctx context.Context, role topology.Role, heartbeat *protocol.Heartbeat) error {
	node := *heartbeat.Activate
	if node.Role != role || node.ID != heartbeat.NodeID {
		return fmt.Errorf("%w: node %q with a certificate of role %s cannot activate %s %q", errForbidden, heartbeat.NodeID, role, node.Role, node.ID)
	}
	err := t.execute(ctx, state.Command{Activate: &state.Activation{Node: node, BootID: heartbeat.BootID, PreviousIncarnation: node.Incarnation}})
	if errors.Is(err, state.ErrConflict) {
		return nil
	}
	if err == nil {
		t.logger.Info("node activated", "node", node.ID, "role", node.Role, "tier", node.Tier)
	}
	return err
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
