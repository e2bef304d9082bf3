package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// maxCutDuration is how long a silent gateway holds back the window of its shows. Together they cover the 2 minutes
	// for which a broadcaster stays at a gateway that stores nothing.
	maxCutDuration = 90 * time.Second
	// maxSiteCutDuration replaces it while no relay outside the site is heard, so that no broadcaster there can return.
	// It is bounded since the same silence follows a power loss of a cluster's only edge.
	maxSiteCutDuration = time.Hour
	// cutDetectionDelay covers the time from a gateway's last heartbeat until the origins report its streams' lost input.
	cutDetectionDelay = 10 * time.Second
)

// cutGateways are copies of the sessions of relays that are silent but not known to have exited, by node ID. They may
// still have broadcasters. One that has not reported in this term is silent since its start.
type cutGateways map[string]*Session

func (s *Session) isOutsideSite() bool {
	return s.node.Role == topology.RoleRelay && s.node.Tier != topology.TierCentral
}

func (t *Tracker) copyCutGateways(now time.Duration) cutGateways {
	gateways, outsideLimit := cutGateways{}, maxSiteCutDuration
	for _, session := range t.sessions {
		if session.isOutsideSite() && !session.IsOverdue(now) {
			outsideLimit = maxCutDuration
		}
	}
	for id, session := range t.sessions {
		if !session.IsOverdue(now) || session.node.Role != topology.RoleRelay {
			continue
		}
		if session.hasExited == nil { // later, either end closes a connection that is only silent
			session.hasExited = new(session.HasDisconnected())
		}
		limit := maxCutDuration
		if session.isOutsideSite() {
			limit = outsideLimit
		}
		if !*session.hasExited && now-session.HeardAt < limit {
			gateways[id] = new(*session)
		}
	}
	return gateways
}

// findLastContacts returns, by stream, the time of the latest heartbeat of a gateway that had its broadcaster.
func (g cutGateways) findLastContacts() map[string]time.Duration {
	contacts := map[string]time.Duration{}
	for _, session := range g {
		for _, report := range session.LastStreams {
			if report.Ingest != nil && report.Ingest.QueueReason == "" {
				contacts[report.Stream] = max(contacts[report.Stream], session.HeardAt)
			}
		}
	}
	return contacts
}
