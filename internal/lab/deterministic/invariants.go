package deterministic

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// The invariants that the judge cannot see from the clients' records.
const (
	invariantBothHalls = "ack_after_both_syncs"
	invariantEpoch     = "epoch_is_granted_once"
	invariantDeletion  = "deleted_recording_never_returns"
	invariantFencing   = "superseded_token_is_fenced"
	invariantIntake    = "intake_gets_what_is_left"
	invariantRefill    = "reserve_is_refilled_first"
	invariantRecovery  = "overload_ends_by_itself"
	invariantAcks      = "acks_outlast_a_shortage"
	invariantBudget    = "recovery_has_a_budget"
)

const (
	// A relay breaks invariantIntake in a second in which work for clients that are not admitted takes maxIntakeShare
	// of its CPU while its other work waits for maxAdmittedDelay, from which its peers take it for failed.
	maxIntakeShare     = 0.3
	maxAdmittedDelay   = timing.LinkStalenessLimit
	cpuLimitSettleTime = 3 * time.Second

	// The cluster breaks invariantRefill if viewers hold significantReserveShare of an edge's link in relays' reserves for
	// refillTimeS, although newcomers got that much in the first refillWindowS of it. The rest is the time that handoffs take.
	significantReserveShare = 0.1
	refillTimeS             = 10
	refillWindowS           = 5

	// From recoveryTime after the last fault, every admitted viewer of a live stream gets segments on time.
	recoveryTime = 10 * time.Second

	// While the site's link is throttled, at most maxLateAckShare of the acks come later than maxAckDelay after
	// their capture.
	maxAckDelay     = time.Second
	maxLateAckShare = 0.01
)

// invariantChecker holds the evidence for the invariants.
type invariantChecker struct {
	breaches []string
	broken   []string // the invariants in breaches

	// synced holds what each hall has ever made durable, whatever became of its disk.
	synced    map[syncedKey]struct{}
	isGranted map[grantKey]bool
	// newcomerRates has the payload rate of each second's first admissions.
	newcomerRates []float64
	// reserveUsedRates has the reserve in use in each second of the present run of seconds in which that is significant.
	reserveUsedRates []float64
	intakeTimes      map[*relayProcess]time.Duration
	// faultSeenAt is the latest check at which a fault was in effect.
	faultSeenAt time.Duration
	// ackCount and lateAckCount are of the segments that were captured in the present throttle of the site's link.
	ackCount, lateAckCount int
	// allowedBacklog is the number of old segments that broadcasters may still hold; see checkBacklog.
	allowedBacklog float64

	displacedOrder displacedOrder
}

type syncedKey struct {
	hall *node
	key  store.Key
}

func (sim *simulation) addBreach(invariant, format string, arguments ...any) {
	if c := &sim.invariants; !slices.Contains(c.broken, invariant) {
		breach := fmt.Sprintf("%s at %.3f s: %s", invariant, sim.Now().Seconds(), fmt.Sprintf(format, arguments...))
		c.broken, c.breaches = append(c.broken, invariant), append(c.breaches, breach)
		sim.trace("invariant", "%s", breach)
	}
}

func (c *invariantChecker) recordSync(hall *node, key store.Key) {
	if c.synced == nil {
		c.synced = map[syncedKey]struct{}{}
	}
	c.synced[syncedKey{hall, key}] = struct{}{}
}

func (sim *simulation) checkAck(stream string, sequence segment.Sequence) {
	key := store.Key{Stream: store.HashStream(stream), Sequence: uint64(sequence)}
	shard := sim.getShardTable().ListAssignments(stream).FindShard(sequence.Epoch())
	sim.ackCounts[shard]++
	for _, hall := range sim.getHalls(shard) {
		if _, isSynced := sim.invariants.synced[syncedKey{hall, key}]; !isSynced {
			sim.addBreach(invariantBothHalls, "segment %v of stream %q is acknowledged, and %s has never synced it", sequence, stream, hall.getName())
		}
	}
}

func (c *invariantChecker) recordNewcomer(now time.Duration, rate int) {
	for len(c.newcomerRates) <= int(now/time.Second) {
		c.newcomerRates = append(c.newcomerRates, 0)
	}
	c.newcomerRates[now/time.Second] += float64(rate)
}

// checkInvariants runs at the end of every second.
func (sim *simulation) checkInvariants() {
	sim.checkDeletions()
	sim.checkIntake()
	sim.checkRefill()
	sim.checkDisplacedOrder()
	sim.checkLedgers()
	sim.checkRecovery()
	sim.checkShortageAcks()
	sim.checkBacklog()
}

// recordAckDelay takes the time since the end of an acknowledged segment's capture.
func (sim *simulation) recordAckDelay(delay time.Duration) {
	capturedAt := sim.Now() - delay
	for index, fault := range sim.scenario.Faults {
		isDuring := scenario.Seconds(fault.AtS) <= capturedAt && capturedAt < scenario.Seconds(fault.AtS+fault.ForS)
		if isDuring && isSiteThrottle(&fault, sim.scenario.ResolveTarget(index)) {
			sim.invariants.ackCount++
			if delay > maxAckDelay {
				sim.invariants.lateAckCount++
			}
		}
	}
}

func isSiteThrottle(fault *scenario.Fault, target scenario.Target) bool {
	return fault.Action == scenario.ActionThrottle && fault.MayShed && target.Tier == scenario.TierSite
}

func (sim *simulation) checkShortageAcks() {
	c := &sim.invariants
	if c.ackCount == 0 || sim.wasFaultInEffect(verify.DeliveryDeadline, isSiteThrottle) {
		return
	}
	sim.trace("invariant", "acks in the shortage count=%d late=%d", c.ackCount, c.lateAckCount)
	if float64(c.lateAckCount) > maxLateAckShare*float64(c.ackCount) {
		sim.addBreach(invariantAcks, "%d of %d acks took over %v", c.lateAckCount, c.ackCount, maxAckDelay)
	}
	c.ackCount, c.lateAckCount = 0, 0
}

