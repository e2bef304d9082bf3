//go:build slow

package audit

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestUpgrade follows CHANGELOG.md's steps from 5e76e0c, whose nodes share their keys.
func TestUpgrade(t *testing.T) { checkUpgrade(t, "5e76e0c", true) }

func TestUpgradeFromThirdRelease(t *testing.T) { checkUpgrade(t, "547cd82", false) }

// checkUpgrade rolls a cluster of commit to this tree under the audit's load. One node is down at a time, so every check applies.
func checkUpgrade(t *testing.T, commit string, hasSharedKeys bool) {
	checks := maps.Clone(safetyChecks)
	maps.Copy(checks, singleFaultChecks)
	checks["coverage"] = checkUpgradeCoverage
	release, executable := buildRelease(t, commit), buildExecutable(t)
	runAudit(t, release, checks, func(w *workload) { w.upgradeCluster(executable, hasSharedKeys) })
}

func checkUpgradeCoverage(history []event, report reportFunc) {
	counts := countEvents(history)
	const expected = "acked stored segment part ended granted hall_down removable playlist hls_segment"
	for name := range strings.FieldsSeq(expected) {
		if counts[name] == 0 {
			report(event{}, "the history has no %s event", name)
		}
	}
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

func (w *workload) upgradeCluster(executable string, hasSharedKeys bool) {
	encoder := w.startEncoder(w.centrals[0], w.centrals[1])
	replayToken := w.signToken("replay", "*")
	runNewCommand := func(arguments ...string) string {
		command := exec.Command(executable, arguments...)
		command.Env = append(os.Environ(), "VOKALO_KEYS="+w.keyDirectory, "VOKALO_ADMIN="+w.replicas[0].publicURL)
		output, err := command.CombinedOutput()
		if err != nil {
			w.requireNoError(fmt.Errorf("vokalo %v: %w: %s", arguments, err, output))
		}
		return strings.TrimSpace(string(output))
	}

	// The encoder's relay comes after the one to which it reconnects.
	centrals := append(slices.Clone(w.centrals[1:]), w.centrals[0])
	for _, n := range slices.Concat(w.replicas, w.origins, w.edges[:3], centrals, w.edges[3:]) {
		issuedDirectory := ""
		if kind, _, _ := strings.Cut(n.id, "-"); hasSharedKeys {
			issuedDirectory = runNewCommand("issue-keys", w.keyDirectory, kind, n.id)
		}
		w.upgradeNode(n, executable, issuedDirectory, n == w.centrals[0])
		w.probeExistingTokens(n.id, replayToken)
	}
	if !hasSharedKeys {
		encoder.verifyRecording(replayToken)
		return
	}

	w.addEvent(event{Kind: kindFault, Detail: "retire the shared certificates"})
	runNewCommand("trust", "retire-certificates")
	time.Sleep(6 * time.Second) // every relay signs with the new ticket key by then
	w.probeExistingTokens("retire-certificates", replayToken)
	encoder.verifyRecording(replayToken)
	newToken := runNewCommand("token", "publish", "*")
	w.addExpectation("a new stream key", w.openBroadcast(w.edges[0], "new-seller", newToken), "200")
	w.requireNoSharedSecretOnRelays()
}

// upgradeNode gives n its new binary and any new keys in one restart, and waits until every node is ready.
func (w *workload) upgradeNode(n *node, executable, issuedDirectory string, hasEncoder bool) {
	w.terminateNode(n)
	w.recordHallState(n, kindHallDown)
	if n.role == "relay" && !hasEncoder {
		w.addEvent(event{Kind: kindRemovable, Node: n.id})
	}
	n.executable = executable
	if issuedDirectory != "" {
		// The copy lies apart from the authority's key, as on a machine of its own.
		n.keyDirectory = n.dataDirectory + ".keys"
		w.requireNoError(os.CopyFS(n.keyDirectory, os.DirFS(issuedDirectory)))
	}
	w.startNode(n)
	for _, other := range w.nodes {
		w.waitUntil(other.id+" is ready after the upgrade of "+n.id, func() bool {
			status, _ := w.fetchURL("GET", other.monitorURL+"/readyz", "")
			return status == http.StatusOK
		})
	}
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

// requireNoSharedSecretOnRelays searches the relays' keys and disks for the old ticket.key, which is stored in base64.
func (w *workload) requireNoSharedSecretOnRelays() {
	file, err := os.ReadFile(filepath.Join(w.keyDirectory, "directory", "ticket.key"))
	w.requireNoError(err)
	secret := strings.Split(string(file), "\n")[1]
	for _, relay := range slices.Concat(w.centrals, w.edges) {
		paths, err := filepath.Glob(relay.dataDirectory + "*/*")
		w.requireNoError(err)
		for _, path := range paths {
			if data, _ := os.ReadFile(path); strings.Contains(string(data), secret) {
				w.t.Errorf("%s still has the shared secret", path)
			}
		}
	}
}
