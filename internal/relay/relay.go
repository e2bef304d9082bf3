// Package relay is the node that stands between the origins and the clients. It
// has one link and one budget, shared by three duties: gateway (broadcasters),
// parent (other relays) and edge (viewers).
package relay

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/control"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/relay/gateway"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/web/player"
)

type relay struct {
	self      topology.Node
	logger    *slog.Logger
	directory *agent.Agent
	limiter   *budget.Limiter
	admission *admission.Controller
	upstream  *upstream.Manager
	parent    *live.Server
	engine    *delivery.Engine
	edge      *edge.Edge
	gateway   *gateway.Gateway
	hls       *hls.Server
	public    *httpserver.PublicServer
	control   *control.Core

	encoderCount   atomic.Int32
	ladders        *encoder.Ladders
	transcodeCores float64 // 0 for the default

	keys        *auth.Keys
	certificate *httpserver.Certificate
	events      diagnosis.EventLog
	sessions    diagnosis.SessionLog
}

// Run serves until ctx ends, and then drains before it returns.
func Run(ctx context.Context, node config.Node, logger *slog.Logger, registerer prometheus.Registerer) error {
	keys, err := agent.LoadKeys(ctx, node, auth.NewIdentity(node.Describe(topology.RoleRelay)), logger)
	if err != nil {
		return err
	}
	go growDescriptorTable()
	linkListener, err := net.Listen("tcp", node.Listen)
	if err != nil {
		return err
	}
	defer linkListener.Close()
	listeners, err := listenPublic(node.Relay, logger)
	if err != nil {
		return err
	}
	defer listeners.close()

	// The node outlives ctx by its drain.
	serving, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	r, err := start(serving, node, keys, logger, registerer)
	if err != nil {
		return err
	}
	r.keys, r.certificate = keys, listeners.certificate
	mux := http.NewServeMux()
	mux.Handle(gateway.Pattern, r.gateway)
	player.AddRoutes(mux)
	r.addPlaybackRoutes(mux, keys, registerer)
	defer r.hls.Close()
	r.public = r.newPublicServer(mux, listeners, node.Relay, keys, registerer)
	defer r.public.Close()
	r.control.Duties = control.Duties{
		Edge: r.edge, HLS: r.hls, Gateway: r.gateway, Parent: r.parent, Upstream: r.upstream, Table: r.upstream.Table, ReportNow: r.directory.ReportNow,
	}
	r.startLadders(serving, node.Relay)
	r.registerMonitoring(registerer)
	if err := r.serveEncoders(serving, node.Relay, mux, encoder.NewMetrics(registerer)); err != nil {
		return err
	}

	for port, listener := range listeners.byPort {
		go func() { stop(r.public.ServePort(listener, port)) }()
	}
	go func() {
		// A cloud instance whose order was cancelled is refused. Exiting would only make its host restart it.
		if err := r.directory.Run(serving, r.makeHeartbeat); err != nil && r.self.Tier == topology.TierCloud {
			logger.Warn("not activated; waiting to be terminated", "error", err)
		} else {
			stop(err)
		}
	}()
	go link.Serve(serving, linkListener, keys, map[link.Service]link.Handler{link.ServiceLive: {
		Options: link.Options{
			Keys: keys, NodeID: node.ID, Limiter: r.limiter,
			GetStatus: r.upstream.GetUnreachableShards, GetConditions: r.upstream.GetConditions,
		},
		Roles: []topology.Role{topology.RoleRelay},
		Serve: r.parent.Serve,
	}}, logger)
	go r.gateway.Run(serving)
	go r.runControlLoop(serving, registerer)
	logger.Info("relay started", "tier", node.Relay.Tier, "public_url", r.self.PublicURL, "resume_url", r.self.GetResumeURL())

	select {
	case <-ctx.Done():
		r.drainForShutdown(serving)
	case <-serving.Done():
	}
	if err := context.Cause(serving); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func start(ctx context.Context, node config.Node, keys *auth.Keys, logger *slog.Logger, registerer prometheus.Registerer) (r *relay, err error) {
	self := node.Describe(topology.RoleRelay)
	r = &relay{
		self: self, limiter: budget.NewLimiter(self.EgressRate * ledger.PaceShare),
		admission: admission.NewController(self, admission.Settings{}, rand.Uint64()),
	}
	r.logger = r.events.NewLogger(logger)
	go r.sessions.Run(ctx, logger, r.logger)
	logger = r.logger
	r.control = control.NewCore(time.Now(), control.Options{Self: self, Admission: r.admission, Limiter: r.limiter, Clock: &keys.TicketClock, Logger: logger})
	if r.directory, err = agent.New(node, keys, logger); err != nil {
		return nil, err
	}
	// The manager calls back only about streams, and it has none before the listeners start.
	r.upstream = upstream.NewManager(ctx, upstream.Options{
		Self: self, Keys: keys, Limiter: r.limiter, Logger: logger, BatchReads: node.IsSmallRelay(),
		Fence:      func(slot topology.Slot) { r.parent.Fence(slot) },
		HandleLost: func(streams []string) { r.edge.HandOffStreams(streams) },
		HandleShed: func(streams []string) { r.edge.DisplaceStreams(streams) },
	})
	r.parent = live.NewServer(r.upstream.Table, r.control.GetParentOptions())
	r.gateway = gateway.New(node.ID, r.directory, forwarding.Options{
		Keys: keys, Capacity: control.GatewayCapacity{Admission: r.admission, Now: time.Now},
		Limiter: r.limiter, EgressRate: self.EgressRate, Logger: logger, Sessions: &r.sessions, Registerer: registerer,
		Upstream:      r.upstream,
		HandleTimeout: func(stream string) { r.control.HandleBroadcasterTimeout(time.Now(), stream) },
	})
	r.engine = delivery.StartEngine(ctx, r.limiter, self.EgressRate)
	r.edge = edge.New(edge.Options{
		Keys: keys, Table: r.upstream.Table, Upstream: r.upstream, Admission: r.admission,
		GetPlayback: r.directory.GetPlayback, Logger: logger, Sessions: &r.sessions, Registerer: registerer,
	}, r.engine)
	return r, nil
}
