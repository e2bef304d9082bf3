package relay

import (
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/discovery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Replay's reads and files get what is free at the lowest priority, up to maxReplayShare of the link.
const maxReplayShare = 0.25

// addPlaybackRoutes serves replay, pictures, discovery and HEAD requests.
func (r *relay) addPlaybackRoutes(mux routing.Registrar, keys *auth.Keys) {
	(&discovery.Server{Self: r.self, GetView: r.directory.GetView, CheckReadiness: r.checkReadiness}).AddRoutes(mux)
	mux.HandleFunc("POST "+streamPathPrefix+"{stream}/"+reportsName, r.dropReport)
	addHeadRoutes(mux, r.Edge.CheckAccess)
	options := replay.Options{
		NodeID: r.self.ID, PublicURL: r.self.PublicURL, Keys: keys, GetView: r.directory.GetView,
		Ledger: r.Admission, GetSpareRate: r.getReplayRate,
		CountKeptConnections: r.HLS.CountKeptConnections, CheckAccess: r.Edge.CheckAccess, Logger: r.logger,
	}
	if r.thumbnailer != nil {
		options.Thumbnailer = r.thumbnailer
	}
	r.replay = replay.NewServer(options)
	r.replay.AddRoutes(mux)
}

// serveSession answers x if it is a report, or belongs to a running session or to an admitted player of a recording.
func (r *relay) serveSession(x *delivery.Exchange) bool {
	return r.serveReport(x) || r.replay.ServePlayer(x) || r.ServeSession(x)
}

// newReplayHandler serves recordings to other relays, after all live media.
func (r *relay) newReplayHandler() link.Handler {
	options := link.Options{
		Keys: r.keys, NodeID: r.self.ID, Limiter: r.Limiter, Bulk: true,
		Timeout: history.LinkTimeout, HeartbeatInterval: history.LinkHeartbeatInterval,
	}
	return link.Handler{Options: options, Roles: []topology.Role{topology.RoleRelay}, Serve: r.replay.ServeChild}
}

// getReplayRate returns 0 on a relay that is full or not accepting.
func (r *relay) getReplayRate() float64 {
	return max(min(r.Admission.GetFree(ledger.PriorityOptional), maxReplayShare*r.self.EgressRate), 0)
}
