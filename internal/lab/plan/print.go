package plan

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// timelineRowCount is about how many samples WriteText shows.
const timelineRowCount = 20

// WriteText writes the result as tables for people.
func (r *Result) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Model prediction for %q", r.Scenario)
	if r.ClientWeight > 1 {
		fmt.Fprintf(&text, " (simulating one client in %.0f and one relay in %.0f)", r.ClientWeight, r.NodeWeight)
	}
	text.WriteString("\n\n")

	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "second\tdemand\tadmitted\tlowered\tqueued\tsellers\tsellers queued\tcloud\tbooting\t")
	stride := 5 * max(1, (len(r.Timeline)+5*timelineRowCount-1)/(5*timelineRowCount))
	for index := stride - 1; index < len(r.Timeline); index += stride {
		s := r.Timeline[index]
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n",
			s.Second, s.Demand, s.Admitted, s.Lowered, s.Queued, s.Broadcasters, s.QueuedBroadcasters, s.CloudRunning, s.CloudBooting)
	}
	table.Flush()
	text.WriteString("\n")

	table = tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "viewers queued\t%d of %d, at most %d at once; %d never served\n",
		r.QueuedViewerCount, r.ViewerCount, r.PeakQueueLength, r.NeverServedCount)
	fmt.Fprintf(table, "wait\tmedian of the queued %.1f s, p99 of all %.1f s, worst %.1f s\n", r.QueuedWaitMedianS, r.WaitP99S, r.WaitWorstS)
	for _, window := range r.Reach {
		fmt.Fprintf(table, "reach %g to %g s\t%.3f\n", window.FromS, window.ToS, window.Value)
	}
	for _, window := range r.Goodput {
		fmt.Fprintf(table, "goodput %g to %g s\t%.3f\n", window.FromS, window.ToS, window.Value)
	}
	fmt.Fprintf(table, "sellers on air\t%.3f of demand\n", r.OnAirShare)
	fmt.Fprintf(table, "group fairness\t%.3f\n", r.GroupFairness)
	fmt.Fprintf(table, "handoffs\t%d viewers, %d sellers; slowest drain %.1f s\n", r.ViewerHandoffCount, r.BroadcasterHandoffCount, r.SlowestDrainS)
	fmt.Fprintf(table, "dropped sessions\t%d\n", r.DroppedCount)
	fmt.Fprintf(table, "cloud\t%.0f node-seconds, %d launches, %d nodes at the end\n", r.CloudNodeS, r.LaunchCount, r.CloudNodesAtEnd)
	for _, violation := range slices.Sorted(maps.Keys(r.Violations)) {
		fmt.Fprintf(table, "violation\t%d %s among the simulated clients\n", r.Violations[violation], violation)
	}
	table.Flush()
	_, err := io.WriteString(output, text.String())
	return err
}
