package plan

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/directory/leader"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// tickInterval is the resolution of simulated time. It divides every period in the model.
const tickInterval = 50 * time.Millisecond

// startTime is the wall-clock time of second 0.
var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

type simulation struct {
	scenario *scenario.Scenario
	options  Options
	demand   *demand.Plan
	random   *rand.Rand

	now time.Duration
	// events holds the functions to call at each tick.
	events [][]func()

	// relays starts with the edges, in the order of the demand plan's entries.
	relays     []*relay
	relaysByID map[string]*relay

	// The directory. tracker and planner are nil while there is no leader.
	state         *state.State
	tracker       *leader.Tracker
	planner       *autoscale.Planner
	termCount     int
	termStartedAt time.Duration
	ledger        *provider.Ledger
	// view is what the relays know; viewChanged says that state is ahead of it.
	view        *topology.View
	viewChanged bool
	viewAt      time.Duration

	// streams is indexed like demand.Broadcasters.
	streams []stream
	// viewerCosts is per rendition; gatewayCost and ingestCost are per broadcaster.
	viewerCosts             []float64
	gatewayCost, ingestCost float64
	shardIngestRates        []float64
	nextViewerIndex         int
	// refusedViewers lists every viewer that was refused at least once.
	refusedViewers []*client

	counters      counters
	statistics    statistics
	faultTargets  map[int][]*relay
	ignoredFaults []string
}

func newSimulation(s *scenario.Scenario, options Options) *simulation {
	sim := &simulation{
		scenario: s, options: options, demand: demand.NewPlan(s, 0, 1), random: rand.New(rand.NewPCG(uint64(s.Seed), 0)),
		events: make([][]func(), s.Duration()/tickInterval+1), relaysByID: map[string]*relay{}, state: state.New(),
		shardIngestRates: make([]float64, s.Topology.Origins.Shards), faultTargets: map[int][]*relay{},
	}
	sim.statistics.arrivals = sim.newArrivalCounts()
	var broadcast segment.Broadcast
	for index, rendition := range s.Renditions {
		bitrate := uint64(s.GetBitrate(index))
		broadcast.Renditions = append(broadcast.Renditions, segment.Rendition{Name: rendition.Name, Bitrate: bitrate})
		sim.viewerCosts = append(sim.viewerCosts, budget.ComputeViewerCost(bitrate, false))
	}
	sim.gatewayCost = budget.ComputeGatewayCost(&broadcast)
	sim.ingestCost = budget.ComputeIngestCost(&broadcast)

	for _, edge := range s.ListEdges() {
		sim.addRelay(fmt.Sprint("edge-", edge.Index), topology.TierEdge, edge.Region, edge.Mbps)
	}
	for index := range s.Topology.Central.Count {
		sim.addRelay(fmt.Sprint("central-", index), topology.TierCentral, "", s.Topology.Central.Mbps)
	}
	sim.scheduleBroadcasters()
	sim.startCloud()
	sim.startTerm()
	// The first round places the slots and the second distributes the loads.
	for range 2 {
		sim.publishView()
		for _, r := range sim.relays {
			sim.exchangeHeartbeat(r)
		}
		sim.runMaintenance()
	}
	for index, fault := range s.Faults {
		sim.scheduleAt(scenario.Seconds(fault.AtS), func() { sim.applyFault(index) })
	}
	return sim
}

func (sim *simulation) getTime() time.Time { return startTime.Add(sim.now) }

// convertMbps returns a nominal link rate in real bytes per second.
func (sim *simulation) convertMbps(mbps float64) float64 {
	return sim.scenario.ScaleMbps(mbps) * 1e6 / 8
}

// scheduleAt calls event in the first tick that is not before at, unless the run has ended by then.
func (sim *simulation) scheduleAt(at time.Duration, event func()) {
	if index := int((max(at, sim.now) + tickInterval - 1) / tickInterval); index < len(sim.events) {
		sim.events[index] = append(sim.events[index], event)
	}
}

// isDue reports whether something with the given period runs in this tick.
// Different values of phase spread such work over the period.
func (sim *simulation) isDue(period time.Duration, phase int) bool {
	return (sim.now+time.Duration(phase)*tickInterval)%period == 0
}

func (sim *simulation) advanceTick() {
	tick := sim.now / tickInterval
	// An event may schedule another for the same tick.
	for index := 0; index < len(sim.events[tick]); index++ {
		sim.events[tick][index]()
	}
	sim.events[tick] = nil
	sim.startArrivedViewers()
	if sim.isDue(time.Second, 0) {
		sim.updateParentRates()
	}
	for index, r := range sim.relays {
		if r.isUp() {
			sim.advanceRelay(r, index)
		}
	}
	sim.advanceDirectory()
	sim.now += tickInterval
	sim.recordTick()
}
