package chaos

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	drainWithinS = 10
	// disruptionMaxMissed is what the acceptance scenarios allow a takeover and
	// a silently halved link.
	disruptionMaxMissed = 3
	// reopenS is the time that a restarted broadcaster gets to become a target again.
	reopenS = 1
	// recurrenceCount stalls make a relay relapse twice.
	recurrenceCount = 3
)

type generator struct {
	random        *rand.Rand
	isOverlapping bool
	// pendingActions is drawn without replacement, so that a schedule covers
	// every action before it repeats one.
	pendingActions []scenario.Action
	// Only one hall and one directory replica ever lose a disk: no system keeps
	// data when all of its copies are lost before repair.
	diskLossHall         string
	hasLostDirectoryDisk bool
}

func drawChoice[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (g *generator) drawAction() scenario.Action {
	if len(g.pendingActions) == 0 {
		actions := []scenario.Action{
			scenario.ActionKill, scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition,
			scenario.ActionThrottle, scenario.ActionDrain, scenario.ActionTakeover,
		}
		g.random.Shuffle(len(actions), func(i, j int) { actions[i], actions[j] = actions[j], actions[i] })
		g.pendingActions = actions
	}
	action := g.pendingActions[0]
	g.pendingActions = g.pendingActions[1:]
	return action
}

// drawFault returns a fault and the seconds until its target is back.
func (g *generator) drawFault(atS float64) (fault scenario.Fault, lengthS float64) {
	fault = scenario.Fault{AtS: atS, Action: g.drawAction(), Target: g.drawTarget()}
	lengthS = roundToTenth(1 + 4*g.random.Float64())
	if g.isOverlapping {
		lengthS *= 2
	}
	switch fault.Action {
	case scenario.ActionKill:
		fault.RestartAfterS = new(lengthS)
		g.drawDisk(&fault)
	case scenario.ActionPause:
		if fault.ForS = lengthS; fault.Target.Tier.IsRelay() && g.random.IntN(2) == 0 {
			lengthS = g.makeRecurring(&fault)
		}
	case scenario.ActionPartition:
		fault.ForS, fault.From = lengthS, g.drawPeers(fault.Target.Tier)
		fault.Direction = drawChoice(g, scenario.DirectionBoth, scenario.DirectionBoth, scenario.DirectionInbound, scenario.DirectionOutbound)
	case scenario.ActionThrottle:
		fault.Target, fault.ForS, fault.Factor, fault.MaxMissed = g.drawRelay(), lengthS, 0.5, disruptionMaxMissed
		fault.Direction = drawChoice(g, scenario.DirectionOutbound, scenario.DirectionInbound, scenario.DirectionBoth)
		if g.isOverlapping {
			fault.Factor = drawChoice(g, 0.02, 0.2, 0.5)
		}
	case scenario.ActionDrain:
		fault.Target, fault.WithinS, fault.RejoinAfterS = g.drawRelay(), drainWithinS, new(1.0)
		lengthS = drainWithinS - 2
	case scenario.ActionTakeover:
		fault.Target, fault.MaxMissed = scenario.Target{Tier: scenario.TierBroadcaster, Channel: channelName}, disruptionMaxMissed
		lengthS = 0
	}
	if g.isOverlapping {
		fault.MaxMissed, fault.MayShed = int(math.Ceil(lengthS))+10, true
	}
	return fault, lengthS
}

// makeRecurring turns a pause into the short, repeated stalls of a slow machine. It returns the seconds until the last
// has ended.
func (g *generator) makeRecurring(fault *scenario.Fault) (lengthS float64) {
	fault.ForS = roundToTenth(0.5 + 1.5*g.random.Float64())
	fault.Repeat = &scenario.Repeat{EveryS: drawChoice(g, 3.0, 4.0, 5.0), Count: recurrenceCount}
	return recurrenceCount*fault.Repeat.EveryS + fault.ForS
}

// mayLackTarget reports whether fault targets the named channel's broadcaster while an earlier fault may keep it killed.
func mayLackTarget(fault scenario.Fault, earlier []scenario.Fault) bool {
	return fault.Target.Tier == scenario.TierBroadcaster && fault.Target.Channel != "" && slices.ContainsFunc(earlier, func(kill scenario.Fault) bool {
		return kill.Action == scenario.ActionKill && kill.Target.Tier == scenario.TierBroadcaster && fault.AtS < kill.AtS+*kill.RestartAfterS+reopenS
	})
}

func (g *generator) drawRelay() scenario.Target {
	return drawChoice(g,
		scenario.Target{Tier: scenario.TierEdge, Select: scenario.SelectMostViewers},
		scenario.Target{Tier: scenario.TierRelay, Select: scenario.SelectMostSubscribers},
		scenario.Target{Tier: scenario.TierRelay, Select: scenario.SelectMostBroadcasters},
		scenario.Target{Tier: scenario.TierRelay, Select: scenario.SelectRandom},
	)
}

func (g *generator) drawTarget() scenario.Target {
	targets := []scenario.Target{
		g.drawRelay(), g.drawRelay(), g.drawRelay(),
		{Tier: scenario.TierOrigin, Hall: drawChoice(g, "a", "b"), Channel: channelName},
		{Tier: scenario.TierOrigin, Hall: g.diskLossHall, Select: scenario.SelectRandom},
		{Tier: scenario.TierDirectory, Select: drawChoice(g, scenario.SelectLeader, scenario.SelectLeader, scenario.SelectRandom)},
	}
	if g.isOverlapping {
		targets = append(targets, drawChoice(g,
			scenario.Target{Tier: scenario.TierDirectory},
			scenario.Target{Tier: scenario.TierOrigin, Channel: channelName},
			scenario.Target{Tier: scenario.TierEdge, Region: drawChoice(g, regionNames...)},
			scenario.Target{Tier: scenario.TierCentral},
		), drawChoice(g,
			scenario.Target{Tier: scenario.TierViewer, Select: scenario.SelectRandom, Share: 0.2},
			scenario.Target{Tier: scenario.TierBroadcaster, Select: scenario.SelectRandom, Share: 0.3},
			scenario.Target{Tier: scenario.TierBroadcaster, Channel: channelName},
		))
	}
	return drawChoice(g, targets...)
}

func (g *generator) drawDisk(fault *scenario.Fault) {
	fault.Disk = scenario.DiskKept
	target := fault.Target
	switch {
	case target.Tier == scenario.TierOrigin && target.Hall == g.diskLossHall:
		fault.Disk = drawChoice(g, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld)
	case target.Tier == scenario.TierDirectory && target.Select != "" && !g.hasLostDirectoryDisk:
		fault.Disk = drawChoice(g, scenario.DiskEmpty, scenario.DiskOld)
		g.hasLostDirectoryDisk = true
	}
	if fault.Disk == scenario.DiskOld {
		fault.SnapshotAtS = roundToTenth(1 + (fault.AtS-2)*g.random.Float64())
	}
}

func (g *generator) drawPeers(tier scenario.Tier) []scenario.Tier {
	all := []scenario.Tier{scenario.FromAll}
	if tier.IsClient() {
		return all
	}
	choices := [][]scenario.Tier{all, all, {scenario.TierDirectory}, {scenario.TierOrigin}, {scenario.TierRelay}}
	if tier.IsRelay() {
		choices = append(choices, []scenario.Tier{scenario.TierOrigin, scenario.TierRelay, scenario.TierDirectory}, []scenario.Tier{scenario.FromOtherRegions})
	}
	return drawChoice(g, choices...)
}
