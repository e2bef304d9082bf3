package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// aftereffectSeconds is how long after its end a fault is taken to explain a violation.
const aftereffectSeconds = 15

// effects says what one count of each violation means for a client.
var effects = map[verify.Violation]string{
	verify.AckedSegmentLost:   "acknowledged segments are missing from a hall",
	verify.EarlyAck:           "segments were acknowledged while a hall could not have stored them",
	verify.ContentMismatch:    "segments had other bytes than the broadcaster's",
	verify.OutOfOrder:         "segments reached a viewer twice or out of order",
	verify.UnmarkedGap:        "gaps were not marked",
	verify.MissedSegment:      "segments reached an admitted viewer late or never",
	verify.RefusalWithoutHint: "refusals had no retry hint",
	verify.ForcedDowngrade:    "running sessions were lowered",
	verify.SessionDropped:     "admitted sessions were ended or queued",
	verify.DrainIncomplete:    "drains left a client behind or did not finish",
}

// reason is one cause of a failed run.
type reason struct {
	Text string
	// Evidence is the earliest example, or empty.
	Evidence string
}

// listReasons returns why the run did not pass: violations with the fault before them, missed limits, and problems.
// The problems of a void run come first, since its other figures mean little.
func listReasons(verdict *verify.Report) []reason {
	var reasons, problems []reason
	for _, promise := range verify.ListPromises() {
		for _, violation := range promise.Violations {
			if len(verdict.Examples[violation]) > 0 {
				reasons = append(reasons, explainViolation(verdict, violation))
			}
		}
	}
	for _, metric := range listMetricRows(verdict) {
		if metric.Status == formatStatus(false) {
			reasons = append(reasons, reason{Text: fmt.Sprintf("%s is %s, expected %s", metric.Name, metric.Value, metric.Limit)})
		}
	}
	for _, problem := range verdict.Problems {
		problems = append(problems, reason{Text: problem})
	}
	if verdict.Void {
		return slices.Concat(problems, reasons)
	}
	return slices.Concat(reasons, problems)
}

func explainViolation(verdict *verify.Report, violation verify.Violation) reason {
	first, count := verdict.Examples[violation][0], verdict.Violations[violation]
	subject := strings.TrimSpace(first.Subject + " " + first.Stream)
	return reason{
		Text:     fmt.Sprintf("%s, %d %s.", describeCause(verdict.Faults, first.AtS), count, effects[violation]),
		Evidence: fmt.Sprintf("%d %s, first at %.3f s: %s: %s", count, violation, first.AtS, subject, first.Detail),
	}
}

// describeCause names the latest fault that had begun by the second of a violation. For a miss, that is when the segment was due.
func describeCause(faults []verify.FaultMark, second float64) string {
	const maxNamedCount = 3
	var latest *verify.FaultMark
	for index, fault := range faults {
		isInReach := fault.StartS <= second && second <= fault.EndS+aftereffectSeconds
		if isInReach && (latest == nil || fault.StartS > latest.StartS) {
			latest = &faults[index]
		}
	}
	if latest == nil {
		return fmt.Sprintf("From %.0f s, with no fault in effect", second)
	}
	targets := strings.Join(latest.Targets[:min(len(latest.Targets), maxNamedCount)], ", ")
	if omittedCount := len(latest.Targets) - maxNamedCount; omittedCount > 0 {
		targets += fmt.Sprintf(" and %d more", omittedCount)
	}
	return fmt.Sprintf("After the %s of %s at %.0f s", latest.Action, targets, latest.StartS)
}
