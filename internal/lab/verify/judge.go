package verify

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// minOfferedShare is the least share of the demanded viewer-seconds that must be
// in the records. It keeps a run with a missing load from passing.
const minOfferedShare = 0.8

// Report is the verdict on a run and the content of report.json.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     int64  `json:"seed"`
	// Passed is true if the run is not void, has no violation and no problem, and
	// meets every limit.
	Passed bool `json:"passed"`
	// Void is true if the measurement itself was faulty; Problems says why.
	Void bool `json:"void"`
	// Violations has a count for every violation.
	Violations map[Violation]int64 `json:"violations"`
	Metrics    Metrics             `json:"metrics"`
	Limits     []LimitResult       `json:"limits"`
	// Problems lists the other reasons for a failure, such as a fault with no target.
	Problems      []string                `json:"problems"`
	Examples      map[Violation][]Example `json:"examples"`
	Details       Details                 `json:"details"`
	Faults        []FaultMark             `json:"faults"`
	Timeline      Timeline                `json:"timeline"`
	Interruptions []Interruption          `json:"interruptions,omitempty"`
	Context       Context                 `json:"-"`
}

// LimitResult is one entry of the scenario's expect section and its outcome.
type LimitResult struct {
	Name      string  `json:"name"`
	Value     float64 `json:"value"`
	Limit     float64 `json:"limit"`
	IsMinimum bool    `json:"is_minimum"`
	Passed    bool    `json:"passed"`
}

// Details describes the run and its measurement. It decides nothing by itself.
type Details struct {
	Counters
	// AllowedMisses, AllowedSheds and AllowedFalls were permitted by max_missed, may_shed and may_lower.
	AllowedMisses int64 `json:"allowed_misses"`
	AllowedSheds  int64 `json:"allowed_sheds"`
	AllowedFalls  int64 `json:"allowed_falls"`
	// AllowedClassMisses were permitted by max_missed_share.
	AllowedClassMisses int64 `json:"allowed_class_misses"`
	// ExcusedMisses and ExcusedDrops followed a stall of the load generator on several hosts.
	ExcusedMisses int64 `json:"excused_misses"`
	ExcusedDrops  int64 `json:"excused_drops"`
	// LatePacketShare is that of the delay line of the scenario's paths.
	LatePacketShare     float64 `json:"late_packet_share"`
	BroadcasterSessions int     `json:"broadcaster_sessions"`
	SegmentsCaptured    int64   `json:"segments_captured"`
	SegmentsAcked       int64   `json:"segments_acked"`
	// SegmentsReadBack is the number of acked segments requested from each hall.
	SegmentsReadBack int64 `json:"segments_read_back"`
	// ViewerSecondsByTier is the time that viewers were attached to each relay tier.
	ViewerSecondsByTier    map[scenario.Tier]float64 `json:"viewer_s_by_tier"`
	LongestGeneratorStallS float64                   `json:"longest_generator_stall_s"`
	// ClockOffsetsS has each host's offset from host 0.
	ClockOffsetsS []float64 `json:"clock_offsets_s"`
	WorkerCount   int       `json:"worker_count"`
	ByteDivisor   float64   `json:"byte_divisor"`
	LinksShaped   bool      `json:"links_shaped"`
}

// Judge merges the records of one run, from one directory or from one per host,
// and returns the verdict. An error means that the run cannot be judged.
func Judge(directories ...string) (*Report, error) {
	r, err := loadRun(directories)
	if err != nil {
		return nil, err
	}
	report := &Report{Scenario: r.scenario.Name, Seed: r.scenario.Seed, Details: r.describeRun()}
	r.checkViewers(&report.Details)
	r.checkSightings()
	r.checkBroadcasterDrops()
	r.checkEarlyAcks()
	r.checkReadBack(&report.Details)
	r.checkRemovals()
	report.Timeline, report.Faults = r.buildTimeline(), r.listFaultMarks()
	report.Metrics = r.computeMetrics(&report.Details)
	report.Interruptions, report.Context = r.listInterruptions(), r.describeContext()
	report.Limits = checkLimits(r.scenario.Expect, report.Metrics)
	r.checkCompleteness(report.Timeline)
	report.Void = r.checkMeasurement(report)

	report.Problems = append([]string{}, r.problems...)
	report.Passed = len(report.Problems) == 0 && !slices.ContainsFunc(report.Limits, func(limit LimitResult) bool { return !limit.Passed })
	report.Violations, report.Examples = map[Violation]int64{}, map[Violation][]Example{}
	for violation, examples := range r.clients.Findings.Examples {
		report.Examples[violation] = r.nameRelays(examples)
	}
	for _, promise := range ListPromises() {
		for _, violation := range promise.Violations {
			report.Violations[violation] = r.clients.Findings.Counts[violation]
			report.Passed = report.Passed && report.Violations[violation] == 0
		}
	}
	return report, nil
}

var addressPattern = regexp.MustCompile(`\d+\.\d+\.\d+\.\d+:\d+`)

// nameRelays replaces the addresses by which clients know relays with the nodes' names.
func (r *run) nameRelays(examples []Example) []Example {
	replaceAddresses := func(text string) string {
		return addressPattern.ReplaceAllStringFunc(text, func(address string) string {
			if node := r.nodes[address]; node != nil {
				return node.Name
			}
			return address
		})
	}
	for index := range examples {
		example := &examples[index]
		example.Detail = replaceAddresses(example.Detail)
		for relayIndex, relay := range example.Relays {
			example.Relays[relayIndex] = replaceAddresses(relay)
		}
	}
	return examples
}

