package ledger

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Links sums the link rates of the usable relays. Admission and the autoscaler derive the same limits from it.
type Links struct {
	centralCount int
	centralRate  float64
	// outsideRate and largestRate are of the edges and cloud relays, which hold the failover reserve.
	outsideRate, largestRate float64
	hasEdge                  bool
}

// Add counts relayCount relays of tier, each with linkRate.
func (l *Links) Add(tier topology.Tier, linkRate float64, relayCount int) {
	if tier == topology.TierCentral {
		l.centralCount += relayCount
		l.centralRate += linkRate * float64(relayCount)
	} else if relayCount > 0 {
		l.outsideRate += linkRate * float64(relayCount)
		l.largestRate, l.hasEdge = max(l.largestRate, linkRate), l.hasEdge || tier != topology.TierCloud
	}
}

// ComputeFleet sizes the reserve for reserveFactor times the load of the largest edge or cloud relay. In a cluster
// without edges, the cloud relays take no more capacity from the central relays than they add.
func (l Links) ComputeFleet(reserveFactor float64) Fleet {
	fleet := Fleet{ReserveShare: ComputeReserveShare(l.largestRate, l.outsideRate, reserveFactor), CentralCount: l.centralCount}
	if !l.hasEdge && l.outsideRate > 0 && l.centralRate > 0 {
		ownedShare := GetShares(topology.TierCentral, Fleet{ReserveShare: minReserveShare, CentralCount: l.centralCount})[PriorityCrowd]
		addedRate := GetShares(topology.TierCloud, fleet)[PriorityCrowd] * l.outsideRate
		fleet.MinCentralShare = max(ownedShare-addedRate/l.centralRate, 0)
	}
	return fleet
}

// ComputeMaxViewerRate returns the rate of viewers that the others' reserves can take over from a relay of tier with
// linkRate, or +Inf if the relay's shares already ensure that.
func (l Links) ComputeMaxViewerRate(tier topology.Tier, linkRate, reserveFactor float64) float64 {
	fleet := l.ComputeFleet(reserveFactor)
	if tier == topology.TierCentral {
		if l.largestRate == 0 {
			return math.Inf(1)
		}
		return max(l.largestRate*FillShare, linkRate*fleet.MinCentralShare) // the reserve is sized for the former
	}
	if fleet.ReserveShare < MaxReserveShare || linkRate <= l.outsideRate/2 {
		return math.Inf(1)
	}
	central := GetShares(topology.TierCentral, fleet)
	reserve := fleet.ReserveShare*max(l.outsideRate-linkRate, 0) + (central[PriorityResume]-central[PriorityCrowd])*l.centralRate
	return reserve / reserveFactor
}
