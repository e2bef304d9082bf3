package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxVoucherKeysPerReply bounds the work of one heartbeat. A relay asks for the rest in its next one.
const maxVoucherKeysPerReply = 256

// newNodeHandler returns the endpoints of the mutual-TLS listener.
func (s *server) newNodeHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+pathRaft, s.requireRole(s.node, topology.RoleDirectory))
	mux.Handle("GET "+pathReplica, s.requireRole(http.HandlerFunc(s.serveReplicaStatus), topology.RoleDirectory))
	mux.Handle("GET "+pathRequestID, s.requireRole(http.HandlerFunc(s.servePeerRequestID), topology.RoleDirectory))
	mux.Handle("POST "+pathJournal, s.requireRole(http.HandlerFunc(s.serveJournal), topology.RoleDirectory))
	mux.Handle("POST "+pathJournalEntries, s.requireRole(http.HandlerFunc(s.serveJournalEntries), topology.RoleDirectory))
	routes := s.newLeaderAdminHandler()
	mux.Handle("/v1/", s.requireRole(s.requireAdminToken(requireDefinedInput(routes, routes)), topology.RoleDirectory))
	heartbeats := s.callers.recordCalls(s.newLeaderHandler((*term).serveHeartbeat))
	mux.Handle("POST "+protocol.PathHeartbeat, s.requireRole(heartbeats, topology.RoleRelay, topology.RoleOrigin))
	for path := range sellerPlanners {
		mux.Handle("POST "+path, s.requireRole(s.newSingleCallHandler(path), topology.RoleRelay))
	}
	mux.Handle("POST "+protocol.PathBatch, s.requireRole(adaptNodeCall(s, (*term).handleBatch), topology.RoleRelay))
	mux.Handle("POST "+protocol.PathDrain, s.requireRole(adaptNodeCall(s, (*term).handleDrain), topology.RoleRelay))
	mux.Handle("POST "+protocol.PathExperience, s.requireRole(http.HandlerFunc(s.receiveExperience), topology.RoleRelay))
	s.addExperienceRoutes(mux, func(local http.Handler) http.Handler { return s.requireRole(local, topology.RoleDirectory) })
	mux.HandleFunc("POST "+protocol.PathEnroll, s.serveEnroll)
	return mux
}

// requireRole also refuses a certificate that has been withdrawn since the connection opened.
func (s *server) requireRole(handler http.Handler, roles ...topology.Role) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer := auth.GetPeer(request.TLS)
		err := s.keys.CheckPeer(peer)
		if err == nil && !slices.Contains(roles, peer.Role) {
			err = fmt.Errorf("the certificate has role %q, expected one of %q", peer.Role, roles)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		if peer.Role == topology.RoleDirectory && peer.IsShared() {
			s.sharedKeyUsers.recordCall(replicaName, peer)
		}
		handler.ServeHTTP(writer, request)
	})
}

