package audit

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

var (
	seedFlag       = flag.Uint64("seed", 0, "seed of the faults and the clients (default: random)")
	scaleFlag      = flag.Int("scale", 1, "multiplier of the viewers and the relays' link rates")
	timelinessFlag = flag.Bool("timeliness", false, "inject one fault at a time and judge the 4 s promise; needs an idle machine")
	faultsFlag     = flag.String("faults", "", "inject only the faults whose name matches this regular expression")
	raceNodesFlag  = flag.Bool("race-nodes", false, "build the nodes with the race detector")
	tlsFlag        = flag.Bool("tls", false, "serve all clients over TLS, with resume ports")
	executableFlag = flag.String("vokalo", "", "path of a prebuilt vokalo command (default: build it from this tree)")
)

func TestAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("-short is set, and the audit takes over a minute")
	}
	checks := maps.Clone(safetyChecks)
	if *faultsFlag != "" {
		delete(checks, "coverage")
	}
	if *timelinessFlag {
		maps.Copy(checks, singleFaultChecks)
	}
	runAudit(t, buildExecutable(t), checks, func(w *workload) {
		w.injectFaults(regexp.MustCompile(*faultsFlag), !*timelinessFlag)
	})
}

// runAudit starts a cluster of executable, calls disturb under load, and applies checks to the history.
func runAudit(t *testing.T, executable string, checks map[string]check, disturb func(*workload)) {
	seed := *seedFlag
	if seed == 0 {
		seed = 1 + rand.Uint64N(1e9)
	}
	t.Logf("-seed %d", seed)
	directory, err := os.MkdirTemp("", "vokalo-audit-")
	if err != nil {
		t.Fatal(err)
	}
	history := &recorder{start: time.Now()}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("history.jsonl, logs and disks are in %s", directory)
			err = history.writeFile(filepath.Join(directory, "history.jsonl"))
		} else {
			err = os.RemoveAll(directory)
		}
		if err != nil {
			t.Error(err)
		}
	})
	go history.recordStalls(t.Context())
	c := startCluster(t.Context(), t, executable, directory, history, relayMbpsPerScale**scaleFlag)

	// A goroutine of its own lets a timeout end the run, and the history up to then still be judged.
	isComplete := make(chan bool, 1)
	go func() {
		defer close(isComplete)
		isComplete <- runWorkload(c, seed, disturb)
	}()
	if !<-isComplete {
		delete(checks, "durability")
		delete(checks, "coverage")
	}
	c.recordCrashesInLogs()
	events := history.getEvents()
	for name, check := range checks {
		violations := listViolations(check, events)
		for _, violation := range violations[:min(5, len(violations))] {
			t.Errorf("%s (%d violations): %s", name, len(violations), violation)
		}
	}
	logSummary(t, events)
}

// buildExecutable returns the path of the vokalo command.
func buildExecutable(t *testing.T) string {
	if *executableFlag != "" {
		if *raceNodesFlag {
			t.Fatal("-race-nodes has no effect on -vokalo; build that command with -race instead")
		}
		return *executableFlag
	}
	executable := filepath.Join(t.TempDir(), "vokalo")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", *raceNodesFlag), "-o", executable, "../../cmd/vokalo")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", build, err, output)
	}
	return executable
}

// runWorkload reports whether it got as far as reading the halls.
func runWorkload(c *cluster, seed uint64, disturb func(*workload)) bool {
	ctx, stopClients := context.WithCancel(c.ctx)
	w := &workload{cluster: c, seed: seed, scale: *scaleFlag, clientContext: ctx, publishers: map[string]*publisher{}}
	defer w.clients.Wait()
	defer stopClients()
	w.requirePlaybackTokens()
	w.startClients()
	w.startHLSPlayers()
	w.clients.Go(w.probeAccessContinuously)
	w.sendFutureCursor() // before the faults, because a failover would hide its effect
	for _, name := range []string{"grants-0", "grants-1"} {
		w.clients.Go(func() { w.requestGrantsContinuously(name) })
	}
	if disturb(w); c.t.Failed() {
		return false
	}
	w.probeReplayToken()
	w.waitUntilRecovered()
	w.killNodes(w.origins...) // under load, so that the latest acks are checked too
	stopClients()
	w.clients.Wait()
	w.readEachHallAlone()
	return true
}

func logSummary(t *testing.T, history []event) {
	sent := indexSentSegments(history)
	var longestDelay, longestStall time.Duration
	for _, e := range history {
		if e.Kind == kindStall {
			longestStall = max(longestStall, e.Duration)
		} else if e.Kind == kindSegment && (e.Class == classNormal || e.Class == classFlexible) {
			longestDelay = max(longestDelay, e.At-sent[e.getKey()].Since)
		}
	}
	t.Logf("events: %v", countEvents(history))
	t.Logf("longest delay of a viewer that reads at full speed: %v; longest stall of the audit itself: %v", longestDelay, longestStall)
}
