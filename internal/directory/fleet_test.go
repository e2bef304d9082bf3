package directory_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var fleetScale = flag.Float64("fleet-scale", 1, "size of BenchmarkFleet, where 1 is 1,600 relays and 100,000 sellers")

// The limits of BenchmarkFleet.
const (
	maxMutexShare   = 0.25
	maxLeaderCores  = 4
	maxLeaderMemory = 2e9
	maxStatusDelay  = 500 * time.Millisecond
	maxOpenDelay    = 100 * time.Millisecond
)

const (
	fleetReplicaCount  = 5
	fleetRegionCount   = 12
	edgeStreamCount    = 300
	edgeViewerCount    = 6500
	fleetPhaseDuration = 20 * time.Second
	// The surge opens this share of the streams within fleetPhaseDuration. Otherwise sellers reconnect at openRate
	// a second.
	surgeShare = 0.4
	openRate   = 100
)

// fleet is five replica processes, and the real agents of simulated nodes.
type fleet struct {
	b         *testing.B
	cluster   *testCluster
	processes []*replicaProcess
	gateways  []*testNode

	relayCount, centralCount, shardCount int
	streams                              []string
	// epochs has the latest epoch of each of streams, or 0 before its open.
	epochs []atomic.Uint32
}

// BenchmarkFleet fails if the directory misses a limit at the next target's size: in a surge of sellers, in the steady
// state, or after the leader's death. Run it with `make bench-fleet`.
func BenchmarkFleet(b *testing.B) {
	f := startFleet(b)
	surgeStart := int((1 - surgeShare) * float64(len(f.streams)))
	f.openStreams(0, surgeStart, 2*fleetPhaseDuration)
	var expiredCount atomic.Int64
	startTask(b, func(ctx context.Context) { f.countExpiredLeases(ctx, &expiredCount) })
	for b.Loop() {
		f.measurePhase("surge", surgeStart, len(f.streams))
		reopenCount := int(openRate * fleetPhaseDuration.Seconds() * *fleetScale)
		f.measurePhase("steady", 0, reopenCount)

		killedAt := time.Now()
		f.findLeader().kill()
		f.cluster.getStatus()
		fmt.Printf("a new leader answers after %.1f s\n", time.Since(killedAt).Seconds())
		f.measurePhase("new leader", 0, reopenCount)
		if count := f.cluster.getStatus().StreamCount; count != len(f.streams) || expiredCount.Load() > 0 {
			b.Errorf("the new leader has %d of %d streams, and %d leases have expired",
				count, len(f.streams), expiredCount.Load())
		}
		f.findLeader().kill()
	}
}

func startFleet(b *testing.B) *fleet {
	scale := func(count int) int { return max(int(float64(count)**fleetScale), 2) }
	f := &fleet{b: b, relayCount: scale(1600), centralCount: scale(80), shardCount: scale(40)}
	for index := range scale(100_000) {
		f.streams = append(f.streams, fmt.Sprint("seller-", index))
	}
	f.epochs = make([]atomic.Uint32, len(f.streams))
	f.cluster = startCluster(b, fleetReplicaCount, config.Directory{ShardCount: f.shardCount})
	f.processes = f.cluster.startReplicaProcesses(b)
	for _, process := range f.processes {
		process.startProfile("start")
		defer process.endProfile()
	}
	for shard := range f.shardCount {
		for _, hall := range topology.Halls {
			f.startOrigin(hall, shard)
		}
	}
	for index := range f.relayCount {
		f.startRelay(index)
		time.Sleep(10 * time.Millisecond)
	}
	waitUntil(b, "every node is live", func() bool { return f.countLiveNodes() == f.countNodes() })
	return f
}

func (f *fleet) countNodes() int { return f.relayCount + len(topology.Halls)*f.shardCount }

func (f *fleet) countLiveNodes() (count int) {
	for _, tier := range f.cluster.getStatus().Tiers {
		count += tier.LiveCount
	}
	return count
}

