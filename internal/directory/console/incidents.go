package console

import (
	"fmt"
	"io"
	"strings"

	"github.com/vokalo-live/vokalo/client/admin"
)

// PrintIncidents prints one row per incident.
func PrintIncidents(output io.Writer, incidents []admin.Incident) {
	rows := newTable(output, "SINCE", "LASTED", "PROBLEM", "VIEWERS", "STREAMS")
	for _, incident := range incidents {
		var names []string
		for _, stream := range incident.Streams {
			names = append(names, stream.Name)
		}
		if omittedCount := incident.StreamCount - len(names); omittedCount > 0 {
			names = append(names, fmt.Sprintf("and %d more", omittedCount))
		}
		rows.addRow(formatTime(incident.Since), formatLength(incident), incident.Summary, incident.ViewerCount,
			strings.Join(names, ", "))
	}
	rows.Flush()
}

// printStreamIncidents prints the incidents of an admin.Stream, if it has any.
func printStreamIncidents(output io.Writer, incidents []admin.Incident) {
	if len(incidents) == 0 {
		return
	}
	rows := newTable(output, "SINCE", "LASTED", "PROBLEM", "ITS DUTY", "VIEWERS")
	for _, incident := range incidents {
		for _, stream := range incident.Streams {
			rows.addRow(formatTime(incident.Since), formatLength(incident), incident.Summary,
				strings.Join(stream.Duties, ", "), stream.ViewerCount)
		}
	}
	rows.Flush()
	fmt.Fprintln(output)
}

func formatLength(incident admin.Incident) string {
	if incident.Until.IsZero() {
		return "active"
	}
	return incident.Until.Sub(incident.Since).String()
}