// getStatusCode classifies err. Anything unknown is a lack of leadership or quorum, which a retry may overcome.
func getStatusCode(err error) int {
	switch {
	case errors.Is(err, state.ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, leader.ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, state.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, state.ErrConflict):
		return http.StatusConflict
	case errors.Is(err, state.ErrStaleRequest):
		return http.StatusPreconditionFailed
	case errors.Is(err, topology.ErrRevoked):
		return http.StatusGone
	case errors.Is(err, cue.ErrTooFrequent):
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

// adaptNodeCall serves handle on the leader.
func adaptNodeCall[Request any](
	s *server, handle func(*term, context.Context, auth.Identity, *Request) (any, error),
) http.Handler {
	return s.newLeaderHandler(func(t *term, ctx context.Context, peer auth.Identity, body []byte) ([]byte, error) {
		var request Request
		if err := protocol.ParseRequest(body, &request); err != nil {
			return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
		reply, err := handle(t, ctx, peer, &request)
		if err != nil {
			return nil, err
		}
		return protocol.EncodeBody(reply)
	})
}

// newLeaderHandler answers with the body that serve returns for a request's, or names the leader.
func (s *server) newLeaderHandler(
	serve func(*term, context.Context, auth.Identity, []byte) ([]byte, error),
) http.Handler {
	call := func(request *http.Request) ([]byte, error) {
		current, err := s.getTerm()
		if err != nil {
			return nil, err
		}
		body, err := protocol.ReadBody(request.Body)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
		return serve(current, request.Context(), auth.GetPeer(request.TLS), body)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := call(request)
		if err != nil {
			if address := s.findOtherLeader(); address != "" {
				writer.Header().Set(protocol.LeaderHeader, fmt.Sprint(slices.Index(s.settings.Replicas, address), " ", address))
			}
			http.Error(writer, err.Error(), getStatusCode(err))
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(body) // a node that has gone retries
	})
}

var errBusy = fmt.Errorf("%w: the leader is short of CPU time", state.ErrUnavailable)

// acquireSlot also fails if t has ended during the wait.
func (t *term) acquireSlot(ctx context.Context, slot *workSlot) error {
	if slot.acquire(ctx) != nil {
		return errBusy
	}
	if current, _ := t.getTerm(); current != t {
		slot.release()
		return replica.ErrNotLeader
	}
	return nil
}

func (t *term) handleDrain(ctx context.Context, peer auth.Identity, request *protocol.DrainRequest) (any, error) {
	if err := checkCaller(peer, request.NodeID); err != nil {
		return nil, err
	}
	drain := state.Drain{NodeID: request.NodeID, Cause: state.DrainByNode, Incarnation: request.Incarnation}
	err := t.execute(ctx, state.Command{StartDrain: &drain})
	if err == nil {
		t.logDrain(drain)
	}
	return struct{}{}, err
}

func (t *term) logDrain(drain state.Drain) {
	t.logger.Info("drain started", "node", drain.NodeID, "cause", drain.Cause)
}

// serveHeartbeat waits its turn. A node has one heartbeat in flight, so a slow leader gets fewer.
func (t *term) serveHeartbeat(ctx context.Context, peer auth.Identity, body []byte) ([]byte, error) {
	waitContext, cancel := context.WithTimeout(ctx, leader.MaxHeartbeatWait)
	defer cancel()
	slot := t.work.newSlot(classHeartbeat)
	if err := t.acquireSlot(waitContext, slot); err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.tracker.RecordUnservedHeartbeat(t.state, peer.NodeID, t.getElapsed())
		return nil, err
	}
	defer slot.release()
	heartbeat := new(protocol.Heartbeat)
	if err := cmp.Or(protocol.ParseRequest(body, heartbeat), heartbeat.Unpack()); err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	if err := checkCaller(peer, heartbeat.NodeID); err != nil {
		return nil, err
	}
	t.metrics.heartbeats.Inc()
	t.mutex.Lock()
	inheritance := t.tracker.PlanInheritance(t.state, peer.Tier, heartbeat)
	t.mutex.Unlock()
	if inheritance != nil || heartbeat.Activate != nil {
		slot.release()
		if err := t.registerNode(ctx, peer, heartbeat, inheritance); err != nil {
			return nil, err
		}
		if err := t.acquireSlot(ctx, slot); err != nil {
			return nil, err
		}
	}
	reply, err := t.handleHeartbeat(ctx, peer, heartbeat)
	if err != nil {
		return nil, err
	}
	return protocol.EncodeBody(reply)
}

// registerNode commits inheritance, unless it is nil, and then the activation that heartbeat may ask for.
func (t *term) registerNode(
	ctx context.Context, peer auth.Identity, heartbeat *protocol.Heartbeat, inheritance *state.Inheritance,
) error {
	if inheritance != nil {
		if err := t.execute(ctx, state.Command{Inherit: inheritance}); err != nil {
			return err
		}
	}
	node := heartbeat.Activate
	if node == nil {
		return nil
	}
	t.mutex.Lock()
	command, err := t.tracker.MakeActivation(t.state, peer.Role, heartbeat)
	t.mutex.Unlock()
	if err == nil {
		err = t.checkActivation(ctx, peer, heartbeat)
	}
	if err == nil {
		err = t.executeActivation(ctx, command)
	}
	if err == nil {
		t.logger.Info("node activated", "node", node.ID, "role", node.Role, "tier", node.Tier)
	} else if !leader.IsStaleActivation(err) {
		return err
	}
	return nil
}

func (t *term) handleHeartbeat(ctx context.Context, peer auth.Identity, heartbeat *protocol.Heartbeat) (any, error) {
	t.addDuplicateFault(heartbeat)
	t.recordHeartbeatArrival(heartbeat)
	t.recordPause(heartbeat)
	reply, encodeCheckpoint, err := t.answerHeartbeat(ctx, peer.Role, heartbeat)
	if peer.Role == topology.RoleOrigin {
		reply.WallTime = t.getMedianWallTime().UnixMilli()
	}
	if reply.Activated {
		t.sharedKeyUsers.recordCall(heartbeat.NodeID, peer)
	}
	if reply.Activated && peer.Role == topology.RoleRelay {
		reply.TicketKeys, reply.Certificates = t.keys.GetTicketKeys(), t.renewCertificate(heartbeat)
		if reply.Delta != nil && heartbeat.Activate == nil {
			t.keys.AddSkippedKeys(&reply.TicketKeys, heartbeat.TrustGeneration)
		}
		recipientIDs := heartbeat.VoucherRecipientIDs
		t.keys.AddVoucherKeys(&reply.TicketKeys, peer, recipientIDs[:min(len(recipientIDs), maxVoucherKeysPerReply)])
		if heartbeat.Report.GetCDN().NeedsTickets {
			reply.TicketKeys.CDN = t.listCDNTickets()
		}
	}
	if reply.Activated && (heartbeat.NeedsSignedTrust || reply.Delta != nil) {
		if reply.SignedTrust, err = t.signTrustFor(heartbeat); err != nil {
			return nil, err
		}
	}
	if encodeCheckpoint != nil {
		reply.Checkpoint, err = encodeCheckpoint()
	}
	return reply, err
}

func (t *term) answerHeartbeat(
	ctx context.Context, role topology.Role, heartbeat *protocol.Heartbeat,
) (reply protocol.HeartbeatReply, encodeCheckpoint leader.CheckpointEncoder, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reply, err = t.tracker.AnswerHeartbeat(t.state, role, heartbeat, t.getElapsed())
	if err != nil || !reply.Activated {
		return reply, nil, err
	}
	session := t.tracker.GetSession(t.state.Nodes[heartbeat.NodeID])
	session.IsDisconnected, _ = ctx.Value(connectionKey{}).(*atomic.Bool)
	t.recordEvents(heartbeat)
	reply.Term, reply.AcceptsPackedStreams = t.number, t.state.HasVersion(state.Version4)
	reply.Cues = t.tracker.GetCueBoard().TakeCues(t.state, session, time.Now())
	if role == topology.RoleOrigin {
		encodeCheckpoint = t.tracker.PrepareCheckpoint(t.state, heartbeat.Report.Checkpoint)
	}
	t.tracker.SumReports()
	return reply, encodeCheckpoint, nil
}

func (t *term) executeActivation(ctx context.Context, command state.Command) error {
	if node := command.Activate.Node; node.Role == topology.RoleOrigin {
		t.originActivation.Lock()
		defer t.originActivation.Unlock()
		t.mutex.Lock()
		err := t.state.CheckOriginVacancy(node)
		t.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return t.execute(ctx, command)
}
