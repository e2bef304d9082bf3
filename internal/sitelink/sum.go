package sitelink

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// minSubscriberCount subscribers must see a queue, since one alone can have a slow path or process of its own.
const minSubscriberCount = 2

// selectQueueShare returns the share of the time in which the site's link has queued, from the shares that one central
// relay's subscribers have measured. That link delays all of them, so it is their lower quartile. It sorts shares.
func selectQueueShare(shares []float64) (share float64, isMeasured bool) {
	if len(shares) < minSubscriberCount {
		return 0, false
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/4], true
}

// SumReports returns the hint for the reports of all central relays.
func SumReports(reports []*topology.Report) (hint topology.SiteLinkHint) {
	var queueShares []float64
	burstRates := map[string]int64{}
	hint.RelayCount, hint.IsLimited = len(reports), len(reports) > 0
	for _, report := range reports {
		site := report.SiteLink
		if site == nil { // a relay of the previous release
			use := topology.SiteLinkUse{CopyRate: int64(report.ParentRate), ViewerRate: int64(report.ViewerRate)}
			use.SentRate = use.CopyRate + use.ViewerRate
			site = &topology.SiteLinkReport{SiteLinkUse: use}
		}
		hint.CopyRate += site.CopyRate
		hint.ViewerRate += site.ViewerRate
		hint.RecordingRate += site.RecordingRate
		hint.SentRate += site.SentRate
		hint.LargeRate += site.LargeRate
		hint.LateRate += site.LateRate
		burstRates[site.BurstStream] += site.BurstRate
		if rate := burstRates[site.BurstStream]; rate > hint.BurstRate {
			hint.BurstRate, hint.BurstStream = rate, site.BurstStream
		}
		if site.IsMeasured {
			queueShares = append(queueShares, site.QueueShare)
		}
		hint.ResumeFree += site.ResumeFree / int64(len(reports))
		hint.IsLimited = hint.IsLimited && site.Estimate > 0
	}
	// One relay's own link or process delays all of its subscribers too.
	if slices.Sort(queueShares); len(queueShares) > 0 {
		hint.QueueShare, hint.IsMeasured = queueShares[(len(queueShares)-1)/2], true
	}
	return hint
}
