package healthscore

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// MaxEjectedShare of a tier's link rate is the most that penalties take out of use.
	MaxEjectedShare = 0.35
	// A fault is shared if over half of a tier's relays, and at least two, have one within sharedFaultWindow,
	// or still have a penalty. A host that starves all of its relays does not hit them in the same seconds.
	sharedFaultWindow = 4 * time.Second
	// maxPenaltyCount bounds the list in each hint.
	maxPenaltyCount = 256

	// A relay is the last choice as a fallback and a parent while its factor is below DemotionFactor.
	DemotionFactor = 0.5
	// From RelapseLevel a relay gives up its slots and its sellers.
	RelapseLevel = 1.5
	// From ReplacementLevel a cloud relay is replaced.
	ReplacementLevel = 2.5
)

// Relay is a relay that the leader hears, with its latest report.
type Relay struct {
	Node   *topology.Node
	Report *topology.Report
}

// Assessment is the comparison of all relays at one time. The zero value has no penalty.
type Assessment struct {
	tiers          map[topology.Tier]tierTotals
	penalties      []topology.Penalty
	failoverCounts map[uint16]int
}

type tierTotals struct {
	relayCount, faultCount int
	linkRate, ejectedRate  float64
}

func (t tierTotals) isFaultShared() bool { return t.faultCount >= 2 && 2*t.faultCount > t.relayCount }

// getRelief returns the share of each penalty that must be waived for the tier to keep its capacity.
func (t tierTotals) getRelief() float64 {
	if t.ejectedRate <= MaxEjectedShare*t.linkRate {
		return 0
	}
	return 1 - MaxEjectedShare*t.linkRate/t.ejectedRate
}

// Assess compares relays.
func Assess(relays []Relay) Assessment {
	a := Assessment{tiers: map[topology.Tier]tierTotals{}, failoverCounts: map[uint16]int{}}
	for _, relay := range relays {
		totals := a.tiers[relay.Node.Tier]
		totals.relayCount++
		totals.linkRate += relay.Node.EgressRate
		if health := relay.Report.Health; health != nil {
			totals.ejectedRate += (1 - health.Factor) * relay.Node.EgressRate
			if health.HasRecentFault || health.Factor < 1 {
				totals.faultCount++
			}
		}
		a.tiers[relay.Node.Tier] = totals
		for _, failovers := range relay.Report.Failovers {
			a.failoverCounts[failovers.Tag] += failovers.Count
		}
	}
	for _, relay := range relays {
		if factor := a.GetFactor(relay); factor < 1 {
			penalty := topology.Penalty{NodeID: relay.Node.ID, Percent: int(100 * factor)}
			penalty.WithheldRate = int64(relay.Report.Health.WithheldRate)
			a.penalties = append(a.penalties, penalty)
		}
	}
	slices.SortStableFunc(a.penalties, func(a, b topology.Penalty) int { return cmp.Compare(a.Percent, b.Percent) })
	a.penalties = a.penalties[:min(len(a.penalties), maxPenaltyCount)]
	return a
}

// GetFactor returns the share of its capacity that relay offers.
func (a *Assessment) GetFactor(relay Relay) float64 {
	if relay.Report.Health == nil {
		return 1
	}
	return applyRelief(relay.Report.Health.Factor, a.tiers[relay.Node.Tier].getRelief())
}

// GetHint returns what node is told.
func (a *Assessment) GetHint(node *topology.Node) topology.HealthHint {
	totals := a.tiers[node.Tier]
	return topology.HealthHint{
		Penalties: a.penalties, Relief: totals.getRelief(), IsFaultShared: totals.isFaultShared(),
		FailoverCount: a.failoverCounts[topology.ComputeTag(topology.HashString(node.ID))],
	}
}
