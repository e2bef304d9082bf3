package directory

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The describe methods in this file need server.mutex.

func getTierName(node *state.Node) string { return cmp.Or(string(node.Tier), string(node.Role)) }

// sumReserved returns the rate that a node has reserved for all duties.
func sumReserved(report *topology.Report) float64 {
	return report.ViewerRate + report.GatewayRate + report.ParentRate
}

func (t *term) serveStatus(*http.Request) (any, error) { return t.getStatus(), nil }

func (t *term) getStatus() admin.Status {
	status := admin.Status{Leader: t.settings.ID, Term: t.number, Tiers: map[string]admin.Tier{
		string(topology.TierCentral): {}, string(topology.TierCloud): {}, string(topology.TierEdge): {}, string(topology.RoleOrigin): {},
	}}
	if t.autoscaler != nil {
		status.Autoscaler = new(t.autoscaler.Status())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.getElapsed()
	status.Revision, status.ShardCount, status.Ready = t.state.Revision, t.state.ShardCount, true
	if err := t.tracker.CheckReadiness(t.state, now); err != nil {
		status.Ready, status.NotReadyReason = false, err.Error()
	}
	for _, node := range t.state.Nodes {
		tier := status.Tiers[getTierName(node)]
		tier.NodeCount++
		switch node.State {
		case state.StateOrdered:
			tier.BootingCount++
		case topology.StateDraining:
			tier.DrainingCount++
		case topology.StateSealed:
			tier.SealedCount++
		}
		if session := t.tracker.GetSession(node); session.IsLive(now) {
			report := &session.Report
			tier.LiveCount++
			tier.ViewerCount += report.Viewers
			tier.BroadcasterCount += report.Broadcasters
			tier.EncoderCount += report.Encoders
			tier.QueuedViewerCount += report.QueuedViewers
			tier.QueuedBroadcasterCount += report.QueuedBroadcasters
			tier.Limit += report.Limit
			tier.Reserved += sumReserved(report)
			tier.Queued += report.QueuedRate
			tier.AckBacklog += report.AckBacklog
			tier.DeliveryDelaySeconds = max(tier.DeliveryDelaySeconds, report.DeliveryDelay.Seconds())
			if node.Role == topology.RoleRelay {
				status.Demand += sumReserved(report) + report.Deficit + report.QueuedRate
			}
		}
		status.Tiers[getTierName(node)] = tier
	}
	for _, total := range t.tracker.GetStreamTotals() {
		if total.OriginCount > 0 {
			status.StreamCount++
		}
	}
	return status
}

func (t *term) serveNodeList(*http.Request) (any, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nodes, slotCounts := make([]admin.Node, 0, len(t.state.Nodes)), countSlots(t.state)
	for _, id := range slices.Sorted(maps.Keys(t.state.Nodes)) {
		nodes = append(nodes, t.describeNode(t.state.Nodes[id], slotCounts[id]))
	}
	return nodes, nil
}

func (t *term) serveNode(request *http.Request) (any, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.state.Nodes[request.PathValue("id")]
	if node == nil {
		return nil, fmt.Errorf("%w: node %q", state.ErrNotFound, request.PathValue("id"))
	}
	return t.describeNode(node, countSlots(t.state)[node.ID]), nil
}

// countSlots returns the number of slots by holder.
func countSlots(replicated *state.State) map[string]int {
	counts := map[string]int{}
	for _, slots := range replicated.Groups {
		counts[slots[0].Holder]++
		counts[slots[1].Holder]++
	}
	for _, slots := range replicated.HotStreams {
		for _, slot := range slots {
			counts[slot.Holder]++
		}
	}
	return counts
}

func (t *term) describeNode(node *state.Node, slotCount int) admin.Node {
	session, now := t.tracker.GetSession(node), t.getElapsed()
	described := admin.Node{
		ID: node.ID, Tier: getTierName(node), Region: node.Region, Hall: node.Hall, Shard: node.Shard,
		Address: node.Address, PublicURL: node.PublicURL, Incarnation: node.Incarnation, State: string(node.State),
		AutomaticDrain: node.DrainCause == state.DrainByAutoscaler, Live: session.IsLive(now), SlotCount: slotCount,
	}
	if session != nil && session.Reported {
		report := &session.Report
		described.LastReport = &admin.Report{
			AgeSeconds: (now - session.HeardAt).Seconds(), ViewerCount: report.Viewers, BroadcasterCount: report.Broadcasters, EncoderCount: report.Encoders,
			SubscriptionCount: report.Subscriptions, Limit: report.Limit, Reserved: sumReserved(report), Queued: report.QueuedRate,
			DeliveryDelaySeconds: report.DeliveryDelay.Seconds(), AckBacklog: report.AckBacklog,
			Repairing: report.Repairing, DiskFreeBytes: report.DiskFree,
		}
	}
	return described
}

func (t *term) serveStreamList(request *http.Request) (any, error) {
	query := request.URL.Query()
	after, byViewers := query.Get("after"), query.Get("order") == "viewers"
	pageSize, err := parsePageSize(query.Get("limit"))
	if err != nil {
		return nil, err
	}
	if order := query.Get("order"); byViewers && after != "" || !byViewers && order != "" && order != "name" {
		return nil, fmt.Errorf("%w: order is %q, expected name, or viewers without after", state.ErrInvalid, order)
	}
	type row struct {
		name        string
		viewerCount int // 0 unless the order needs it
	}
	var rows []row
	t.mutex.Lock()
	for name, total := range t.tracker.GetStreamTotals() {
		if total.OriginCount > 0 && name > after {
			if !byViewers {
				total.ViewerCount = 0
			}
			rows = append(rows, row{name, total.ViewerCount})
		}
	}
	t.mutex.Unlock() // sorting 40,000 names must not delay commits
	slices.SortFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(b.viewerCount, a.viewerCount), cmp.Compare(a.name, b.name))
	})
	page := admin.StreamPage{Streams: make([]admin.Stream, min(len(rows), pageSize))}
	if len(rows) > pageSize && !byViewers {
		page.Next = rows[pageSize-1].name
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range page.Streams {
		page.Streams[index] = t.describeStream(rows[index].name)
	}
	return page, nil
}

func (t *term) serveStream(request *http.Request) (any, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := request.PathValue("name")
	if _, found := t.state.Streams[name]; !found {
		return nil, fmt.Errorf("%w: stream %q", state.ErrNotFound, name)
	}
	return t.describeStream(name), nil
}

func (t *term) describeStream(name string) admin.Stream {
	record, total, group := t.state.Streams[name], t.tracker.GetStreamTotals()[name], topology.GetGroup(name)
	stream := admin.Stream{
		Name: name, Epoch: record.Epoch, Open: total.OriginCount > 0,
		Interrupted: total.OriginCount > 0 && total.InterruptedCount == total.OriginCount,
		Group:       group, Shard: topology.GetShard(name, t.state.ShardCount), Holders: []admin.Holder{}, ViewerCount: total.ViewerCount,
	}
	if record.RevokedAt != 0 {
		stream.RevokedAt = time.Unix(record.RevokedAt, 0).UTC()
	}
	for _, slot := range slices.Concat(t.state.Groups[group][:], t.state.HotStreams[name]) {
		if slot.Holder != "" {
			stream.Holders = append(stream.Holders, admin.Holder{Slot: slot.ID, Node: slot.Holder, Token: slot.Token})
		}
	}
	return stream
}
