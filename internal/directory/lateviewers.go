package directory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// lateViewerTotals sums the relays' reports by region.
type lateViewerTotals map[string]admin.LateViewers

// addReport blames a late stream on its broadcaster if isSellerLate, and otherwise on the tree.
func (totals lateViewerTotals) addReport(
	node *state.Node, report *topology.Report, isSellerLate func(stream string) bool,
) {
	region := cmp.Or(node.Region, getTierName(node))
	total := totals[region]
	total.Region, total.ViewerCount = region, total.ViewerCount+report.Viewers
	if late := report.Late; late != nil {
		total.Paths += late.Paths
		total.Relay += late.Relay
		total.Tree += late.OtherStreams
		for stream, viewerCount := range late.Streams {
			if isSellerLate(stream) {
				total.Seller += viewerCount
			} else {
				total.Tree += viewerCount
			}
		}
	}
	totals[region] = total
}

// list returns admin.Status.LateViewers.
func (totals lateViewerTotals) list() (regions []admin.LateViewers) {
	for _, region := range slices.Sorted(maps.Keys(totals)) {
		if total := totals[region]; total.CountLate() > 0 {
			total.ViewerCount = max(total.ViewerCount, total.CountLate()) // a relay counts them up to a second earlier
			regions = append(regions, total)
		}
	}
	return regions
}
