package relay

import (
	"net/http"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/discovery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
)

// Replay gets what is free at the lowest priority, up to maxReplayShare of the link.
const maxReplayShare = 0.25

// addPlaybackRoutes serves replay, discovery and HEAD requests.
func (r *relay) addPlaybackRoutes(mux *http.ServeMux, keys *auth.Keys) {
	(&discovery.Server{Self: r.self, GetView: r.directory.GetView, CheckReadiness: r.checkReadiness}).AddRoutes(mux)
	addHeadRoutes(mux, r.Edge.CheckAccess)
	replay.NewServer(replay.Options{
		PublicURL: r.self.PublicURL, Keys: keys, GetView: r.directory.GetView,
		GetSpareRate: r.getReplayRate, Logger: r.logger,
	}).AddRoutes(mux)
}

// getReplayRate returns 0 on a relay that is full or not accepting.
func (r *relay) getReplayRate() float64 {
	return max(min(r.Admission.GetFree(ledger.PriorityOptional), maxReplayShare*r.self.EgressRate), 0)
}
