package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
)

const (
	// recentReadTimeout bounds how long the first open of a stream waits for the peer hall.
	recentReadTimeout  = 250 * time.Millisecond
	maxRecentReadCount = 4096
)

// RecentReader asks the peer hall for the digests of a stream's last segments, while this hall may lack them. It has a
// connection of its own, so that no copy delays it.
type RecentReader struct {
	store       *store.Store
	requests    chan recentRequest
	isConnected atomic.Bool
}

type recentRequest struct {
	stream store.StreamID
	done   func([]store.Range)
}

// NewRecentReader returns a reader without a connection. It supplies the limits of local.SetPeerLimit.
func NewRecentReader(local *store.Store) *RecentReader {
	return &RecentReader{store: local, requests: make(chan recentRequest, maxRecentReadCount)}
}

// ReadRecent never blocks. It calls done once, possibly before it returns: with the peer's result of
// history.ListRecentSegments, or with nil if there is no connection or no timely answer.
func (r *RecentReader) ReadRecent(stream store.StreamID, done func([]store.Range)) {
	if !r.isConnected.Load() {
		done(nil)
		return
	}
	var once sync.Once
	complete := func(recent []store.Range) { once.Do(func() { done(recent) }) }
	select {
	case r.requests <- recentRequest{stream, complete}:
		time.AfterFunc(recentReadTimeout, func() { complete(nil) })
	default:
		done(nil)
	}
}

// Serve sends the requests over conn until it fails, ctx ends or hasCaughtUp reports true. Calls must not overlap.
func (r *RecentReader) Serve(ctx context.Context, conn *link.Conn, hasCaughtUp func() bool) {
	peer := history.NewClient(conn)
	if status, err := peer.GetStatus(ctx); err != nil || status.ProtocolVersion == 0 {
		sleepContext(ctx, time.Second) // before the next dial
		return
	}
	r.isConnected.Store(true)
	defer r.isConnected.Store(false)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var streams []store.StreamID // whose limits remain to be read
	for !hasCaughtUp() {
		if len(streams) > 0 && len(r.requests) == 0 {
			recent, err := peer.GetRecent(ctx, streams[0])
			if err != nil {
				return
			}
			if len(recent) > 0 {
				r.store.SetPeerLimit(store.Key{Stream: streams[0], Sequence: recent[len(recent)-1].Last})
			}
			streams = streams[1:]
			continue
		}
		select {
		case request := <-r.requests:
			recent, err := peer.GetRecent(ctx, request.stream)
			if err != nil {
				request.done(nil)
				return
			}
			request.done(recent)
		case <-ticker.C:
			if len(streams) == 0 {
				streams = r.store.ListStreamsWithoutPeerLimit()
			}
		case <-conn.Done():
			return
		}
	}
}
