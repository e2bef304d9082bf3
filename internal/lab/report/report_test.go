package report

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

func newVerdict(secondCount int) *verify.Report {
	makeRamp := func(peak float64) []float64 {
		values := make([]float64, secondCount)
		for second := range values {
			values[second] = peak * math.Min(1, float64(second)/50)
		}
		return values
	}
	return &verify.Report{
		Scenario:   "<script>sale</script>",
		Violations: map[verify.Violation]int64{verify.MissedSegment: 3, verify.OutOfOrder: 0},
		Examples: map[verify.Violation][]verify.Example{
			verify.MissedSegment: {{AtS: 57.2, Subject: "viewer 7", Stream: "star", Detail: "missed <3> segments", Relays: []string{"edge-1 from 3.000"}}},
		},
		Metrics: verify.Metrics{Goodput: []float64{0.85}, CloudNodeS: 120},
		Limits:  []verify.LimitResult{{Name: "goodput 40-160 s", Value: 0.85, Limit: 0.9, IsMinimum: true}},
		Faults:  []verify.FaultMark{{Action: scenario.ActionKill, Targets: []string{"edge-1"}, StartS: 57, EndS: 87}},
		Timeline: verify.Timeline{
			Demand: makeRamp(115000), Admitted: makeRamp(100000), Queued: makeRamp(15000),
			Capacity:     []verify.Series{{Name: "edge", Values: makeRamp(80000)}, {Name: "cloud", Values: makeRamp(30000)}},
			Renditions:   []verify.Series{{Name: "low", Values: makeRamp(0)}},
			DeliveryP99S: makeRamp(0.9), CloudRunning: makeRamp(10), CloudBooting: makeRamp(2),
		},
	}
}

func TestFilesAreSelfContainedAndEscaped(t *testing.T) {
	for _, secondCount := range []int{1, 290} {
		directory := t.TempDir()
		if err := WriteFiles(directory, newVerdict(secondCount)); err != nil {
			t.Fatal(err)
		}
		readFile := func(name string) []byte {
			data, err := os.ReadFile(filepath.Join(directory, name))
			if err != nil {
				t.Fatal(err)
			}
			return data
		}
		page := string(readFile(HTMLFile))
		for _, forbidden := range []string{"<script", "src=", "href=", "NaN", "Inf"} {
			if strings.Contains(page, forbidden) {
				t.Errorf("%s contains %q", HTMLFile, forbidden)
			}
		}
		for _, expected := range []string{"FAILED", "capacity: cloud", "queued", "missed &lt;3&gt; segments", "edge-1 from 3.000", "Cloud nodes"} {
			if !strings.Contains(page, expected) {
				t.Errorf("%s lacks %q", HTMLFile, expected)
			}
		}
		if reason := strings.Index(page, "goodput 40-160 s is 0.85, expected at least 0.9"); reason < 0 || reason > strings.Index(page, "<table") {
			t.Errorf("%s does not state the missed limit before its first table", HTMLFile)
		}
		var plot struct {
			Lines []struct{} `xml:"polyline"`
			Areas []struct{} `xml:"polygon"`
		}
		if err := xml.Unmarshal(readFile(PlotFile), &plot); err != nil || len(plot.Lines) != 3 || len(plot.Areas) != 2 {
			t.Errorf("%s has %d lines and %d areas, error %v", PlotFile, len(plot.Lines), len(plot.Areas), err)
		}
		var decoded struct {
			Passed     *bool
			Violations map[string]int
			Metrics    map[string]any
		}
		if err := json.Unmarshal(readFile(JSONFile), &decoded); err != nil || decoded.Passed == nil || decoded.Violations["missed_segment"] != 3 {
			t.Errorf("%s decodes to %+v, error %v", JSONFile, decoded, err)
		}
		for _, metric := range (verify.Metrics{}).ListScalars() {
			if decoded.Metrics[metric.Name] == nil {
				t.Errorf("%s lacks the metric %s", JSONFile, metric.Name)
			}
		}
	}
}

