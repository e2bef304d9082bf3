//go:build linux

// Feed measures what a shopping app's feed costs a local cluster: the pictures of real video streams, and the list of
// many shows. It exits with 1 if an answer is wrong or a target is missed. docs/performance.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// targetShowCount is the feed to which the cost of pictures is extrapolated.
	targetShowCount = 4000
	linkMbps        = 10_000
	startTimeout    = 2 * time.Minute
)

var (
	binary      = flag.String("vokalo", "bin/vokalo", "the nodes' executable")
	mode        = flag.String("mode", "all", "pictures, list or all")
	streamCount = flag.Int("streams", 200, "video streams, for pictures")
	videoSize   = flag.String("size", "720x1280", "their picture size")
	videoRate   = flag.String("bitrate", "2500k", "their bitrate")
	groupLength = flag.Int("keyframe-interval", 60, "their frames from one keyframe to the next, at 30 a second")
	roundCount  = flag.Int("rounds", 5, "rounds of default thumbnails")
	showCount   = flag.Int("shows", targetShowCount, "shows, for the list")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var err error
	if !slices.Contains([]string{"pictures", "list", "all"}, *mode) {
		err = fmt.Errorf("-mode is %q, expected pictures, list or all", *mode)
	}
	if err == nil && *mode != "list" {
		err = runWithCluster(ctx, measurePictures)
	}
	if *mode == "list" || *mode == "all" {
		err = errors.Join(err, runWithCluster(ctx, measureList))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runWithCluster ends the context of measure before it stops the cluster.
func runWithCluster(parent context.Context, measure func(context.Context, *cluster.Cluster) error) (err error) {
	options := cluster.Options{
		Scenario: cluster.NewLocalTopology(2, linkMbps), Network: network.NewLoopback(), Executable: *binary,
		Logger: slog.New(slog.DiscardHandler),
		Configure: func(node *config.Node) {
			if node.Relay.Tier == topology.TierCentral {
				node.Relay.FFmpeg = "ffmpeg"
			}
		},
	}
	nodes := &options.Scenario.Topology
	nodes.Cloud, nodes.Central.Mbps = nil, linkMbps
	nodes.Origins.IngressMbps, nodes.Origins.EgressMbps = linkMbps, linkMbps
	if options.Layout, err = cluster.NewLayout(options.Scenario, []cluster.Host{{}}); err != nil {
		return err
	}
	c, err := cluster.New(options)
	if err != nil {
		return err
	}
	defer c.Close()
	starting, cancelStart := context.WithTimeout(parent, startTimeout)
	defer cancelStart()
	if err := c.Start(starting); err != nil {
		return err
	} else if err := c.WaitUntilReady(starting); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	return measure(ctx, c)
}

func formatStream(index int) string { return fmt.Sprint("seller-", index) }

func newPublisherOptions(c *cluster.Cluster, index int) (client.PublisherOptions, error) {
	token, err := c.SignToken(auth.ScopePublish, formatStream(index))
	entries := c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)
	return client.PublisherOptions{Entries: entries, Stream: formatStream(index), Token: token}, err
}

// waitForShows returns once count shows are live.
func waitForShows(ctx context.Context, c *cluster.Cluster, count int) error {
	liveCount := 0
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(time.Second) {
		status, err := c.Admin.GetStatus(ctx)
		if liveCount = status.StreamCount; err != nil || liveCount >= count {
			return err
		}
	}
	return fmt.Errorf("only %d of %d shows are live after %v", liveCount, count, startTimeout)
}

// cpuSeconds is the CPU time of all nodes, and that of their child processes.
type cpuSeconds struct{ nodes, ffmpeg float64 }

func readCPUSeconds(c *cluster.Cluster) (total cpuSeconds) {
	const ticksPerSecond = 100
	isNode := map[int]bool{}
	for _, node := range c.ListNodes() {
		processID, isRunning := node.GetProcessID()
		isNode[processID] = isRunning
	}
	processes, _ := procfs.AllProcs() // no time is a result that cannot be overlooked
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && isNode[stat.PID] {
			total.nodes += stat.CPUTime()
			total.ffmpeg += float64(stat.CUTime+stat.CSTime) / ticksPerSecond
		} else if err == nil && isNode[stat.PPID] {
			total.ffmpeg += stat.CPUTime()
		}
	}
	return total
}

// findPercentile sorts durations.
func findPercentile(durations []time.Duration, percent int) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[(len(durations)*percent+99)/100-1].Round(100 * time.Microsecond)
}
