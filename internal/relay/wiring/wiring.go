// Package wiring connects the cores of one relay: its ledger, its three duties and its control. It has no goroutine,
// socket or timer. The relay process and the deterministic simulator both run it, each with its own Drivers.
package wiring

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/control"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Directory is the relay's agent of the directory.
type Directory interface {
	GetView() *topology.View
	GetLoads() *topology.Loads
	GetPlayback() topology.Playback
	HandleNotice(wire.AccessNotice)
	IsActivated() bool
	ReportNow()
}

// Drivers start the parts that have goroutines and sockets in a process, and return their cores.
type Drivers struct {
	StartUpstream func(upstream.Options) *upstream.Router
	StartGateway  func(forwarding.Options) *forwarding.Gateway
	StartEngine   func(*budget.Limiter) *delivery.Engine
	ProbePeer     admission.Prober
}

// Options configures a Relay.
type Options struct {
	Drivers
	Self      topology.Node
	Keys      *auth.Keys
	Directory Directory
	Settings  admission.Settings
	// Now and Seed are the only sources of time and of randomness.
	Now  func() time.Time
	Seed uint64
	// SpareConnectionCount, CDNSecret and FetchStatus are those of hls.Options.
	SpareConnectionCount int
	CDNSecret            string
	FetchStatus          func(address string) int

	Logger     *slog.Logger
	Sessions   *diagnosis.SessionLog // nil for none
	Registerer prometheus.Registerer // nil for none
}

// Relay is the cores of one relay.
type Relay struct {
	Limiter   *budget.Limiter
	Admission *admission.Controller
	Control   *control.Core
	Upstream  *upstream.Router
	Parent    *live.Server
	Gateway   *forwarding.Gateway
	Engine    *delivery.Engine
	Edge      *edge.Edge
	HLS       *hls.Server

	options Options
	// directoryMutex keeps a view from before a notice of the seal from being applied after it.
	directoryMutex sync.Mutex
}

// New connects the cores. Its caller then calls ApplyDirectory after each change of the directory's state, and Tick
// every admission.TickInterval, both from one goroutine.
func New(o Options) *Relay {
	seeds := rand.NewPCG(o.Seed, 0)
	r := &Relay{options: o, Limiter: budget.NewLimiter(o.Self.EgressRate * ledger.PaceShare)}
	r.Admission = admission.NewController(o.Self, o.Settings, seeds.Uint64())
	r.Admission.SetProber(o.ProbePeer)
	viewerLimiter := r.Limiter
	if o.Self.Tier == topology.TierCentral {
		viewerLimiter = r.Limiter.NewChild()
	}
	r.Control = control.NewCore(o.Now(), control.Options{
		Self: o.Self, Admission: r.Admission, Limiter: r.Limiter, Clock: &o.Keys.TicketClock, Logger: o.Logger,
		ViewerLimiter: viewerLimiter,
	})
	// The router calls back only about streams, and it has none before the first request.
	r.Upstream = o.StartUpstream(upstream.Options{
		Self: o.Self, Keys: o.Keys, Limiter: r.Limiter, Logger: o.Logger,
		Fence:      func(grant topology.Slot) { r.Parent.Fence(grant) },
		HandleLost: func(streams []string) { r.Edge.HandOffStreams(streams) },
		HandleShed: func(streams []string) { r.Edge.DisplaceStreams(streams) },
	})
	r.Upstream.HandleNotice = r.handleNotice
	r.Parent = live.NewServer(r.Upstream.Table, r.Control.GetParentOptions())
	r.Gateway = o.StartGateway(forwarding.Options{
		Keys: o.Keys, Capacity: control.GatewayCapacity{Admission: r.Admission, Now: o.Now}, Upstream: r.Upstream,
		Limiter: r.Limiter, Logger: o.Logger, Sessions: o.Sessions, Registerer: o.Registerer,
		RelayTag:      uint16(r.Admission.GetTag()),
		GetEntryURL:   r.Admission.GetEntryURL,
		HandleTimeout: func(stream string) { r.Control.HandleBroadcasterTimeout(o.Now(), stream) },
	})
	r.Engine = o.StartEngine(viewerLimiter)
	audiences := overflow.NewTable(overflow.Options{
		Keys: o.Keys, Streams: r.Upstream.Table, GetView: o.Directory.GetView, GetLoads: o.Directory.GetLoads,
	})
	r.Edge = edge.New(edge.Options{
		Keys: o.Keys, Table: r.Upstream.Table, Upstream: r.Upstream, Admission: r.Admission,
		GetPlayback: o.Directory.GetPlayback, Overflow: audiences,
		Logger: o.Logger, Sessions: o.Sessions, Registerer: o.Registerer,
	}, r.Engine, o.Now, seeds.Uint64())
	r.HLS = hls.NewServer(hls.Options{
		Self: o.Self, Keys: o.Keys, Table: r.Upstream.Table, Admit: r.Edge.AdmitJoin, Upstream: r.Upstream,
		Admission: r.Admission, Overflow: audiences, GetView: o.Directory.GetView,
		SpareConnectionCount: o.SpareConnectionCount, CDNSecret: o.CDNSecret, FetchStatus: o.FetchStatus,
		Now: o.Now, Seed: seeds.Uint64(), Logger: o.Logger, Sessions: o.Sessions, Registerer: o.Registerer,
	})
	r.Control.Duties = control.Duties{
		Edge: r.Edge, HLS: r.HLS, Gateway: r.Gateway, Parent: r.Parent, Upstream: r.Upstream, Table: r.Upstream.Table,
		ReportNow: o.Directory.ReportNow,
	}
	return r
}

// ApplyDirectory passes the agent's present state to the control core.
func (r *Relay) ApplyDirectory() {
	r.directoryMutex.Lock()
	defer r.directoryMutex.Unlock()
	directory := r.options.Directory
	r.Control.ApplyDirectory(r.options.Now(), directory.GetView(), directory.GetLoads(), directory.IsActivated())
}

// handleNotice stops admissions at once if notice seals the relay: the link's next frame can let a viewer in.
func (r *Relay) handleNotice(notice wire.AccessNotice) {
	directory := r.options.Directory
	if directory.HandleNotice(notice); !notice.IsSealed {
		return
	}
	r.directoryMutex.Lock()
	defer r.directoryMutex.Unlock()
	view := directory.GetView()
	if view != nil && control.GetOwnState(view, &r.options.Self, directory.IsActivated()) != topology.StateActive {
		r.Admission.SetAccepting(false)
	}
}

// Tick adds the workers' evidence to observed, which holds the driver's own measurements, and runs the control core.
func (r *Relay) Tick(observed *control.Observations) ledger.Estimates {
	observed.Delivery, observed.Delay = r.Edge.TakeObservations()
	return r.Control.Tick(observed.Resources.At, observed)
}

// GetReport implements topology.Reporter.
func (r *Relay) GetReport(includeStreams bool) topology.Report {
	report := r.Control.GetReport(r.options.Now(), includeStreams)
	r.HLS.FillReport(&report)
	return report
}

// GetParentLinkOptions returns the options of a link on which Parent serves another relay.
func (r *Relay) GetParentLinkOptions() link.Options {
	return link.Options{
		Keys: r.options.Keys, NodeID: r.options.Self.ID, Limiter: r.Limiter,
		GetStatus: r.Upstream.GetUnreachableShards, GetConditions: r.Upstream.GetConditions,
		Timeout: timing.SubscriberTimeout, HeartbeatInterval: timing.ParentHeartbeatInterval,
	}
}
