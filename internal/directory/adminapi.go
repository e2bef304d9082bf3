package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/web/dashboard"
)

const (
	maxAdminBodyBytes = 64 << 10
	defaultPageSize   = 1000
	maxPageSize       = 100_000
)

// serveAdmin runs the admin listener until ctx ends.
func (s *server) serveAdmin(ctx context.Context) error {
	mux, routes := routing.NewMux("admin", s.logger), s.newLeaderAdminHandler()
	mux.Handle("GET /v1/replica", s.requireAdminToken(http.HandlerFunc(s.serveReplicaStatus)))
	mux.Handle("/v1/", s.requireAdminToken(requireDefinedInput(routes, s.addRequestID(s.forwardToLeader(routes)))))
	s.addExperienceRoutes(mux, func(local http.Handler) http.Handler {
		return s.requireAdminToken(s.forwardToPeer(s.findExperienceHolder, local))
	})
	mux.Handle("/", dashboard.NewHandler())
	return s.serveOperators(ctx, allowOtherOrigins(mux))
}

// allowOtherOrigins lets a dashboard from another replica call this one. A browser adds no credential by itself, so
// a page without the token gains nothing.
func allowOtherOrigins(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		if request.Method != http.MethodOptions {
			handler.ServeHTTP(writer, request)
			return
		}
		header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+admin.RequestIDHeader)
		header.Set("Access-Control-Allow-Methods", "GET, POST, PUT, PATCH, DELETE")
		header.Set("Access-Control-Max-Age", "7200")
		writer.WriteHeader(http.StatusNoContent)
	})
}

// forwardToLeader proxies to the leader's mutual-TLS listener, which never forwards again, or else calls local.
func (s *server) forwardToLeader(local http.Handler) http.Handler {
	return s.forwardToPeer(s.findOtherLeader, local)
}

// forwardToPeer proxies to the replica at the result of findAddress, or calls local if that is "".
func (s *server) forwardToPeer(findAddress func() string, local http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		address := findAddress()
		if address == "" {
			local.ServeHTTP(writer, request)
			return
		}
		target := &url.URL{Scheme: "https", Host: address}
		proxy := httputil.ReverseProxy{
			Rewrite:   func(forwarded *httputil.ProxyRequest) { forwarded.SetURL(target) },
			Transport: s.peerClient.Transport,
			ErrorLog:  slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
				writeError(writer, fmt.Errorf("forward to the replica %s: %w", target.Host, err))
			},
		}
		proxy.ServeHTTP(writer, request)
	})
}

// newLeaderAdminHandler returns the endpoints that only the leader answers. Reads first confirm the leadership, so a
// deposed leader never reports stale state.
func (s *server) newLeaderAdminHandler() *http.ServeMux {
	mux := routing.NewMux("admin", s.logger)
	for pattern, handle := range map[string]adminHandler{
		"GET /v1/request-id":                   (*term).serveRequestID,
		"GET /v1/status":                       (*term).serveStatus,
		"GET /v1/nodes":                        (*term).serveNodeList,
		"GET /v1/nodes/{id}":                   deferNotFound(checkNodeRecords, (*term).serveNode),
		"DELETE /v1/nodes/{id}":                deferNotFound(checkNodeRecords, (*term).serveNodeRemoval),
		"POST /v1/nodes/{id}/drain":            deferNotFound(checkNodeRecords, requireAuthority((*term).serveDrain)),
		"POST /v1/nodes/{id}/undrain":          deferNotFound(checkNodeRecords, requireCheckpoint((*term).serveUndrain)),
		"GET /v1/streams":                      (*term).serveStreamList,
		"GET /v1/streams/{name}":               deferUnknownStream((*term).serveStreamQuery),
		"POST /v1/streams/{name}/end":          requireStreamRecords(requireCheckpoint((*term).serveStreamEnd)),
		"POST /v1/streams/{name}/cues":         deferUnknownStream(requireAuthority((*term).serveCue)),
		"GET /v1/streams/{name}/relays":        deferUnknownStream((*term).serveStreamRelays),
		"DELETE /v1/streams/{name}/recordings": requireStreamRecords(requireCheckpoint((*term).serveRecordingDeletion)),
		"GET /v1/streams/{name}/deletion":      (*term).serveDeletion,
		"GET /v1/incidents":                    (*term).serveIncidents,
		"GET /v1/history":                      (*term).serveHistory,
		"GET /v1/policy":                       (*term).servePolicy,
		"PATCH /v1/policy":                     requireCheckpoint((*term).servePolicyChange),
		"GET /v1/trust":                        (*term).serveTrust,
		"POST /v1/trust/withdrawals":           deferNotFound(checkNodeRecords, requireCheckpoint((*term).serveWithdrawal)),
		"GET /v1/shards":                       (*term).serveShards,
		"PUT /v1/shards":                       requireCheckpoint((*term).serveShardGrowth),
		"GET /v1/sales":                        (*term).serveSaleList,
		"POST /v1/sales":                       requireCheckpoint((*term).serveSaleAddition),
		"DELETE /v1/sales/{id}":                requireCheckpoint((*term).serveSaleRemoval),

		"GET /v1/streams/{name}/recordings":           (*term).serveRecordings,
		"POST /v1/streams/{name}/clips":               requireSavedOrder((*term).serveClipCreation),
		"DELETE /v1/streams/{name}/clips/{clip}":      requireSavedOrder((*term).serveClipRelease),
		"DELETE /v1/streams/{name}/shows/{show}":      requireStreamRecords(requireSavedOrder((*term).serveShowDeletion)),
		"PUT /v1/streams/{name}/shows/{show}/keep":    requireSavedOrder(newShowHandler(state.KeepShow)),
		"DELETE /v1/streams/{name}/shows/{show}/keep": requireSavedOrder(newShowHandler(state.ReleaseShow)),
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			var reply any
			current, err := s.getTerm()
			if err == nil && isChange(request) {
				request, err = s.parseRequestID(request)
			} else if err == nil {
				err = s.node.ConfirmLeadership(request.Context())
			}
			if err == nil {
				reply, err = handle(current, request)
			}
			if err != nil {
				s.writeLeaderError(writer, err)
				return
			}
			writeJSON(writer, http.StatusOK, reply)
		})
	}
	return mux.ServeMux
}

