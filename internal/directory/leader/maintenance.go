package leader

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/placement"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// MaintenanceInterval is how often PlanMaintenance should run. The limits below are per call.
const MaintenanceInterval = 200 * time.Millisecond

const (
	expiryLimit    = 64
	spreadLimit    = 4
	rebalanceLimit = 1
	// warmUpDuration is how long a new leader needs to receive every node's stream report.
	warmUpDuration = 8 * time.Second
)

var tierPreferences = map[topology.Tier]placement.Preference{
	topology.TierCentral: placement.Central, topology.TierCloud: placement.Cloud, topology.TierEdge: placement.Edge,
}

// PlanMaintenance returns the changes of liveness, seals and slots that the leader should commit now.
func (t *Tracker) PlanMaintenance(replicated *state.State, now time.Duration) state.Maintenance {
	largeStreams := t.listLargeStreams() // first, since it lets the state change
	nodes := t.syncSessions(replicated, now)
	t.extendLeasesInMassSilence(nodes, now)
	t.extendLeasesByQueueDelay(nodes)
	var maintenance state.Maintenance
	input := placement.Input{ExpiryLimit: expiryLimit, SpreadLimit: spreadLimit, FirstGroup: t.random.IntN(topology.GroupCount)}
	t.idle = true
	for _, node := range nodes {
		session, process := t.sessions[node.ID], state.Process{NodeID: node.ID, Incarnation: node.Incarnation}
		expired := now >= session.leaseEnd
		switch {
		case expired && node.Alive:
			maintenance.Silent = append(maintenance.Silent, process)
			t.replaceStreams(session, nil)
		case !expired && !node.Alive:
			maintenance.Alive = append(maintenance.Alive, process)
		}
		if !expired && (!session.Reported || session.Report.Subscriptions > 0) {
			t.idle = false
		}
		if node.Role != topology.RoleRelay {
			continue
		}
		if isInvalid := topology.FindFault(session.Report.Faults, topology.FaultCertificateInvalid) != nil; isInvalid && !node.HasInvalidCertificate {
			maintenance.InvalidCertificates = append(maintenance.InvalidCertificates, process)
		} else if !isInvalid && node.HasInvalidCertificate && session.Reported {
			maintenance.ValidCertificates = append(maintenance.ValidCertificates, process)
		}
		// Only the node's own report seals it. Silence says nothing about its clients.
		if session.Report.Sealed && node.State != topology.StateSealed {
			maintenance.Sealed = append(maintenance.Sealed, process)
		}
		input.Relays = append(input.Relays, placement.Relay{
			ID: node.ID, Preference: tierPreferences[node.Tier], Condition: getCondition(node, session, now), LinkRate: node.EgressRate,
			Domain: node.GetFailureDomain(), Rack: node.Rack,
		})
	}
	if t.idle {
		input.SpreadLimit, input.RebalanceLimit = topology.GroupCount, topology.GroupCount // a move disturbs nobody
	} else if now >= warmUpDuration {
		input.RebalanceLimit = rebalanceLimit
	}
	input.Groups = make([][2]string, topology.GroupCount)
	for group, slots := range replicated.Groups {
		input.Groups[group] = [2]string{slots[0].Holder, slots[1].Holder}
	}
	t.assessHealth(nodes, now)
	t.addPenalties(&input)
	input.HotStreams = t.listHotStreams(replicated, largeStreams)
	maintenance.AddedShard, maintenance.Recovery = t.findReadyShard(replicated, nodes, now), t.planRecovery(replicated, now)
	maintenance.SavedShardVersion = t.findSavedShardVersion(replicated, nodes)
	maintenance.Moves = t.planMoves(replicated, input, now)
	t.settled = maintenance.IsEmpty()
	t.sumBatch()
	t.indexLoads(nodes, now)
	maintenance.IdleStreams = t.listIdleStreams(replicated, now)
	return maintenance
}

