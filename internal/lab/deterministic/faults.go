package deterministic

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// unlimitedLinkMbps is the nominal rate that a throttle multiplies on a directory replica's link.
	unlimitedLinkMbps = 1000
	// drainPollInterval is how often an operator asks whether a node is removable.
	drainPollInterval = 25 * time.Millisecond
	// removalDelay is from a decision to remove a node until its process ends. It exceeds the time before a removal
	// within which the judge blames a lost connection on it, so a client that leaves just before the seal is no violation.
	removalDelay = 150 * time.Millisecond
	// broadcasterGoneTime is the condition of promise 5 in docs/promises.md.
	broadcasterGoneTime = 16 * time.Second
)

// faultEffects holds the throttles and CPU limits that are in effect on one host.
type faultEffects []*scenario.Fault

// getThrottleFactor multiplies the throttles in direction, or for DirectionBoth in either.
func (effects faultEffects) getThrottleFactor(direction scenario.Direction) float64 {
	factor := 1.0
	for _, fault := range effects {
		if fault.Action == scenario.ActionThrottle && (direction == scenario.DirectionBoth || fault.Direction == direction || fault.Direction == scenario.DirectionBoth) {
			factor *= fault.Factor
		}
	}
	return factor
}

func (n *node) applyEffects() {
	getRate := func(rate float64, direction scenario.Direction) float64 {
		if factor := n.effects.getThrottleFactor(direction); factor < 1 {
			return factor * cmp.Or(rate, n.sim.convertMbps(unlimitedLinkMbps))
		}
		return rate
	}
	n.host.Egress.Rate = getRate(n.description.EgressRate, scenario.DirectionOutbound)
	n.host.Ingress.Rate = getRate(n.description.IngressRate, scenario.DirectionInbound)
	n.host.CPUCores = n.cpuCores
	for _, fault := range n.effects {
		if fault.Action == scenario.ActionCPULimit && (n.host.CPUCores == 0 || fault.CPUCores < n.host.CPUCores) {
			n.host.CPUCores = fault.CPUCores
		}
	}
}

func (sim *simulation) scheduleFaults() {
	for index := range sim.scenario.Faults {
		fault, backups := &sim.scenario.Faults[index], map[*node]disk{}
		if fault.Disk == scenario.DiskOld {
			sim.Schedule(scenario.Seconds(fault.SnapshotAtS), func() {
				for _, n := range sim.nodes {
					backups[n] = n.disk.clone()
				}
			})
		}
		sim.Schedule(scenario.Seconds(fault.AtS), func() {
			if sim.scenario.ResolveTarget(index).Tier == scenario.TierSite {
				sim.repeatFault(index, string(scenario.TierSite), sim.applySiteFault)
				return
			}
			selected := sim.resolveTargets(fault)
			sim.faultTargets[index] = selected
			for _, n := range selected.nodes {
				sim.repeatFault(index, n.getName(), func(index, repetitionIndex int) {
					sim.applyNodeFault(index, repetitionIndex, n, backups[n])
				})
			}
			for _, v := range selected.viewers {
				sim.repeatFault(index, strconv.FormatInt(v.session.ID, 10), v.applyFault)
			}
			for _, id := range selected.broadcasterIDs {
				sim.repeatFault(index, sim.demand.Broadcasters[id].Name, func(index, repetitionIndex int) {
					sim.applyBroadcasterFault(index, repetitionIndex, id)
				})
			}
		})
	}
}

// repeatFault calls apply for each firing of a fault on one target. A fault without repeat fires now.
func (sim *simulation) repeatFault(index int, targetName string, apply func(index, repetitionIndex int)) {
	if sim.scenario.Faults[index].Repeat == nil {
		apply(index, 0)
		return
	}
	for repetitionIndex, instant := range sim.scenario.ListRepetitions(index, targetName) {
		sim.Schedule(instant, func() { apply(index, repetitionIndex) })
	}
}

// applyBroadcasterFault applies a fault to the latest session of the planned broadcaster with the given ID.
func (sim *simulation) applyBroadcasterFault(index, repetitionIndex, id int) {
	for _, b := range slices.Backward(sim.broadcasters) {
		if b.planned.ID == id {
			b.applyFault(index, repetitionIndex)
			return
		}
	}
}

