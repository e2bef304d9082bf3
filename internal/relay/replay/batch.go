package replay

import (
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

// batchInterval is the least time from the start of one call of a key to the next.
const batchInterval = 50 * time.Millisecond

// batchGroup shares one call among the concurrent requests for a key. Unlike with singleflight, a request never joins a
// call that has started, so its result reflects every deletion that was confirmed before the request arrived.
// The zero value is ready.
type batchGroup[K comparable, V any] struct {
	mutex sync.Mutex
	// next has each key that is in use, with the call that is to start next, or nil.
	next map[K]*batch[V]
}

type batch[V any] struct {
	call        func(context.Context) (V, error)
	ctx         context.Context // has the first request's values, and ends when every request has left
	cancel      context.CancelFunc
	waiterCount int // guarded by batchGroup.mutex
	done        chan struct{}
	value       V
	err         error
}

// runShared returns the result of call, or of another request's call for key.
func (g *batchGroup[K, V]) runShared(ctx context.Context, key K, call func(context.Context) (V, error)) (V, error) {
	joined := g.joinBatch(ctx, key, call)
	defer g.leaveBatch(key, joined)
	select {
	case <-joined.done:
		return joined.value, joined.err
	case <-ctx.Done():
		return *new(V), ctx.Err()
	}
}

func (g *batchGroup[K, V]) joinBatch(ctx context.Context, key K, call func(context.Context) (V, error)) *batch[V] {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	joined, isRunning := g.next[key]
	if joined == nil {
		joined = &batch[V]{call: call, done: make(chan struct{})}
		joined.ctx, joined.cancel = context.WithCancel(context.WithoutCancel(ctx))
		if g.next == nil {
			g.next = map[K]*batch[V]{}
		}
		g.next[key] = joined
	}
	joined.waiterCount++
	if !isRunning {
		go g.runBatches(key)
	}
	return joined
}

func (g *batchGroup[K, V]) leaveBatch(key K, left *batch[V]) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if left.waiterCount--; left.waiterCount > 0 {
		return
	}
	left.cancel()
	if g.next[key] == left {
		g.next[key] = nil
	}
}

func (g *batchGroup[K, V]) runBatches(key K) {
	for current := g.takeBatch(key); current != nil; current = g.takeBatch(key) {
		interval := time.After(batchInterval)
		current.err = panics.Call(func() (err error) {
			current.value, err = current.call(current.ctx)
			return err
		})
		close(current.done)
		<-interval
	}
}

// takeBatch returns nil, and forgets key, if no request waits.
func (g *batchGroup[K, V]) takeBatch(key K) *batch[V] {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	taken := g.next[key]
	if g.next[key] = nil; taken == nil {
		delete(g.next, key)
	}
	return taken
}
