package verify

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

func TestMetricsOfAKnownRun(t *testing.T) {
	f := newFixture(t, `expect:
  goodput: [{from_s: 20, to_s: 30, ceiling_viewer_s: 25, min: 0.5}, {from_s: 0, to_s: 12, min: 0.6}]
  reach: [{from_s: 40, to_s: 60, min: 1.5}]
  wait_p99_s: 5
  peak_viewers_min: 2
`)
	f.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
	low := f.newViewer(12, ViewerInfo{AcceptLower: true})
	low.RecordRefusal(toDuration(12.3), "edge-0", true)
	low.RecordEstimate(toDuration(12.3), toDuration(9))
	low.RecordEstimate(toDuration(15), toDuration(9))
	low.RecordAccept(toDuration(17.1), "edge-0", 0)
	for index := 16; index < 49; index++ {
		segment := newSegment(index)
		segment.Rendition = 0
		low.RecordSegment(toDuration(float64(index)+1.5), segment)
	}
	low.Finish(toDuration(50))
	f.newViewer(30, ViewerInfo{Class: 1}) // Exempt, and never answered.
	f.host.OriginReads = []OriginReads{{"a", 0, 2}, {"a", 0, 3}, {"b", 0, 2}, {"b", 1, 4}}
	f.host.Ledger = []Instance{
		{LaunchedAt: -time.Second, Terminated: true, TerminatedAt: toDuration(10)},
		{LaunchedAt: toDuration(40), Terminated: true, TerminatedAt: toDuration(61)},
		{LaunchedAt: toDuration(55)},
	}
	report := f.judgeRun()
	expected := Metrics{
		Goodput: []float64{12.5 / 25, 0.5}, Reach: []float64{2},
		JoinAnswerP99S: 0.3, WaitP99S: 5.5, FirstSegmentP99S: 0.7, DeliveryP99S: 0.5, DeliveryWorstS: 0.5,
		AckP99S: 0.1, AckedShare: 59.0 / 60, FullLadderShareAtEnd: 1, GroupFairness: 1, OriginReadsPerSegment: 5,
		CloudNodeS: 35, CloudNodesAtEnd: 2, PeakViewers: 2, PeakBroadcasters: 1,
		FirstPictureP50S: 0.8, FirstPictureP95S: 5.5, AccurateEstimateShare: 0.5,
		Unmeasured: []string{
			"first_part_p99_s", "hls_part_delay_p99_s", "part_delay_p50_s", "part_delay_p99_s", "part_delay_worst_s", "site_bits_ratio",
		},
		MissedShareByClass: ClassShares{Viewers: map[string]float64{}, Broadcasters: map[string]float64{}},
	}
	if difference := cmp.Diff(expected, report.Metrics, cmpopts.EquateApprox(0, 1e-9)); difference != "" {
		t.Error(difference)
	}
	var outcomes []bool
	for _, limit := range report.Limits {
		outcomes = append(outcomes, limit.Passed)
	}
	if !slices.Equal(outcomes, []bool{true, false, true, true, false}) || report.Passed {
		t.Errorf("got limits %+v, passed %v", report.Limits, report.Passed)
	}
	if timeline := report.Timeline; timeline.Admitted[15] != 1 || timeline.Queued[15] != 1 || timeline.Capacity[0].Values[15] != 115 {
		t.Errorf("at 15 s: admitted %g, queued %g, edge capacity %g", timeline.Admitted[15], timeline.Queued[15], timeline.Capacity[0].Values[15])
	}
}

func TestEveryScalarMetricAcceptsALimit(t *testing.T) {
	for _, metric := range (Metrics{}).ListScalars() {
		f := newFixture(t, "")
		f.scenario.Topology.SiteMbps = 100
		f.scenario.Expect = scenario.Expect{
			Reach: []scenario.Window{{ToS: 1}}, Limits: map[string]float64{metric.Name + "_min": 1000},
		}
		requireNoError(t, f.scenario.Validate())
		f.scenario.Expect.Reach = nil
		if results := checkLimits(f.scenario.Expect, Metrics{}); len(results) != 1 || results[0].Passed {
			t.Errorf("%s: got %+v, expected one failed limit", metric.Name, results)
		}
	}
}

func TestFairnessComparesWithinTheSameSeconds(t *testing.T) {
	f := newFixture(t, "")
	addViewers := func(arrivalS float64, region, count, promptCount int) {
		for index := range count {
			viewer := f.newViewer(arrivalS, ViewerInfo{Region: region})
			if index < promptCount {
				viewer.RecordAccept(toDuration(arrivalS+10), "edge-0", 1)
			} else {
				viewer.RecordAccept(toDuration(arrivalS+10.1), "edge-0", 1)
			}
		}
	}
	addViewers(5, 0, 100, 100)
	addViewers(20, 0, 50, 40)
	addViewers(20, 1, 50, 10)
	if report := f.judgeRun(); math.Abs(report.Metrics.GroupFairness-0.4) > 1e-9 || report.Metrics.WaitP99S != 55 {
		t.Errorf("got group_fairness %g and wait_p99_s %g; expected 0.4 and 55", report.Metrics.GroupFairness, report.Metrics.WaitP99S)
	}
}

