package upstream

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// With BatchReads, sources are read at each tick. They are read once per budget.WakeInterval for answerPollTime after
// an event, for mediaPollTime after a delivery of largeDeliverySize, whose bytes cost more than wake-ups, and while parts are requested.
const (
	answerPollTime    = 50 * time.Millisecond
	mediaPollTime     = 2 * time.Second
	largeDeliverySize = 16 << 10
)

// Options configures a Manager.
type Options struct {
	Self    topology.Node
	Keys    *auth.Keys
	Limiter *budget.Limiter
	Logger  *slog.Logger
	// BatchReads reads all sources together, which delays small segments by up to timing.RouteTickInterval and saves wake-ups.
	BatchReads bool
	// Fence, HandleLost and HandleShed are Driver.Fence, Driver.HandOff and Driver.Displace.
	Fence      func(topology.Slot)
	HandleLost func(streams []string)
	HandleShed func(streams []string)
}

// Manager runs a Router on one goroutine, with real links and the real clock.
type Manager struct {
	*Router
	ctx     context.Context
	options Options
	wake    chan struct{}

	cancelBySource map[*Source]context.CancelFunc // belongs to the Router's owner
	conns          sync.Map                       // the open *link.Conn values, as keys
	hasLargeMedia  atomic.Bool
}

// NewManager returns a manager that works until ctx ends.
func NewManager(ctx context.Context, options Options) *Manager {
	m := &Manager{ctx: ctx, options: options, wake: make(chan struct{}, 1), cancelBySource: map[*Source]context.CancelFunc{}}
	m.Router = NewRouter(options.Self, linkDriver{m}, options.Logger)
	go m.run()
	return m
}

func (m *Manager) run() {
	ticker := alarm.NewTicker(timing.RouteTickInterval)
	defer ticker.Stop()
	polls := make(chan struct{}, 1)
	pollTimer := alarm.NewTimer(func() { alarm.Signal(polls) })
	defer pollTimer.Stop()
	var answerPollEnd, mediaPollEnd time.Time
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-polls:
			m.pollLinks()
		case <-ticker.C:
			m.pollLinks()
			runtime.Gosched() // health is judged after the heartbeats that have arrived are read
			m.Tick(time.Now())
		case <-m.wake:
			now := time.Now()
			m.ProcessEvents(now)
			m.pollLinks()
			answerPollEnd = now.Add(answerPollTime)
		}
		if now := time.Now(); m.options.BatchReads {
			if m.hasLargeMedia.Swap(false) || m.Table.HasPartDemand() {
				mediaPollEnd = now.Add(mediaPollTime)
			}
			if now.Before(answerPollEnd) || now.Before(mediaPollEnd) {
				pollTimer.Reset(budget.AlignWake(now))
			}
		}
	}
}

func (m *Manager) pollLinks() {
	if m.options.BatchReads {
		for conn := range m.conns.Range {
			conn.(*link.Conn).Poll()
		}
	}
}

// serveLink reads conn until it fails, or ctx ends with the need for source.
func (m *Manager) serveLink(ctx context.Context, source *Source, conn *link.Conn) {
	m.conns.Store(conn, nil)
	defer m.conns.Delete(conn)
	connection := m.AddConnection(source, conn)
	defer connection.Close()
	for {
		frame, err := conn.Receive()
		now := time.Now()
		if err == nil {
			ChargeAcks(m.options.Limiter, now, frame)
			if m.options.BatchReads && len(frame.Body) >= largeDeliverySize {
				m.hasLargeMedia.Store(true)
			}
			err = connection.HandleFrame(now, frame)
		}
		if err != nil {
			if ctx.Err() == nil {
				m.logger.Info("upstream link lost", "peer", source.Node.ID, "error", err)
			}
			return
		}
	}
}

// ChargeAcks charges the TCP acknowledgements of a received delivery, which the kernel sends on this relay's egress.
func ChargeAcks(limiter *budget.Limiter, now time.Time, frame wire.Frame) {
	if frame.Type == wire.TypeDelivery {
		limiter.Charge(now, budget.AckCost*(1+len(frame.Body)/8192))
	}
}

// linkDriver is a Manager's Driver.
type linkDriver struct{ *Manager }

func (d linkDriver) Wake()                     { alarm.Signal(d.wake) }
func (d linkDriver) Fence(grant topology.Slot) { d.options.Fence(grant) }
func (d linkDriver) HandOff(streams []string)  { d.options.HandleLost(streams) }
func (d linkDriver) Displace(streams []string) { d.options.HandleShed(streams) }

func (d linkDriver) Connect(source *Source) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.cancelBySource[source] = cancel
	client := link.Client{
		GetAddress: func() string { return source.Node.Address }, PeerRole: source.Node.Role, Service: link.ServiceLive,
		Options: link.Options{
			Keys: d.options.Keys, NodeID: d.self.ID, Limiter: d.options.Limiter,
			HeartbeatInterval: timing.LeaseRenewalInterval, BatchReads: d.options.BatchReads,
			GetConditions: d.GetConditions,
		},
		Serve: func(conn *link.Conn) { d.serveLink(ctx, source, conn) },
	}
	go client.Run(ctx)
}

func (d linkDriver) Disconnect(source *Source) {
	d.cancelBySource[source]()
	delete(d.cancelBySource, source)
}
