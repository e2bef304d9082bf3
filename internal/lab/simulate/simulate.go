// Package simulate runs a scenario: it starts the cluster and the load, applies
// the faults, reads the origins back, and saves the records that verify judges.
package simulate

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

const (
	readyTimeout = 2 * time.Minute
	// startDelay lets the start time reach every load worker.
	startDelay = 500 * time.Millisecond
	// loadExitTimeout is how long after the scenario's end the workers may take to save.
	loadExitTimeout = 2 * time.Minute
)

// Options configures one host's part of a run.
type Options struct {
	Scenario *scenario.Scenario
	// OutputDirectory receives the records and the nodes' logs, in place of an earlier run's.
	OutputDirectory string
	// DataParent holds the nodes' disks during the run; empty means OutputDirectory.
	DataParent string
	// NodeExecutable is the vokalo binary of the nodes; empty means this program.
	NodeExecutable string
	// UseLoopback runs without link shaping, and so without partitions and throttles.
	// Otherwise a single host must have been started by network.RunIsolated.
	UseLoopback bool
	// PlayClip adds a video stream that is not judged, and prints where it plays.
	PlayClip bool

	// Hosts lists all hosts, if there are several. They share KeyDirectory and
	// StartTime, the wall-clock time of the first client.
	Hosts        []cluster.Host
	HostIndex    int
	KeyDirectory string
	StartTime    time.Time
	// BatchInterval, if positive, packs the packets between hosts; see network.StartBatching. It is off by default
	// because it adds delay. Turn it on where the hosts' packet rate is the limit (journal/multi-machine.md).
	BatchInterval time.Duration

	// Progress receives a line every ProgressInterval, and one for each event.
	Progress         io.Writer
	ProgressInterval time.Duration
	// ShowDashboard writes a link with the admin token to Progress.
	ShowDashboard bool
	// Operate, if set, runs beside the load, and its context ends with the load. What it does to the cluster is not
	// recorded as a fault, so it excuses nothing.
	Operate func(context.Context, *cluster.Cluster)
	// AddedShardCount of the last shards are left to Operate to add; see cluster.Options.
	AddedShardCount int
}

// run is the state of one host's part of a run.
type run struct {
	Options
	logger   *slog.Logger
	progress *progressWriter
	cluster  *cluster.Cluster
	load     *loadGenerator
	injector *injector
	exchange *exchange
	monitor  *monitor
	clock    runClock
	// delayLine and its process are nil without paths.
	delayLine   *network.DelayLine
	delayWorker *exec.Cmd

	// mutex guards record while the load runs.
	mutex  sync.Mutex
	record verify.HostRecord
}

