package ledger

import (
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Priority says how far a request may fill a relay.
type Priority uint8

// The priorities below PriorityKeep add load to the cluster, and the others move it.
const (
	PriorityOptional   Priority = iota // replay and transcodes
	PriorityUpgrade                    // a higher rendition
	PriorityCrowd                      // a new viewer of a dominant stream
	PriorityNewcomer                   // a new viewer of another stream
	PriorityBalance                    // a viewer that is moved for balance
	PrioritySeller                     // a new seller, or one that is moved for balance
	PriorityKeep                       // viewers above its limit are in the failover reserve
	PriorityDrain                      // a client that is moved by a drain
	PriorityDisplaced                  // a viewer whose rendition has a higher bitrate than before
	PriorityResume                     // a client that has lost its relay
	PriorityLastResort                 // the same, with nowhere else to go; clients above its limit leave at once
	priorityCount
)

// Shares of a link's wire rate.
const (
	// PaceShare is the rate at which a relay writes.
	PaceShare = 0.99
	// FillShare is the limit of PriorityResume. The rest carries joins, refusals and TCP acknowledgements, and lets a
	// late viewer catch up.
	FillShare       = 0.95
	lastResortShare = 0.97
	optionalShare   = 0.85

	minReserveShare = 0.015
	// MaxReserveShare bounds ComputeReserveShare. A relay that would need more must limit its own load.
	MaxReserveShare = 0.5
	// smallStreamShare of the link is open to streams other than the dominant one.
	smallStreamShare = 0.01
	// sellerReserveShare of the reserve is open to new sellers. That is half of its slack, since they also add to the
	// load of the relay that fails.
	sellerReserveShare = 0.1
	// upgradeMarginShare is left to newcomers, so that upgrades do not queue ordinary churn.
	upgradeMarginShare = 0.015

	// A central relay keeps more back: it must absorb a failed peer's subscribers and sellers, and the parent duty
	// cannot be queued.
	centralViewerShare = 0.72
	centralSellerShare = 0.80
	centralResumeShare = 0.90
)

// DefaultReserveFactor leaves a quarter of slack for the random choice of fallbacks.
const DefaultReserveFactor = 1.25

// estimateMargins are added to the limits of resumes, in the resources whose costs are only estimated. A full relay's
// estimate drifts by more than a small reserve, which that drift must not use up.
var estimateMargins = resource.Usage{CPU: 0.1, Memory: 0.3, Descriptors: 0.02}

// Fleet depends only on the view, so every relay can compute every other's limits.
type Fleet struct {
	ReserveShare float64 // of each link; see ComputeReserveShare
	CentralCount int
	// MinCentralShare of a central relay's link stays open to viewers; see Links.ComputeFleet.
	MinCentralShare float64
}

// ComputeReserveShare returns the share of each link with which the others hold factor times the load of the largest.
func ComputeReserveShare(largestRate, totalRate, factor float64) float64 {
	if totalRate <= largestRate {
		return minReserveShare // a single relay has no peer to stand in for
	}
	// That load is itself FillShare of its link, less the reserve.
	share := factor * largestRate * FillShare / (totalRate - largestRate + factor*largestRate)
	return min(max(share, minReserveShare), MaxReserveShare)
}

// Shares are the shares of a link up to which each priority may reserve.
type Shares [priorityCount]float64

// GetShares returns the limits of a relay of tier.
func GetShares(tier topology.Tier, fleet Fleet) (s Shares) {
	reserve := fleet.ReserveShare
	s[PriorityCrowd] = FillShare - reserve
	s[PriorityNewcomer] = s[PriorityCrowd] + min(smallStreamShare, reserve/2)
	s[PrioritySeller] = max(s[PriorityNewcomer], s[PriorityCrowd]+sellerReserveShare*reserve)
	s[PriorityDrain] = s[PriorityCrowd] + reserve/2
	// The quarter of the reserve lets a small audience follow higher bitrates on a relay that is full.
	s[PriorityDisplaced] = max(s[PriorityDrain], s[PriorityNewcomer]+reserve/4)
	s[PriorityResume] = FillShare
	if tier == topology.TierCentral {
		s[PrioritySeller] = centralSellerShare
		if count := float64(fleet.CentralCount); count > 1 {
			s[PrioritySeller] = min(centralSellerShare, FillShare*(count-1)/count)
		}
		s[PriorityCrowd] = min(max(s[PriorityCrowd], fleet.MinCentralShare), s[PrioritySeller]*centralViewerShare/centralSellerShare)
		s[PriorityNewcomer] = s[PriorityCrowd]
		s[PriorityDrain], s[PriorityDisplaced] = s[PrioritySeller], s[PrioritySeller]
		s[PriorityResume] = centralResumeShare
	}
	s[PriorityOptional] = optionalShare
	s[PriorityUpgrade] = s[PriorityCrowd] - upgradeMarginShare
	s[PriorityBalance] = s[PriorityCrowd]
	s[PriorityKeep] = s[PriorityNewcomer]
	s[PriorityLastResort] = lastResortShare
	return s
}

// movedSubscriptionFactor covers the catch-up of a failed parent's subscriptions, and their uneven spread over the others.
const movedSubscriptionFactor = 2.25

// GetParentShare returns the share of the link of a relay of tier that newcomers' subscriptions may fill. The other
// central relays then hold a failed one's subscribers, with the slack of DefaultReserveFactor on their whole load or of
// movedSubscriptionFactor on what moves.
func GetParentShare(tier topology.Tier, fleet Fleet) float64 {
	factor := DefaultReserveFactor
	if tier == topology.TierCentral && fleet.CentralCount > 1 {
		moved := 1 / float64(fleet.CentralCount-1)
		factor = max(factor, min(factor*(1+moved), 1+movedSubscriptionFactor*moved))
	}
	return FillShare / factor
}

// getMaxUsage returns the limits of priority in the other resources. They follow the link's, so each resource has the
// same failover reserve.
func (s *Shares) getMaxUsage(priority Priority) resource.Usage {
	usage, marginShare := s[priority]/FillShare, 0.0
	switch {
	case priority >= PriorityResume:
		marginShare = 1
	case priority >= PriorityKeep:
		marginShare = 0.5
	}
	return resource.Usage{
		CPU:         usage + marginShare*estimateMargins.CPU,
		Memory:      usage + marginShare*estimateMargins.Memory,
		Descriptors: usage + marginShare*estimateMargins.Descriptors,
	}
}
