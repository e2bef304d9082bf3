package directory_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// BenchmarkSellerSurge opens 36,000 new streams in 15 s, open loop, through 32 gateways, while 800 agents send
// heartbeats and stream reports to five replicas. Latency counts from the scheduled time. Run it with -benchtime 1x.
func BenchmarkSellerSurge(b *testing.B) {
	const (
		nodeCount, gatewayCount = 800, 32
		openCount, duration     = 36_000, 15 * time.Second
	)
	cluster := startCluster(b, 5, config.Directory{})
	keys := cluster.loadKeys(topology.RoleRelay)
	var nodes []*testNode
	for index := range nodeCount {
		tier, streamCount := topology.TierEdge, 300
		if index < gatewayCount {
			tier, streamCount = topology.TierCentral, 2500
		} else if index >= 632 {
			tier = topology.TierCloud
		}
		report := topology.Report{Limit: 9e7, Free: 4e7, ReserveFree: 4.3e7, Viewers: 3000}
		for stream := range streamCount {
			report.Streams = append(report.Streams, topology.StreamReport{Stream: fmt.Sprint("seller-", (index*1250+stream)%40_000), Viewers: 3})
		}
		nodes = append(nodes, cluster.startRelay(fmt.Sprintf("%s-%03d", tier, index), tier))
		nodes[index].report.Store(&report)
	}
	waitUntil(b, "every node has the whole view", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return !node.IsActivated() || len(node.GetView().Nodes) < nodeCount })
	})
	before := cluster.getStatus()
	var latencies []time.Duration
	for round := 0; b.Loop(); round++ {
		var opens sync.WaitGroup
		start, roundLatencies := time.Now(), make([]time.Duration, openCount)
		for index := range openCount {
			scheduled := start.Add(duration * time.Duration(index) / openCount)
			time.Sleep(time.Until(scheduled))
			opens.Go(func() {
				epoch, err := nodes[index%gatewayCount].openEpoch(b.Context(), keys, fmt.Sprint("seller-", round*openCount+index))
				if roundLatencies[index] = time.Since(scheduled); err != nil || epoch == 0 {
					b.Errorf("open %d: epoch %d, error %v", index, epoch, err)
				}
			})
		}
		opens.Wait()
		latencies = append(latencies, roundLatencies...)
	}
	slices.Sort(latencies)
	for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "max-ms": 1000} {
		b.ReportMetric(latencies[(len(latencies)-1)*permille/1000].Seconds()*1000, unit)
	}
	b.ReportMetric(float64(cluster.getStatus().Term-before.Term), "elections")
}
