package leader

import "github.com/vokalo-live/vokalo/internal/topology"

// computeCDNHint takes the usable relays. Their spare rates count only in whole viewers, so that nobody is asked
// to return to a cluster that is full but for fragments.
func computeCDNHint(relays []*Session) (hint topology.CDNHint) {
	var total topology.CDNReport
	for _, session := range relays {
		total.ReturningViewers += session.Report.GetCDN().ReturningViewers
		total.Rate += session.Report.GetCDN().Rate
		isOutdated := session.Report.CDN == nil && session.node.Tier != topology.TierCloud
		hint.HasOutdatedRelay = hint.HasOutdatedRelay || isOutdated
	}
	for _, session := range relays {
		switch spare := session.Report.Spare; {
		case spare <= 0:
		case total.Rate <= 0: // the estimate may have missed viewers who stay long
			hint.ReturnShare = 1
		case spare*total.ReturningViewers >= total.Rate:
			hint.ReturnShare = min(hint.ReturnShare+spare/total.Rate, 1)
		}
	}
	return hint
}
