package directory

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
)

// This file handles a leader that Raft alone does not take out of service: one whose disk stalls, and one that has
// a quorum but no path from the nodes.

const (
	// stallTimeout is the duration of a disk write after which the other replicas may have elected a leader.
	stallTimeout = 800 * time.Millisecond
	// callerWindow covers an edge's heartbeat interval, and is below leader.LeaseDuration.
	callerWindow = 1500 * time.Millisecond
)

// hasQuorum reports whether most of replicas answer, and know no term after t.
func (t *term) hasQuorum(replicas []admin.Replica) bool {
	return isMajority(replicas, func(replica admin.Replica) bool {
		return replica.Phase != admin.PhaseUnreachable && replica.Term <= t.number
	})
}

func isMajority(replicas []admin.Replica, matches func(admin.Replica) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(replicas), matches)) < len(replicas)
}

// mayBeDeposed reports whether the Raft loop would have ended t, had it not been waiting for the disk.
func (t *term) mayBeDeposed() bool {
	return t.node.GetStallDuration() > stallTimeout && !t.hasQuorum(t.listReplicas())
}

// endDeposedTerm stops the webhooks and the autoscaler of a term that most replicas have left.
func (s *server) endDeposedTerm() {
	current := s.term.Load()
	if current != nil && isMajority(s.listReplicas(), func(replica admin.Replica) bool { return replica.Term > current.number }) {
		current.end()
	}
}

// callerSet has the nodes that have called this replica within callerWindow. They call a follower only while the
// leader does not answer. A node whose call is still queued counts too: a slow leader is not an unreachable one.
type callerSet struct {
	mutex  sync.Mutex
	byName map[string]*caller
}

type caller struct {
	heardAt      time.Time
	pendingCount int
}

func (c *callerSet) recordCalls(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := cmp.Or(auth.GetPeer(request.TLS).NodeID, request.RemoteAddr)
		c.addPendingCalls(name, 1)
		defer c.addPendingCalls(name, -1)
		handler.ServeHTTP(writer, request)
	})
}

func (c *callerSet) addPendingCalls(name string, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.byName[name]
	if known == nil {
		known = new(caller)
		c.byName[name] = known
	}
	known.heardAt = time.Now()
	known.pendingCount += count
}

func (c *callerSet) countCallers() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	oldest := time.Now().Add(-callerWindow)
	maps.DeleteFunc(c.byName, func(_ string, known *caller) bool {
		return known.pendingCount == 0 && known.heardAt.Before(oldest)
	})
	return len(c.byName)
}

// findBetterLeader returns the index of a replica that over twice as many nodes call as call this one, or -1.
func (t *term) findBetterLeader() int {
	replicas := t.listReplicas()
	ownCount := t.callers.countCallers()
	return slices.IndexFunc(replicas, func(replica admin.Replica) bool {
		return replica.Address != t.settings.Advertise && replica.Phase == admin.PhaseCaughtUp && replica.CallerCount > 2*ownCount
	})
}

// runLeadershipTransfers passes the leadership on while the nodes cannot reach this replica, until ctx ends.
func (t *term) runLeadershipTransfers(ctx context.Context) {
	for delay, previous := leader.LeaseDuration, -1; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		index := t.findBetterLeader()
		if index < 0 || index != previous { // a node that starts calls a follower first
			delay, previous = leader.MaintenanceInterval, index
			continue
		}
		t.logger.Warn("transferring the leadership to a replica that more nodes reach", "address", t.settings.Replicas[index])
		t.node.TransferLeadership(uint8(index + 1))
		delay, previous = leader.LeaseDuration, -1
	}
}
