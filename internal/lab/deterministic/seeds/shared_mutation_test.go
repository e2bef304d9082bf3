//go:build slow

package seeds

import "testing"

// sharedMutationSeedCount includes 16 seeds with shared links.
const sharedMutationSeedCount = "256"

// returnEarly undoes the function that begins with signature in the file at path.
func returnEarly(path, signature, result string) mutation {
	return mutation{path: path, original: signature + " {", replacement: signature + " { return " + result + ";"}
}

func combineEdits(name, expectedFailure string, edits ...mutation) mutation {
	combined := edits[0]
	combined.name, combined.expectedFailure, combined.further = name, expectedFailure, edits[1:]
	return combined
}

const (
	upstreamPath   = "internal/relay/upstream/"
	forwardingPath = "internal/relay/gateway/forwarding/"
	budgetFailure  = "recovery_has_a_budget"
	reachFailure   = "reach .* of star"
)

var sharedMutations = []mutation{
	combineEdits("budget", budgetFailure,
		returnEarly(upstreamPath+"recovery.go", "hasBalance() bool", "true"),
		returnEarly("internal/sitelink/share.go", "HasCapacityForCopy(copyRate float64, viewerCount int) bool", "true")),
	combineEdits("shared_lag", budgetFailure,
		returnEarly(upstreamPath+"recovery.go", "explainsLag(late *Source, now time.Time) bool", "false")),
	combineEdits("viewer_moves", budgetFailure+"|session_dropped",
		returnEarly(upstreamPath+"witness.go", "isFaultShared(now time.Time) bool", "false"),
		returnEarly(upstreamPath+"state.go", "AcceptsResume(isMove bool) bool", "true")),
	combineEdits("seller_moves", budgetFailure,
		returnEarly(forwardingPath+"lateness.go", "acceptsMove(now time.Time, reason wire.HandoffReason) bool",
			"true")),
	combineEdits("resends", budgetFailure,
		mutation{path: forwardingPath + "resends.go", original: "if followsSharedFault {", replacement: "if false {"}),
	combineEdits("resend_buffer", "backlog_is_stored",
		mutation{
			path:     "internal/clientcore/publishing/buffer.go",
			original: "laterDuration > b.capacity", replacement: "chunk.captureEnd-s.captureEnd > b.capacity",
		}),
	combineEdits("priority", reachFailure,
		returnEarly("internal/live/flow.go", "computePopularity(audience int) int", "0"),
		returnEarly("internal/live/flow.go", "CompareRanks(a, b Rank) int", "cmp.Compare(a.Audience, b.Audience)"),
		mutation{path: "internal/live/sitelink.go", original: "if isSpared || ", replacement: "if isSpared && false || "}),
	combineEdits("process_queue", reachFailure+"|overload_ends_by_itself",
		mutation{
			path:     "internal/live/backlog.go",
			original: "b.link.GetQueueSize() < b.GetWindow()", replacement: "true",
		}),
}

func TestSeedsDetectSharedLinkMutations(t *testing.T) {
	for _, m := range sharedMutations {
		t.Run(m.name, func(t *testing.T) {
			expectFailedSeed(t, m, "--shared-only", "--count", sharedMutationSeedCount)
		})
	}
}
