package plan

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// Result is the prediction for one scenario. Counts are at the scenario's own scale.
type Result struct {
	Version  int    `json:"version"`
	Scenario string `json:"scenario"`
	// ClientWeight and NodeWeight are how many real clients and relays a simulated one stands for.
	ClientWeight float64 `json:"client_weight"`
	NodeWeight   float64 `json:"node_weight"`

	// Goodput and Reach have one entry per window of the scenario's expect
	// section, or one for the whole run if it has none.
	Goodput []Window `json:"goodput"`
	Reach   []Window `json:"reach"`

	ViewerCount int `json:"viewers"`
	// QueuedViewerCount is how many were refused at least once. NeverServedCount
	// of them left, gave up or were still waiting at the end.
	QueuedViewerCount int `json:"queued_viewers"`
	NeverServedCount  int `json:"never_served_viewers"`
	PeakQueueLength   int `json:"peak_queue_length"`
	// QueuedWaitMedianS covers the queued viewers only; WaitP99S covers all, as a
	// run's report does. Someone never served counts with the whole stay.
	QueuedWaitMedianS float64 `json:"queued_wait_median_s"`
	WaitP99S          float64 `json:"wait_p99_s"`
	WaitWorstS        float64 `json:"wait_worst_s"`
	// RequestsPerViewer counts first attempts, redirects and retries.
	RequestsPerViewer float64 `json:"requests_per_viewer"`
	// DroppedCount is how many clients of a failed relay found no capacity to resume.
	DroppedCount int `json:"dropped_sessions"`
	// GroupFairness is defined as in a run's report.
	GroupFairness           float64 `json:"group_fairness"`
	ViewerHandoffCount      int     `json:"viewer_handoffs"`
	BroadcasterHandoffCount int     `json:"broadcaster_handoffs"`
	// SlowestDrainS is the longest time that any relay spent in one drain.
	SlowestDrainS float64 `json:"slowest_drain_s"`
	// OnAirShare is admitted over demanded broadcaster-seconds.
	OnAirShare float64 `json:"on_air_share"`

	CloudNodeS      float64 `json:"cloud_node_s"`
	CloudNodesAtEnd int     `json:"cloud_nodes_at_end"`
	LaunchCount     int     `json:"cloud_launches"`

	// IgnoredFaults names the faults that the model has no effect for.
	IgnoredFaults []string `json:"ignored_faults,omitempty"`
	// Timeline has one sample per second.
	Timeline []Sample `json:"timeline"`
}

// Window is the value of goodput or reach over an interval.
type Window struct {
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	Value float64 `json:"value"`
}

// Sample is the state at the end of one second.
type Sample struct {
	Second   int `json:"second"`
	Demand   int `json:"demand"`
	Admitted int `json:"admitted"`
	// Lowered is how many admitted viewers run below their requested rendition.
	Lowered            int `json:"lowered"`
	Queued             int `json:"queued"`
	Broadcasters       int `json:"broadcasters"`
	QueuedBroadcasters int `json:"queued_broadcasters"`
	CloudRunning       int `json:"cloud_running"`
	CloudBooting       int `json:"cloud_booting"`
}

// counters are the present totals over all simulated clients.
type counters struct {
	demand, admitted, lowered, queued int
	// admittedKbps is the nominal payload rate of the admitted viewers.
	admittedKbps                     float64
	broadcasters, queuedBroadcasters int
}

// statistics accumulates what buildResult needs.
type statistics struct {
	// ticks holds the counters at the end of every tick.
	ticks    []counters
	timeline []Sample

	arrivals     arrivalCounts
	slowestDrain time.Duration

	viewerCount, requestCount, droppedCount     int
	viewerHandoffCount, broadcasterHandoffCount int
}

func (sim *simulation) recordTick() {
	sim.statistics.ticks = append(sim.statistics.ticks, sim.counters)
	if sim.now%time.Second != 0 {
		return
	}
	c := sim.counters
	sample := Sample{
		Second: int(sim.now / time.Second), Demand: c.demand, Admitted: c.admitted, Lowered: c.lowered, Queued: c.queued,
		Broadcasters: c.broadcasters, QueuedBroadcasters: c.queuedBroadcasters,
	}
	for _, instance := range sim.ledger.ListInstances() {
		if instance.State == provider.Booting {
			sample.CloudBooting++
		} else {
			sample.CloudRunning++
		}
	}
	sim.statistics.timeline = append(sim.statistics.timeline, sample)
}