func TestOutageIsNotPlottedAsZeroDelay(t *testing.T) {
	verdict := newVerdict(6)
	verdict.Timeline.DeliveryWorstS = []float64{1, 1, 0, 0, 1, 0}
	traces := listCharts(verdict)[2].traces
	if outage, expected := traces[0].values, []float64{0, 0, 3, 3, 0, 0}; !slices.Equal(outage, expected) {
		t.Errorf("outage is %v, expected %v", outage, expected)
	}
	if runs := fmt.Sprint(traces[1].splitPoints([]string{"a", "b", "c", "d", "e", "f"})); runs != "[[a a b] [e e]]" {
		t.Errorf("the line's runs are %s, expected [[a a b] [e e]]", runs)
	}
}

func TestSummaryGivesAVerdictPerPromise(t *testing.T) {
	var output strings.Builder
	PrintSummary(&output, newVerdict(1))
	text := strings.Join(strings.Fields(output.String()), " ")
	for _, expected := range []string{
		"ok Sequences rise strictly", "FAIL Admitted viewers stay within 4 s of live missed_segment 3",
		"FAIL goodput 40-160 s 0.85 at least 0.9", "cloud_node_s 120", "3 missed_segment, first at 57.200 s: viewer 7 star", "FAILED: ",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("summary lacks %q:\n%s", expected, output.String())
		}
	}
}

func TestFailureNamesTheFaultAndItsEffectFirst(t *testing.T) {
	verdict := newVerdict(1)
	verdict.Faults = []verify.FaultMark{
		{Action: "pause", Targets: []string{"edge-1"}, StartS: 10, EndS: 15},
		{Action: "kill", Targets: []string{"edge-2"}, StartS: 55, EndS: 55},
		{Action: "kill", Targets: []string{"edge-3"}, StartS: 58, EndS: 58}, // after the first miss was due
	}
	const expected = "After the kill of edge-2 at 55 s, 3 segments reached an admitted viewer late or never."
	if actual := listReasons(verdict)[0].Text; actual != expected {
		t.Errorf("the first reason is %q, expected %q", actual, expected)
	}
	verdict.Faults = verdict.Faults[:1]
	if actual := listReasons(verdict)[0].Text; !strings.HasPrefix(actual, "From 57 s, with no fault in effect") {
		t.Errorf("a fault that ended long before is blamed: %q", actual)
	}
	for _, promise := range verify.ListPromises() {
		for _, violation := range promise.Violations {
			if effects[violation] == "" {
				t.Errorf("%s has no effect", violation)
			}
		}
	}
}

func TestMetricWithoutSamplesIsNotShownAsZero(t *testing.T) {
	verdict := newVerdict(1)
	verdict.Metrics.Unmeasured = []string{"part_delay_p99_s"}
	rows := listMetricRows(verdict)
	for _, expected := range []row{{Name: "part_delay_p99_s", Value: "not measured"}, {Name: "wait_p99_s", Value: "0"}} {
		if !slices.Contains(rows, expected) {
			t.Errorf("the rows %v lack %v", rows, expected)
		}
	}
}

func TestNarrowPlotContainsItsText(t *testing.T) {
	var plot struct {
		Texts []struct {
			X    float64 `xml:"x,attr"`
			Text string  `xml:",chardata"`
			End  string  `xml:"text-anchor,attr"`
		} `xml:"text"`
	}
	if err := xml.Unmarshal([]byte(listCharts(newVerdict(290))[0].renderSVG(narrowChartWidth)), &plot); err != nil || len(plot.Texts) == 0 {
		t.Fatalf("the plot has %d texts, and the error is %v", len(plot.Texts), err)
	}
	for _, text := range plot.Texts {
		if end := text.X + characterWidth*float64(len(text.Text)); text.End == "" && end > narrowChartWidth {
			t.Errorf("%q ends at %.0f, beyond %d", text.Text, end, narrowChartWidth)
		}
	}
}
