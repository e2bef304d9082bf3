package health

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/adminview"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// maxClockSkew is above the delay of a heartbeat.
	maxClockSkew = 2 * time.Second
	// maxDeliveryDelay, from the end of capture, is what the delivery deadline leaves after a segment's own duration.
	maxDeliveryDelay = timing.DeliveryDeadline - timing.NominalSegmentDuration
	// maxAckBacklog is in segments, and so about seconds, per broadcaster.
	maxAckBacklog = 10
)

// Cluster is what the leader knows at one instant.
type Cluster struct {
	Status *admin.Status // without problems
	Nodes  []admin.Node
	// IsNewTerm: nodes that have not reported may still be searching for this leader.
	IsNewTerm bool
	// RestartedNodeIDs have a process that is heard, and whose activation this leader defers for the recorded one.
	RestartedNodeIDs []string
	// StaleNodeIDs are the live nodes whose latest report is overdue, or came from a process that has disconnected.
	StaleNodeIDs []string
	// UnheldGroupCount is the number of groups without a live holder.
	UnheldGroupCount int
	// UnspreadGroupCounts has, by failure domain, the number of groups with both holders in it.
	UnspreadGroupCounts map[string]int
	// These name the stage of a restore. Without authority the leader refuses the nodes, and so does not know their health.
	AuthorityError, AdoptionError error
}

type problemList []admin.Problem

func (l *problemList) add(kind, node, format string, arguments ...any) {
	*l = append(*l, NewProblem(kind, node, format, arguments...))
}

// addSized is add for a problem whose incident is to keep the summary with the highest size.
func (l *problemList) addSized(size float64, kind, node, format string, arguments ...any) {
	l.add(kind, node, format, arguments...)
	(*l)[len(*l)-1].Size = size
}

func (l *problemList) addFaults(node string, faults []admin.Fault, ignored ...topology.FaultKind) {
	for _, fault := range adminview.ParseFaults(faults) {
		if findKind(string(fault.Kind)) >= 0 && !slices.Contains(ignored, fault.Kind) {
			l.add(string(fault.Kind), node, "%s %s", node, fault.Detail)
		}
	}
}

func (l problemList) sort() []admin.Problem {
	slices.SortStableFunc(l, func(a, b admin.Problem) int { return cmp.Compare(findKind(a.Kind), findKind(b.Kind)) })
	return l
}

// ListProblems returns every condition that holds now, in the order of Kinds. Timeline applies the hold times.
func ListProblems(cluster Cluster) []admin.Problem {
	var list problemList
	list.checkReplicas(cluster.Status.Replicas)
	if stage := cmp.Or(cluster.AuthorityError, cluster.AdoptionError); stage != nil {
		list.add(KindRestoring, "", "The directory was restored or bootstrapped again, and is still %v", stage)
	}
	if cluster.AuthorityError != nil {
		return list.sort()
	}
	list.checkShards(cluster)
	list.checkRelays(cluster, list.hasOriginProblem())
	list.checkDrains(cluster)
	list.checkCapacity(cluster.Status)
	list.checkLateViewers(cluster.Status)
	list.checkDomains(cluster)
	list.checkClocks(cluster)
	return list.sort()
}

// ListLeaderlessProblems returns what a replica knows while no leader answers.
func ListLeaderlessProblems(replicas []admin.Replica) []admin.Problem {
	var list problemList
	list.checkReplicas(replicas)
	reachableCount := len(slices.DeleteFunc(slices.Clone(replicas), func(replica admin.Replica) bool { return replica.Phase == admin.PhaseUnreachable }))
	list.add(KindNoLeader, "", "The directory has no leader: %d of %d replicas answer", reachableCount, len(replicas))
	return list.sort()
}

func (l problemList) hasOriginProblem() bool {
	kinds := []string{KindShardDown, KindOriginDown, string(topology.FaultDiskFull)}
	return slices.ContainsFunc(l, func(problem admin.Problem) bool { return slices.Contains(kinds, problem.Kind) })
}

func (l *problemList) checkReplicas(replicas []admin.Replica) {
	for _, replica := range replicas {
		switch name := cmp.Or(replica.ID, replica.Address); replica.Phase {
		case admin.PhaseUnreachable:
			l.add(KindReplicaDown, name, "Directory replica %s does not answer", name)
		case admin.PhaseStalled:
			l.add(KindReplicaDown, name, "Directory replica %s waits for a write to its disk", name)
		case admin.PhaseCaughtUp, "":
			if replica.ID == "" {
				l.add(KindReplicaCatchingUp, name, "Directory replica %s has not answered yet", name)
			}
			l.addFaults(name, replica.Faults)
		default:
			l.add(KindReplicaCatchingUp, name, "Directory replica %s is in phase %s", name, replica.Phase)
		}
	}
}

