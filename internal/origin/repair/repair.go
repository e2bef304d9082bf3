// Package repair copies into one hall whatever its peer holds and it lacks. Each hall pulls
// independently, so both converge on the union, and neither waits for the other to be complete.
//
// Every connection starts with a comparison of the whole inventory, because either disk may have
// been replaced while it was down. From then on the peer's change log is enough.
package repair

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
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

// Store is the part of store.Store that repair uses.
type Store interface {
	Append(record *store.Record, done func(error)) error
	IterateEntries(keys store.Range) iter.Seq2[store.Entry, error]
	FindGoneLimit(first store.Key) (uint64, error)
	AppendPlaceholder(placeholder store.Placeholder, done func(error)) error
	HasRetainedSegment(key store.Key) (bool, error)
	IsKept(key store.Key) bool
	IsUnverified(listed store.Entry) bool
	NeedsComparison(listed store.Entry) bool
	MarkVerified() error
	IsSpaceExhausted() bool
	GetActivity() store.Activity
}

// Options configures a Repairer.
type Options struct {
	Store  Store
	Budget *Budget
	Pacer  *history.Pacer
	// Damage delivers the keys that reads have found damaged.
	Damage *DamageQueue
	// OnRepaired is called when a copied record is durable. It must not block.
	OnRepaired func(*store.Record)
	// OnFences is called with the highest epochs of streams whose expired records were copied. It must not block.
	OnFences func(map[store.StreamID]uint32)
	// OnPeerExpiry, if set, is called when the peer may have freed records that this hall lacks. It must not block.
	OnPeerExpiry func()
	Checkpoints  *checkpoint.Keeper
	Logger       *slog.Logger
}

// DamageQueue carries damaged keys from the store to a Repairer.
type DamageQueue struct {
	keys       chan store.Key
	overflowed atomic.Bool
}

// NewDamageQueue returns an empty queue.
func NewDamageQueue() *DamageQueue { return &DamageQueue{keys: make(chan store.Key, maxDamageReports)} }

func (q *DamageQueue) isEmpty() bool { return len(q.keys) == 0 && !q.overflowed.Load() }

// Add never blocks. An overflow makes the Repairer compare whole inventories again.
func (q *DamageQueue) Add(key store.Key) {
	select {
	case q.keys <- key:
	default:
		q.overflowed.Store(true)
	}
}

// RequestComparison makes the Repairer compare whole inventories again, as after an overflow.
func (q *DamageQueue) RequestComparison() { q.overflowed.Store(true) }

// Repairer pulls from the peer hall.
type Repairer struct {
	Options
	unsyncedBytes       atomic.Int64
	current             atomic.Pointer[Session]
	comparedPeerID      atomic.Pointer[string] // nil until the hall has caught up
	hasUnrepairedDamage atomic.Bool            // that has left Damage
	repairedCount       atomic.Uint64
}

// New returns a Repairer that has not caught up.
func New(options Options) *Repairer { return &Repairer{Options: options} }

func (r *Repairer) reportPeerExpiry() {
	if r.OnPeerExpiry != nil {
		r.OnPeerExpiry()
	}
}

// HasCaughtUp reports whether a whole comparison has completed since the process started. From then
// on this hall holds every acknowledged segment, even if it loses its peer.
func (r *Repairer) HasCaughtUp() bool { return r.comparedPeerID.Load() != nil }

// GetComparedPeerID returns the origin on which HasCaughtUp rests, or "".
func (r *Repairer) GetComparedPeerID() string {
	if compared := r.comparedPeerID.Load(); compared != nil {
		return *compared
	}
	return ""
}

// ForgetOtherPeers revokes HasCaughtUp if it rests on another origin than peerID, as one that an outdated view has named.
// An empty peerID proves nothing: the peer may have yet to register with a restored directory.
func (r *Repairer) ForgetOtherPeers(peerID string) {
	if compared := r.comparedPeerID.Load(); compared != nil && peerID != "" && *compared != peerID {
		r.comparedPeerID.CompareAndSwap(compared, nil)
		r.Damage.RequestComparison()
	}
}

// IsPeerReachable reports whether the hall is copying from its peer.
func (r *Repairer) IsPeerReachable() bool {
	current := r.current.Load()
	return current != nil && current.peer.GetStaleness() < maxPeerStaleness
}

// IsInSync reports whether the peer is reachable and nothing is known to be missing.
func (r *Repairer) IsInSync() bool {
	current := r.current.Load()
	return current != nil && r.IsPeerReachable() && current.isCompared.Load() && !current.hasBacklog.Load() && r.Damage.isEmpty()
}

// IsComplete reports whether the hall is known to have every acknowledged record that its peer has.
func (r *Repairer) IsComplete() bool {
	return r.IsInSync() || r.HasCaughtUp() && r.Damage.isEmpty() && !r.hasUnrepairedDamage.Load()
}

// GetRepairedCount returns the number of records copied since the process started.
func (r *Repairer) GetRepairedCount() uint64 { return r.repairedCount.Load() }

// Serve repairs over conn until it fails or ctx ends. Calls must not overlap.
func (r *Repairer) Serve(ctx context.Context, conn *link.Conn) {
	wake := make(chan struct{}, 1)
	peer := Peer{ID: conn.PeerID, GetStaleness: conn.GetStaleness, Wake: func() { alarm.Signal(wake) }}
	session := r.StartSession(peer, time.Now())
	err := runSession(ctx, session, history.NewClient(conn), wake)
	session.Close()
	conn.Close()
	if ctx.Err() == nil {
		r.Logger.Info("repair interrupted", "peer", conn.PeerID, "error", err)
	}
	for errors.Is(err, store.ErrFull) && sleepContext(ctx, time.Second) == nil && r.Store.IsSpaceExhausted() {
	}
}

// runSession returns the error that ends the connection.
func runSession(ctx context.Context, session *Session, peer *history.Client, wake <-chan struct{}) error {
	for ctx.Err() == nil {
		request, err := session.NextRequest(time.Now())
		if err == nil {
			err = sendRequest(ctx, session, peer, request)
		}
		if err != nil {
			return err
		}
		if request.Kind == RequestNothing {
			select {
			case <-wake:
			case <-ctx.Done():
			case <-time.After(time.Until(request.RetryAt)):
			}
		}
	}
	return ctx.Err()
}

func sendRequest(ctx context.Context, session *Session, peer *history.Client, request Request) error {
	switch request.Kind {
	case RequestStatus:
		status, err := peer.GetStatus(ctx)
		if err != nil {
			return err
		}
		session.HandleStatus(status, time.Now())
	case RequestCheckpoint:
		checkpoint, err := peer.GetCheckpoint(ctx)
		if err != nil {
			return err
		}
		session.HandleCheckpoint(checkpoint)
	case RequestChanges:
		ranges, err := peer.GetChanges(ctx)
		if err != nil {
			return err
		}
		session.HandleChanges(ranges)
	case RequestInventory:
		ranges, err := peer.GetInventory(ctx)
		if err != nil {
			return err
		}
		session.HandleInventory(ranges, time.Now())
	case RequestExpired:
		ranges, err := peer.GetExpired(ctx)
		if err != nil {
			return err
		}
		session.HandleExpired(ranges, time.Now())
	case RequestRecords:
		return peer.FetchRecords(ctx, request.Ranges, request.Rate, session.HandleUnavailable, func(record *store.Record) error {
			session.HandleRecord(record, time.Now())
			return nil
		})
	}
	return nil
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
