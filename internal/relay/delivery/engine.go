// Package delivery owns the connections of a relay's clients. A Worker reads their requests, in HTTP/1.1 or HTTP/2, and
// writes the responses in the order of their deadlines, paced to the link. It also observes every socket's path.
//
// Native delivery, HLS and replay only produce bytes for an Exchange. Requests that may block go to an http.Handler
// through Exchange.ServeHandler. No call blocks on a socket, and the time is an argument, so a simulator can drive a
// Worker with its own Socket. See docs/internals/delivery.md.
package delivery

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/hugepage"
)

const (
	// workerRate is the link rate, in bytes per second, that one worker is given. That is half a core of the most
	// expensive viewers: Low-Latency HLS at 400 kbit/s.
	workerRate = 125e6
	// maxRunTime is how long a worker runs before it parks. On one processor, only that lets the runtime poll the
	// network.
	maxRunTime = 4 * time.Millisecond
	// minHugePageCount connections with TLS touch more pages than a TLB holds.
	minHugePageCount = 300
)

// Engine is the workers of one process.
type Engine struct {
	Workers      []*Worker
	addedCount   atomic.Uint64
	sessionCount atomic.Int64 // see Exchange.KeepConnection
}

// StartEngine returns an engine with enough workers for linkRate bytes per second. They run until ctx ends.
func StartEngine(ctx context.Context, limiter *budget.Limiter, linkRate float64) *Engine {
	e := &Engine{}
	workerCount := min(max(int(math.Ceil(linkRate/workerRate)), 1), runtime.GOMAXPROCS(0))
	for index := range workerCount {
		worker := NewWorker(limiter, time.Now)
		worker.Index = index
		worker.sessionCount = &e.sessionCount
		e.Workers = append(e.Workers, worker)
		go worker.Run(ctx)
	}
	go hugepage.CollapseHeap(ctx, func() bool { return e.countEncrypted() >= minHugePageCount })
	return e
}

// countEncrypted returns the number of connections with TLS.
func (e *Engine) countEncrypted() (count int64) {
	for _, worker := range e.Workers {
		count += worker.encryptedCount.Load()
	}
	return count
}

// AddConnection gives socket to the next worker, which handles the requests that have arrived before it returns.
func (e *Engine) AddConnection(socket Socket, options ConnectionOptions) {
	worker := e.Workers[e.addedCount.Add(1)%uint64(len(e.Workers))]
	worker.Do(func() { worker.AddConnection(socket, options) })
}

// SetMaxIdleCount bounds the connections that have neither a request in progress nor a session.
func (e *Engine) SetMaxIdleCount(count int) {
	for _, worker := range e.Workers {
		worker.maxIdleCount.Store(int64(max(count/len(e.Workers), 1)))
	}
}

// Run calls Step when it is due, until ctx ends, and then closes the worker.
func (w *Worker) Run(ctx context.Context) {
	timer := alarm.NewTimer(w.Wake)
	defer timer.Stop()
	defer w.Close()
	for wokeAt := time.Now(); ctx.Err() == nil; {
		now := time.Now()
		nextAt := w.Step(now)
		if nextAt.Equal(now) && now.Sub(wokeAt) < maxRunTime {
			continue
		}
		if !nextAt.IsZero() {
			timer.Reset(nextAt)
		}
		select {
		case <-ctx.Done():
		case <-w.wake:
		}
		wokeAt = time.Now()
	}
}

// CountEvictions returns how many idle connections have been closed to make room for others.
func (e *Engine) CountEvictions() (count uint64) {
	for _, worker := range e.Workers {
		count += worker.evictedCount.Load()
	}
	return count
}
