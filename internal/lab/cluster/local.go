package cluster

import "github.com/vokalo-live/vokalo/internal/lab/scenario"

// NewLocalTopology returns the topology of `vokalo up`, at real bitrates. It
// has no demand, and a cloud that stays empty until the edges fill.
func NewLocalTopology(edgeCount int, edgeMbps float64) *scenario.Scenario {
	const centralMbps = 1000
	return &scenario.Scenario{ByteDivisor: 1, Topology: scenario.Topology{
		Edges:     scenario.Edges{PerRegion: scenario.Regions{{Name: "local", EdgeCount: edgeCount}}, Mbps: []float64{edgeMbps}},
		Central:   scenario.Central{Count: 2, Mbps: centralMbps},
		Origins:   scenario.Origins{Shards: 1, IngressMbps: centralMbps, EgressMbps: centralMbps},
		Directory: scenario.Directory{Replicas: 3},
		Cloud:     &scenario.Cloud{Mbps: edgeMbps, Quota: 4, BootS: []scenario.Boot{{Seconds: 10}}},
	}}
}
