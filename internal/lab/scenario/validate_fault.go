package scenario

import (
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

var targetTiers = []Tier{TierEdge, TierCentral, TierCloud, TierRelay, TierOrigin, TierDirectory, TierBroadcaster, TierViewer}

func checkChoice[T ~string](v *validator, key string, value T, choices ...T) {
	v.require(slices.Contains(choices, value), key, "%q is not one of %q", value, choices)
}

func (v *validator) checkFaults() {
	// tiersByID holds the resolved tier of each earlier fault that has an id.
	tiersByID := map[string]Tier{}
	for index, fault := range v.Faults {
		key := fmt.Sprintf("faults[%d]", index)
		v.checkRange(key+".at_s", fault.AtS, 0, v.DurationS)
		checkChoice(v, key+".action", fault.Action, ActionKill, ActionPause, ActionPartition, ActionThrottle, ActionDrain, ActionTakeover, ActionCPULimit, ActionFlood)
		v.checkRange(key+".max_missed", float64(fault.MaxMissed), 0, MaxDurationS)
		v.checkRange(key+".max_missed_hls", float64(fault.GetMaxMissed(PlayerHLSPlain)), 0, MaxDurationS)
		tier := fault.Target.Tier
		if id := fault.Target.SameAs; id != "" {
			var found bool
			tier, found = tiersByID[id]
			v.require(found && v.Faults[v.FindFault(id)].AtS <= fault.AtS, key+".target.same_as", "%q is not the id of an earlier fault", id)
			v.require(fault.Target == Target{SameAs: id}, key+".target", "same_as excludes every other key")
		} else {
			v.checkTarget(key+".target", fault.Target)
		}
		if tier == TierSite {
			v.checkSiteFault(key, fault)
		} else {
			v.checkLinkOptions(key, fault)
		}
		v.checkFaultOptions(key, fault)
		v.require(fault.Action != ActionDrain && fault.Action != ActionFlood || tier.IsRelay(), key+".target.tier", "%s needs a relay, got %q", fault.Action, tier)
		v.require(fault.Action != ActionCPULimit || !tier.IsClient(), key+".target.tier", "cpu_limit needs a node, got %q", tier)
		v.require(fault.Action != ActionTakeover || tier == TierBroadcaster, key+".target.tier", "takeover needs a broadcaster, got %q", tier)
		if fault.ID != "" {
			_, isDuplicate := tiersByID[fault.ID]
			v.require(!isDuplicate, key+".id", "%q is used twice", fault.ID)
			tiersByID[fault.ID] = tier
		}
	}
}

func (v *validator) checkTarget(key string, target Target) {
	checkChoice(v, key+".tier", target.Tier, slices.Concat(targetTiers, []Tier{TierSite})...)
	v.require(target.Tier != TierSite || target == Target{Tier: TierSite}, key, "tier site excludes every other key")
	v.require(target.Region == "" || v.FindRegion(target.Region) >= 0, key+".region", "%q is not in topology.edges.per_region", target.Region)
	v.require(target.Channel == "" || v.FindChannel(target.Channel) >= 0, key+".channel", "%q is not a named channel", target.Channel)
	if target.Hall != "" {
		checkChoice(v, key+".hall", target.Hall, topology.Halls[:]...)
		canHaveHall := target.Tier.IsInSite() || target.Tier == TierRelay
		v.require(canHaveHall, key+".hall", "does not apply to tier %q", target.Tier)
		hasHall := target.Tier == TierOrigin || v.Topology.Halls
		v.require(!canHaveHall || hasHall, key+".hall", "needs topology.halls for tier %q", target.Tier)
	}
	if target.Select != "" {
		checkChoice(v, key+".select", target.Select, SelectMostViewers, SelectMostBroadcasters, SelectMostSubscribers, SelectLeader, SelectRandom)
	}
	v.require(target.Select != SelectLeader || target.Tier == TierDirectory, key+".select", "leader needs tier directory, got %q", target.Tier)
	v.checkRange(key+".count", float64(target.Count), 0, MaxClientCount)
	v.checkRange(key+".share", target.Share, 0, 1)
	v.require(target.Count == 0 || target.Share == 0, key, "count and share exclude each other")
	v.require(target.Select != "" || target.Count == 0 && target.Share == 0, key+".select", "is required with count or share")
}

func (v *validator) checkSiteFault(key string, fault Fault) {
	v.require(v.Topology.SiteMbps > 0, key+".target.tier", "site needs topology.site_mbps")
	checkChoice(v, key+".action", fault.Action, ActionPartition, ActionThrottle)
	v.require(len(fault.From) == 0, key+".from", "does not apply to tier site")
	v.require(fault.Direction == "", key+".direction", "does not apply to tier site")
}

// checkLinkOptions checks the peers and the direction of a fault on a node or client.
func (v *validator) checkLinkOptions(key string, fault Fault) {
	v.require(fault.Action != ActionPartition || len(fault.From) > 0, key+".from", "is required for a partition")
	for _, tier := range fault.From {
		checkChoice(v, key+".from", tier, slices.Concat(targetTiers, []Tier{FromOtherRegions, FromAll})...)
	}
	if fault.Direction != "" {
		checkChoice(v, key+".direction", fault.Direction, DirectionBoth, DirectionInbound, DirectionOutbound)
	}
}

func (v *validator) checkFaultOptions(key string, fault Fault) {
	// isApplicable rejects an option that is set on another action.
	isApplicable := func(option string, isSet bool, actions ...Action) bool {
		applies := slices.Contains(actions, fault.Action)
		v.require(applies || !isSet, key+"."+option, "does not apply to action %q", fault.Action)
		return applies
	}
	if isApplicable("restart_after_s", fault.RestartAfterS != nil, ActionKill) && fault.RestartAfterS != nil {
		v.checkRange(key+".restart_after_s", *fault.RestartAfterS, 0, MaxDurationS)
	}
	if isApplicable("disk", fault.Disk != "", ActionKill) {
		checkChoice(v, key+".disk", fault.Disk, DiskKept, DiskEmpty, DiskOld)
	}
	v.require(fault.Disk == DiskOld || fault.SnapshotAtS == 0, key+".snapshot_at_s", "applies only with disk: old")
	v.checkRange(key+".snapshot_at_s", fault.SnapshotAtS, 0, max(0, fault.AtS))
	timedActions := []Action{ActionPause, ActionPartition, ActionThrottle, ActionCPULimit, ActionFlood}
	if isApplicable("for_s", fault.ForS != 0, timedActions...) {
		v.checkRange(key+".for_s", fault.ForS, 0.001, MaxDurationS)
	}
	if isApplicable("repeat", fault.Repeat != nil, timedActions...) && fault.Repeat != nil {
		v.checkRepeat(key+".repeat", fault)
	}
	isApplicable("from", len(fault.From) > 0, ActionPartition)
	isApplicable("direction", fault.Direction != "", ActionPartition, ActionThrottle)
	if isApplicable("factor", fault.Factor != 0, ActionThrottle) {
		v.checkRange(key+".factor", fault.Factor, 1e-6, 1)
	}
	if isApplicable("cpu_cores", fault.CPUCores != 0, ActionCPULimit) {
		v.checkRange(key+".cpu_cores", fault.CPUCores, minCPUCores, maxCPUCores)
	}
	if isApplicable("requests_per_s", fault.RequestsPerS != 0, ActionFlood) {
		v.checkRange(key+".requests_per_s", fault.RequestsPerS, 0.001, maxFloodRate)
		v.require(fault.MaxMissed == 0 && fault.MaxMissedHLS == nil && !fault.MayShed, key, "a flood allows no miss, so max_missed, max_missed_hls and may_shed do not apply")
	}
	if isApplicable("stream", fault.Stream != "", ActionFlood) {
		v.require(fault.Stream == UnknownStream || v.FindChannel(fault.Stream) >= 0, key+".stream", "%q is neither a named channel nor %q", fault.Stream, UnknownStream)
	}
	if isApplicable("within_s", fault.WithinS != 0, ActionDrain) {
		v.checkRange(key+".within_s", fault.WithinS, 0.001, MaxDurationS)
	}
	if isApplicable("rejoin_after_s", fault.RejoinAfterS != nil, ActionDrain) && fault.RejoinAfterS != nil {
		v.checkRange(key+".rejoin_after_s", *fault.RejoinAfterS, 0, MaxDurationS)
	}
	isApplicable("kill_at_deadline", fault.KillAtDeadline, ActionDrain)
}