// countExpiredLeases counts the nodes that a gateway's view has ever had as not alive, until ctx ends.
func (f *fleet) countExpiredLeases(ctx context.Context, count *atomic.Int64) {
	for expiredIDs := map[string]bool{}; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for id, node := range f.gateways[0].GetView().Nodes {
			if !node.Alive {
				expiredIDs[id] = true
			}
		}
		count.Store(int64(len(expiredIDs)))
	}
}

func (f *fleet) findLeader() *replicaProcess {
	return f.processes[slices.Index(f.cluster.replicas, f.cluster.findLeader())]
}

// listOpenStreams returns the reports that describe makes of the open streams among indexes.
func (f *fleet) listOpenStreams(indexes []int, describe func(*topology.StreamReport, int)) []topology.StreamReport {
	reports := make([]topology.StreamReport, 0, len(indexes))
	for _, index := range indexes {
		if f.epochs[index].Load() != 0 {
			reports = append(reports, topology.StreamReport{Stream: f.streams[index]})
			describe(&reports[len(reports)-1], index)
		}
	}
	return reports
}

// selectStreams returns the indexes of the streams for which isSelected holds, in no order, as a node's map has them.
func (f *fleet) selectStreams(isSelected func(index int) bool) (indexes []int) {
	for index := range f.streams {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	rand.Shuffle(len(indexes), func(a, b int) { indexes[a], indexes[b] = indexes[b], indexes[a] })
	return indexes
}

func (f *fleet) startOrigin(hall string, shard int) {
	isInShard := func(index int) bool { return topology.GetShard(f.streams[index], f.shardCount) == shard }
	indexes := f.selectStreams(isInShard)
	settings := f.cluster.describeRelay(fmt.Sprint("origin-", hall, shard), "")
	settings.Origin = config.Origin{Hall: hall, Shard: shard}
	var stored topology.CheckpointID
	f.cluster.startReportingNode(settings, func(node *testNode, includeStreams bool) topology.Report {
		if sent := node.GetCheckpoint(); sent != nil {
			stored = sent.CheckpointID
		}
		report := topology.Report{Limit: 2e9, AcceptsEpochRanges: true, Checkpoint: &topology.CheckpointReport{
			CheckpointID: stored, IsMergeable: true, SavedVersion: stored.Version, ErasedVersion: stored.Version,
		}}
		if includeStreams {
			report.Streams = f.listOpenStreams(indexes, func(stream *topology.StreamReport, index int) {
				stream.Epoch, stream.Show, stream.TotalBitrate = f.epochs[index].Load(), 1, 4_160_000
				stream.Bitrates = topology.BitrateRange{Lowest: 400_000, Highest: 2_560_000}
			})
		}
		return report
	})
}

// startRelay starts a central relay, which is the gateway of its share of the streams and a parent of twice that, or
// an edge, whose streams have a Zipf distribution. Every figure changes between two reports.
func (f *fleet) startRelay(relayIndex int) {
	tier, viewerCount := topology.TierEdge, edgeViewerCount
	isGateway := func(index int) bool { return index%f.centralCount == relayIndex }
	var indexes []int
	if relayIndex < f.centralCount {
		tier, viewerCount = topology.TierCentral, 0
		indexes = f.selectStreams(func(index int) bool { return (index+f.centralCount-relayIndex)%f.centralCount < 3 })
	} else {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(uint64(relayIndex), 0)), 1.01, 1, uint64(len(f.streams)-1))
		for len(indexes) < min(edgeStreamCount, len(f.streams)/2) {
			if index := int(zipf.Uint64()); !slices.Contains(indexes, index) {
				indexes = append(indexes, index)
			}
		}
	}
	settings := f.cluster.describeRelay(fmt.Sprintf("%s-%04d", tier, relayIndex), tier)
	settings.Relay.Region = fmt.Sprintf("r%02d", relayIndex%fleetRegionCount)
	node := f.cluster.startReportingNode(settings, func(_ *testNode, includeStreams bool) topology.Report {
		report := topology.Report{Limit: 9e7, Free: 4e7 * rand.Float64(), ReserveFree: 4.3e7, Viewers: viewerCount}
		if tier == topology.TierCentral {
			report.Subscriptions = len(indexes)
		}
		if includeStreams {
			report.Streams = f.listOpenStreams(indexes, func(stream *topology.StreamReport, index int) {
				switch {
				case tier == topology.TierEdge:
					stream.Viewers = 1 + rand.N(7)
				case isGateway(index):
					stream.Ingest = &topology.IngestReport{
						Epoch: f.epochs[index].Load(), Kbps: 4000 + rand.Uint32N(300),
						FrameRate: 30, KeyframeIntervalMillis: 1000,
					}
				default:
					stream.ParentRate = float64(50_000 + rand.N(1000))
				}
			})
		}
		return report
	})
	if tier == topology.TierCentral {
		node.acceptsRanges = true
		f.gateways = append(f.gateways, node)
	}
}

