package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// sumSiteLink returns the zero hint until every central relay that is alive has reported in this term. A partial sum
// would hide the others' use.
func (t *Tracker) sumSiteLink(nodes []*state.Node, now time.Duration) topology.SiteLinkHint {
	var reports []*topology.Report
	for _, node := range nodes {
		if node.Tier != topology.TierCentral {
			continue
		}
		switch session := t.sessions[node.ID]; {
		case !session.IsOverdue(now):
			reports = append(reports, &session.Report)
		case node.Alive && !session.Reported:
			return topology.SiteLinkHint{}
		}
	}
	return sitelink.SumReports(reports)
}
