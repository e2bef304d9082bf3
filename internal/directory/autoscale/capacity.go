package autoscale

import (
	"math"
	"sort"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// assumedLimitShare is an instance's Limit over its link rate until one reports.
const assumedLimitShare = 0.9

// capacityModel predicts what the cluster admits with any number of instances. That number sizes the failover
// reserve, and so changes every relay's limit: the first large instance can take as much from the others as it adds.
type capacityModel struct {
	totals
	instanceRate float64
	// fixedRate and largestFixedRate are of the links of the fixedRelays that hold the reserve.
	fixedRate, largestFixedRate float64
	centralCount                int
}

// newCapacityModel prefers the link rate that the instances report to a lower instanceRate from the settings.
func newCapacityModel(t totals, instanceRate float64) *capacityModel {
	m := &capacityModel{totals: t, instanceRate: max(instanceRate, t.rentedLinkRate)}
	for _, relay := range t.fixedRelays {
		if relay.Central {
			m.centralCount++
		} else {
			m.fixedRate += relay.LinkRate
			m.largestFixedRate = max(m.largestFixedRate, relay.LinkRate)
		}
	}
	return m
}

// getLimitShare returns the share of its link that a relay of tier admits beside instanceCount instances.
func (m *capacityModel) getLimitShare(tier topology.Tier, instanceCount int) float64 {
	if !m.hasLinkRates {
		return 1
	}
	largestRate := m.largestFixedRate
	if instanceCount > 0 {
		largestRate = max(largestRate, m.instanceRate)
	}
	reserve := ledger.ComputeReserveShare(largestRate, m.fixedRate+float64(instanceCount)*m.instanceRate, ledger.DefaultReserveFactor)
	return ledger.GetShares(tier, ledger.Fleet{ReserveShare: reserve, CentralCount: m.centralCount})[ledger.PriorityCrowd]
}

// newLimitScaler returns a function from the present limit of a relay of tier to its limit beside instanceCount instances.
// It is bounded by the link, if that is known, since a report can predate the last change of the reserve.
func (m *capacityModel) newLimitScaler(tier topology.Tier, instanceCount int) func(limit, linkRate float64) float64 {
	presentShare, share := m.getLimitShare(tier, m.rentedCount), m.getLimitShare(tier, instanceCount)
	return func(limit, linkRate float64) float64 {
		if linkRate > 0 {
			limit = min(limit, linkRate*presentShare)
		}
		return limit * share / presentShare
	}
}

// estimateFixedCapacity returns what the relays that the planner does not manage admit beside instanceCount instances.
func (m *capacityModel) estimateFixedCapacity(instanceCount int) (capacity float64) {
	scaleCentral, scaleEdge := m.newLimitScaler(topology.TierCentral, instanceCount), m.newLimitScaler(topology.TierEdge, instanceCount)
	for _, relay := range m.fixedRelays {
		if relay.Central {
			capacity += scaleCentral(relay.Limit, relay.LinkRate)
		} else {
			capacity += scaleEdge(relay.Limit, relay.LinkRate)
		}
	}
	return capacity
}

// estimateInstanceLimit returns what each of instanceCount instances is expected to admit. The
// lower bound keeps a few relays that admit nothing from inflating the order.
func (m *capacityModel) estimateInstanceLimit(instanceCount int) float64 {
	if m.rentedCount == 0 {
		return m.instanceRate * min(assumedLimitShare, m.getLimitShare(topology.TierCloud, instanceCount))
	}
	limit := max(m.rentedCapacity/float64(m.rentedCount), m.instanceRate/2)
	return m.newLimitScaler(topology.TierCloud, instanceCount)(limit, m.instanceRate)
}

// countInstances returns how many instances serve demand. Once any are needed,
// it adds capacity for the viewers of the largest relay: the failover reserve
// absorbs a failure or a drain, but newcomers wait until it is free again.
func (m *capacityModel) countInstances(demand float64) int {
	if !(demand > m.estimateFixedCapacity(0) && m.instanceRate > 0) {
		return 0
	}
	return sort.Search(math.MaxInt32, func(count int) bool {
		return m.estimateFixedCapacity(count)+float64(count)*m.estimateInstanceLimit(count) >= demand+m.largestViewerLoad
	})
}
