// Package repair copies into one hall whatever its peer holds and it lacks. Each hall pulls
// independently, so both converge on the union, and neither waits for the other to be complete.
//
// Every connection starts with a comparison of the whole inventory, because either disk may have
// been replaced while it was down. From then on the peer's change log is enough.
package repair

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

const (
	// LinkTimeout is the link.Options.Timeout of both ends of a repair connection.
	LinkTimeout = 5 * time.Second

	pollInterval = 250 * time.Millisecond
	// maxUnsyncedBytes bounds repair's share of a commit, and so its effect on acknowledgement latency.
	maxUnsyncedBytes = 16 << 20
	maxDamageReports = 4096
	// maxPeerStaleness is the silence after which gateways are told not to rely on repair.
	maxPeerStaleness = 2 * time.Second
)

// Options configures a Repairer.
type Options struct {
	Store  *store.Store
	Budget *Budget
	Pacer  *history.Pacer
	// Damage delivers the keys that reads have found damaged.
	Damage *DamageQueue
	// OnRepaired is called when a copied record is durable. It must not block.
	OnRepaired func(*store.Record)
	// FollowPeer is called before each poll of the peer's changes.
	FollowPeer func(context.Context, *history.Client) error
	Logger     *slog.Logger
}

// DamageQueue carries damaged keys from the store to a Repairer.
type DamageQueue struct {
	keys       chan store.Key
	overflowed atomic.Bool
}

// NewDamageQueue returns an empty queue.
func NewDamageQueue() *DamageQueue { return &DamageQueue{keys: make(chan store.Key, maxDamageReports)} }

// Add never blocks. An overflow makes the Repairer compare whole inventories again.
func (q *DamageQueue) Add(key store.Key) {
	select {
	case q.keys <- key:
	default:
		q.overflowed.Store(true)
	}
}

// Repairer pulls from the peer hall.
type Repairer struct {
	Options
	unsyncedBytes *semaphore.Weighted
	current       atomic.Pointer[session]
	hasCaughtUp   atomic.Bool
	repairedCount atomic.Uint64
}

// New returns a Repairer that has not caught up.
func New(options Options) *Repairer {
	return &Repairer{Options: options, unsyncedBytes: semaphore.NewWeighted(maxUnsyncedBytes)}
}

// HasCaughtUp reports whether a whole comparison has completed since the process started. From then
// on this hall holds every acknowledged segment, even if it loses its peer.
func (r *Repairer) HasCaughtUp() bool { return r.hasCaughtUp.Load() }

// IsPeerReachable reports whether the hall is copying from its peer.
func (r *Repairer) IsPeerReachable() bool {
	current := r.current.Load()
	return current != nil && current.conn.GetStaleness() < maxPeerStaleness
}

// IsInSync reports whether the peer is reachable and nothing is known to be missing.
func (r *Repairer) IsInSync() bool {
	current := r.current.Load()
	return current != nil && r.IsPeerReachable() && current.isCompared.Load() && !current.hasBacklog.Load() && len(r.Damage.keys) == 0
}

// GetRepairedCount returns the number of records copied since the process started.
func (r *Repairer) GetRepairedCount() uint64 { return r.repairedCount.Load() }

// Serve repairs over conn until it fails or ctx ends. Calls must not overlap.
func (r *Repairer) Serve(ctx context.Context, conn *link.Conn) {
	current := &session{Repairer: r, conn: conn, peer: history.NewClient(conn)}
	r.Damage.overflowed.Store(false)
	r.current.Store(current)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return current.compareInventory(groupContext) })
	group.Go(func() error { return current.followChanges(groupContext) })
	err := group.Wait()
	r.current.Store(nil)
	conn.Close()
	if ctx.Err() == nil {
		r.Logger.Info("repair interrupted", "peer", conn.PeerID, "error", err)
	}
	for errors.Is(err, store.ErrFull) && sleepContext(ctx, time.Second) == nil && r.Store.IsSpaceLow() {
	}
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
