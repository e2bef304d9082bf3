package harness

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// settlingTime is longer than the pauses in which a new cluster gains capacity.
const settlingTime = 5 * time.Second

// WaitUntilFull returns once viewers have been queued for settlingTime, in which the admitted ones and the limits have
// not grown. One report does not show that a cluster is full: the estimate of the site's link rises in steps, and a
// seller that is handed off frees part of its edge.
func WaitUntilFull(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	const limitTolerance = 1.02
	var maxViewerCount int
	var maxLimit float64
	var nodes []admin.Node
	defer func() {
		for _, node := range nodes {
			if t.Failed() && node.LastReport != nil {
				t.Logf("%s reports %+v", node.ID, *node.LastReport)
			}
		}
	}()
	changedAt := time.Now()
	testutil.WaitUntil(t, "the cluster is full", func() bool {
		var err error
		if nodes, err = c.Admin.ListNodes(t.Context()); err != nil {
			return false
		}
		nodes = slices.DeleteFunc(nodes, func(node admin.Node) bool { return !scenario.Tier(node.Tier).IsRelay() })
		viewerCount, limit, hasQueue := 0, 0.0, false
		for _, node := range nodes {
			if node.LastReport == nil {
				return false
			}
			viewerCount += node.LastReport.ViewerCount
			limit += node.LastReport.Limit
			hasQueue = hasQueue || node.LastReport.Queued > 0
		}
		if viewerCount > maxViewerCount || limit > limitTolerance*maxLimit || !hasQueue {
			maxViewerCount, maxLimit, changedAt = max(maxViewerCount, viewerCount), max(maxLimit, limit), time.Now()
		}
		return time.Since(changedAt) > settlingTime
	})
}
