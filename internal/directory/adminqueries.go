package directory

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/adminview"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The describe methods in this file need server.mutex.

func getTierName(node *state.Node) string { return cmp.Or(string(node.Tier), string(node.Role)) }

// sumReserved returns the rate that a node has reserved for all duties.
func sumReserved(report *topology.Report) float64 {
	return report.ViewerRate + report.GatewayRate + report.ParentRate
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
		AutomaticDrain: node.DrainCause == state.DrainByAutoscaler, Live: t.isLive(node, now), SlotCount: slotCount,
	}
	if session != nil && session.Reported {
		report := &session.Report
		described.LastReport = &admin.Report{
			AgeSeconds: (now - session.HeardAt).Seconds(), ViewerCount: report.Viewers, BroadcasterCount: report.Broadcasters, EncoderCount: report.Encoders,
			SubscriptionCount: report.Subscriptions, Limit: report.Limit, Reserved: sumReserved(report), Queued: report.QueuedRate,
			DeliveryDelaySeconds: report.DeliveryDelay.Seconds(), AckBacklog: report.AckBacklog,
			Repairing: report.Repairing && topology.FindFault(report.Faults, topology.FaultPeerUnreachable) == nil, DiskFreeBytes: report.DiskFree,
			UnmovableViewerCount: report.UnmovableViewers,
			Faults:               adminview.DescribeFaults(report.Faults),
			ClockOffsetSeconds:   session.Clock.GetOffsetSeconds(time.Now(), now),
		}
	}
	return described
}
