package admission

import "github.com/vokalo-live/vokalo/internal/topology"

// Shares of a link's wire rate.
const (
	// PaceShare is the rate at which a relay writes.
	PaceShare = 0.99
	// fillShare is the most that is ever reserved. The rest carries joins,
	// refusals and TCP acknowledgements, and lets a late viewer catch up.
	fillShare = 0.95
	// lastResortShare may be reserved for a resume that has nowhere else to go.
	lastResortShare = 0.97

	minReserveShare = 0.015
	maxReserveShare = 0.5
	// smallStreamShare of the reserve is open to streams other than the dominant one.
	smallStreamShare = 0.01
	// upgradeMarginShare is left to newcomers, so that upgrades do not queue ordinary churn.
	upgradeMarginShare = 0.015

	// A central relay keeps more back: it must absorb a failed peer's subscribers
	// and broadcasters, and the parent duty cannot be queued.
	centralViewerShare      = 0.72
	centralBroadcasterShare = 0.80
	centralResumeShare      = 0.90
)

// DefaultReserveFactor leaves a quarter of slack for the random choice of fallbacks.
const DefaultReserveFactor = 1.25

// shares depend only on the view, so every relay can compute every other's limits.
type shares struct {
	reserve      float64
	centralCount int
}

// limits are the reserved rates up to which each kind of request is admitted, in ascending order.
type limits struct {
	viewer, smallStream, broadcaster, drain, displaced, resume float64

	upgradeMargin float64
}

func computeReserveShare(largestRate, totalRate, factor float64) float64 {
	if totalRate <= largestRate {
		return minReserveShare // a single relay has no peer to stand in for
	}
	// The survivors' reserves, each a share r of the link, must hold factor times
	// the largest relay's load, which is itself fillShare - r of its link.
	others := totalRate - largestRate
	return min(max(factor*largestRate*fillShare/(others+factor*largestRate), minReserveShare), maxReserveShare)
}

func (s shares) getLimits(tier topology.Tier, rate float64) limits {
	viewer := fillShare - s.reserve
	l := limits{
		viewer:      viewer,
		smallStream: viewer + min(smallStreamShare, s.reserve/2),
		broadcaster: viewer + s.reserve/2,
		drain:       viewer + s.reserve/2,
		resume:      fillShare,
	}
	// The quarter of the reserve lets a small audience follow higher bitrates on a relay that is full.
	l.displaced = max(l.drain, l.smallStream+s.reserve/4)
	if tier == topology.TierCentral {
		broadcaster := centralBroadcasterShare
		if s.centralCount > 1 {
			broadcaster = min(broadcaster, fillShare*float64(s.centralCount-1)/float64(s.centralCount))
		}
		viewer = min(viewer, broadcaster*centralViewerShare/centralBroadcasterShare)
		l = limits{viewer: viewer, smallStream: viewer, broadcaster: broadcaster, drain: broadcaster, displaced: broadcaster, resume: centralResumeShare}
	}
	return limits{l.viewer * rate, l.smallStream * rate, l.broadcaster * rate, l.drain * rate, l.displaced * rate, l.resume * rate, upgradeMarginShare * rate}
}
