// Package report presents a verdict as report.json, as a self-contained HTML page
// with SVG plots, and as a terminal summary.
package report

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"os"
	"path/filepath"

	"github.com/vokalo-live/vokalo/internal/lab/breakdown"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// The files that WriteFiles creates.
const (
	JSONFile = "report.json"
	HTMLFile = "report.html"
	PlotFile = "plot.svg"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// WriteFiles writes report.json, report.html and plot.svg (the main plot) into directory.
func WriteFiles(directory string, verdict *verify.Report, tables ...breakdown.Table) error {
	data, err := json.MarshalIndent(verdict, "", " ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", JSONFile, err)
	}
	type plot struct{ Wide, Narrow template.HTML } // renderSVG escapes all text.
	var plots []plot
	for _, chart := range listCharts(verdict) {
		wide, narrow := chart.renderSVG(chartWidth), chart.renderSVG(narrowChartWidth)
		plots = append(plots, plot{template.HTML(wide), template.HTML(narrow)})
	}
	var page bytes.Buffer
	err = pageTemplate.Execute(&page, map[string]any{
		"Report": verdict, "Outcome": getOutcome(verdict), "Reasons": listReasons(verdict), "Plots": plots,
		"Promises": listPromiseRows(verdict), "Metrics": listMetricRows(verdict), "Notes": listNotes(verdict),
		"Tables": tables,
	})
	if err != nil {
		return fmt.Errorf("render %s: %w", HTMLFile, err)
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, JSONFile), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(directory, HTMLFile), page.Bytes(), 0o644),
		os.WriteFile(filepath.Join(directory, PlotFile), []byte(plots[0].Wide), 0o644))
}

// The palette is Okabe and Ito's, which stays distinct under colour blindness.
const (
	colorText       = "currentColor"
	colorBlue       = "#0072b2"
	colorSky        = "#56b4e9"
	colorGreen      = "#009e73"
	colorOrange     = "#e69f00"
	colorVermillion = "#d55e00"
	colorPurple     = "#cc79a7"
)

func stackSeries(prefix string, series []verify.Series, colors ...string) []trace {
	var traces []trace
	for index, entry := range series {
		traces = append(traces, trace{prefix + entry.Name, colors[index%len(colors)], styleArea, entry.Values})
	}
	return traces
}

// listCharts returns the plots of the page. The first is the main plot.
func listCharts(verdict *verify.Report) []chart {
	timeline := verdict.Timeline
	deadline, outage := make([]float64, len(timeline.Demand)), make([]float64, len(timeline.Demand))
	for index := range deadline {
		deadline[index] = (verify.DeliveryDeadline - verify.SegmentDuration).Seconds()
	}
	// The run ends before the segments of its last second are due.
	for index := 1; index < len(timeline.DeliveryWorstS)-1; index++ {
		if timeline.DeliveryWorstS[index] == 0 && timeline.Admitted[index-1] > 0 && timeline.Admitted[index] > 0 {
			outage[index] = deadline[index]
		}
	}
	charts := []chart{
		{title: verdict.Scenario + ": viewers, and link capacity at the requested renditions", height: 380, traces: append(
			stackSeries("capacity: ", timeline.Capacity, colorSky, colorGreen, colorOrange),
			trace{"admitted", colorBlue, styleLine, timeline.Admitted},
			trace{"queued", colorVermillion, styleLine, timeline.Queued},
			trace{"demand", colorText, styleDashed, timeline.Demand})},
		{title: "Segments delivered on time per second, by rendition", height: 260,
			traces: stackSeries("", timeline.Renditions, colorOrange, colorSky, colorBlue, colorGreen, colorPurple)},
		{title: "Delivery delay after the end of capture, in seconds", height: 260, traces: []trace{
			{"nothing delivered", colorVermillion, styleArea, outage},
			{"worst", colorVermillion, styleSamples, timeline.DeliveryWorstS},
			{"p99", colorOrange, styleSamples, timeline.DeliveryP99S},
			{"median", colorBlue, styleSamples, timeline.DeliveryMedianS},
			{"deadline", colorText, styleDashed, deadline}}},
		{title: "Broadcasters", height: 220, traces: []trace{
			{"sending", colorBlue, styleLine, timeline.BroadcastersSending},
			{"demand", colorText, styleDashed, timeline.BroadcasterDemand}}},
	}
	if verdict.Metrics.CloudNodeS > 0 {
		charts = append(charts, chart{title: "Cloud nodes", height: 220, traces: []trace{
			{"running", colorOrange, styleArea, timeline.CloudRunning},
			{"booting", colorPurple, styleArea, timeline.CloudBooting}}})
	}
	for index := range charts {
		charts[index].secondCount, charts[index].faults = len(timeline.Demand), verdict.Faults
	}
	return charts
}