func (sim *simulation) checkIntake() {
	previous, current := sim.invariants.intakeTimes, map[*relayProcess]time.Duration{}
	for _, n := range sim.nodes {
		if n.relay == nil || !n.isUp() {
			continue
		}
		current[n.relay] = n.relay.intake.busyTime
		share, delay := (current[n.relay]-previous[n.relay]).Seconds()/n.host.CPUCores, n.process.TakeMaxBusyTime()
		// When a quota drops without notice, the handshakes that have begun take that long by themselves.
		isLimited := sim.wasFaultInEffect(cpuLimitSettleTime, func(fault *scenario.Fault, _ scenario.Target) bool { return fault.Action == scenario.ActionCPULimit })
		if n.host.CPUCores > 0 && !isLimited && share > maxIntakeShare && delay > maxAdmittedDelay {
			sim.addBreach(invariantIntake, "%s spent %.0f%% of its CPU on clients that it had not admitted, while other work waited for %v", n.getName(), 100*share, delay)
		}
	}
	sim.invariants.intakeTimes = current
}

func (sim *simulation) checkRefill() {
	c, now, used := &sim.invariants, sim.Now(), 0.0
	// An operator's drain may keep moving viewers into the reserves.
	isDraining := slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.isDraining && n.isUp() })
	for _, n := range sim.nodes {
		if n.relay != nil && n.isUp() && len(n.effects) == 0 && !isDraining {
			report := n.relay.GetReport(false)
			used += report.ReserveUsed + report.DisplacedRate
		}
	}
	significant, count := significantReserveShare*sim.edges[0].description.EgressRate, len(c.reserveUsedRates)
	// The hints that make relays hold capacity back come from the directory. A rise is a further loss, with a refill of its own.
	if used < significant || sim.wasFaultInEffect(time.Second, isControlFault) || count > 0 && used > c.reserveUsedRates[count-1]+significant {
		c.reserveUsedRates = nil
		return
	}
	sim.trace("invariant", "reserve in use rate=%.0f", used)
	if c.reserveUsedRates = append(c.reserveUsedRates, used); len(c.reserveUsedRates) < refillTimeS {
		return
	}
	c.recordNewcomer(now, 0)
	admitted := 0.0
	for _, rate := range c.newcomerRates[len(c.newcomerRates)-refillTimeS:][:refillWindowS] {
		admitted += rate
	}
	if admitted >= slices.Max(c.reserveUsedRates[len(c.reserveUsedRates)-refillTimeS:]) {
		sim.addBreach(invariantRefill, "viewers have been in the reserve or lowered for %d s and hold %.0f bytes/s, yet newcomers got %.0f bytes/s from %d to %d s ago",
			len(c.reserveUsedRates), used, admitted, refillTimeS, refillTimeS-refillWindowS)
	}
}

// isControlFault reports whether fault can keep relays from hearing the directory or each other's clients.
func isControlFault(fault *scenario.Fault, target scenario.Target) bool {
	return target.Tier == scenario.TierDirectory || fault.Action == scenario.ActionPartition || fault.Action == scenario.ActionPause
}

// wasFaultInEffect reports whether a fault that matches was in effect within the last period. The loss of a relay that never returns is an instant.
func (sim *simulation) wasFaultInEffect(period time.Duration, matches func(*scenario.Fault, scenario.Target) bool) bool {
	now := sim.Now()
	for index := range sim.scenario.Faults {
		fault, target := &sim.scenario.Faults[index], sim.scenario.ResolveTarget(index)
		end := scenario.Seconds(fault.GetLatestEndS())
		switch {
		case fault.RestartAfterS != nil:
			end += scenario.Seconds(*fault.RestartAfterS)
		case fault.Action == scenario.ActionKill && !target.Tier.IsRelay():
			end = now
		}
		if scenario.Seconds(fault.AtS) <= now && now-period <= end && matches(fault, target) {
			return true
		}
	}
	return false
}

func (sim *simulation) checkRecovery() {
	c, now := &sim.invariants, sim.Now()
	if sim.wasFaultInEffect(time.Second, func(*scenario.Fault, scenario.Target) bool { return true }) {
		c.faultSeenAt = now
	}
	for _, n := range sim.edges {
		isShort := n.isUp() && n.relay.Upstream.GetConditions()&link.ConditionShortage != 0
		if isShort && now-c.faultSeenAt >= recoveryTime {
			sim.addBreach(invariantRecovery, "%s is short, and the last fault ended by %.0f s",
				n.getName(), c.faultSeenAt.Seconds())
		}
	}
	if now-c.faultSeenAt < recoveryTime+verify.DeliveryDeadline {
		return
	}
	isLive := make([]bool, len(sim.isOnAir))
	for _, b := range sim.broadcasters {
		isLive[b.planned.ID] = isLive[b.planned.ID] || b.isAdmitted && !b.isClosing && now-b.admittedAt > 2*verify.DeliveryDeadline
	}
	for _, v := range sim.viewers {
		// A viewer that more than the reserve's loss has put in the queue waits for capacity, like a newcomer.
		if v.IsAdmitted && !v.isQueued && !v.getClass().Exempt && isLive[v.session.Channel] && now-v.servedAt > verify.DeliveryDeadline {
			sim.addBreach(invariantRecovery, "viewer-%d has had no segment on time since %.3f s, and the last fault ended by %.0f s", v.id, v.servedAt.Seconds(), c.faultSeenAt.Seconds())
		}
	}
}