// isDown reports whether node should send heartbeats and does not.
func (c Cluster) isDown(node *admin.Node) bool {
	return node.IsInService() && !node.Live && (node.LastReport != nil || !c.IsNewTerm && !slices.Contains(c.RestartedNodeIDs, node.ID))
}

func (l *problemList) checkShards(cluster Cluster) {
	shards := make([][2]*admin.Node, cluster.Status.ShardCount)
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		hall := slices.Index(topology.Halls[:], node.Hall)
		if !node.IsOrigin() || hall < 0 || node.Shard >= len(shards) {
			continue
		}
		if shards[node.Shard][hall] == nil || node.Live {
			shards[node.Shard][hall] = node
		}
	}
	for shard, origins := range shards {
		var downNames []string
		for hall, origin := range origins {
			if origin == nil {
				kind := KindOriginDown
				if cluster.IsNewTerm { // the origins of a new cluster are still starting
					kind = KindOutOfSync
				}
				l.add(kind, "", "No origin has registered for hall %s of shard %d", topology.Halls[hall], shard)
			} else if cluster.isDown(origin) {
				downNames = append(downNames, origin.ID)
			} else if origin.Live {
				l.checkLiveOrigin(origin, origins[1-hall], slices.Contains(cluster.StaleNodeIDs, origin.ID))
			} else {
				l.addUnreportedOrigin(origin)
			}
		}
		if len(downNames) == len(origins) {
			l.add(KindShardDown, strings.Join(downNames, ","), "Both halls of shard %d are down: %s", shard, strings.Join(downNames, " and "))
		} else if index := slices.IndexFunc(origins[:], func(origin *admin.Node) bool { return origin != nil && cluster.isDown(origin) }); index >= 0 {
			l.add(KindOriginDown, origins[index].ID, "%s (hall %s, shard %d) sends no heartbeat", origins[index].ID, topology.Halls[index], shard)
		}
	}
}

func (l *problemList) addUnreportedOrigin(origin *admin.Node) {
	l.add(KindOutOfSync, origin.ID, "The leader has no current report of %s, which may be out of sync", origin.ID)
}

func (l *problemList) checkLiveOrigin(origin, peer *admin.Node, isReportStale bool) {
	// The survivor of a failed peer is not at fault, so a broken link counts only if both ends report it.
	if peer != nil && peer.Live && findFault(peer, topology.FaultPeerUnreachable) != nil {
		l.addFaults(origin.ID, origin.LastReport.Faults)
	} else {
		l.addFaults(origin.ID, origin.LastReport.Faults, topology.FaultPeerUnreachable)
	}
	if origin.LastReport.Repairing && peer != nil && peer.Live {
		l.add(KindOutOfSync, origin.ID, "%s is copying what it lacks from %s", origin.ID, peer.ID)
	} else if fault := findFault(origin, topology.FaultIncomplete); fault != nil {
		l.add(KindOutOfSync, origin.ID, "%s %s", origin.ID, fault.Detail)
	} else if isReportStale {
		l.addUnreportedOrigin(origin)
	}
}

// checkRelays leaves out what a problem of the origins explains.
func (l *problemList) checkRelays(cluster Cluster, hasOriginProblem bool) {
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		report := node.LastReport
		switch {
		case node.IsOrigin() || !node.IsInService():
		case cluster.isDown(node) && report == nil:
			l.add(KindRelayDown, node.ID, "%s sends no heartbeat", node.ID)
		case cluster.isDown(node):
			l.add(KindRelayDown, node.ID, "%s sends no heartbeat (last reported viewers: %d, broadcasters: %d)", node.ID, report.ViewerCount, report.BroadcasterCount)
		case node.Live:
			if hasOriginProblem && cluster.Status.Tiers[string(topology.RoleOrigin)].LiveCount == 0 {
				l.addFaults(node.ID, report.Faults, topology.FaultIsolated)
			} else {
				l.addFaults(node.ID, report.Faults)
			}
			if report.DeliveryDelaySeconds > maxDeliveryDelay.Seconds() {
				l.addSized(report.DeliveryDelaySeconds, KindDeliveryLate,
					node.ID, "%s writes segments up to %.1f s after their capture", node.ID, report.DeliveryDelaySeconds)
			}
			if !hasOriginProblem && report.AckBacklog > maxAckBacklog*max(report.BroadcasterCount, 1) {
				l.addSized(float64(report.AckBacklog), KindAcksWaiting,
					node.ID, "%s has %d segments that are not acknowledged", node.ID, report.AckBacklog)
			}
		}
	}
	if cluster.UnheldGroupCount > 0 && !cluster.IsNewTerm {
		l.addSized(float64(cluster.UnheldGroupCount), KindNoHolder,
			"", "%d of %d stream groups have no live parent relay", cluster.UnheldGroupCount, topology.GroupCount)
	}
}

