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
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/experience"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/relay/gateway"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/relay/upstream"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/internal/relay/wiring"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/web/player"
)

// spareDescriptorShare of the descriptor limit may go to HLS connections beyond those of the relay's sessions, such as a CDN's.
const spareDescriptorShare = 0.02

// relay gives the wired cores their sockets, goroutines and clock.
type relay struct {
	*wiring.Relay
	self          topology.Node
	logger        *slog.Logger
	directory     *agent.Agent
	gateway       *gateway.Gateway
	public        *httpserver.PublicServer
	replay        *replay.Server
	reports       *experience.Collector
	reportLimiter *rate.Limiter

	encoders     *encoder.Adapter
	whip         *whip.Server
	ingestRelays atomic.Pointer[ingestRelays]
	encoderCount atomic.Int32
	ladders      *encoder.Ladders
	thumbnailer  *transcode.Thumbnailer // nil without ffmpeg

	keys        *auth.Keys
	certificate *httpserver.Certificate
	events      diagnosis.EventLog
	sessions    diagnosis.SessionLog
}

// Run serves until ctx ends, and then drains before it returns.
func Run(ctx context.Context, node config.Node, logger *slog.Logger, registerer prometheus.Registerer) error {
	keys, err := agent.LoadRelayKeys(ctx, node, logger)
	if err != nil {
		return err
	}
	go growDescriptorTable(descriptorTableSize)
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
	mux := routing.NewMux("relay", logger)
	mux.Handle(gateway.Pattern, r.gateway)
	player.AddRoutes(mux)
	r.startLadders(serving, node.Relay)
	r.startReports(serving, registerer)
	r.addPlaybackRoutes(mux, keys)
	defer r.HLS.Close()
	r.public = r.newPublicServer(mux, listeners, node.Relay, keys, registerer)
	defer r.public.Close()
	r.registerMonitoring(registerer)
	if err := r.serveEncoders(serving, node, mux, encoder.NewMetrics(registerer)); err != nil {
		return err
	}
	if err := r.serveWHIP(serving, node.Relay, mux); err != nil {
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
		Options: r.GetParentLinkOptions(),
		Roles:   []topology.Role{topology.RoleRelay},
		Serve:   r.Parent.Serve,
	}, link.ServiceHistory: r.newReplayHandler()}, logger)
	go r.gateway.Run(serving)
	go r.runControlLoop(serving, registerer)
	logger.Info("relay started", "tier", node.Relay.Tier, "public_url", r.self.PublicURL, "resume_url", r.self.GetResumeURL())

	select {
	case <-ctx.Done():
		r.drainForShutdown(serving)
		r.encoders.Shutdown(serving)
	case <-serving.Done():
	}
	if err := context.Cause(serving); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func start(ctx context.Context, node config.Node, keys *auth.Keys, logger *slog.Logger, registerer prometheus.Registerer) (r *relay, err error) {
	self := node.Describe(topology.RoleRelay)
	r = &relay{self: self}
	r.logger = r.events.NewLogger(logger)
	go r.sessions.Run(ctx, logger, r.logger)
	logger = r.logger
	if r.directory, err = agent.New(node, keys, logger); err != nil {
		return nil, err
	}
	drivers := wiring.Drivers{
		StartUpstream: func(options upstream.Options) *upstream.Router {
			options.BatchReads = node.IsSmallRelay()
			return upstream.NewManager(ctx, options).Router
		},
		StartGateway: func(options forwarding.Options) *forwarding.Gateway {
			r.gateway = gateway.New(node.ID, r.directory, options)
			return r.gateway.Gateway
		},
		StartEngine: func(limiter *budget.Limiter) *delivery.Engine {
			return delivery.StartEngine(ctx, limiter, self.EgressRate)
		},
		ProbePeer: newPeerProber(ctx),
	}
	r.Relay = wiring.New(wiring.Options{
		Drivers: drivers, Self: self, Keys: keys, Directory: r.directory, Now: time.Now, Seed: rand.Uint64(),
		Settings:             admission.Settings{SiteRate: config.ConvertMbps(node.Relay.SiteMbps)},
		CDNSecret:            node.Relay.CDNSecret,
		FetchStatus:          func(address string) int { return hls.FetchStatus(address, keys.NewPublicClientConfig) },
		SpareConnectionCount: int(spareDescriptorShare * resource.GetDescriptorLimit()),
		Logger:               logger, Sessions: &r.sessions, Registerer: registerer,
	})
	r.HLS.RestoreUpgradeTime(r.directory.LoadUpgradeTime())
	return r, nil
}