// holdFault applies a pause, partition, throttle or CPU limit for its duration, and then calls done.
// applyEffects follows each change of effects.
func (sim *simulation) holdFault(fault *scenario.Fault, process *model.Process, effects *faultEffects, applyEffects, done func()) {
	lift := func() {
		*effects = removeItem(*effects, fault)
		applyEffects()
	}
	switch fault.Action {
	case scenario.ActionPause:
		process.Pause()
		lift = process.Resume
	case scenario.ActionPartition:
		self := getParty(process.Host)
		lift = process.Host.AddPartition(model.Partition{
			Inbound: fault.Direction != scenario.DirectionOutbound, Outbound: fault.Direction != scenario.DirectionInbound,
			Matches: func(host *model.Host) bool {
				peer := getParty(host)
				return slices.ContainsFunc(fault.From, func(tier scenario.Tier) bool {
					return tier.Matches(peer.tier) || tier == scenario.FromOtherRegions && peer.tier == scenario.TierEdge && peer.region != self.region
				})
			},
		})
	default:
		*effects = append(*effects, fault)
		applyEffects()
	}
	sim.Schedule(sim.Now()+scenario.Seconds(fault.ForS), func() {
		lift()
		done()
	})
}

// getRestartTime returns when the target of a kill starts again, which is after the run if it does not.
func (sim *simulation) getRestartTime(fault *scenario.Fault) time.Duration {
	if fault.RestartAfterS == nil {
		return sim.scenario.Duration() + finalAckTimeout
	}
	return sim.Now() + scenario.Seconds(*fault.RestartAfterS)
}

func (v *viewer) applyFault(index, repetitionIndex int) {
	if v.player == nil {
		return
	}
	sim, fault := v.sim, &v.sim.scenario.Faults[index]
	v.trace("fault %d: %s", index, fault.Action)
	v.Record.MarkTargeted(sim.Now(), index, repetitionIndex)
	if fault.Action == scenario.ActionKill {
		v.endSession(sim.Now(), false, sim.getRestartTime(fault))
	} else {
		sim.holdFault(fault, v.process, &v.effects, v.applyEffects, func() {})
	}
}

func (b *broadcaster) applyFault(index, repetitionIndex int) {
	sim, fault := b.sim, &b.sim.scenario.Faults[index]
	b.trace("fault %d: %s", index, fault.Action)
	b.record.MarkTargeted(sim.Now(), index, repetitionIndex)
	switch fault.Action {
	case scenario.ActionKill:
		b.stop()
		sim.scheduleBroadcast(b.planned, sim.getRestartTime(fault))
	case scenario.ActionTakeover:
		sim.scheduleBroadcast(b.planned, sim.Now())
	case scenario.ActionPause:
		// The source keeps capturing, so a pause is a silent uplink.
		silence := *fault
		silence.Action, silence.Direction, silence.From = scenario.ActionPartition, scenario.DirectionBoth, []scenario.Tier{scenario.FromAll}
		sim.holdFault(&silence, b.process, &b.effects, b.applyEffects, func() {})
	default:
		sim.holdFault(fault, b.process, &b.effects, b.applyEffects, func() {})
	}
}

func (sim *simulation) applyNodeFault(index, repetitionIndex int, n *node, backup disk) {
	fault := &sim.scenario.Faults[index]
	event := &verify.FaultEvent{
		FaultIndex: index, RepetitionIndex: repetitionIndex, Node: n.getName(), Start: sim.Now(), Skipped: n.isRemoved,
	}
	sim.faultEvents = append(sim.faultEvents, event)
	if n.isRemoved {
		return
	}
	sim.trace(n.getName(), "fault %d: %s %s %v", index, fault.Action, fault.Direction, fault.From)
	recordEnd := func() {
		sim.trace(n.getName(), "fault %d ended", index)
		event.End = sim.Now()
	}
	switch fault.Action {
	case scenario.ActionKill:
		n.killByFault(fault, backup, recordEnd)
	case scenario.ActionPause:
		n.addPause(1)
		sim.Schedule(sim.Now()+scenario.Seconds(fault.ForS), func() {
			n.addPause(-1)
			recordEnd()
		})
	case scenario.ActionDrain:
		n.drainByFault(fault, event)
	case scenario.ActionFlood:
		sim.startFlood(fault, n)
		fallthrough
	default:
		sim.holdFault(fault, n.process, &n.effects, n.applyEffects, recordEnd)
	}
}

