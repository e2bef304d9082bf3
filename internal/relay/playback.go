package relay

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/discovery"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/resource"
)

const (
	// spareDescriptorShare of the descriptor limit may go to HLS connections beyond those of the relay's sessions, such as a CDN's.
	spareDescriptorShare = 0.02
	// Replay gets what is free at the lowest priority, up to maxReplayShare of the link.
	maxReplayShare = 0.25
)

// addPlaybackRoutes serves HLS, replay and discovery. It must be called before the control loop starts.
func (r *relay) addPlaybackRoutes(mux *http.ServeMux, keys *auth.Keys, registerer prometheus.Registerer) {
	r.hls = hls.NewServer(hls.Options{
		Self: r.self, Keys: keys, Table: r.upstream.Table, Admit: r.edge.AdmitJoin, IsLost: r.upstream.IsLost,
		Admission: r.admission, GetView: r.directory.GetView,
		SpareConnectionCount: int(spareDescriptorShare * resource.GetDescriptorLimit()), Logger: r.logger, Sessions: &r.sessions, Registerer: registerer,
	})
	r.hls.AddRoutes(mux)
	(&discovery.Server{Self: r.self, GetView: r.directory.GetView, CheckReadiness: r.checkReadiness}).AddRoutes(mux)
	addHeadRoutes(mux, r.edge.CheckAccess)
	replay.NewServer(replay.Options{
		PublicURL: r.self.PublicURL, Keys: keys, GetView: r.directory.GetView,
		GetSpareRate: r.getReplayRate, Logger: r.logger,
	}).AddRoutes(mux)
}

// getReplayRate returns 0 on a relay that is full or not accepting.
func (r *relay) getReplayRate() float64 {
	return max(min(r.admission.GetFree(ledger.PriorityOptional), maxReplayShare*r.self.EgressRate), 0)
}
