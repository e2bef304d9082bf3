// Package load runs a scenario's viewers and broadcasters, each on its own
// connection, and records what they send and read.
//
// A Pool is one host's set of worker processes. Every worker derives its clients
// from the scenario and its seed, and fires the faults on clients by its own
// clock, so workers exchange nothing but the set of channels that are on air.
package load

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// A worker is one thread. Its size depends on the scenario alone, so that every
// host knows the others' worker counts.
const (
	// viewersPerWorker keeps a worker below 20,000 descriptors, with a margin for racing
	// attempts and for the sockets of viewers that left uncleanly.
	viewersPerWorker = 10000
	// tlsViewersPerWorker keeps the handshakes of a failover or a surge well within the limit on stalls.
	tlsViewersPerWorker = 1250
	// maxWorkerBitrate is the payload, in bit/s, that one worker reads and checks with well under half of a core.
	maxWorkerBitrate = 1e9
	// pathCostFactor applies to that payload behind a delay line, where it arrives in many small reads.
	pathCostFactor = 2
	// viewersPerBurst is a worker's share while a host has at most maxBurstWorkers. A fault may make all of
	// them resume at one instant.
	viewersPerBurst = 1500
	// broadcasterWeight is the number of viewers that a broadcaster displaces.
	broadcasterWeight = 12
	// A worker is given about joinsPerBurst joins within burstWindowS, unless that
	// takes more than maxBurstWorkers.
	joinsPerBurst, burstWindowS, maxBurstWorkers = 400, 0.25, 16
	// maxSharedBurstWorkers replaces maxBurstWorkers on several hosts. Those have about 8 cores, so further workers
	// would shorten no burst, and each costs its wake-ups.
	maxSharedBurstWorkers = 8
)

// Config describes the load of one host. Only HostIndex and OutputDirectory may
// differ between the hosts of a run. Its zero host fields mean a single host.
type Config struct {
	Scenario *scenario.Scenario
	// EdgeURLs holds the base URL, SCHEME://IP:PORT, of each of Scenario.ListEdges.
	// Clients record and count relays by IP:PORT.
	EdgeURLs []string
	// PublishToken must permit every stream.
	PublishToken string
	// OutputDirectory receives one verify record for each of this host's workers.
	OutputDirectory string
	// BroadcasterAddress, if set, is the source address of broadcasters, so that a
	// partition can tell them from viewers.
	BroadcasterAddress netip.Addr

	// BatchInterval is that of the packets between hosts, or 0.
	BatchInterval time.Duration

	HostIndex, HostCount int
	// EdgeHosts holds, for each edge, the host of the viewers whose first entry it is.
	EdgeHosts []int
	// BroadcasterHosts lists the hosts that share the broadcasters equally.
	BroadcasterHosts []int
}

// getPollInterval returns the period of a worker's loop. Polling more often than batches arrive would cost
// wake-ups, and measure nothing more precisely than the network does.
func (c Config) getPollInterval() time.Duration {
	return min(max(c.BatchInterval, minPollInterval), maxPollInterval)
}

// fillDefaults returns c with explicit host fields.
func (c Config) fillDefaults() Config {
	c.HostCount = max(1, c.HostCount)
	if len(c.EdgeHosts) == 0 {
		c.EdgeHosts = make([]int, len(c.Scenario.ListEdges()))
	}
	if len(c.BroadcasterHosts) == 0 {
		c.BroadcasterHosts = []int{0}
	}
	return c
}

func (c Config) validate() error {
	if edgeCount := len(c.Scenario.ListEdges()); len(c.EdgeURLs) != edgeCount || len(c.EdgeHosts) != edgeCount {
		return fmt.Errorf("load config has %d EdgeURLs and %d EdgeHosts, expected %d of each", len(c.EdgeURLs), len(c.EdgeHosts), edgeCount)
	}
	for _, host := range slices.Concat(c.EdgeHosts, c.BroadcasterHosts, []int{c.HostIndex}) {
		if host < 0 || host >= c.HostCount {
			return fmt.Errorf("load config names host %d, expected 0 to %d", host, c.HostCount-1)
		}
	}
	return nil
}

// CountWorkers returns the number of workers on all hosts, for verify.Manifest.
func (c Config) CountWorkers() int {
	c = c.fillDefaults()
	return c.findFirstWorker(c.HostCount)
}

// ListWorkerIndexes returns the global indexes of this host's workers, for verify.PlanReadBack.
func (c Config) ListWorkerIndexes() (indexes []int) {
	c = c.fillDefaults()
	for index := c.findFirstWorker(c.HostIndex); index < c.findFirstWorker(c.HostIndex+1); index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// findFirstWorker returns the global index of the first worker of host.
func (c Config) findFirstWorker(host int) (index int) {
	for earlier := range host {
		index += c.countHostWorkers(earlier)
	}
	return index
}

// countHostWorkers sizes a host for its share of the peak demand and of the steepest
// rise. It is 0 for a host without clients.
func (c Config) countHostWorkers(host int) int {
	viewerShare, broadcasterShare := getShare(c.EdgeHosts, host), getShare(c.BroadcasterHosts, host)
	if viewerShare+broadcasterShare == 0 {
		return 0
	}
	s := c.Scenario
	peak := s.FindPeakViewers()*viewerShare + broadcasterWeight*s.Broadcasters.Count.FindPeak()*broadcasterShare
	burst := 0.0
	for _, curve := range s.ListViewerCurves() {
		for _, point := range curve {
			before, after := curve.Evaluate(point[0]-burstWindowS), curve.Evaluate(point[0])
			if point[0] == 0 {
				before = 0
			}
			burst = max(burst, (after-before)*viewerShare)
		}
	}
	// When the long tail's top channel ends, all its viewers are replaced at one instant.
	if tail := s.LongTail; tail != nil {
		weights := 0.0
		for rank := 1.0; rank <= max(s.Broadcasters.Count.FindPeak(), 1); rank++ {
			weights += math.Pow(rank, -tail.Zipf)
		}
		burst = max(burst, tail.Viewers.FindPeak()/weights*viewerShare)
	}
	capacity := float64(viewersPerWorker)
	if s.Topology.TLS != nil {
		capacity = tlsViewersPerWorker
		// When an edge fails, all its viewers make a handshake at one instant, and most of them are on one host.
		if viewerShare > 0 {
			burst = max(burst, s.FindPeakViewers()/float64(len(c.EdgeHosts)))
		}
	}
	burstWorkers := min(maxBurstWorkers, max(burst/joinsPerBurst, peak/viewersPerBurst))
	if c.HostCount > 1 {
		burstWorkers = min(burstWorkers, maxSharedBurstWorkers)
	}
	bitrate := s.FindPeakViewers() * viewerShare * s.GetMeanKbps() * 1000 / s.ByteDivisor
	if s.Paths != nil {
		bitrate *= pathCostFactor
	}
	return int(math.Ceil(max(1, peak/capacity, burstWorkers, bitrate/maxWorkerBitrate)))
}

// getShare returns the fraction of hosts that equal host.
func getShare(hosts []int, host int) float64 {
	count := 0
	for _, candidate := range hosts {
		if candidate == host {
			count++
		}
	}
	return float64(count) / float64(len(hosts))
}
