package health

import "github.com/vokalo-live/vokalo/client/admin"

// Some viewers always have a bad path. A region has a problem from minLateViewerCount and minLateViewerShare on.
const (
	minLateViewerCount = 10
	minLateViewerShare = 0.05
)

// checkLateViewers gives each problem its region in place of a node.
func (l *problemList) checkLateViewers(status *admin.Status) {
	for _, region := range status.LateViewers {
		lateCount := float64(region.CountLate())
		if lateCount >= max(minLateViewerCount, minLateViewerShare*float64(region.ViewerCount)) {
			l.addSized(lateCount, KindViewersLate, region.Region, "Late viewers: %v", region)
		}
	}
}
