// Package console prints the admin API's answers for people, and follows operations that take time.
package console

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

type table struct{ *tabwriter.Writer }

func newTable(output io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	t.addRow(headings...)
	return t
}

func (t table) addRow(values ...any) {
	cells := make([]string, len(values))
	for index, value := range values {
		cells[index] = formatText(fmt.Sprint(value))
	}
	fmt.Fprintln(t, strings.Join(cells, "\t"))
}

// formatText quotes text that could break a row or control the terminal.
func formatText(text string) string {
	if text == "" {
		return "-"
	}
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

func formatSI(value float64, unit string) string {
	prefixes := []string{"", "k", "M", "G", "T"}
	for ; value >= 999.5 && len(prefixes) > 1; value /= 1000 {
		prefixes = prefixes[1:]
	}
	return fmt.Sprintf("%.3g %s%s", value, prefixes[0], unit)
}

func formatRate(bytesPerSecond float64) string { return formatSI(bytesPerSecond*8, "bit/s") }

func formatShare(part, whole float64) string {
	if whole <= 0 {
		return ""
	}
	return fmt.Sprintf("%.0f%%", 100*part/whole)
}

// formatSeconds treats 0 as no measurement.
func formatSeconds(seconds float64) string {
	if seconds == 0 {
		return ""
	}
	return fmt.Sprintf("%.2f s", seconds)
}

func formatTime(instant time.Time) string { return instant.Local().Format(time.RFC3339) }
