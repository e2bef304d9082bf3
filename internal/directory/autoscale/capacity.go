package autoscale

import (
	"math"
	"sort"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// assumedLimitShare is an instance's Limit over its link rate until one reports.
	assumedLimitShare = 0.9
	// minAssumedLimitShare keeps a few instances that admit little from inflating the order.
	minAssumedLimitShare = 0.5
	// minCapacityRatio of the owned capacity must remain with the ordered instances. It is below 1 since a second relay
	// of equal size adds a failover reserve, at about the same capacity.
	minCapacityRatio = 0.9
	// viewerRateTolerance is the share of its maximum viewer rate from which a relay counts as limited by it.
	viewerRateTolerance = 0.99
)

// capacityModel predicts what the cluster admits with any number of instances. That number sizes the failover
// reserve, and so changes every relay's limit: the first large instance can take as much from the others as it adds.
type capacityModel struct {
	totals
	// instanceRate is the configured link rate of a new instance, and runningRate the mean of those that run.
	instanceRate, runningRate float64
	fixedLinks                ledger.Links // of the fixedRelays
}

func newCapacityModel(t totals, instanceRate float64) *capacityModel {
	m := &capacityModel{totals: t, instanceRate: instanceRate, runningRate: instanceRate}
	if t.rentedLinkRate > 0 {
		m.runningRate = t.rentedLinkRate / float64(t.rentedCount)
	}
	for _, relay := range t.fixedRelays {
		m.fixedLinks.Add(relay.getTier(), relay.LinkRate, 1)
	}
	return m
}

// getTier does not tell cloud relays from edges, since they have the same limits.
func (r Relay) getTier() topology.Tier {
	if r.Central {
		return topology.TierCentral
	}
	return topology.TierEdge
}

// getLimits returns the share of its link, and the rate of viewers, that relay admits beside instanceCount instances.
func (m *capacityModel) getLimits(relay Relay, instanceCount int) (share, maxViewerRate float64) {
	if !m.hasLinkRates {
		return 1, math.Inf(1)
	}
	links := m.fixedLinks
	// As edges, they leave out ledger.Fleet.MinCentralShare, which no failover reserve covers. An order must not rely on it.
	links.Add(topology.TierEdge, m.runningRate, min(instanceCount, m.rentedCount))
	links.Add(topology.TierEdge, m.instanceRate, instanceCount-m.rentedCount)
	shares := ledger.GetShares(relay.getTier(), links.ComputeFleet(ledger.DefaultReserveFactor))
	return shares[ledger.PriorityCrowd], links.ComputeMaxViewerRate(relay.getTier(), relay.LinkRate, ledger.DefaultReserveFactor)
}

// estimateLimit converts the present limit of relay to its limit beside instanceCount instances. The present limit is
// bounded by the link, if that is known, since a report can predate the last change of the reserve.
func (m *capacityModel) estimateLimit(relay Relay, instanceCount int) float64 {
	presentShare, presentViewerRate := m.getLimits(relay, m.rentedCount)
	share, maxViewerRate := m.getLimits(relay, instanceCount)
	limit, otherLoad := relay.Limit, relay.Reserved-relay.ViewerReserved
	isLimitedByViewerRate := limit >= otherLoad+viewerRateTolerance*presentViewerRate
	if linkLimit := relay.LinkRate * presentShare; relay.LinkRate > 0 && (limit > linkLimit || isLimitedByViewerRate) {
		limit = linkLimit
	}
	return min(limit*share/presentShare, otherLoad+maxViewerRate)
}

// estimateFixedCapacity returns what the relays that the planner does not manage admit beside instanceCount instances.
func (m *capacityModel) estimateFixedCapacity(instanceCount int) (capacity float64) {
	for _, relay := range m.fixedRelays {
		capacity += m.estimateLimit(relay, instanceCount)
	}
	return capacity
}

// estimateRunningLimit returns what each running instance would admit on average, if there were instanceCount.
// One that admits nothing, such as one without a valid certificate, gives no estimate for its successors.
func (m *capacityModel) estimateRunningLimit(instanceCount int) float64 {
	total := m.rentedCapacity + float64(m.rentedZeroLimitCount)*minAssumedLimitShare*m.runningRate
	return m.estimateLimit(Relay{LinkRate: m.runningRate, Load: Load{Limit: total / float64(m.rentedCount)}}, instanceCount)
}

// estimateInstanceLimit returns what a new instance is expected to admit as one of instanceCount.
func (m *capacityModel) estimateInstanceLimit(instanceCount int) float64 {
	share, maxViewerRate := m.getLimits(Relay{LinkRate: m.instanceRate}, instanceCount)
	if m.rentedCount == 0 {
		return min(m.instanceRate*min(assumedLimitShare, share), maxViewerRate)
	}
	limit := m.estimateRunningLimit(instanceCount) * min(m.instanceRate/m.runningRate, 1)
	return min(max(limit, m.instanceRate*min(minAssumedLimitShare, share)), maxViewerRate)
}

// estimateCapacity returns what the cluster admits with instanceCount instances.
func (m *capacityModel) estimateCapacity(instanceCount int) float64 {
	runningCount := min(instanceCount, m.rentedCount)
	capacity := m.estimateFixedCapacity(instanceCount) + float64(instanceCount-runningCount)*m.estimateInstanceLimit(instanceCount)
	if runningCount > 0 {
		capacity += float64(runningCount) * m.estimateRunningLimit(instanceCount)
	}
	return capacity
}

// countInstances returns how many instances serve demand. Once any are needed,
// it adds capacity for the viewers of the largest relay: the failover reserve
// absorbs a failure or a drain, but newcomers wait until it is free again.
func (m *capacityModel) countInstances(demand float64) int {
	demand += m.domainReserve
	if !(demand > m.estimateFixedCapacity(0) && m.instanceRate > 0) {
		return 0
	}
	return sort.Search(math.MaxInt32, func(count int) bool {
		return m.estimateCapacity(count) >= demand+m.largestViewerLoad
	})
}

// limitCount returns count within quota, or 0 if so few instances would limit the central relays by more than they add.
func (m *capacityModel) limitCount(count, quota int) int {
	if count = min(count, quota); m.estimateCapacity(count) < minCapacityRatio*m.estimateCapacity(0) {
		return 0
	}
	return count
}

// countKeptInstances is countInstances, but 0 if limitCount is. Instances beyond the quota stay while they are needed.
func (m *capacityModel) countKeptInstances(demand float64, quota int) int {
	count := m.countInstances(demand)
	if m.limitCount(count, max(quota, m.rentedCount)) == 0 {
		return 0
	}
	return count
}