// checkDrains names the relays that are out of service by order, which checkRelays leaves out.
func (l *problemList) checkDrains(cluster Cluster) {
	relayCount, activeCount := 0, 0
	for _, node := range cluster.Nodes {
		if node.IsOrigin() {
			continue
		}
		relayCount++
		isOwned := node.Tier != string(topology.TierCloud)
		switch {
		case node.State == admin.StateActive && !cluster.isDown(&node):
			activeCount++
		case node.State == admin.StateSealed && isOwned:
			l.add(KindRelayStopped, node.ID, "%s was drained or stopped, and has not returned", node.ID)
		case node.State == admin.StateDraining && node.Live:
			if clients := node.LastReport.DescribeUnmovableClients(); clients != "" {
				l.add(KindDrainWaiting, node.ID, "The drain of %s waits for clients that cannot be moved (%s)", node.ID, clients)
			}
		}
	}
	if activeCount == 0 && !cluster.IsNewTerm {
		l.add(KindNoRelay, "", "None of the %d relays admits clients: each is draining, sealed or silent", relayCount)
	}
}

func (l *problemList) checkCapacity(status *admin.Status) {
	var viewerCount, broadcasterCount int
	for _, tier := range status.Tiers {
		viewerCount, broadcasterCount = viewerCount+tier.QueuedViewerCount, broadcasterCount+tier.QueuedBroadcasterCount
	}
	if viewerCount > 0 {
		l.addSized(float64(viewerCount), KindViewersQueued, "", "Viewers in the queue: about %d", viewerCount)
	}
	if count := max(broadcasterCount, status.QueuedStreamCount); count > 0 {
		l.addSized(float64(count), KindSellersQueued, "", "Broadcasters in the queue: about %d", count)
	}
	if autoscaler := status.Autoscaler; autoscaler != nil {
		if autoscaler.ProviderError != "" {
			l.add(KindProviderFailing, "", "The cloud provider fails: %s", autoscaler.ProviderError)
		}
		if autoscaler.NeededCount > autoscaler.Quota {
			l.addSized(float64(autoscaler.NeededCount), KindQuotaReached,
				"", "Demand needs %d cloud instances, and directory.cloud.quota is %d", autoscaler.NeededCount, autoscaler.Quota)
		}
	}
}

// checkClocks compares each clock with the median, since the leader's own may be the wrong one.
func (l *problemList) checkClocks(cluster Cluster) {
	var names []string
	var offsets []float64
	for _, replica := range cluster.Status.Replicas {
		if replica.ClockOffsetSeconds != nil {
			names, offsets = append(names, replica.ID), append(offsets, *replica.ClockOffsetSeconds)
		}
	}
	for _, node := range cluster.Nodes {
		if node.Live && node.LastReport.ClockOffsetSeconds != nil {
			names, offsets = append(names, node.ID), append(offsets, *node.LastReport.ClockOffsetSeconds)
		}
	}
	if len(offsets) == 0 {
		return
	}
	median := slices.Sorted(slices.Values(offsets))[len(offsets)/2]
	for index, offset := range offsets {
		if skew := offset - median; math.Abs(skew) > maxClockSkew.Seconds() {
			direction := "ahead of"
			if skew < 0 {
				direction = "behind"
			}
			l.add(KindClockSkew, names[index], "The clock of %s is %.0f s %s the cluster's", names[index], math.Abs(skew), direction)
		}
	}
}

// findFault returns the fault of kind in the last report of node, or nil.
func findFault(node *admin.Node, kind topology.FaultKind) *topology.Fault {
	return topology.FindFault(adminview.ParseFaults(node.LastReport.Faults), kind)
}
