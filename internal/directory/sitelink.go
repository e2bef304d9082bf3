package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/sitelink"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// minFreeShare of the site's link is free only between one viewer's departure and the next admission.
const minFreeShare = 0.01

// listCentralReports returns the current reports of the central relays. It needs server.mutex.
func (t *term) listCentralReports(now time.Duration) (reports []*topology.Report) {
	for _, node := range t.state.Nodes {
		if node.Tier == topology.TierCentral && t.isReportCurrent(node, now) {
			reports = append(reports, &t.tracker.GetSession(node).Report)
		}
	}
	return reports
}

// describeSiteLink returns nil if none of the central relays' reports has a budget for the link.
func describeSiteLink(reports []*topology.Report, tiers map[string]admin.Tier) *admin.SiteLink {
	hint := sitelink.SumReports(reports)
	link := &admin.SiteLink{
		QueueShare: hint.QueueShare, Copies: float64(hint.CopyRate), Viewers: float64(hint.ViewerRate),
	}
	var budgets []*topology.SiteLinkReport
	for _, report := range reports {
		if budget := report.SiteLink; budget != nil && budget.Estimate > 0 {
			budgets = append(budgets, budget)
			link.NewcomerFree += float64(budget.NewcomerFree)
			link.ResumeFree += float64(budget.ResumeFree)
		}
	}
	if len(budgets) == 0 {
		return nil
	}
	slices.SortFunc(budgets, func(a, b *topology.SiteLinkReport) int { return cmp.Compare(a.Estimate, b.Estimate) })
	median := budgets[(len(budgets)-1)/2]
	link.Estimate, link.IsLowerBound = float64(median.Estimate), !median.IsKnown
	// Each relay's share must hold a whole viewer.
	viewerRate := link.Viewers / float64(max(tiers[string(topology.TierCentral)].ViewerCount, 1))
	switch minFree := max(minFreeShare*link.Estimate, viewerRate*float64(len(budgets))); {
	case link.ResumeFree < minFree:
		link.Blocked = admin.BlockedDisplaced
	case link.NewcomerFree < minFree:
		link.Blocked = admin.BlockedNewcomers
	default:
		return link
	}
	for _, tier := range tiers {
		link.WaitingViewerCount += tier.QueuedViewerCount
	}
	return link
}
