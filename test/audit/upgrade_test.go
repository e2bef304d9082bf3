//go:build slow

package audit

import (
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// previousRelease is the only one from which an upgrade rolls.
const previousRelease = "0001eadc"

// TestUpgrade rolls a cluster to this tree under the audit's load. One node is down at a time, so every check applies.
func TestUpgrade(t *testing.T) {
	checks := maps.Clone(safetyChecks)
	maps.Copy(checks, singleFaultChecks)
	checks["continuity"] = checkContinuity
	checks["coverage"] = requireEvents(
		"acked stored segment part ended granted hall_down removable playlist hls_segment")
	release, executable := buildRelease(t, previousRelease), buildExecutable(t)
	runAudit(t, release, getTourLayout(), checks, func(w *workload) bool {
		return w.runTour(func() { w.upgradeCluster(executable) })
	})
}

// buildRelease builds commit from the repository's history.
func buildRelease(t *testing.T, commit string) string {
	directory := t.TempDir()
	script := `git -C ../.. archive "$0" | tar -x -C "$1" && go build -C "$1" -buildvcs=false -o vokalo ./cmd/vokalo`
	if output, err := exec.Command("sh", "-c", script, commit, directory).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", commit, err, output)
	}
	return filepath.Join(directory, "vokalo")
}

func (w *workload) upgradeCluster(executable string) {
	encoder := w.startEncoder(w.centrals[0], w.centrals[1])
	replayToken := w.signToken("replay", "*")

	// The encoder's relay comes after the one to which it reconnects.
	centrals := append(slices.Clone(w.centrals[1:]), w.centrals[0])
	for _, n := range slices.Concat(w.replicas, w.origins, w.edges[:3], centrals, w.edges[3:]) {
		w.upgradeNode(n, executable, n == w.centrals[0])
		w.probeExistingTokens(n.id, replayToken)
	}
	encoder.verifyRecording(replayToken)
}

// upgradeNode gives n its new binary, and waits until every node is ready.
func (w *workload) upgradeNode(n *node, executable string, hasEncoder bool) {
	w.terminateNode(n)
	w.recordHallState(n, kindHallDown)
	if n.role == "relay" && !hasEncoder {
		w.addEvent(event{Kind: kindRemovable, Node: n.id})
	}
	n.executable = executable
	w.startNode(n)
	w.waitUntilReady()
}

// probeExistingTokens requires that an old and an upgraded relay each let a seller in and serve the archive.
func (w *workload) probeExistingTokens(step, replayToken string) {
	for _, relay := range []*node{w.edges[0], w.edges[5]} {
		name := fmt.Sprintf("at %s after %s", relay.id, step)
		w.addExpectation("an existing stream key "+name, w.openBroadcast(relay, "late-seller", w.publishToken), "200")
		w.waitUntil("the archive is listed "+name, func() bool {
			status, body := w.fetchURL("GET", relay.publicURL+"/v1/streams/stream-0/broadcasts", replayToken)
			return status == http.StatusOK && strings.Contains(string(body), "segment_count")
		})
	}
}

// openBroadcast returns the status of a request for a grant. It repeats the request after a 503.
func (w *workload) openBroadcast(relay *node, stream, token string) string {
	var status int
	w.waitUntil(relay.id+" answers a request for a grant", func() bool {
		status, _ = w.fetchURL("POST", relay.publicURL+"/v1/streams/"+stream+"/ingest", token)
		return status != 0 && status != http.StatusServiceUnavailable
	})
	return fmt.Sprint(status)
}
