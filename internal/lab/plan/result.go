package plan

import (
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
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
	// DroppedCount is how many admitted clients lost their sessions, whether or not a fault allows it.
	DroppedCount int `json:"dropped_sessions"`
	// GroupFairness is defined as in a run's report.
	GroupFairness           float64 `json:"group_fairness"`
	ViewerHandoffCount      int     `json:"viewer_handoffs"`
	BroadcasterHandoffCount int     `json:"broadcaster_handoffs"`
	// SlowestDrainS is the longest time that any relay spent in one drain.
	SlowestDrainS float64 `json:"slowest_drain_s"`
	// OnAirShare is sending over demanded broadcaster-seconds.
	OnAirShare float64 `json:"on_air_share"`

	CloudNodeS      float64 `json:"cloud_node_s"`
	CloudNodesAtEnd int     `json:"cloud_nodes_at_end"`
	LaunchCount     int     `json:"cloud_launches"`

	// Violations has the judge's nonzero counts, for the simulated clients only.
	Violations map[verify.Violation]int64 `json:"violations,omitempty"`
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
	Lowered int `json:"lowered"`
	Queued  int `json:"queued"`
	// Broadcasters completed a segment in this second, and QueuedBroadcasters is the rest of the demand.
	Broadcasters       int `json:"broadcasters"`
	QueuedBroadcasters int `json:"queued_broadcasters"`
	CloudRunning       int `json:"cloud_running"`
	CloudBooting       int `json:"cloud_booting"`
}

func listWindows(windows []scenario.Window, values []float64) (listed []Window) {
	for index, window := range windows {
		listed = append(listed, Window{window.FromS, window.ToS, values[index]})
	}
	return listed
}

// buildResult multiplies the outcome of the scaled scenario s back by w.
func buildResult(s *scenario.Scenario, w weights, outcome *deterministic.Result) *Result {
	report, statistics, clientWeight := outcome.Report, &outcome.Statistics, int(w.client)
	metrics, viewerCount := &report.Metrics, int(report.Details.ViewerSessions)
	result := &Result{
		Version: 1, Scenario: s.Name, ClientWeight: w.client, NodeWeight: w.node,
		Goodput: listWindows(s.Expect.Goodput, metrics.Goodput), Reach: listWindows(s.Expect.Reach, metrics.Reach),
		ViewerCount: viewerCount * clientWeight, QueuedViewerCount: len(statistics.Waits) * clientWeight,
		NeverServedCount: statistics.NeverServedCount * clientWeight, WaitP99S: metrics.WaitP99S,
		RequestsPerViewer: float64(statistics.RequestCount) / float64(max(1, viewerCount)),
		DroppedCount:      int(report.Violations[verify.SessionDropped]+report.Details.AllowedSheds) * clientWeight,
		GroupFairness:     metrics.GroupFairness, SlowestDrainS: statistics.SlowestDrain.Seconds(),
		ViewerHandoffCount: statistics.ViewerHandoffCount * clientWeight, BroadcasterHandoffCount: statistics.BroadcasterHandoffCount * clientWeight,
		CloudNodeS: metrics.CloudNodeS * w.node, CloudNodesAtEnd: metrics.CloudNodesAtEnd * int(w.node), LaunchCount: statistics.LaunchCount * int(w.node),
		Violations: maps.Clone(report.Violations),
	}
	maps.DeleteFunc(result.Violations, func(_ verify.Violation, count int64) bool { return count == 0 })
	if waits := slices.Sorted(slices.Values(statistics.Waits)); len(waits) > 0 {
		result.QueuedWaitMedianS, result.WaitWorstS = waits[len(waits)/2].Seconds(), waits[len(waits)-1].Seconds()
	}
	result.addTimeline(&report.Timeline, statistics.LoweredCounts)
	return result
}

func (r *Result) addTimeline(timeline *verify.Timeline, loweredCounts []int) {
	var sendingS, demandedS float64
	for index := range timeline.Demand {
		countClients := func(series []float64) int { return int(series[index] * r.ClientWeight) }
		sample := Sample{
			Second: index + 1, Demand: countClients(timeline.Demand), Admitted: countClients(timeline.Admitted), Queued: countClients(timeline.Queued),
			Lowered: loweredCounts[index] * int(r.ClientWeight), Broadcasters: countClients(timeline.BroadcastersSending),
			CloudRunning: int(timeline.CloudRunning[index] * r.NodeWeight), CloudBooting: int(timeline.CloudBooting[index] * r.NodeWeight),
		}
		sample.QueuedBroadcasters = max(0, countClients(timeline.BroadcasterDemand)-sample.Broadcasters)
		sendingS, demandedS = sendingS+float64(sample.Broadcasters), demandedS+float64(sample.Broadcasters+sample.QueuedBroadcasters)
		r.Timeline, r.PeakQueueLength = append(r.Timeline, sample), max(r.PeakQueueLength, sample.Queued)
	}
	r.OnAirShare = 1
	if demandedS > 0 {
		r.OnAirShare = sendingS / demandedS
	}
}