func TestAckDelayLeavesOutTouchedStreamsUntilCaughtUp(t *testing.T) {
	for _, test := range []struct {
		node               string
		unackedFromS, p99S float64
	}{{"origin-a0", 99, 0.1}, {"origin-a1", 99, 8}, {"origin-a0", 50, 10}} {
		f := newFixture(t, "faults: [{at_s: 21, action: pause, target: {tier: origin}, for_s: 3}]")
		f.addFault(0, test.node, 21.5, 24.5)
		f.startBroadcast(1, 0, 59, func(captureEndS float64) float64 {
			if captureEndS >= test.unackedFromS {
				return 0
			} else if captureEndS >= 22 && captureEndS <= 24 {
				return 30 // The backlog is acked after fresher segments.
			}
			return captureEndS + 0.1
		})
		if actual := f.judgeRun().Metrics.AckP99S; actual != test.p99S {
			t.Errorf("%+v: got ack_p99_s %g", test, actual)
		}
	}
}

// The recorder drops healthy viewers and merges similar ones. This compares its
// count with the definition applied to every segment of every viewer.
func TestMissedCountMatchesTheDefinition(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, "")
		var expected int64
		for range 2000 {
			admissionS := 2 + float64(random.IntN(80))/4
			departureS := admissionS + float64(random.IntN(80))/4
			viewer := f.newViewer(admissionS, ViewerInfo{})
			viewer.RecordAccept(toDuration(admissionS), "edge-0", 1)
			firstIndex, hasOutage := int(admissionS)-2+random.IntN(4), random.IntN(2) == 0
			for index := range 59 {
				captureS, delayS := float64(index), 1.5
				if hasOutage && index >= 15 && index <= 17 || random.IntN(100) == 0 {
					delayS = 4.5
				}
				isReceived := index >= firstIndex && captureS+delayS <= departureS
				receivedS := max(admissionS, captureS+delayS)
				if isReceived {
					viewer.RecordSegment(toDuration(receivedS), newSegment(index))
				}
				if (!isReceived || receivedS > captureS+4) && captureS+1 > admissionS && captureS+4 <= departureS {
					expected++
				}
			}
			viewer.Finish(toDuration(departureS))
		}
		if report := f.judgeRun(); report.Violations[MissedSegment] != expected || len(report.Examples[MissedSegment]) != maxExamples {
			t.Errorf("seed %d: got %d missed segments, expected %d", seed, report.Violations[MissedSegment], expected)
		}
	}
}

func TestJudgeMergesHostsAndRejectsIncompleteRecords(t *testing.T) {
	first, second := newFixture(t, ""), newFixture(t, "")
	first.startBroadcast(1, 0, 59, nil)
	second.recorder, second.host = NewRecorder(second.scenario, 1), HostRecord{HostIndex: 1}
	second.watchWithGap(ViewerInfo{}, 2)
	directories := []string{first.saveHost(2), second.saveHost(2)}
	report, err := Judge(directories...)
	requireNoError(t, err)
	if report.Violations[MissedSegment] != 2 || len(report.Problems) != 0 {
		t.Errorf("got violations %v and problems %q", report.Violations, report.Problems)
	}
	requireError := func(expected string, directories ...string) {
		t.Helper()
		if _, err := Judge(directories...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
	requireError("host-0001.json is missing", directories[0])
	requireError("not the output directory of a run", t.TempDir())
	path := joinIndexed(directories[1], workerPattern, 1)
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	data[len(data)-6] ^= 1
	requireNoError(t, os.WriteFile(path, data, 0o644))
	requireError("checksum", directories...)
	requireNoError(t, os.WriteFile(filepath.Join(directories[0], manifestFile), []byte(`{"format_version": 2}`), 0o644))
	requireError("format version is 2", directories...)
}

func TestReadBackSampleIncludesAcksNearFaults(t *testing.T) {
	f := newFixture(t, "faults: [{at_s: 20, action: pause, target: {tier: origin}, for_s: 20}]")
	f.scenario.Broadcasters.Count = scenario.Curve{{0, 100_000}}
	broadcaster := f.startBroadcast(1, 0, 59, nil)
	selected := map[string][]SequenceRange{}
	selectReadBack(f.scenario, math.MaxInt32, []*broadcasterRecord{{History: broadcaster.history, Broadcasts: broadcaster.broadcasts}}, selected)
	expected := []SequenceRange{{1<<32 | 17, 1<<32 | 20}, {1<<32 | 37, 1<<32 | 40}, {1<<32 | 58, 1<<32 | 58}}
	if !slices.Equal(selected["star"], expected) {
		t.Errorf("got %v, expected %v", selected["star"], expected)
	}
}

func TestHistogramRoundsUpToThreeDigits(t *testing.T) {
	for value, expected := range map[int64]int64{0: 0, 999: 999, 1000: 1000, 1001: 1010, 1500: 1500, 10000: 10000, 10001: 10100, 123456789: 124000000} {
		if actual := getUpperBound(findBucket(value)); actual != expected {
			t.Errorf("value %d has upper bound %d, expected %d", value, actual, expected)
		}
	}
}

func FuzzDecodeRecords(f *testing.F) {
	path := filepath.Join(f.TempDir(), "seed.gob.gz")
	requireNoError(f, writeRecord(path, &tally{Windows: [][]int64{{1}}}))
	data, err := os.ReadFile(path)
	requireNoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, merged tally
		if decodeGob(data, &decoded) != nil {
			return
		}
		if merged.merge(&decoded); merged.Counters != decoded.Counters {
			t.Errorf("merged counters %+v differ from %+v", merged.Counters, decoded.Counters)
		}
	})
}
