package seeds

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// maxKnownMissCount is the most missed segments that known issues explain in one seed.
// Up to this count the report has an example for each viewer, whose first and last miss are matched to one fault.
const maxKnownMissCount = 20

// signature recognises the missed segments of one known issue by the fault that precedes them.
// No signature covers another violation, an invariant or a limit.
type signature struct {
	name string
	// isTrigger reports whether fault can set the issue off.
	isTrigger func(s *scenario.Scenario, loads deterministic.SharedLoads, fault *scenario.Fault) bool
	// aftereffectS is how long after the fault's end, as the report marks it, a missed segment can be due.
	aftereffectS float64
	// isLongTailOnly excludes the named channels.
	isLongTailOnly bool
	// isLocal excludes viewers that were never at the fault's target.
	isLocal bool
	// isFirstOfEpochOnly excludes all but HLS players that missed only the first segment of one epoch.
	isFirstOfEpochOnly bool
}

// signatures are open bugs of docs/known-issues.md. Delete one with its entry there.
var signatures = []signature{
	{
		name: "a cut of the site on a link that is 90% used", aftereffectS: 15, isLongTailOnly: true,
		isTrigger: func(_ *scenario.Scenario, loads deterministic.SharedLoads, fault *scenario.Fault) bool {
			return loads.IsNearlyFull() && isPartitionOf(fault, scenario.TierSite)
		},
	},
	{
		name: "viewers move behind a backhaul that is 80% used", aftereffectS: 10, isLongTailOnly: true,
		isTrigger: func(_ *scenario.Scenario, loads deterministic.SharedLoads, fault *scenario.Fault) bool {
			return loads.Region >= 0.8 && isPartitionOf(fault, scenario.TierEdge)
		},
	},
	{
		name: "a full relay's CPU slows", aftereffectS: 5, isLocal: true,
		isTrigger: func(s *scenario.Scenario, _ deterministic.SharedLoads, fault *scenario.Fault) bool {
			return HasQueue(s.Seed) && fault.Action == scenario.ActionCPULimit
		},
	},
	{
		name: "an edge's link falls to a tenth in a cluster with HLS players", aftereffectS: 5, isLocal: true,
		isTrigger: func(s *scenario.Scenario, _ deterministic.SharedLoads, fault *scenario.Fault) bool {
			isDeepThrottle := fault.Action == scenario.ActionThrottle && fault.Factor <= 0.1
			return HasHLS(s.Seed) && isDeepThrottle && fault.Target.Tier == scenario.TierEdge
		},
	},
	{
		name: "an encoder rejoins within the second of a segment that is half listed", isFirstOfEpochOnly: true,
		isTrigger: func(s *scenario.Scenario, _ deterministic.SharedLoads, fault *scenario.Fault) bool {
			return s.Viewers.Players.HLSLowLatency > 0 && fault.Action == scenario.ActionDrain
		},
	},
}

var firstOfEpochPattern = regexp.MustCompile(`^missed 1 segments \(and 0 allowed\) from \d+:0 `)

func isPartitionOf(fault *scenario.Fault, tier scenario.Tier) bool {
	return fault.Action == scenario.ActionPartition && fault.Target.Tier == tier
}

// findKnownIssues returns the names of the known issues that together explain all of failures, or "" if they do not.
func findKnownIssues(
	s *scenario.Scenario, loads deterministic.SharedLoads, verdict *verify.Report, failures []string,
) string {
	missCount := verdict.Violations[verify.MissedSegment]
	hasOnlyMisses := slices.Equal(failures, []string{fmt.Sprintf("%s: %d", verify.MissedSegment, missCount)})
	if !hasOnlyMisses || missCount > maxKnownMissCount {
		return ""
	}
	var names []string
	for _, miss := range verdict.Examples[verify.MissedSegment] {
		index := slices.IndexFunc(signatures, func(known signature) bool {
			return known.explainsMiss(s, loads, verdict.Faults, miss)
		})
		if index < 0 {
			return ""
		}
		names = append(names, signatures[index].name)
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), "; ")
}

func (k *signature) explainsMiss(
	s *scenario.Scenario, loads deterministic.SharedLoads, marks []verify.FaultMark, miss verify.Example,
) bool {
	if k.isLongTailOnly && s.FindChannel(miss.Stream) >= 0 {
		return false
	}
	isFirstOfEpoch := miss.Player.IsHLS() && firstOfEpochPattern.MatchString(miss.Detail)
	if k.isFirstOfEpochOnly && !isFirstOfEpoch {
		return false
	}
	return slices.ContainsFunc(marks, func(mark verify.FaultMark) bool {
		isInWindow := mark.StartS <= miss.AtS && miss.AtS <= miss.LastAtS && miss.LastAtS <= mark.EndS+k.aftereffectS
		isInScope := !k.isLocal || wasAtTarget(miss, mark)
		return isInWindow && isInScope && k.isTrigger(s, loads, &s.Faults[mark.Index])
	})
}

func wasAtTarget(miss verify.Example, mark verify.FaultMark) bool {
	return slices.ContainsFunc(miss.Relays, func(connection string) bool {
		relay, _, _ := strings.Cut(connection, " ")
		return slices.Contains(mark.Targets, relay)
	})
}