// integrate returns the integral of getValue over the window, in value-seconds.
func (st *statistics) integrate(window scenario.Window, getValue func(counters) float64) (sum float64) {
	for index, c := range st.ticks {
		if second := (time.Duration(index) * tickInterval).Seconds(); second >= window.FromS && second < window.ToS {
			sum += getValue(c) * tickInterval.Seconds()
		}
	}
	return sum
}

// divideShare returns part over whole, or 1 when nothing was demanded.
func divideShare(part, whole float64) float64 {
	if whole == 0 {
		return 1
	}
	return part / whole
}

// getQuantile returns a quantile, in seconds, of the sorted waits plus zeroCount waits of 0.
func getQuantile(waits []time.Duration, zeroCount int, quantile float64) float64 {
	index := int(math.Ceil(quantile*float64(len(waits)+zeroCount))) - 1 - zeroCount
	if index < 0 {
		return 0
	}
	return waits[index].Seconds()
}

func (sim *simulation) buildResult(s *scenario.Scenario, weight, nodeWeight float64) *Result {
	waits, neverServedCount := sim.listWaits()
	st, scale := &sim.statistics, int(weight)
	slices.Sort(waits)
	result := &Result{
		Version: 1, Scenario: s.Name, ClientWeight: weight, NodeWeight: nodeWeight,
		ViewerCount: st.viewerCount * scale, QueuedViewerCount: len(waits) * scale,
		NeverServedCount: neverServedCount * scale, DroppedCount: st.droppedCount * scale,
		QueuedWaitMedianS: getQuantile(waits, 0, 0.5),
		WaitP99S:          getQuantile(waits, st.viewerCount-len(waits), 0.99),
		WaitWorstS:        getQuantile(waits, 0, 1),
		RequestsPerViewer: float64(st.requestCount) / float64(max(1, st.viewerCount)),
		GroupFairness:     sim.computeFairness(), SlowestDrainS: st.slowestDrain.Seconds(),
		ViewerHandoffCount: st.viewerHandoffCount * scale, BroadcasterHandoffCount: st.broadcasterHandoffCount * scale,
		IgnoredFaults: sim.ignoredFaults, Timeline: st.timeline,
	}
	for index := range result.Timeline {
		p := &result.Timeline[index]
		for _, count := range []*int{&p.Demand, &p.Admitted, &p.Lowered, &p.Queued, &p.Broadcasters, &p.QueuedBroadcasters} {
			*count *= scale
		}
		p.CloudRunning, p.CloudBooting = p.CloudRunning*int(nodeWeight), p.CloudBooting*int(nodeWeight)
		result.PeakQueueLength = max(result.PeakQueueLength, p.Queued)
	}

	wholeRun := scenario.Window{ToS: s.DurationS}
	listWindows := func(windows []scenario.Window) []scenario.Window {
		if len(windows) == 0 {
			return []scenario.Window{wholeRun}
		}
		return windows
	}
	getDemand := func(c counters) float64 { return float64(c.demand) }
	getAdmitted := func(c counters) float64 { return float64(c.admitted) }
	for _, window := range listWindows(s.Expect.Reach) {
		reach := divideShare(st.integrate(window, getAdmitted), st.integrate(window, getDemand))
		result.Reach = append(result.Reach, Window{window.FromS, window.ToS, reach})
	}
	for _, window := range listWindows(s.Expect.Goodput) {
		ceiling := window.CeilingViewerS / weight
		if ceiling == 0 {
			ceiling = st.integrate(window, getDemand)
		}
		meanRateViewerS := st.integrate(window, func(c counters) float64 { return c.admittedKbps / s.GetMeanKbps() })
		goodput := divideShare(min(st.integrate(window, getAdmitted), meanRateViewerS), ceiling)
		result.Goodput = append(result.Goodput, Window{window.FromS, window.ToS, goodput})
	}
	result.OnAirShare = divideShare(
		st.integrate(wholeRun, func(c counters) float64 { return float64(c.broadcasters) }),
		st.integrate(wholeRun, func(c counters) float64 { return float64(c.broadcasters + c.queuedBroadcasters) }))

	entries := sim.ledger.Entries()
	nodeSeconds, remainingCount := provider.SumUsage(entries, s.Duration())
	result.CloudNodeS, result.CloudNodesAtEnd = nodeSeconds*nodeWeight, remainingCount*int(nodeWeight)
	for _, entry := range entries {
		if !entry.Initial {
			result.LaunchCount += int(nodeWeight)
		}
	}
	return result
}
