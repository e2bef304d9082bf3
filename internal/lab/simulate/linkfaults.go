package simulate

import (
	"errors"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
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
	if fault == nil {
		delete(node.linkFaults, faultIndex)
	} else {
		node.linkFaults[faultIndex] = *fault
	}
	return i.updateLink(node)
}

// updateLink requires node.mutex.
func (i *injector) updateLink(node *nodeFaults) error {
	faults := slices.Collect(maps.Values(node.linkFaults))
	settings := combineLinkFaults(node.Spec, faults, unlimitedBaseRate/i.scenario.ByteDivisor, i.clientEndpoints)
	return errors.Join(node.Link.SetRates(settings.rates), node.Link.SetBlocked(settings.inbound, settings.outbound))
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
			node.linkFaults[index] = fault
			errs = append(errs, i.updateLink(node))
		}
		node.mutex.Unlock()
	}
	return errors.Join(errs...)
}
