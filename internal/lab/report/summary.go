package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/vokalo-live/vokalo/internal/lab/breakdown"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// row is one line of the verdict. Status is "ok", "FAIL", or empty without a limit.
type row struct{ Status, Name, Value, Limit string }

func getOutcome(verdict *verify.Report) string {
	switch {
	case verdict.Passed:
		return "PASSED"
	case verdict.Void:
		return "VOID"
	}
	return "FAILED"
}

func formatStatus(passed bool) string {
	if passed {
		return "ok"
	}
	return "FAIL"
}

func formatValue(value float64) string {
	return strconv.FormatFloat(math.Round(value*1e4)/1e4, 'f', -1, 64)
}

func listPromiseRows(verdict *verify.Report) []row {
	var rows []row
	for _, promise := range verify.ListPromises() {
		var counts []string
		for _, violation := range promise.Violations {
			if count := verdict.Violations[violation]; count > 0 {
				counts = append(counts, fmt.Sprintf("%s %d", violation, count))
			}
		}
		rows = append(rows, row{Status: formatStatus(counts == nil), Name: promise.Text, Value: strings.Join(counts, ", ")})
	}
	return rows
}

// listMetricRows returns the metrics that have a limit, then the others.
func listMetricRows(verdict *verify.Report) []row {
	var rows []row
	formatMetric := func(name string, value float64) string {
		if slices.Contains(verdict.Metrics.Unmeasured, name) {
			return "not measured"
		}
		return formatValue(value)
	}
	for _, limit := range verdict.Limits {
		bound := "at most "
		if limit.IsMinimum {
			bound = "at least "
		}
		rows = append(rows, row{formatStatus(limit.Passed), limit.Name, formatMetric(limit.Name, limit.Value), bound + formatValue(limit.Limit)})
	}
	for _, metric := range verdict.Metrics.ListScalars() {
		if !slices.ContainsFunc(rows, func(r row) bool { return r.Name == metric.Name }) {
			rows = append(rows, row{Name: metric.Name, Value: formatMetric(metric.Name, metric.Value)})
		}
	}
	return rows
}

// listNotes returns sentences on what the verdict is based on.
func listNotes(verdict *verify.Report) []string {
	details := verdict.Details
	notes := []string{fmt.Sprintf("%d viewer sessions received %d segments on time; %d segments were acked by the end, and the read-back asked each hall for %d.",
		details.ViewerSessions, details.SegmentsOnTime, details.SegmentsAcked, details.SegmentsReadBack)}
	if details.AllowedMisses > 0 || details.AllowedSheds > 0 {
		notes = append(notes, fmt.Sprintf("Faults allowed %d missed segments and %d shed sessions.", details.AllowedMisses, details.AllowedSheds))
	}
	if !details.LinksShaped {
		notes = append(notes, "Links were not shaped with traffic control.")
	}
	return notes
}

// PrintTables writes tables as Markdown with aligned columns, which reads in a terminal and in a document.
func PrintTables(output io.Writer, tables []breakdown.Table) {
	for _, table := range tables {
		fmt.Fprintf(output, "%s:\n\n", table.Title)
		writer := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
		separator := slices.Repeat([]string{"---"}, len(table.Columns))
		for _, cells := range slices.Concat([][]string{table.Columns, separator}, table.Rows) {
			fmt.Fprintf(writer, "| %s |\n", strings.Join(cells, "\t| "))
		}
		fmt.Fprintln(writer)
		writer.Flush()
	}
}

// PrintSummary writes the verdict on each promise, the metrics, the reasons for a failure, and the outcome.
func PrintSummary(output io.Writer, verdict *verify.Report) {
	table := tabwriter.NewWriter(output, 6, 0, 2, ' ', 0)
	for _, rows := range [][]row{listPromiseRows(verdict), listMetricRows(verdict)} {
		for _, entry := range rows {
			fmt.Fprintln(table, strings.TrimRight(strings.Join([]string{entry.Status, entry.Name, entry.Value, entry.Limit}, "\t"), "\t"))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	for _, note := range listNotes(verdict) {
		fmt.Fprintln(output, note)
	}
	for _, reason := range listReasons(verdict) {
		fmt.Fprintln(output, strings.TrimSpace(reason.Text+"\n  "+reason.Evidence))
	}
	fmt.Fprintf(output, "%s: %s (seed %d)\n", getOutcome(verdict), verdict.Scenario, verdict.Seed)
}
