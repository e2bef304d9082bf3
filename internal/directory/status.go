package directory

import (
	"context"
	"iter"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func (t *term) serveStatus(*http.Request) (any, error) { return t.getStatus(), nil }

// getStatus also advances the timeline of problems, and logs its changes.
func (t *term) getStatus() admin.Status {
	t.timelineMutex.Lock()
	defer t.timelineMutex.Unlock()
	status := admin.Status{Leader: t.settings.ID, Term: t.number, Replicas: t.listReplicas()}
	if t.autoscaler != nil {
		status.Autoscaler = new(t.autoscaler.Status())
	}
	cluster := t.observeHealth(&status)
	counts := t.countStreams()
	if status.Partial {
		counts.expiresAt = 0
	}
	status.StreamCount, status.QueuedStreamCount = counts.openCount, counts.queuedCount
	status.StalledViewerCount = counts.stalledViewerCount
	now := time.Now()
	changes := t.timeline.Update(now, health.ListProblems(cluster))
	status.SetProblems(changes.Active)
	if t.isJournalMerged.Load() && t.hasQuorum(status.Replicas) { // a deposed leader finds every node silent
		t.recordChanges(changes, now)
	}
	status.RecentIncidents = t.listRecentIncidents(now)
	return status
}

// observeHealth fills status from the state and the reports.
func (t *term) observeHealth(status *admin.Status) health.Cluster {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getElapsed()
	cluster := health.Cluster{Status: status, IsNewTerm: now < leader.LeaseDuration, UnheldGroupCount: t.tracker.CountUnheldGroups(t.state, now)}
	cluster.UnspreadGroupCounts = leader.CountUnspreadGroups(t.state)
	status.ClusterID = t.state.ClusterID
	status.Revision, status.ShardCount, status.Ready = t.state.Revision, t.state.ShardCount, true
	if err := t.tracker.CheckReadiness(t.state, now); err != nil {
		status.Ready, status.NotReadyReason = false, err.Error()
	}
	cluster.AuthorityError, cluster.AdoptionError = t.tracker.CheckAuthority(t.state), t.state.CheckAdoption()
	status.Tiers = map[string]admin.Tier{
		string(topology.TierCentral): {}, string(topology.TierCloud): {}, string(topology.TierEdge): {}, string(topology.RoleOrigin): {},
	}
	oldestReportAt := t.findOldestViewerReport(now)
	lateViewers := lateViewerTotals{}
	isSellerLate := func(stream string) bool { return t.tracker.GetStreamTotals().Get(stream).LateCount > 0 }
	for _, id := range slices.Sorted(maps.Keys(t.state.Nodes)) {
		node := t.state.Nodes[id]
		cluster.Nodes = append(cluster.Nodes, t.describeNode(node, 0))
		if t.isLive(node, now) && !t.isReportCurrent(node, now) {
			cluster.StaleNodeIDs = append(cluster.StaleNodeIDs, id)
		}
		if deferredAt, isDeferred := t.deferredAt[id]; isDeferred && now-deferredAt < leader.LeaseDuration {
			cluster.RestartedNodeIDs = append(cluster.RestartedNodeIDs, id)
		}
		t.addNode(status, node, oldestReportAt, now)
		if t.isLive(node, now) && t.isReportCurrent(node, now) {
			lateViewers.addReport(node, &t.tracker.GetSession(node).Report, isSellerLate)
		}
	}
	status.LateViewers = lateViewers.list()
	status.SiteLink = describeSiteLink(t.listCentralReports(now), status.Tiers)
	return cluster
}

// streamCountInterval bounds the scans of streams, however many dashboards are open.
const streamCountInterval = time.Second

// streamCounts is the result of one such scan.
type streamCounts struct {
	expiresAt  time.Duration
	originless shardSet

	openCount, queuedCount, stalledViewerCount int
}

// countStreams needs timelineMutex, and takes server.mutex.
func (t *term) countStreams() *streamCounts {
	now := t.getElapsed()
	t.mutex.Lock()
	counts, originless := &t.streamCounts, t.findOriginlessShards(now)
	t.mutex.Unlock()
	if now < counts.expiresAt && originless == counts.originless {
		return counts
	}
	*counts = streamCounts{expiresAt: now + streamCountInterval, originless: originless}
	for name, total := range t.scanUncountedStreams(counts) {
		switch t.classifyStream(name, total, &originless) {
		case admin.StreamLive:
			counts.openCount++
		case admin.StreamQueued:
			counts.queuedCount++
		case admin.StreamNoOrigin, admin.StreamInterrupted:
			counts.openCount, counts.stalledViewerCount = counts.openCount+1, counts.stalledViewerCount+total.ViewerCount
		}
	}
	return counts
}

// scanUncountedStreams adds the streams that are simply live to counts, and returns the others. It returns all streams
// while a shard has no origin. It takes server.mutex itself.
func (t *term) scanUncountedStreams(counts *streamCounts) iter.Seq2[string, leader.StreamTotal] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	liveCount, names, isKnown := t.tracker.ListIrregularStreams()
	if !isKnown || counts.originless != (shardSet{}) {
		return t.scanStreamTotals()
	}
	counts.openCount += liveCount
	return scan.Locking(&t.mutex, func(yield func(string, leader.StreamTotal) bool) {
		for _, name := range names {
			if !yield(name, t.tracker.GetStreamTotals().Get(name)) {
				return
			}
		}
	})
}

