package admission

import (
	"cmp"
	"math"

	"github.com/vokalo-live/vokalo/internal/resource"
)

// The classes of a relay's resource.Load.
const (
	classViewers = iota
	classViewerBytes
	classExtraWrites
	classBroadcasters
	classGatewayBytes
	classSubscriptions
	classParentBytes
	classRequests // per second; it keeps the cost of a crowd out of the other estimates, and is never reserved
	classCount
)

// initialCosts are of the order that a server core has with TLS. The model corrects them within seconds.
// The kernel holds about half a second of each viewer's bytes.
var initialCosts = [classCount]resource.Cost{
	classViewers:       {Cores: 25e-6, Memory: 2 << 10, Buffers: 4 << 10, Descriptors: 1},
	classViewerBytes:   {Cores: 0.5e-9, Memory: 0.02, Buffers: 0.5},
	classExtraWrites:   {Cores: 13e-6},
	classBroadcasters:  {Cores: 300e-6, Memory: 32 << 10, Buffers: 16 << 10, Descriptors: 1},
	classGatewayBytes:  {Cores: 1e-9, Memory: 0.5},
	classSubscriptions: {Cores: 20e-6, Memory: 1 << 10},
	classParentBytes:   {Cores: 1e-9, Memory: 0.1},
	classRequests:      {Cores: 80e-6, Memory: 4 << 10},
}

// assumedBroadcasterShare of the link is the cost of a broadcaster until there is one.
const assumedBroadcasterShare = 0.01

// spareCPUUsage is the usage below which a relay takes on optional work.
const spareCPUUsage = 0.7

func (c *Controller) getLoad() resource.Load {
	return resource.Load{
		classViewers: float64(c.viewerCount), classViewerBytes: c.viewerRate, classExtraWrites: c.extraWriteRate,
		classBroadcasters: float64(c.broadcasterCount), classGatewayBytes: c.gatewayRate,
		classSubscriptions: float64(c.subscriptionCount), classParentBytes: c.parentRate,
	}
}

// ResourceState is the result of ObserveResources.
type ResourceState struct {
	Condition   resource.Condition
	Usage       resource.Usage
	Cores       float64 // that the relay can count on
	IntakeCores float64 // of which handshakes and refusals may use what is left
}

// ObserveResources learns the costs of the present load from sample, and takes over its limits. isLate says that admitted
// clients' work is behind schedule. Until the first call, only the link limits admission.
func (c *Controller) ObserveResources(sample resource.Sample, subscriptionCount int, isLate bool) ResourceState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.subscriptionCount = subscriptionCount
	load := c.getLoad()
	load[classRequests] = float64(c.requestCount) / max(sample.At.Sub(c.observedAt), TickInterval/2).Seconds()
	c.requestCount, c.observedAt = 0, sample.At
	condition := c.resources.Observe(sample, load, isLate)
	c.intake.observe(sample, c.resources.GetCoresForElasticWork())
	return ResourceState{Condition: condition, Usage: c.resources.GetUsage(c.getLoad()), Cores: c.resources.GetCores(), IntakeCores: c.resources.GetCoresForElasticWork()}
}

// HasSpareCPU reports whether there is CPU for optional work, such as more writes per viewer.
func (c *Controller) HasSpareCPU() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.resources.GetUsage(c.getLoad()).CPU < spareCPUUsage && !c.intake.isShortOfCPU()
}

// convertLimitToUsage returns the usage of the other resources that corresponds to limit, a rate on the link.
// Each resource thus has the same failover reserve.
func (c *Controller) convertLimitToUsage(limit float64) float64 {
	return limit / (fillShare * c.linkRate)
}

// getFreeCapacity returns the rate left below limit on the link or, if that is less, the rate of
// the clients for which CPU, memory and descriptors are left. It is negative above the limit.
func (c *Controller) getFreeCapacity(limit float64) float64 {
	capacity, load := limit-c.getReserved(), c.getLoad()
	unit, unitRate := resource.Load{classViewers: 1, classViewerBytes: c.meanCost, classExtraWrites: c.extraWriteRate / max(load[classViewers], 1)}, c.meanCost
	if c.meanCost == 0 { // no viewer has asked yet, so the next clients are taken for broadcasters
		unitRate = cmp.Or(c.gatewayRate/max(load[classBroadcasters], 1), assumedBroadcasterShare*c.linkRate)
		unit = resource.Load{classBroadcasters: 1, classGatewayBytes: unitRate}
	}
	if count := c.resources.GetHeadroom(load, unit, c.convertLimitToUsage(limit)); !math.IsInf(count, 0) {
		capacity = min(capacity, count*unitRate)
	}
	return capacity
}

func (c *Controller) hasResourcesForBroadcaster(cost float64) bool {
	unit := resource.Load{classBroadcasters: 1, classGatewayBytes: cost}
	return c.resources.GetHeadroom(c.getLoad(), unit, c.convertLimitToUsage(c.limits.broadcaster)) >= 1
}
