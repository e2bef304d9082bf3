package delivery

import (
	"github.com/vokalo-live/vokalo/internal/platform/prefetch"
)

// A worker visits each of thousands of connections a few times a second, and finds none of their objects in the cache.
// So every loop over connections loads them ahead in two stages: the Connection, and then what that points to.

// ObjectLister may be implemented by a Handler, and by the state that is passed to Exchange.KeepConnection.
type ObjectLister interface {
	// ListObjects adds the objects that most requests need.
	ListObjects(*prefetch.List)
}

// updateObjects must follow a change of the objects that the connection uses for long.
func (c *Connection) updateObjects() {
	list := &c.objects
	list.Reset()
	if c.tcp != nil {
		prefetch.AddObject(list, c.tcp)
		c.tcp.ListObjects(list)
	}
	switch f := c.framer.(type) {
	case *http1Framer:
		prefetch.AddObject(list, f)
	case *http2Framer:
		prefetch.AddObject(list, f)
	}
	for _, owner := range [...]any{c.Handler, c.state} {
		if lister, isLister := owner.(ObjectLister); isLister && c.state != nil {
			lister.ListObjects(list)
		}
	}
}

// prefetchObjects is the second stage.
func (c *Connection) prefetchObjects() {
	c.objects.Load()
	for _, x := range c.exchanges {
		prefetch.LoadObject(x)
	}
}

// prefetchQueue loads the first connections of queue.
func prefetchQueue(queue *FIFO[*Connection]) {
	upcoming := queue.items[queue.head:]
	if len(upcoming) > 1 {
		prefetch.LoadObject(upcoming[1])
	}
	if len(upcoming) > 0 {
		upcoming[0].prefetchObjects()
	}
}

// prefetchTasks loads the connection of the first task, and both that may follow it.
func (q *taskQueue) prefetchTasks() {
	if len(q.items) == 0 {
		return
	}
	for _, item := range q.items[1:min(3, len(q.items))] {
		prefetch.LoadObject(item.connection)
	}
	if c := q.items[0].connection; c != nil {
		c.prefetchObjects()
	}
}

// PrefetchConnection starts loading x's connection. It reads x, which should have been loaded a turn earlier.
func (x *Exchange) PrefetchConnection() { prefetch.LoadObject(x.connection) }

// PrefetchSocket starts loading the rest of what a response needs, a turn after PrefetchConnection.
func (x *Exchange) PrefetchSocket() { x.connection.objects.Load() }

// prefetchWaiters loads what the first of upcoming need.
func prefetchWaiters(upcoming []waitEntry) {
	if len(upcoming) > 2 {
		upcoming[2].waiter.Prefetch()
		prefetch.LoadObject(upcoming[2].exchange)
	}
	if len(upcoming) > 1 {
		upcoming[1].exchange.PrefetchConnection()
	}
	if len(upcoming) > 0 {
		upcoming[0].exchange.PrefetchSocket()
	}
}