// syncSessions gives every activated node a session, closes the others, and returns those nodes in ID order.
func (t *Tracker) syncSessions(replicated *state.State, now time.Duration) (nodes []*state.Node) {
	for id := range t.sessions {
		if node := replicated.Nodes[id]; node == nil || !node.IsActivated() {
			t.closeSession(id)
		}
	}
	for _, node := range replicated.Nodes {
		if node.IsActivated() {
			t.openSession(node, now)
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(a, b *state.Node) int { return cmp.Compare(a.ID, b.ID) })
	return nodes
}

// extendLeasesInMassSilence assumes that the leader is the one cut off when most nodes are overdue. Declaring them dead
// would give every node, on reconnection, a view with no usable peer.
func (t *Tracker) extendLeasesInMassSilence(nodes []*state.Node, now time.Duration) {
	heardCount, overdueCount := 0, 0
	for _, node := range nodes {
		if !t.sessions[node.ID].IsOverdue(now) {
			heardCount++
		} else if node.Alive {
			overdueCount++
		}
	}
	if heardCount == 0 || overdueCount <= heardCount {
		t.massSilenceStart = now
	}
	if overdueCount <= heardCount || now-t.massSilenceStart > MassSilenceLimit {
		return
	}
	for _, node := range nodes {
		if session := t.sessions[node.ID]; node.Alive {
			session.leaseEnd = max(session.leaseEnd, now+LeaseDuration)
		}
	}
}

// SetQueueDelay tells PlanMaintenance how long the oldest heartbeat has been waiting for the leader's CPU.
func (t *Tracker) SetQueueDelay(delay time.Duration) { t.queueDelay = delay }

// RecordUnservedHeartbeat extends the lease of a node whose heartbeat the leader has had no time to read.
func (t *Tracker) RecordUnservedHeartbeat(replicated *state.State, nodeID string, now time.Duration) {
	if node := replicated.Nodes[nodeID]; node != nil && node.Alive {
		session := t.openSession(node, now)
		session.leaseEnd = max(session.leaseEnd, now+LeaseDuration+MaxHeartbeatWait)
	}
}

// extendLeasesByQueueDelay keeps the leader's own delay from counting as a node's silence. It allows that delay twice,
// since a node can give up one heartbeat in the queue.
func (t *Tracker) extendLeasesByQueueDelay(nodes []*state.Node) {
	for _, node := range nodes {
		session := t.sessions[node.ID]
		regularEnd := FirstLeaseDuration
		if session.Reported {
			regularEnd = session.HeardAt + LeaseDuration
		}
		if node.Alive {
			session.leaseEnd = max(session.leaseEnd, regularEnd+2*t.queueDelay)
		}
	}
}

func getCondition(node *state.Node, session *Session, now time.Duration) placement.Condition {
	switch {
	case node.State == topology.StateSealed || session.Report.Sealed:
		return placement.Removed
	case node.State == topology.StateDraining:
		return placement.Draining
	case now >= session.leaseEnd:
		return placement.Expired
	case session.IsOverdue(now):
		return placement.Unconfirmed
	}
	return placement.Usable
}

// listLargeStreams returns the streams whose fan-out might need an extra slot.
func (t *Tracker) listLargeStreams() []string {
	slowestRate := math.Inf(1)
	for _, session := range t.sessions {
		if session.node.Role == topology.RoleRelay {
			slowestRate = min(slowestRate, session.node.EgressRate)
		}
	}
	return t.listFannedOutStreams(placement.AddShare * slowestRate)
}

// listHotStreams returns, in name order, largeStreams and the streams that have extra slots.
func (t *Tracker) listHotStreams(replicated *state.State, largeStreams []string) (streams []placement.HotStream) {
	names := slices.AppendSeq(largeStreams, maps.Keys(replicated.HotStreams))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		stream := placement.HotStream{Name: name, Group: topology.GetGroup(name), FanOutRate: float64(t.streams.Get(name).ParentRate)}
		for _, slot := range replicated.HotStreams[name] {
			stream.Holders = append(stream.Holders, slot.Holder)
		}
		streams = append(streams, stream)
	}
	return streams
}

// findReadyShard returns the next requested shard if both of its halls are live and in sync with each other, or 0.
func (t *Tracker) findReadyShard(replicated *state.State, nodes []*state.Node, now time.Duration) int {
	if replicated.ShardCount >= replicated.TargetShardCount || replicated.PendingShardVersion != 0 {
		return 0
	}
	halls := map[string]bool{}
	for _, node := range nodes {
		if session := t.GetSession(node); node.Role == topology.RoleOrigin && node.Shard == replicated.ShardCount && session.IsLive(now) && !session.Report.Repairing {
			halls[node.Hall] = true
		}
	}
	if len(halls) < len(topology.Halls) {
		return 0
	}
	return replicated.ShardCount
}

// CheckReadiness returns nil if every group has a live holder and every shard a live origin in both halls. While
// nothing is subscribed, as at cluster start, the placement must also be balanced and known to every live node.
func (t *Tracker) CheckReadiness(replicated *state.State, now time.Duration) error {
	if err := cmp.Or(t.CheckAuthority(replicated), replicated.CheckAdoption()); err != nil {
		return err
	}
	var originHalls [topology.MaxShardCount][2]bool
	for _, node := range replicated.Nodes {
		session := t.GetSession(node)
		if !session.IsLive(now) {
			continue
		}
		if node.Role == topology.RoleOrigin && !session.HasDisconnected() {
			originHalls[node.Shard][slices.Index(topology.Halls[:], node.Hall)] = true
		}
		if t.idle && (!t.settled || session.Revision < replicated.Revision) {
			return fmt.Errorf("node %s does not have the final placement yet", node.ID)
		}
	}
	for shard, halls := range originHalls[:replicated.ShardCount] {
		if index := slices.Index(halls[:], false); index >= 0 {
			return fmt.Errorf("shard %d has no live origin in hall %s", shard, topology.Halls[index])
		}
	}
	if count := t.CountUnheldGroups(replicated, now); count > 0 {
		return fmt.Errorf("%d groups have no live holder", count)
	}
	return nil
}

// CountUnheldGroups returns the number of groups without a live holder.
func (t *Tracker) CountUnheldGroups(replicated *state.State, now time.Duration) (count int) {
	for _, slots := range replicated.Groups {
		if !slices.ContainsFunc(slots[:], func(slot topology.Slot) bool {
			holder := replicated.Nodes[slot.Holder]
			return holder != nil && t.GetSession(holder).IsLive(now)
		}) {
			count++
		}
	}
	return count
}