// Run performs the scenario and saves this host's records. An error means that
// the scenario could not be run; the verdict is verify.Judge's.
func Run(ctx context.Context, options Options) (err error) {
	r := &run{Options: options, progress: &progressWriter{output: options.Progress}}
	r.logger = r.progress.newLogger()
	r.record.HostIndex = r.HostIndex
	if err := r.checkPathSupport(); err != nil {
		return err
	}
	defer r.stopDelayLine()
	if r.BatchInterval > 0 {
		batcher, err := startBatching(r.Options)
		if err != nil {
			return err
		}
		defer batcher.Close()
	}
	if err := r.createCluster(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if r.load, err = startLoad(ctx, r.cluster, r.Options); err != nil {
		return err
	}
	defer r.load.Close()
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	if r.ShowDashboard {
		fmt.Fprintf(r.Progress, "\nDashboard: %s\n\n", r.cluster.Admin.GetDashboardURL())
	}
	counters, err := r.runLoad(ctx)
	if err != nil {
		return err
	}
	if err := r.readBack(ctx); err != nil {
		return err
	}
	// The read-back needs only these, and can take minutes.
	if host := r.Hosts[r.HostIndex]; host.RunsTier(scenario.TierOrigin) || host.RunsTier(scenario.TierDirectory) {
		r.exchange.finishWithPeers(ctx)
	}
	r.cluster.StopNodes()
	r.stopDelayLine()
	for _, crash := range r.cluster.ListCrashes() {
		r.addError(crash)
	}
	return errors.Join(verify.WriteHostRecord(r.OutputDirectory, r.record), r.writeUsage(counters))
}

func (r *run) createCluster() error {
	if len(r.Hosts) == 0 {
		r.Hosts = []cluster.Host{{}}
	}
	layout, err := cluster.NewLayout(r.Scenario, r.Hosts)
	if err != nil {
		return err
	}
	if err := prepareOutputDirectory(r.OutputDirectory); err != nil {
		return err
	}
	var links network.Network
	switch {
	case r.UseLoopback:
		links = network.NewLoopback()
	case len(r.Hosts) > 1:
		links, err = network.NewShared(r.Hosts[r.HostIndex].Address)
	default:
		links, err = network.NewPrivate()
	}
	if err == nil {
		err = r.startDelayLine(links)
	}
	if err != nil {
		return err
	}
	r.cluster, err = cluster.New(cluster.Options{
		Scenario: r.Scenario, Layout: layout, HostIndex: r.HostIndex, Network: links, Logger: r.logger, AddedShardCount: r.AddedShardCount,
		Executable: r.NodeExecutable, KeyDirectory: r.KeyDirectory, LowerRelayPriority: !r.UseLoopback,
		DataParent: cmp.Or(r.DataParent, r.OutputDirectory), LogDirectory: filepath.Join(r.OutputDirectory, logDirectoryName),
	})
	return err
}

// startCluster returns once all hosts' nodes are up, and sets the start time.
func (r *run) startCluster(ctx context.Context) (err error) {
	file, err := r.Scenario.Marshal()
	if err != nil {
		return err
	}
	runID := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(file, "%v %d %d", r.Hosts, r.StartTime.UnixMilli(), r.BatchInterval)))
	r.exchange = newExchange(r.HostIndex, r.cluster.ListServiceURLs(), r.cluster.Secret, runID, len(r.Scenario.Faults), r.logger)
	r.exchange.getOnAir = r.load.GetOnAir
	r.exchange.registerHandlers(r.cluster.Mux)
	r.injector = &injector{
		scenario: r.Scenario, cluster: r.cluster, logger: r.logger,
		nodes: map[string]*nodeFaults{}, siteFaults: map[int]linkFault{},
		observe: r.observeFault, beforeKill: r.sampleBeforeKill, clientEndpoints: r.load.listClientEndpoints(r.cluster),
	}
	r.cluster.BeforeCloudStart = r.injector.extendPartitions

	begin := time.Now()
	deadline := cmp.Or(r.StartTime, begin.Add(readyTimeout+startDelay)).Add(-startDelay)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	r.logger.Info("starting nodes", "count", len(r.cluster.ListNodes()), "logs", r.cluster.LogDirectory)
	if err := r.cluster.Start(ctx); err != nil {
		return err
	}
	if err := r.exchange.waitForPeers(ctx); err != nil {
		return err
	}
	if err := r.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if r.record.ClockOffset, r.record.ClockUncertainty, err = r.exchange.measureClockOffset(ctx); err != nil {
		return err
	}
	r.logger.Info("cluster is ready", "after", time.Since(begin).Round(time.Millisecond))
	// Deriving the start from the present keeps its monotonic reading.
	now := time.Now()
	r.clock.start = now.Add(cmp.Or(r.StartTime, now.Add(startDelay)).Sub(now))
	r.injector.clock = r.clock
	r.progress.setClock(r.clock)
	return verify.WriteManifest(r.OutputDirectory, r.Scenario, verify.Manifest{
		StartTime: r.clock.start.UTC(), HostCount: len(r.Hosts), WorkerCount: r.load.config.CountWorkers(), LinksShaped: !r.UseLoopback,
	})
}

