package directory

import (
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
	mux.Handle("POST "+protocol.PathHeartbeat,
		s.requireRole(s.callers.recordCalls(adaptNodeCall(s, (*term).handleHeartbeat)), topology.RoleRelay, topology.RoleOrigin))
	var sellerCalls callGate
	for path, handler := range map[string]http.Handler{
		protocol.PathOpen:       adaptSellerCall(s, &sellerCalls, (*term).handleOpen),
		protocol.PathRenew:      adaptSellerCall(s, &sellerCalls, (*term).handleRenew),
		protocol.PathCheckToken: adaptSellerCall(s, &sellerCalls, (*term).handleTokenCheck),
	} {
		mux.Handle("POST "+path, s.requireRole(handler, topology.RoleRelay))
	}
	mux.Handle("POST "+protocol.PathDrain, s.requireRole(adaptNodeCall(s, (*term).handleDrain), topology.RoleRelay))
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
	call := func(request *http.Request) ([]byte, error) {
		current, err := s.getTerm()
		if err != nil {
			return nil, err
		}
		var decoded Request
		if err := protocol.DecodeBody(request.Body, &decoded); err != nil {
			return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
		}
		reply, err := handle(current, request.Context(), auth.GetPeer(request.TLS), &decoded)
		if err != nil {
			return nil, err
		}
		return protocol.EncodeBody(reply)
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

func (t *term) handleOpen(ctx context.Context, peer auth.Identity, request *protocol.OpenRequest) (any, error) {
	issuedAt, extension, err := t.authorizeOpen(peer, request)
	if err != nil {
		return nil, err
	}
	if err := t.checkAuthority(); err != nil {
		return nil, err
	}
	open := &state.Open{Stream: request.Stream, TokenIssuedAt: issuedAt, NamesShow: true}
	t.mutex.Lock()
	open.EpochCount = t.tracker.SelectEpochCount(t.state, request, t.getElapsed())
	t.mutex.Unlock()
	result, err := t.commit(ctx, state.Command{Open: open})
	if err != nil {
		return nil, err
	}
	t.metrics.opens.Inc()
	grant := auth.Grant{
		Stream: request.Stream, Epoch: result.Epoch, LaterEpochCount: result.LastEpoch - result.Epoch,
		Show: result.Show, TokenExtension: extension,
	}
	grant.TokenBitrate = auth.PeekPublishRight(request.Token).Bitrate
	return t.signGrant(grant, false)
}

func (t *term) handleRenew(_ context.Context, _ auth.Identity, request *protocol.RenewRequest) (any, error) {
	grant, err := t.keys.VerifyGrant(request.Grant)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	return t.signGrant(grant, true)
}

func (t *term) signGrant(grant auth.Grant, isRenewal bool) (protocol.OpenReply, error) {
	t.mutex.Lock()
	t.tracker.FillGrant(t.state, &grant, t.getElapsed())
	if isRenewal {
		t.tracker.ClaimHeadroom(grant, t.getElapsed())
	}
	t.mutex.Unlock()
	signed, err := t.keys.SignGrant(grant)
	return protocol.OpenReply{Grant: signed}, err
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

func (t *term) handleHeartbeat(ctx context.Context, peer auth.Identity, heartbeat *protocol.Heartbeat) (any, error) {
	if err := checkCaller(peer, heartbeat.NodeID); err != nil {
		return nil, err
	}
	t.metrics.heartbeats.Inc()
	leader.SortReports(heartbeat.Report.Streams)
	t.mutex.Lock()
	inheritance := t.tracker.PlanInheritance(t.state, peer.Tier, heartbeat)
	t.mutex.Unlock()
	if inheritance != nil {
		if err := t.execute(ctx, state.Command{Inherit: inheritance}); err != nil {
			return nil, err
		}
	}
	if node := heartbeat.Activate; node != nil {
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
			return nil, err
		}
	}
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
	reply.Term = t.number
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