// writeLeaderError adds the replicas' problems if err is due to the lack of a leader.
func (s *server) writeLeaderError(writer http.ResponseWriter, err error) {
	if errors.Is(err, replica.ErrNotLeader) && s.node.Status().Leader == 0 {
		problems := health.ListLeaderlessProblems(s.listReplicas())
		writeJSON(writer, http.StatusServiceUnavailable, admin.Error{Message: problems[0].Summary, Problems: problems})
	} else if errors.Is(err, errUnsavedChange) {
		writeJSON(writer, http.StatusFailedDependency, admin.Error{Message: err.Error()})
	} else {
		writeError(writer, err)
	}
}

func writeError(writer http.ResponseWriter, err error) {
	writeJSON(writer, getStatusCode(err), admin.Error{Message: err.Error()})
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		writeJSON(writer, http.StatusInternalServerError, admin.Error{Message: "encode the answer: " + err.Error()})
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(append(body, '\n')) // fails only if the client has gone
}

// serveDrain answers once a restore would keep the drain, or the relay has sealed.
func (t *term) serveDrain(request *http.Request) (any, error) {
	drain, start := state.Drain{NodeID: request.PathValue("id"), Cause: state.DrainByOperator}, time.Now()
	if err := t.executeRequest(request, state.Command{StartDrain: &drain}); err != nil {
		return nil, err
	}
	t.logDrain(drain)
	reply, err := t.serveNode(request)
	if err == nil {
		err = t.waitForCheckpoint(request.Context(), start, isRepeatable(request), func() bool {
			node := t.state.Nodes[drain.NodeID]
			return node == nil || node.State == topology.StateSealed
		})
	}
	if later, readError := t.serveNode(request); readError == nil { // the autoscaler removes a sealed instance
		reply = later
	}
	return reply, err
}

func (t *term) serveUndrain(request *http.Request) (any, error) {
	drain := state.Drain{NodeID: request.PathValue("id"), Cause: state.DrainByOperator}
	if err := t.executeRequest(request, state.Command{CancelDrain: &drain}); err != nil {
		return nil, err
	}
	t.logger.Info("drain cancelled by an operator", "node", drain.NodeID)
	if err := t.waitForUndrain(request.Context(), drain.NodeID); err != nil {
		return nil, err
	}
	return t.serveNode(request)
}

func (t *term) serveNodeRemoval(request *http.Request) (any, error) {
	return struct{}{}, t.executeRequest(request, state.Command{RemoveNode: request.PathValue("id")})
}

func (t *term) serveStreamEnd(request *http.Request) (any, error) {
	end := state.End{Stream: request.PathValue("name")}
	switch revoke := request.URL.Query().Get("revoke"); revoke {
	case "true":
		now, err := t.readRevocationTime(request.Context())
		if err != nil {
			return nil, err
		}
		end.RevokeAt = now.Unix()
	case "false", "":
	default:
		return nil, fmt.Errorf("%w: revoke is %q, expected true or false", state.ErrInvalid, revoke)
	}
	result, err := t.commitRequest(request, state.Command{End: &end})
	if err != nil {
		return nil, err
	}
	if result.IsRepeat {
		return t.serveStream(request)
	}
	t.logger.Info("stream ended by an operator", "stream", end.Stream, "epoch", result.Epoch, "revoked", end.RevokeAt != 0)
	entries := health.Batch{Events: []health.StreamEvent{{Stream: end.Stream, Event: admin.Event{
		Time: time.Now().UTC(), Node: t.settings.ID, Message: "stream ended by an operator",
		Detail: fmt.Sprintf("epoch=%d revoked=%t", result.Epoch, end.RevokeAt != 0),
	}}}}
	t.journal.ApplyBatch(entries)
	t.pushEntries(entries)
	return t.serveStream(request)
}

func parsePageSize(text string) (int, error) {
	if text == "" || text == "0" {
		return defaultPageSize, nil
	}
	size, err := strconv.Atoi(text)
	if err != nil || size < 1 || size > maxPageSize {
		return 0, fmt.Errorf("%w: limit is %q, expected 1 to %d", state.ErrInvalid, text, maxPageSize)
	}
	return size, nil
}
