package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// This file makes an operator's change take effect at most once, and never over a later one. See "Retries" in
// docs/reference/admin-api.md.

const (
	pathRequestID   = "/raft/v1/request-id" // answers admin.RequestID to other replicas
	requestIDFormat = "%x-%x-%x-%x-%x-%x"
	// requestIDLifetime is the age after which a request that has not taken effect is refused.
	requestIDLifetime = 20 * time.Second
	// assignedIDHeader marks a request whose ID is from addRequestID, and so is unknown to its caller.
	assignedIDHeader = "Vokalo-Assigned-Id"
)

// requestID is the content of admin.RequestIDHeader.
type requestID struct {
	state.RequestID
	// These are the term that issued it, and the time in that term. They order cues, which are not replicated.
	termNumber uint64
	elapsed    time.Duration
}

// requestIDKey is the context key of a request's *requestID.
type requestIDKey struct{}

// getRequestID returns nil for a request without an ID.
func getRequestID(request *http.Request) *requestID {
	id, _ := request.Context().Value(requestIDKey{}).(*requestID)
	return id
}

func (t *term) serveRequestID(*http.Request) (any, error) { return t.issueRequestID(), nil }

func (t *term) issueRequestID() admin.RequestID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.state.HasVersion(state.Version3) {
		return admin.RequestID{}
	}
	return admin.RequestID{ID: fmt.Sprintf(requestIDFormat,
		rand.Uint64(), t.state.TargetChangeCount, t.state.OpenCount, t.getTokenTime().Unix(), t.number, int64(t.getElapsed()))}
}

// servePeerRequestID does not confirm the leadership: a deposed leader's ID is only staler.
func (s *server) servePeerRequestID(writer http.ResponseWriter, _ *http.Request) {
	if current, err := s.getTerm(); err != nil {
		writeError(writer, err)
	} else {
		writeJSON(writer, http.StatusOK, current.issueRequestID())
	}
}

// fetchRequestID returns an empty ID while a replica runs an earlier release.
func (s *server) fetchRequestID(ctx context.Context) (id admin.RequestID, err error) {
	if address := s.findOtherLeader(); address != "" {
		if err = s.callPeer(ctx, address, pathRequestID, nil, &id); isUnknownEndpoint(err) {
			return id, nil
		}
		return id, err
	}
	current, err := s.getTerm()
	if err != nil {
		return id, err
	}
	return current.issueRequestID(), nil
}

// readBody returns the body up to one byte past its limit, and leaves it readable.
func readBody(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxAdminBodyBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return body, nil
}

// parseRequestID returns request with its requestIDKey. The nonce covers the request's content, so another request with
// the same ID is never answered as a repeat.
func (s *server) parseRequestID(request *http.Request) (*http.Request, error) {
	text, id := request.Header.Get(admin.RequestIDHeader), new(requestID)
	if text == "" {
		return request, nil
	}
	if _, err := fmt.Sscanf(text+"\n", requestIDFormat+"\n", &id.Nonce, &id.ChangeCount, &id.OpenCount, &id.IssuedAt, &id.termNumber, &id.elapsed); err != nil {
		return request, fmt.Errorf("%w: %s is %.100q, expected an id from GET /v1/request-id", state.ErrInvalid, admin.RequestIDHeader, text)
	}
	body, err := readBody(request)
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%s %s %s %s", text, request.Method, request.URL.RequestURI(), body)
	id.Nonce, id.IsExpired = max(digest.Sum64(), 1), s.getTokenTime().Sub(time.Unix(id.IssuedAt, 0)) > requestIDLifetime
	return request.WithContext(context.WithValue(request.Context(), requestIDKey{}, id)), err
}

// commitRequest commits an operator's command, if the conditions in the request's query hold.
func (t *term) commitRequest(request *http.Request, command state.Command) (state.Result, error) {
	return t.commitUnlessConflict(request, command, func() error { return t.findConflict(request, command) })
}

// commitUnlessConflict commits command unless findConflict, which is called with server.mutex, returns an error. The
// request's ID precedes that call, so it refuses the command if its target changes after it. The commit outlasts the
// caller, so that a change that takes effect is logged.
func (t *term) commitUnlessConflict(
	request *http.Request, command state.Command, findConflict func() error,
) (state.Result, error) {
	if err := request.Context().Err(); err != nil {
		return state.Result{}, err
	}
	t.mutex.Lock()
	conflict := findConflict()
	t.mutex.Unlock()
	if id := getRequestID(request); id != nil {
		// An expired ID has no effect, but still finds an earlier attempt, which may be the cause of the conflict.
		id.IsExpired = id.IsExpired || conflict != nil
		command.Request = &id.RequestID
	} else if conflict != nil {
		return state.Result{}, conflict
	}
	result, err := t.commit(context.WithoutCancel(request.Context()), command)
	if conflict != nil && errors.Is(err, state.ErrStaleRequest) {
		err = conflict
	}
	return result, err
}

// executeRequest is commitRequest for commands whose only result is their error.
func (t *term) executeRequest(request *http.Request, command state.Command) error {
	_, err := t.commitRequest(request, command)
	return err
}

// addRequestID gives an ID to a change that has none. It fetches the ID first, and then checks that the caller still
// waits, so the ID precedes whatever the caller does after it has given up.
func (s *server) addRequestID(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isChange(request) || request.Header.Get(admin.RequestIDHeader) != "" {
			handler.ServeHTTP(writer, request)
			return
		}
		ctx := request.Context()
		body, err := readBody(request)
		for isFirst := true; err == nil; isFirst = false {
			var id admin.RequestID
			if id, err = s.fetchRequestID(ctx); err == nil {
				err = checkWaitingCaller(ctx, isFirst)
			}
			if err != nil {
				break
			}
			attempt, response := request.Clone(ctx), &staleResponseFilter{writer: writer, header: http.Header{}}
			attempt.Header.Set(admin.RequestIDHeader, id.ID)
			attempt.Header.Set(assignedIDHeader, "true")
			attempt.Body = io.NopCloser(bytes.NewReader(body))
			if handler.ServeHTTP(response, attempt); !response.isStale {
				return
			}
		}
		s.writeLeaderError(writer, err)
	})
}

// isRepeatable reports whether the caller's next attempt of request would be recognized as a repeat.
func isRepeatable(request *http.Request) bool {
	return getRequestID(request) != nil && request.Header.Get(assignedIDHeader) == ""
}

func isChange(request *http.Request) bool {
	return request.Method != http.MethodGet && request.Method != http.MethodHead
}

// staleResponseFilter passes on any response but that for state.ErrStaleRequest. Its handler must call WriteHeader.
type staleResponseFilter struct {
	writer  http.ResponseWriter
	header  http.Header
	isStale bool
}

func (f *staleResponseFilter) Header() http.Header { return f.header }

func (f *staleResponseFilter) WriteHeader(statusCode int) {
	if f.isStale = statusCode == http.StatusPreconditionFailed; !f.isStale && statusCode >= http.StatusOK {
		maps.Copy(f.writer.Header(), f.header)
		f.writer.WriteHeader(statusCode)
	}
}

func (f *staleResponseFilter) Write(data []byte) (int, error) {
	if f.isStale {
		return len(data), nil
	}
	return f.writer.Write(data)
}
