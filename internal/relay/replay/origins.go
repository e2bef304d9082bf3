package replay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// callTimeout bounds one request to one origin, after which the other hall is asked.
	callTimeout = 10 * time.Second
	dialTimeout = 2 * time.Second
	// idleTimeout is how long a connection is kept for the next request.
	idleTimeout = 5 * time.Second
	// avoidTime is how long an origin that failed is asked second.
	avoidTime = 30 * time.Second
)

// hall is one copy of a stream's history.
type hall interface {
	pictureOwner
	readSegments(ctx context.Context, stream string, first, last segment.Sequence, renditions history.Renditions) ([]history.Result, error)
	listBroadcasts(ctx context.Context, stream string, lowestEpoch, highestEpoch uint32) (history.Listing, error)
	listOutlines(ctx context.Context, stream string, first, last segment.Sequence) ([]history.Outline, error)
	findDate(
		ctx context.Context, stream string, first, last segment.Sequence, date time.Time,
	) (history.DatedSegment, error)
	listTimeline(ctx context.Context, stream string, first, last segment.Sequence) ([]timeline.Entry, error)
}

// originPool finds a stream's origins, and keeps the connections to them.
type originPool struct {
	keys    *auth.Keys
	getView func() *topology.View

	mutex     sync.Mutex
	byAddress map[string]*origin
}

func (p *originPool) listShards(stream string) (shards []storedShard) {
	if view := p.getView(); view != nil {
		for _, assignment := range view.GetShardTable().ListAssignments(stream) {
			shards = append(shards, storedShard{assignment.FirstEpoch, p.listHalls(view.FindOrigins(assignment.Shard))})
		}
	}
	return shards
}

// listHalls returns nodes in random order, except that one which seems to be down comes last.
func (p *originPool) listHalls(nodes [2]*topology.Node) []hall {
	if rand.IntN(2) == 0 {
		slices.Reverse(nodes[:])
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var healthy, suspect []hall
	for _, node := range nodes {
		if node == nil {
			continue
		}
		if o := p.getOriginLocked(node.Address, history.Dial); node.Alive && !o.isAvoided() {
			healthy = append(healthy, o)
		} else {
			suspect = append(suspect, o)
		}
	}
	return append(healthy, suspect...)
}

// dialFunc is history.Dial or history.DialParent.
type dialFunc func(ctx context.Context, address string, keys *auth.Keys) (*history.Client, error)

func (p *originPool) getOriginLocked(address string, dial dialFunc) *origin {
	o := p.byAddress[address]
	if o == nil {
		o = &origin{address: address, dial: dial, keys: p.keys, getView: p.getView, idle: make(chan *history.Client)}
		p.byAddress[address] = o
	}
	return o
}

// origin implements hall, or parent.
type origin struct {
	dial     dialFunc
	address  string
	keys     *auth.Keys
	getView  func() *topology.View
	idle     chan *history.Client // each sender is a goroutine that holds an idle connection
	failedAt atomic.Pointer[time.Time]
}

func (o *origin) isAvoided() bool {
	failedAt := o.failedAt.Load()
	return failedAt != nil && time.Since(*failedAt) <= avoidTime
}

func (o *origin) call(ctx context.Context, request func(context.Context, *history.Client) error) error {
	return o.callWithin(ctx, callTimeout, request)
}

// callWithin runs request on an idle connection. If there is none, or that has broken meanwhile, it uses a new one.
func (o *origin) callWithin(
	parent context.Context, timeout time.Duration, request func(context.Context, *history.Client) error,
) (err error) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	var client *history.Client
	select {
	case client = <-o.idle:
		err = request(ctx, client)
	default:
	}
	if client == nil || err != nil {
		dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
		defer cancelDial()
		if client, err = o.dial(dialContext, o.address, o.keys); err == nil {
			err = request(ctx, client)
		}
	}
	if err != nil { // an error has closed the client
		if parent.Err() == nil {
			o.failedAt.Store(new(time.Now()))
		}
		return err
	}
	go func() {
		select {
		case o.idle <- client:
		case <-time.After(idleTimeout):
			client.Close()
		}
	}()
	return nil
}

func (o *origin) readSegments(ctx context.Context, stream string, first, last segment.Sequence, renditions history.Renditions) (results []history.Result, err error) {
	err = o.call(ctx, func(ctx context.Context, client *history.Client) error {
		results = nil
		return client.ReadSegments(ctx, stream, first, last, renditions, func(result history.Result) error {
			results = append(results, result)
			return nil
		})
	})
	return results, err
}

func (o *origin) listBroadcasts(
	ctx context.Context, stream string, lowestEpoch, highestEpoch uint32,
) (listing history.Listing, err error) {
	err = o.call(ctx, func(ctx context.Context, client *history.Client) (err error) {
		listing, err = client.ListEpochs(ctx, stream, lowestEpoch, highestEpoch)
		listing.CaughtUp = listing.CaughtUp || arePeers(o.getView(), client.GetOriginID(), listing.CachedPeerID)
		return err
	})
	return listing, err
}

func (o *origin) findDate(
	ctx context.Context, stream string, first, last segment.Sequence, date time.Time,
) (found history.DatedSegment, err error) {
	err = o.call(ctx, func(ctx context.Context, client *history.Client) (err error) {
		found, err = client.FindDate(ctx, stream, first, last, date)
		return err
	})
	return found, err
}

func (o *origin) listTimeline(
	ctx context.Context, stream string, first, last segment.Sequence,
) (entries []timeline.Entry, err error) {
	err = o.call(ctx, func(ctx context.Context, client *history.Client) (err error) {
		entries, err = client.ListTimeline(ctx, stream, first, last)
		return err
	})
	return entries, err
}

func (o *origin) listOutlines(
	ctx context.Context, stream string, first, last segment.Sequence,
) (outlines []history.Outline, err error) {
	err = o.call(ctx, func(ctx context.Context, client *history.Client) (err error) {
		outlines, err = client.ListOutlines(ctx, stream, first, last)
		return err
	})
	return outlines, err
}

// arePeers reports whether view has originID and peerID as the two halls of one shard.
func arePeers(view *topology.View, originID, peerID string) bool {
	node, peer := view.Nodes[originID], view.Nodes[peerID]
	if node == nil || peer == nil {
		return false
	}
	halls := view.FindOrigins(node.Shard)
	return halls == [...]*topology.Node{node, peer} || halls == [...]*topology.Node{peer, node}
}