// findOldestViewerReport returns the time of the oldest current report that has viewers, or now. It needs server.mutex.
func (t *term) findOldestViewerReport(now time.Duration) time.Duration {
	oldest := now
	for _, node := range t.state.Nodes {
		if session := t.tracker.GetSession(node); t.isReportCurrent(node, now) && session.Report.Viewers > 0 {
			oldest = min(oldest, session.HeardAt)
		}
	}
	return oldest
}

// addNode adds node to its tier's totals. oldestReportAt is from findOldestViewerReport. It needs server.mutex.
func (t *term) addNode(status *admin.Status, node *state.Node, oldestReportAt, now time.Duration) {
	tier := status.Tiers[getTierName(node)]
	defer func() { status.Tiers[getTierName(node)] = tier }()
	tier.NodeCount++
	switch node.State {
	case state.StateOrdered:
		tier.BootingCount++
	case topology.StateDraining:
		tier.DrainingCount++
	case topology.StateSealed:
		tier.SealedCount++
	}
	session := t.tracker.GetSession(node)
	if t.awaitsStreamReport(node, now) {
		status.Partial = true
	}
	if !t.isLive(node, now) || node.State == topology.StateSealed {
		return
	}
	tier.LiveCount++
	if !t.isReportCurrent(node, now) {
		return
	}
	report := &session.Report
	tier.ViewerCount += session.CountSettledViewers(oldestReportAt)
	tier.BroadcasterCount += report.Broadcasters
	tier.EncoderCount += report.Encoders
	tier.QueuedViewerCount += report.QueuedViewers
	tier.QueuedBroadcasterCount += report.QueuedBroadcasters
	tier.Reserved += sumReserved(report)
	tier.Queued += report.QueuedRate
	tier.AckBacklog += report.AckBacklog
	tier.DeliveryDelaySeconds = max(tier.DeliveryDelaySeconds, report.DeliveryDelay.Seconds())
	if node.State == topology.StateActive {
		tier.Limit += report.Limit
	} else { // it admits nobody
		tier.Limit += min(report.Limit, sumReserved(report))
	}
	if node.Role == topology.RoleRelay {
		status.CDNViewerCount += int(math.Round(report.GetCDN().Viewers))
		status.Demand += sumReserved(report) + report.Deficit + report.QueuedRate + report.GetCDN().Rate
	}
}

// isLive returns admin.Node.Live. A node that is both disconnected and overdue is reported before its lease expires. It needs server.mutex.
func (t *term) isLive(node *state.Node, now time.Duration) bool {
	session := t.tracker.GetSession(node)
	return session.IsLive(now) && !(session.IsOverdue(now) && session.HasDisconnected())
}

// isReportCurrent is false once node's clients may have resumed elsewhere, where they would be counted again. That
// is before its lease expires: at once if its process has exited, and when it is overdue otherwise. It needs server.mutex.
func (t *term) isReportCurrent(node *state.Node, now time.Duration) bool {
	session := t.tracker.GetSession(node)
	return session != nil && !session.IsOverdue(now) && !session.HasDisconnected()
}

// connectionKey is the context key of a *atomic.Bool that is set when the request's connection closes.
type connectionKey struct{}

// callerAddressKey is the context key of the net.Addr from which a request came.
type callerAddressKey struct{}

// trackConnections gives the requests of httpServer their connectionKey and callerAddressKey.
func trackConnections(httpServer *http.Server) *http.Server {
	var flags sync.Map
	httpServer.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		isClosed := new(atomic.Bool)
		flags.Store(conn, isClosed)
		return context.WithValue(context.WithValue(ctx, callerAddressKey{}, conn.RemoteAddr()), connectionKey{}, isClosed)
	}
	httpServer.ConnState = func(conn net.Conn, connState http.ConnState) {
		if connState != http.StateClosed {
			return
		}
		if isClosed, found := flags.LoadAndDelete(conn); found {
			isClosed.(*atomic.Bool).Store(true)
		}
	}
	return httpServer
}