func (r *run) describeRun() Details {
	details := Details{
		Counters:               r.clients.Counters,
		BroadcasterSessions:    len(r.clients.Broadcasters),
		ViewerSecondsByTier:    map[scenario.Tier]float64{},
		LongestGeneratorStallS: r.clients.LongestStall.Seconds(),
		WorkerCount:            r.manifest.WorkerCount,
		ByteDivisor:            r.scenario.ByteDivisor,
		LinksShaped:            r.manifest.LinksShaped,
	}
	for _, host := range r.hosts {
		details.ClockOffsetsS = append(details.ClockOffsetsS, host.ClockOffset.Seconds())
		lateShare := float64(host.DelayLine.LatePacketCount) / float64(max(1, host.DelayLine.PacketCount))
		details.LatePacketShare = max(details.LatePacketShare, lateShare)
	}
	for _, relay := range slices.Sorted(maps.Keys(r.clients.Relays)) {
		if node := r.nodes[relay]; node != nil {
			details.ViewerSecondsByTier[node.Tier] += r.clients.Relays[relay].ViewerTime.Seconds()
		}
	}
	return details
}

func checkLimits(expect scenario.Expect, metrics Metrics) []LimitResult {
	results := []LimitResult{}
	addResult := func(name string, value, limit float64, isMinimum bool) {
		results = append(results, LimitResult{name, value, limit, isMinimum, value == limit || value > limit == isMinimum})
	}
	for index, window := range expect.Goodput {
		addResult("goodput "+window.Describe(), metrics.Goodput[index], window.Min, true)
	}
	for index, window := range expect.Reach {
		addResult("reach "+window.Describe(), metrics.Reach[index], window.Min, true)
	}
	for _, limit := range expect.ListLimits() {
		for _, metric := range metrics.ListScalars() {
			if metric.Name == limit.Metric {
				addResult(metric.Name, metric.Value, limit.Value, limit.IsMinimum)
			}
		}
	}
	return results
}

// checkCompleteness reports records that are missing something that a check needs.
func (r *run) checkCompleteness(timeline Timeline) {
	unknownRelays := slices.DeleteFunc(slices.Sorted(maps.Keys(r.clients.Relays)), func(relay string) bool { return r.nodes[relay] != nil })
	if len(unknownRelays) > 0 {
		r.addProblem("clients were attached to %d relays that are in no host record, such as %q", len(unknownRelays), unknownRelays[0])
	}
	hasReadLimit := slices.ContainsFunc(r.scenario.Expect.ListLimits(), func(limit scenario.Limit) bool { return limit.Metric == "origin_reads_per_segment" })
	if hasReadLimit && r.countOriginReads() == 0 {
		r.addProblem("origin_reads_per_segment has a limit, but no origin reported a read")
	}
	for _, limit := range r.scenario.Expect.ListLimits() {
		if limit.Metric == "site_bits_ratio" && r.countSiteBytes() == 0 {
			r.addProblem("site_bits_ratio has a limit, but no host measured the link of site_mbps")
		}
		player, delays := "parts", &r.clients.PartDelay
		if strings.HasPrefix(limit.Metric, "hls_") {
			player, delays = "hls_low_latency", &r.clients.HLSPartDelay
		}
		if strings.Contains(limit.Metric, "part_") && sumCounts(delays.Counts) == 0 {
			r.addProblem("%s has a limit, but no %s player received a part", limit.Metric, player)
		}
	}
	for index, fault := range r.scenario.Faults {
		if fault.Action == scenario.ActionKill && r.scenario.ResolveTarget(index).Tier == scenario.TierViewer {
			return // Killed viewers are not replaced, so less than the demand is recorded.
		}
	}
	var demanded, recorded float64
	for second, demand := range timeline.Demand {
		demanded += demand
		recorded += timeline.Admitted[second] + timeline.Queued[second]
	}
	if recorded < minOfferedShare*demanded {
		r.addProblem("the records hold %.0f of %.0f demanded viewer-seconds", recorded, demanded)
	}
}

// checkMeasurement reports whether the run is void, and adds the reason as a problem.
func (r *run) checkMeasurement(report *Report) (isVoid bool) {
	if share := report.Metrics.ExcusedShare; share > maxExcusedShare {
		r.addProblem("void: stalls of the load generator excuse %.4f of the viewer-seconds; the limit is %g",
			share, maxExcusedShare)
		isVoid = true
	}
	if share := report.Details.LatePacketShare; share > maxLatePacketShare {
		r.addProblem("void: the delay line was over %v late with %.1f%% of the packets; the limit is %g%%",
			MaxPathLateness, 100*share, 100*maxLatePacketShare)
		isVoid = true
	}
	if r.manifest.HostCount == 1 && r.clients.LongestStall > MaxGeneratorStall {
		r.addProblem("void: the load generator stalled for %v at %s s; the limit is %v", r.clients.LongestStall, formatTime(r.clients.LongestStallAt), MaxGeneratorStall)
		isVoid = true
	}
	if r.maxClockSkew > MaxGeneratorStall {
		r.addProblem("void: the hosts' clocks may differ by %v; the limit is %v", r.maxClockSkew, MaxGeneratorStall)
		isVoid = true
	}
	return isVoid
}