func (n *node) killByFault(fault *scenario.Fault, backup disk, recordEnd func()) {
	sim := n.sim
	n.kill(sim.Random.Float64() < sim.options.Conditions.PowerLossShare)
	if fault.RestartAfterS == nil && n.tier.IsRelay() {
		n.retire()
		return
	}
	n.stopCount++
	if fault.Disk != scenario.DiskKept {
		sim.trace(n.getName(), "disk replaced by an %s one", fault.Disk)
		n.disk = backup.clone()
	}
	sim.Schedule(sim.getRestartTime(fault), func() {
		recordEnd()
		n.stopCount--
		n.start()
	})
}

// retire stops n for good. The provider lists such an instance as dead until it is terminated.
func (n *node) retire() {
	n.remove()
	n.sim.ledger.SetState(n.getName(), provider.Dead)
}

// drainByFault gives the operator's order, and kills the node as soon as the directory calls it removable.
func (n *node) drainByFault(fault *scenario.Fault, event *verify.FaultEvent) {
	sim, drain := n.sim, &state.Drain{NodeID: n.getName(), Cause: state.DrainByOperator}
	n.isDraining = true
	isOrdered := false
	orderDrain := func() {
		isOrdered = false
		sim.commitAsOperator(state.Command{StartDrain: drain}, func(error) { isOrdered = true })
	}
	orderDrain()
	var poll func()
	poll = func() {
		if t := sim.findTerm(); t != nil && isOrdered {
			switch record := t.state.Nodes[n.getName()]; {
			case record == nil && t.state.IsRecovering && !n.isRemoved: // it has yet to register again
			case record == nil || record.State == topology.StateSealed: // a terminated cloud instance is forgotten
				event.RemovableAt = sim.Now()
			case record.State == topology.StateActive && t.state.IsRecovering: // the restore has lost the order
				orderDrain()
			}
		}
		if event.RemovableAt == 0 && !(fault.KillAtDeadline && sim.Now() >= event.Start+scenario.Seconds(fault.WithinS)) {
			sim.Schedule(sim.Now()+drainPollInterval, poll)
			return
		}
		n.scheduleRemoval(func() { n.removeDrained(fault, event, drain) })
	}
	poll()
}

// scheduleRemoval calls remove after removalDelay. It first records the end of the attachments that are over without
// the client's knowledge, because it is stalled or cut off. The judge would blame those on the removal.
func (n *node) scheduleRemoval(remove func()) {
	sim := n.sim
	for _, v := range sim.viewers {
		isOpen := func(c *viewerSocket) bool { return c.socket.GetPeerHost() == n.host && !c.socket.IsPeerClosed() }
		if v.player == nil || sim.nodesByName[v.player.GetRelay()] != n {
			continue
		}
		// Over HTTP/2, a relay ends a native viewer's response and keeps the connection.
		hasResponse := func(s *clientSocket) bool {
			return s.socket.GetPeerHost() == v.host && (s.connection == nil || !s.connection.IsIdle())
		}
		isEnded := !v.session.Player.IsHLS() && n.relay != nil && !slices.ContainsFunc(n.relay.account.sockets, hasResponse)
		if isEnded || !slices.ContainsFunc(v.sockets, isOpen) {
			v.Record.RecordDisconnect(sim.Now())
		}
	}
	// A gateway must wait for a silent broadcaster, unless it has restarted since, the stream has been taken over or ended, or
	// the silence has lasted for broadcasterGoneTime.
	for index, b := range sim.broadcasters {
		isSuccessor := func(other *broadcaster) bool { return other.planned == b.planned && other.isAdmitted }
		isGone := b.relayProcess != n.process || sim.Now()-b.heardAt >= broadcasterGoneTime
		isEnded := sim.isDeleted(grantKey{b.planned.Name, b.machine.GetEpoch()}, false)
		if b.relay == n && (isGone || isEnded || slices.ContainsFunc(sim.broadcasters[index+1:], isSuccessor)) {
			b.record.RecordDisconnect(sim.Now())
		}
	}
	sim.Schedule(sim.Now()+removalDelay, remove)
}

func (n *node) removeDrained(fault *scenario.Fault, event *verify.FaultEvent, drain *state.Drain) {
	sim := n.sim
	n.kill(false)
	event.End = sim.Now()
	if fault.RejoinAfterS == nil || n.tier == scenario.TierCloud {
		n.retire()
		return
	}
	n.stopCount++
	sim.Schedule(sim.Now()+scenario.Seconds(*fault.RejoinAfterS), func() {
		if event.RemovableAt == 0 {
			sim.commitAsOperator(state.Command{CancelDrain: drain}, func(error) {})
		}
		event.RejoinedAt, n.isDraining = sim.Now(), false
		n.stopCount--
		n.start()
	})
}
