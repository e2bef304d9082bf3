// Package deterministic runs a scenario in virtual time, in one goroutine, from one seed.
//
// Every decision is made by the product's own code: the relays' and origins' cores, the directory's Raft group and
// the clients' machines. This package replaces only what connects them to sockets, timers and disks, by package model,
// and passes what the clients saw to the ordinary judge. See docs/internals/deterministic-simulation.md.
package deterministic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// startupTime lets the cluster elect a leader and place its slots before the first client.
const startupTime = 10 * time.Second

// ErrPanic marks the error of a run in which the product or the simulator panicked.
var ErrPanic = errors.New("panic")

// Conditions are the properties of the environment that a scenario does not state. Each host draws its own
// value up to the maximum. The zero value is one data centre with perfect clocks, as in `vokalo simulate`.
type Conditions struct {
	// MaxNodeDelay and MaxClientDelay are one-way delays to the backbone.
	MaxNodeDelay, MaxClientDelay time.Duration
	// NodeLossRate and ClientLossRate are the probabilities that a transmission is lost on a host's link.
	NodeLossRate, ClientLossRate float64
	// MaxClockOffset and MaxClockDrift apply to nodes, in either direction.
	MaxClockOffset time.Duration
	MaxClockDrift  float64
	// ExtraQueueTime is added to linkQueueLimit.
	ExtraQueueTime time.Duration
	// MaxSyncTime is added to minSyncTime.
	MaxSyncTime time.Duration
	// PowerLossShare of the kills of nodes close no connection, and lose what has not been synced.
	PowerLossShare float64
	// SendBufferSize bounds the unacknowledged bytes of a relay's connection to a viewer; 0 is unlimited.
	SendBufferSize int
	// StockEncoderShare of the unnamed channels come from a stock encoder at an edge.
	StockEncoderShare float64
	// ResolutionSegmentCount, unless 0, is the number of segments after which a stock encoder changes its resolution.
	ResolutionSegmentCount int
	// Loads, unless zero, limits shared links that the scenario does not.
	Loads SharedLoads
}

// Options configures a run. The zero value runs the product on its defaults.
type Options struct {
	// ReportProgress, if set, is called after each simulated second.
	ReportProgress func(elapsed time.Duration)
	Conditions     Conditions
	// Trace, if set, receives the nodes' logs and the clients' events.
	Trace io.Writer
	// OutputDirectory, if set, keeps the records for `vokalo verify`.
	OutputDirectory string

	Operations Operations

	// The what-if variants of `vokalo plan`; journal/predictive-scaling.md has what each gains and costs.
	DisableForecast, DisableCalendar bool
	Admission                        admission.Settings
}

// Result is the outcome of a run.
type Result struct {
	Report *verify.Report
	// BrokenInvariants describes the first breach of each invariant that the judge cannot see.
	BrokenInvariants []string
	Statistics       Statistics
	// AckCounts has the number of acknowledgements from each shard.
	AckCounts map[int]int
	// Digest is a hash of the time and order of all EventCount events.
	EventCount, Digest uint64
}

// simulation is the state of one run.
type simulation struct {
	*model.World
	scenario *scenario.Scenario
	options  Options
	keys     clusterKeys
	demand   *demand.Plan
	recorder *verify.Recorder

	nodes       []*node // in the order of creation
	nodesByName map[string]*node
	edges       []*node // indexed like scenario.ListEdges
	replicas    []*node
	ledger      *provider.Ledger
	bootedAt    map[string]time.Duration
	network     network

	viewers         []*viewer // those between arrival and departure
	playlistDecoder hlsplayer.Decoder
	broadcasters    []*broadcaster
	isOnAir         []bool // by demand.Broadcaster.ID

	faultTargets []targets
	faultEvents  []*verify.FaultEvent
	errors       []string
	invariants   invariantChecker
	statistics   Statistics
	shardTable   topology.ShardTable // the latest that a replica has applied
	ackCounts    map[int]int
	deletions    []*deletion
	// The latest directory from an outdated checkpoint.
	mistakeEndsAt       time.Duration
	mistakenDirectoryID string
}

// Run simulates the valid scenario s. The result depends only on s, options and the program.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (result *Result, err error) {
	scratch, err := os.MkdirTemp("", "vokalo-deterministic-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	keys, err := createKeys(filepath.Join(scratch, "keys"))
	if err != nil {
		return nil, err
	}
	sim := &simulation{
		World: model.NewWorld(uint64(s.Seed), -startupTime), scenario: s, options: options, keys: keys,
		demand: demand.NewPlan(s, 0, 1), recorder: verify.NewRecorder(s, 0),
		nodesByName: map[string]*node{}, bootedAt: map[string]time.Duration{}, ackCounts: map[int]int{}, faultTargets: make([]targets, len(s.Faults)),
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w at %v: %v\n%s", ErrPanic, sim.Now(), cause, debug.Stack())
		}
	}()
	sim.startNetwork()
	defer sim.closeStores()
	sim.startCluster()
	sim.scheduleOperations()
	sim.scheduleBroadcasters()
	sim.scheduleViewer(0)
	sim.scheduleFaults()
	for second := time.Second; second <= s.Duration(); second += time.Second {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		sim.RunUntil(second - 1)
		sim.takeSample()
		sim.measureSharedLinks()
		sim.checkInvariants()
		if options.ReportProgress != nil {
			options.ReportProgress(second)
		}
	}
	sim.RunUntil(s.Duration() + finalAckTimeout + time.Second)
	result = &Result{Statistics: sim.statistics, AckCounts: sim.ackCounts}
	result.Report, err = sim.judge(cmp.Or(options.OutputDirectory, scratch))
	result.BrokenInvariants = sim.invariants.breaches
	result.EventCount, result.Digest = sim.GetDigest()
	return result, err
}

// addError fails the run for a cause outside the scenario, such as a node that stops by itself.
func (sim *simulation) addError(name string, err error) {
	sim.trace(name, "error: %v", err)
	sim.errors = append(sim.errors, fmt.Sprintf("%s at %.3f s: %v", name, sim.Now().Seconds(), err))
}
