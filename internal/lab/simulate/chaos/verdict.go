package chaos

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// safetyViolations must be absent under any combination of faults.
var safetyViolations = []verify.Violation{
	verify.AckedSegmentLost, verify.EarlyAck, verify.ContentMismatch, verify.OutOfOrder, verify.UnmarkedGap, verify.DrainIncomplete,
}

// ListFailures returns why the run of a generated scenario fails, or nothing.
// Overlapping faults may cost segments and sessions, but never safety.
func ListFailures(verdict *verify.Report) []string {
	failures := slices.Clone(verdict.Problems)
	for _, violation := range slices.Sorted(maps.Keys(verdict.Violations)) {
		count := verdict.Violations[violation]
		if count > 0 && (!IsOverlapping(verdict.Seed) || slices.Contains(safetyViolations, violation)) {
			failures = append(failures, fmt.Sprintf("%s: %d", violation, count))
		}
	}
	// A cluster that serves nobody breaks no promise.
	if verdict.Details.SegmentsOnTime == 0 {
		failures = append(failures, "no segment was delivered on time")
	}
	return failures
}
