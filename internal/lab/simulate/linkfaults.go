package simulate

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// unlimitedBaseRate is the rate that a throttle multiplies on a link without a
// configured one (a directory replica's): 1 Gbit/s before byte_divisor.
const unlimitedBaseRate = 1e9 / 8

// linkFault is a partition or throttle that is in effect.
type linkFault struct {
	scenario.Fault
	// knownNodes lists the nodes of all hosts when the fault fired.
	knownNodes []nodeState
}

// linkSettings is the combined effect of a node's link faults.
type linkSettings struct {
	rates             network.Rates
	inbound, outbound network.Peers
}

// combineLinkFaults multiplies the throttles and unites the partitions.
func combineLinkFaults(node cluster.Spec, faults []linkFault, baseRate float64, clients clientEndpoints) linkSettings {
	settings := linkSettings{rates: node.GetRates()}
	applyFault := func(fault linkFault, rate *float64, blocked *network.Peers) {
		if fault.Action == scenario.ActionThrottle {
			if *rate == 0 {
				*rate = baseRate
			}
			*rate *= fault.Factor
			return
		}
		peers := selectPeers(fault.From, node, fault.knownNodes, clients)
		blocked.All = blocked.All || peers.All
		blocked.Endpoints = append(blocked.Endpoints, peers.Endpoints...)
	}
	for _, fault := range faults {
		if fault.Direction != scenario.DirectionOutbound {
			applyFault(fault, &settings.rates.Inbound, &settings.inbound)
		}
		if fault.Direction != scenario.DirectionInbound {
			applyFault(fault, &settings.rates.Outbound, &settings.outbound)
		}
	}
	return settings
}

// setLinkFault adds a fault to the node's link, or removes it if fault is nil.
func (i *injector) setLinkFault(node *nodeFaults, faultIndex int, fault *linkFault) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return i.changeLink(node.Spec, node.Link, node.linkFaults, faultIndex, fault)
}

// changeLink sets faults[faultIndex], or deletes it if fault is nil, and applies all of faults to link.
func (i *injector) changeLink(
	spec cluster.Spec, link network.Shaper, faults map[int]linkFault, faultIndex int, fault *linkFault,
) error {
	if fault == nil {
		delete(faults, faultIndex)
	} else {
		faults[faultIndex] = *fault
	}
	baseRate := unlimitedBaseRate / i.scenario.ByteDivisor
	settings := combineLinkFaults(spec, slices.Collect(maps.Values(faults)), baseRate, i.clientEndpoints)
	return errors.Join(link.SetRates(settings.rates), link.SetBlocked(settings.inbound, settings.outbound))
}

// extendPartitions makes the partitions in effect cover a node that is about to start.
func (i *injector) extendPartitions(added *cluster.Node) error {
	i.mutex.Lock()
	nodes := slices.Collect(maps.Values(i.nodes))
	i.mutex.Unlock()
	var errs []error
	for _, node := range nodes {
		node.mutex.Lock()
		for index, fault := range node.linkFaults {
			fault.knownNodes = append(slices.Clip(fault.knownNodes), nodeState{Spec: added.Spec, Endpoint: added.Link.GetEndpoint()})
			errs = append(errs, i.changeLink(node.Spec, node.Link, node.linkFaults, index, &fault))
		}
		node.mutex.Unlock()
	}
	return errors.Join(errs...)
}

// runSiteFault applies a fault to the site's link at its time, if this host has the site.
func (i *injector) runSiteFault(ctx context.Context, faultIndex int) {
	fault := i.scenario.Faults[faultIndex]
	if i.cluster.Site == nil || !i.clock.waitUntil(ctx, scenario.Seconds(fault.AtS)) {
		return
	}
	if fault.Action == scenario.ActionPartition {
		fault.From, fault.Direction = []scenario.Tier{scenario.FromAll}, scenario.DirectionBoth
	} else {
		fault.Direction = scenario.DirectionOutbound
	}
	i.repeatFault(ctx, faultIndex, string(scenario.TierSite), func(event verify.FaultEvent) {
		i.logger.Info("fault", "index", faultIndex, "action", fault.Action, "node", event.Node)
		err := i.setSiteFault(faultIndex, &linkFault{Fault: fault})
		if err == nil {
			i.holdFault(ctx, &event)
		}
		i.addEvent(event, errors.Join(err, i.setSiteFault(faultIndex, nil)))
	})
}

// setSiteFault adds a fault to the site's link, or removes it if fault is nil.
func (i *injector) setSiteFault(faultIndex int, fault *linkFault) error {
	i.siteMutex.Lock()
	defer i.siteMutex.Unlock()
	return i.changeLink(cluster.NewSiteSpec(i.scenario), i.cluster.Site, i.siteFaults, faultIndex, fault)
}