// runLoad runs the clients, sales and faults. Faults that outlast the scenario are
// lifted only after the clients have stopped, as their events say.
func (r *run) runLoad(ctx context.Context) (map[string]linkCounters, error) {
	if r.PlayClip {
		watchURL, stopClip, err := r.cluster.StartClip()
		if err != nil {
			return nil, err
		}
		defer stopClip()
		r.logger.Info("video plays through the sale at " + watchURL)
	}
	r.monitor = newMonitor(r.cluster, r.clock, r.logger)
	background, stopBackground := context.WithCancel(ctx)
	defer stopBackground()
	r.cluster.StartClock(r.clock.start)
	r.load.Start(r.clock.start)
	var group sync.WaitGroup
	var events []verify.FaultEvent
	group.Go(func() { events = r.injector.runFaults(background) })
	group.Go(func() { r.printProgress(background) })
	group.Go(func() { r.addError(r.recordHostSamples(background)) })
	group.Go(func() { r.addError(r.measureSiteBytes(background)) })
	if r.Operate != nil {
		group.Go(func() { r.Operate(background, r.cluster) })
	}
	group.Go(func() { r.exchange.followOnAir(background, r.load.config.BroadcasterHosts, r.load.MergeOnAir) })
	if r.HostIndex == 0 {
		group.Go(func() {
			r.addError(r.monitor.recordSamples(background, filepath.Join(r.OutputDirectory, sampleFileName)))
		})
		for index := range r.Scenario.Sales {
			group.Go(func() { r.announceSale(background, index) })
		}
	}

	loadContext, cancel := context.WithDeadline(ctx, r.clock.start.Add(r.Scenario.Duration()+loadExitTimeout))
	defer cancel()
	err := r.load.Wait(loadContext)
	if err == nil {
		r.addError(r.load.GetFailure())
		// A host without clients has nothing to wait for but the time.
		r.clock.waitUntil(ctx, r.Scenario.Duration()+r.load.getRemoteExitDelay())
	}
	counters := r.readLinkCounters()
	r.recordNodes()
	stopBackground()
	group.Wait()
	r.record.Faults = events
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return nil, fmt.Errorf("the run stopped at %.1f s (logs are in %s): %w", r.clock.getElapsed().Seconds(), r.cluster.LogDirectory, err)
	}
	return counters, nil
}

// announceSale enters a sale in the calendar, retrying while the directory is
// down. A sale announced at 0 is entered at once, before the first client.
func (r *run) announceSale(ctx context.Context, index int) {
	sale := r.Scenario.Sales[index]
	if sale.AnnouncedS > 0 && !r.clock.waitUntil(ctx, scenario.Seconds(sale.AnnouncedS)) {
		return
	}
	requestContext, cancel := context.WithDeadline(ctx, r.clock.start.Add(r.Scenario.Duration()))
	defer cancel()
	_, err := r.cluster.Admin.AddSale(requestContext, admin.Sale{
		ID: fmt.Sprintf("sale-%d", index), Stream: sale.Channel, ExpectedViewers: sale.ExpectedViewers,
		Opens: r.clock.start.Add(scenario.Seconds(sale.OpensS)), Ends: r.clock.start.Add(scenario.Seconds(sale.EndsS)),
	})
	if err == nil {
		r.logger.Info("sale announced", "channel", sale.Channel, "expected_viewers", sale.ExpectedViewers)
	} else if requestContext.Err() == nil {
		r.addError(fmt.Errorf("announce sales[%d]: %w", index, err))
	}
}

// addError records a failure outside the scenario, which fails the run. It ignores nil.
func (r *run) addError(err error) {
	if err == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Errors = append(r.record.Errors, err.Error())
}

// observeFault returns what all hosts know when a fault fires. It asks the load
// generator and the directory only for what the fault's target needs.
func (r *run) observeFault(ctx context.Context, faultIndex int) observation {
	target := r.Scenario.Faults[faultIndex].Target
	var own observation
	if r.HostIndex == 0 {
		own.Directory = r.monitor.observeDirectory(ctx, target)
	}
	if target.Tier.IsRelay() {
		status := r.load.GetStatus(target.Channel)
		own.Clients, own.ChannelClients = status.Relays, status.ChannelRelays
	}
	own.Nodes = r.injector.listNodeStates()
	return r.exchange.shareObservation(ctx, faultIndex, own)
}

// prepareOutputDirectory removes an earlier run's files, and no others.
func prepareOutputDirectory(directory string) error {
	for _, pattern := range outputPatterns {
		paths, _ := fs.Glob(os.DirFS(directory), pattern)
		for _, path := range paths {
			if err := os.Remove(filepath.Join(directory, path)); err != nil {
				return err
			}
		}
	}
	return os.MkdirAll(directory, 0o755)
}