// openStreams opens the streams from first to end at an even rate, and returns the delay of each. It retries as a
// seller does.
func (f *fleet) openStreams(first, end int, duration time.Duration) []time.Duration {
	var running sync.WaitGroup
	delays, start := make([]time.Duration, end-first), time.Now()
	for index := first; index < end; index++ {
		dueAt := start.Add(duration * time.Duration(index-first) / time.Duration(end-first))
		time.Sleep(time.Until(dueAt))
		running.Go(func() {
			gateway := f.gateways[index%len(f.gateways)]
			for f.b.Context().Err() == nil {
				epoch, err := gateway.openEpoch(f.b.Context(), gateway.keys, f.streams[index])
				if err == nil {
					f.epochs[index].Store(epoch)
					break
				}
				time.Sleep(time.Second)
			}
			delays[index-first] = time.Since(dueAt)
		})
	}
	running.Wait()
	return delays
}

func findPercentile99(delays []time.Duration) time.Duration {
	slices.Sort(delays)
	return delays[len(delays)*99/100]
}

// measurePhase opens the streams from first to end beside a dashboard's requests, and checks the limits.
func (f *fleet) measurePhase(name string, first, end int) {
	var statusDelays []time.Duration
	leader := f.findLeader()
	before := leader.startProfile(name)
	stopDashboard := startTask(f.b, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			start := time.Now()
			if _, err := f.cluster.admin.GetStatus(ctx); err != nil && ctx.Err() == nil {
				f.b.Errorf("%s: %v", name, err)
			}
			statusDelays = append(statusDelays, time.Since(start))
		}
	})
	openDelay := findPercentile99(f.openStreams(first, end, fleetPhaseDuration))
	stopDashboard()
	after := leader.endProfile()
	seconds := after.ReadAt.Sub(before.ReadAt).Seconds()
	mutexShare := (after.MutexHolds["held-s"] - before.MutexHolds["held-s"]) / seconds
	coreCount, statusDelay := (after.CPUTime-before.CPUTime).Seconds()/seconds, findPercentile99(statusDelays)
	liveCount := f.countLiveNodes()
	fmt.Printf("%-10s mutex held %.0f%%, %.2f cores, %.2f GB, p99 of status %.3f s and of open %.3f s, "+
		"%d of %d nodes live\n",
		name, 100*mutexShare, coreCount, float64(after.MaxResidentSize)/1e9, statusDelay.Seconds(), openDelay.Seconds(),
		liveCount, f.countNodes())
	isWithinResources := mutexShare < maxMutexShare && coreCount < maxLeaderCores &&
		after.MaxResidentSize < maxLeaderMemory
	isResponsive := statusDelay < maxStatusDelay && openDelay < maxOpenDelay
	if !isWithinResources || !isResponsive || liveCount != f.countNodes() || f.findLeader() != leader {
		f.b.Errorf("%s misses a limit, or the leader has changed", name)
	}
}
