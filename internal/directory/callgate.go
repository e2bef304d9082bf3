package directory

import (
	"container/list"
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// maxSellerCallCount requests for sellers are in progress at a time. That is enough for 6,000 opens a second at a
// commit time of 40 ms, and keeps their signatures from delaying Raft and the heartbeats by more than 0.1 s of CPU.
const maxSellerCallCount = 256

// callGate bounds the requests in progress. The others wait until their callers give up, which a refusal would only
// make sooner and more often. The newest is served first, since the oldest are about to time out.
type callGate struct {
	mutex       sync.Mutex
	activeCount int
	waiters     list.List // of chan struct{}, oldest first
}

// enter reports whether the caller may proceed before ctx ends. It must then call leave.
func (g *callGate) enter(ctx context.Context) bool {
	g.mutex.Lock()
	if g.activeCount < maxSellerCallCount {
		g.activeCount++
		g.mutex.Unlock()
		return true
	}
	admitted := make(chan struct{})
	waiter := g.waiters.PushBack(admitted)
	g.mutex.Unlock()
	select {
	case <-admitted:
		return true
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	select {
	case <-admitted:
		g.leaveLocked()
	default:
		g.waiters.Remove(waiter)
	}
	return false
}

func (g *callGate) leave() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leaveLocked()
}

func (g *callGate) leaveLocked() {
	if newest := g.waiters.Back(); newest != nil {
		close(g.waiters.Remove(newest).(chan struct{}))
	} else {
		g.activeCount--
	}
}

// adaptSellerCall is adaptNodeCall behind gate. A request enters once it is read, so a stalled relay occupies nothing.
func adaptSellerCall[Request any](
	s *server, gate *callGate, handle func(*term, context.Context, auth.Identity, *Request) (any, error),
) http.Handler {
	return adaptNodeCall(s, func(t *term, ctx context.Context, peer auth.Identity, request *Request) (any, error) {
		waitContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if !gate.enter(waitContext) {
			return nil, fmt.Errorf("%w: the leader is busy with other sellers' requests", state.ErrUnavailable)
		}
		defer gate.leave()
		if current, _ := s.getTerm(); current != t {
			return nil, replica.ErrNotLeader
		}
		return handle(t, ctx, peer, request)
	})
}
