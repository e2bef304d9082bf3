package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// confirmationTimeout covers two heartbeats of an origin, and is below the timeout of an admin.Client's attempt.
	confirmationTimeout  = 1200 * time.Millisecond
	confirmationInterval = 20 * time.Millisecond
	// reportTimeout bounds the wait for a node's report. It covers the node's search for a new leader.
	reportTimeout = 3 * time.Second
)

// errUnsavedChange is answered with 424, which no caller retries or takes for a success.
var errUnsavedChange = errors.New("the change is committed and in force, but no origin has saved it, so a restore of " +
	"the directory would lose it; the origins save it once they reach the directory")

// adminHandler returns the body of the answer to an admin request.
type adminHandler func(*term, *http.Request) (any, error)

// pollState calls isDone, with server.mutex and the time since start, until it returns true or ctx ends.
func (t *term) pollState(ctx context.Context, start time.Time, isDone func(waited time.Duration) bool) error {
	for ; ctx.Err() == nil; time.Sleep(confirmationInterval) {
		t.mutex.Lock()
		done := isDone(time.Since(start))
		t.mutex.Unlock()
		if done {
			return nil
		}
	}
	return ctx.Err()
}

// checkAuthority takes server.mutex.
func (t *term) checkAuthority() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tracker.CheckAuthority(t.state)
}

// requireAuthority refuses a change while the operator may yet have to discard this directory, and restore another.
func requireAuthority(handle adminHandler) adminHandler {
	return func(t *term, request *http.Request) (any, error) {
		if err := t.checkAuthority(); err != nil {
			return nil, err
		}
		return handle(t, request)
	}
}

// requireCheckpoint confirms a change only once a restore would keep it.
func requireCheckpoint(handle adminHandler) adminHandler {
	return requireAuthority(func(t *term, request *http.Request) (any, error) {
		start := time.Now()
		reply, err := handle(t, request)
		if err != nil {
			return nil, err
		}
		return reply, t.waitForCheckpoint(request.Context(), start, isRepeatable(request), func() bool { return false })
	})
}

// waitForCheckpoint returns nil once every live origin has saved the present checkpoint, or after confirmationTimeout,
// once one has. A cluster that has no origin yet has no checkpoint that lacks the change. Unless mayRepeat, a retry would
// take effect again, so errUnsavedChange is final and precedes the timeout of the caller's attempt. isComplete, which is
// called with server.mutex, reports that a restore can no longer undo the change.
func (t *term) waitForCheckpoint(ctx context.Context, start time.Time, mayRepeat bool, isComplete func() bool) error {
	t.mutex.Lock()
	version := t.state.Lineage.Version
	t.mutex.Unlock()
	var failure error
	err := t.pollState(ctx, start, func(waited time.Duration) bool {
		copies := t.tracker.CountCheckpointCopies(t.state, version, t.getElapsed())
		switch failure = t.tracker.CheckAuthority(t.state); {
		case failure != nil:
		case isComplete():
			return true
		case copies.OriginCount == 0: // the nodes of an earlier directory show themselves within confirmationTimeout
			return t.state.IsConfirmed || t.getElapsed() >= confirmationTimeout
		case copies.SavedCount > 0:
			return copies.AwaitedCount == 0 || waited >= confirmationTimeout
		case !mayRepeat && waited >= confirmationTimeout:
			failure = errUnsavedChange
		case waited >= reportTimeout:
			failure = fmt.Errorf("%w: %v", state.ErrUnavailable, errUnsavedChange)
		}
		return failure != nil
	})
	return cmp.Or(failure, err)
}

// waitForUndrain returns nil once the relay id has reported that it acts on the cancellation of its drain. Until then
// it can still seal itself.
func (t *term) waitForUndrain(ctx context.Context, id string) error {
	t.mutex.Lock()
	revision := t.state.Revision
	t.mutex.Unlock()
	var failure error
	err := t.pollState(ctx, time.Now(), func(waited time.Duration) bool {
		node := t.state.Nodes[id]
		if node == nil {
			return true
		}
		switch session := t.tracker.GetSession(node); {
		case node.State == topology.StateSealed || session != nil && session.Report.Sealed:
			failure = fmt.Errorf("%w: node %q had already sealed itself; only an owned node returns, by restarting", state.ErrConflict, id)
		case node.IsStopping && !node.Alive && node.DrainCause == state.DrainByNode: // its next process is active
			return true
		case node.State != topology.StateActive:
			failure = fmt.Errorf("%w: node %q is %s again", state.ErrConflict, id, node.State)
		case session != nil && session.Revision >= revision && !session.Report.IsInactive:
			return true
		case waited >= reportTimeout:
			failure = fmt.Errorf("%w: the drain is cancelled, but node %q has not confirmed that, and may have sealed itself", state.ErrUnavailable, id)
		}
		return failure != nil
	})
	return cmp.Or(failure, err)
}
