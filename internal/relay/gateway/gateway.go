// Package gateway is the relay's duty towards broadcasters. It connects the decisions
// of package forwarding to HTTP, sockets, links, timers and the directory.
//
// The protocol is in docs/reference/ingest-protocol.md.
package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Pattern is the net/http pattern under which a Gateway must be served, over HTTP/1.1.
const Pattern = wire.IngestPattern

// Directory is the part of agent.Agent that a gateway uses.
type Directory interface {
	GetView() *topology.View
	WatchChanges() <-chan struct{}
	RequestGrant(ctx context.Context, request protocol.OpenRequest) (grant string, err error)
	AuthorizePublisher(ctx context.Context, stream, token string) *wire.Refusal
	RenewGrant(ctx context.Context, grant string) (string, error)
}

// Gateway serves broadcasters. It is an http.Handler for Pattern.
type Gateway struct {
	*forwarding.Gateway
	nodeID    string
	directory Directory
	options   forwarding.Options
	poller    *rawio.Poller // of broadcasters' sockets

	lifetime     context.Context // ends when Run does
	stop         context.CancelFunc
	workersMutex sync.Mutex     // orders additions to workers before the wait in Run
	workers      sync.WaitGroup // shards, requests and sessions
	sessionCount atomic.Int64
}

// New returns a gateway. Call Run as well.
func New(nodeID string, directory Directory, options forwarding.Options) *Gateway {
	g := &Gateway{nodeID: nodeID, directory: directory, options: options}
	g.lifetime, g.stop = context.WithCancel(context.Background())
	g.Gateway = forwarding.New(options, forwarding.Environment{
		Directory:  asynchronousDirectory{directory},
		StartShard: func(shard *forwarding.Shard) { g.workers.Go(func() { g.runShard(shard) }) },
		Seed:       rand.Uint64(),
	}, time.Now())
	g.poller = rawio.NewPoller(budget.WakeInterval)
	addGauge := func(name, help string, getValue func(forwarding.Counts) int) {
		promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{Namespace: "vokalo", Subsystem: "gateway", Name: name, Help: help},
			func() float64 { return float64(getValue(g.GetCounts(time.Now()))) })
	}
	addGauge("broadcasters", "Connected broadcasters.", func(c forwarding.Counts) int { return c.Broadcasters })
	addGauge("ack_backlog_segments", "Segments that wait for a hall.", func(c forwarding.Counts) int { return c.AckBacklog })
	addGauge("queued_by_origins", "Estimated broadcasters queued because their origin shard is full.", func(c forwarding.Counts) int { return c.QueuedByOrigins })
	return g
}

// Run applies the directory's views. When ctx ends, it closes
// every connection and returns once their capacity is released.
func (g *Gateway) Run(ctx context.Context) {
	var previous *topology.View
	for ctx.Err() == nil {
		changed := g.directory.WatchChanges()
		if view := g.directory.GetView(); view != previous {
			previous = view
			g.ApplyView(view)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	g.Stop()
	g.workersMutex.Lock()
	g.stop()
	g.workersMutex.Unlock()
	g.workers.Wait()
}

// addWorker makes Run wait until done is called, unless Run is already ending.
func (g *Gateway) addWorker() (done func()) {
	g.workersMutex.Lock()
	defer g.workersMutex.Unlock()
	if g.lifetime.Err() != nil {
		return func() {}
	}
	g.workers.Add(1)
	return g.workers.Done
}

// asynchronousDirectory implements forwarding.Directory.
type asynchronousDirectory struct{ Directory }

func (d asynchronousDirectory) RequestGrant(
	request protocol.OpenRequest, timeout time.Duration, done func(string, error),
) {
	go callWithTimeout(timeout, func(ctx context.Context) { done(d.Directory.RequestGrant(ctx, request)) })
}

func (d asynchronousDirectory) RenewGrant(grant string, timeout time.Duration, done func(string, error)) {
	go callWithTimeout(timeout, func(ctx context.Context) { done(d.Directory.RenewGrant(ctx, grant)) })
}

func callWithTimeout(timeout time.Duration, call func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	call(ctx)
}
