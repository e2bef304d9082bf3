package cluster

import (
	"fmt"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Spec describes one node.
type Spec struct {
	ID     string        `json:"id"`
	Tier   scenario.Tier `json:"tier"`
	Region string        `json:"region,omitempty"`
	// Hall is set for origins, and by topology.halls. Shard is set for origins.
	Hall  string `json:"hall,omitempty"`
	Shard int    `json:"shard,omitempty"`
	// IngressMbps and EgressMbps are real link rates; 0 is unlimited.
	IngressMbps float64 `json:"ingress_mbps,omitempty"`
	EgressMbps  float64 `json:"egress_mbps,omitempty"`
	// CPUCores is the CPU quota; 0 is unlimited.
	CPUCores float64 `json:"cpu_cores,omitempty"`
}

// GetRates returns the limits of the node's link.
func (s Spec) GetRates() network.Rates {
	return network.Rates{Inbound: config.ConvertMbps(s.IngressMbps), Outbound: config.ConvertMbps(s.EgressMbps)}
}

// ListOwnedSpecs returns the nodes of the scenario's topology, without the cloud:
// directory replicas, origins by shard, central relays, then edges in the order
// of ListEdges.
func ListOwnedSpecs(s *scenario.Scenario) []Spec {
	var specs []Spec
	for index := range s.Topology.Directory.Replicas {
		specs = append(specs, Spec{
			ID: fmt.Sprintf("directory-%d", index+1), Tier: scenario.TierDirectory, Hall: s.Topology.GetHall(index),
		})
	}
	origins := s.Topology.Origins
	for shard := range origins.Shards {
		for _, hall := range topology.Halls {
			specs = append(specs, Spec{
				ID: fmt.Sprintf("origin-%s%d", hall, shard), Tier: scenario.TierOrigin, Hall: hall, Shard: shard,
				IngressMbps: s.ScaleMbps(origins.IngressMbps), EgressMbps: s.ScaleMbps(origins.EgressMbps), CPUCores: origins.CPUCores,
			})
		}
	}
	central := s.Topology.Central
	for index := range central.Count {
		id := fmt.Sprintf("central-%d", index+1)
		spec := newRelaySpec(id, scenario.TierCentral, "", s.ScaleMbps(central.Mbps), central.CPUCores)
		spec.Hall = s.Topology.GetHall(index)
		specs = append(specs, spec)
	}
	for _, edge := range s.ListEdges() {
		id := fmt.Sprintf("edge-%d-%d", edge.RegionIndex+1, edge.IndexInRegion+1)
		specs = append(specs, newRelaySpec(id, scenario.TierEdge, edge.Region, s.ScaleMbps(edge.Mbps), s.Topology.Edges.CPUCores))
	}
	return specs
}

// NewCloudSpec returns the relay of the cloud instance id.
func NewCloudSpec(s *scenario.Scenario, id string) Spec {
	return newRelaySpec(id, scenario.TierCloud, "", s.ScaleMbps(s.Topology.Cloud.Mbps), s.Topology.Cloud.CPUCores)
}

// NewSiteSpec describes the link of topology.site_mbps.
func NewSiteSpec(s *scenario.Scenario) Spec {
	return Spec{ID: string(scenario.TierSite), Tier: scenario.TierSite, EgressMbps: s.ScaleMbps(s.Topology.SiteMbps)}
}

func newRelaySpec(id string, tier scenario.Tier, region string, mbps, cpuCores float64) Spec {
	return Spec{ID: id, Tier: tier, Region: region, IngressMbps: mbps, EgressMbps: mbps, CPUCores: cpuCores}
}
