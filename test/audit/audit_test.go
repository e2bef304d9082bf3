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
	"slices"
	"strings"
	"testing"
	"text/tabwriter"
	"time"
)

var (
	seedFlag       = flag.Uint64("seed", 0, "seed of the faults and the clients (default: random)")
	scaleFlag      = flag.Int("scale", 1, "multiplier of the viewers and the relays' link rates")
	timelinessFlag = flag.Bool("timeliness", false, "inject one fault at a time and judge the 4 s promise; needs an idle machine")
	faultsFlag     = flag.String("faults", "", "inject only the faults whose name matches this regular expression")
	raceNodesFlag  = flag.Bool("race-nodes", false, "build the nodes with the race detector")
	tlsFlag        = flag.Bool("tls", false, "serve all clients over TLS, with resume ports")
	scenarioFlag   = flag.String("scenario", "", "name of the scenario that TestScenario runs, in place of the tour")
	historyFlag    = flag.String("history", "", "path of a history.jsonl to judge, in place of a run")
	keepFlag       = flag.Bool("keep", false, "keep the history, the logs and the disks of a run that passes")
	executableFlag = flag.String("vokalo", "", "path of a prebuilt vokalo command (default: build it from this tree)")
)

const tourCoverage = "acked stored segment gap ended granted expectation hall_down removable silent raised " +
	"refused:queued accepted:resume part playlist hls_segment"

// TestAudit runs the tour: every fault of listFaultGroups and listIsolatedFaults.
func TestAudit(t *testing.T) {
	if testing.Short() || *scenarioFlag != "" {
		t.Skip("-short or -scenario is set, and the tour takes over a minute")
	}
	checks := maps.Clone(safetyChecks)
	if *faultsFlag == "" {
		checks["coverage"] = requireEvents(tourCoverage)
	}
	if *timelinessFlag {
		maps.Copy(checks, singleFaultChecks)
		checks["continuity"] = checkContinuity
	}
	runAudit(t, buildExecutable(t), getTourLayout(), checks, func(w *workload) bool {
		return w.runTour(func() { w.injectFaults(regexp.MustCompile(*faultsFlag), !*timelinessFlag) })
	})
}

func getTourLayout() layout {
	edgeMbps := 5 * *scaleFlag
	return layout{
		edgeCount: 6, regionCount: 2, edgeMbps: edgeMbps, centralMbps: 2 * edgeMbps, originMbps: 100,
		hasProxies: true, usesTLS: *tlsFlag,
	}
}

// runAudit starts a cluster of executable, calls run, and applies checks to the history. run reports whether it got as
// far as reading the halls.
func runAudit(t *testing.T, executable string, l layout, checks map[string]check, run func(*workload) bool) {
	if *historyFlag != "" {
		history, err := readHistory(*historyFlag)
		if err != nil {
			t.Fatal(err)
		}
		judgeHistory(t, history, checks)
		return
	}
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
		if t.Failed() || *keepFlag {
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
	c := startCluster(t.Context(), t, executable, directory, l, history)

	// A goroutine of its own lets a timeout end the run, and the history up to then still be judged.
	isComplete := make(chan bool, 1)
	go func() {
		defer close(isComplete)
		ctx, stopClients := context.WithCancel(c.ctx)
		w := &workload{
			cluster: c, seed: seed, scale: *scaleFlag, clientContext: ctx, stopClients: stopClients,
			publishers: map[string]*publisher{},
		}
		defer w.clients.Wait()
		defer stopClients()
		w.requirePlaybackTokens()
		isComplete <- run(w)
	}()
	if !<-isComplete {
		delete(checks, "durability")
		delete(checks, "coverage")
	}
	c.recordCrashesInLogs()
	judgeHistory(t, history.getEvents(), checks)
}

func judgeHistory(t *testing.T, history []event, checks map[string]check) {
	history = addVideoCaptures(history)
	logSummary(t, history)
	for _, name := range slices.Sorted(maps.Keys(checks)) {
		violations := listViolations(checks[name], history)
		for _, violation := range violations[:min(5, len(violations))] {
			t.Errorf("%s (%d violations): %s", name, len(violations), violation)
		}
	}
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
	if *historyFlag != "" {
		return executable
	}
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", *raceNodesFlag), "-o", executable, "../../cmd/vokalo")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", build, err, output)
	}
	return executable
}

// runTour calls disturb under the tour's load, and reports whether it got as far as reading the halls.
func (w *workload) runTour(disturb func()) bool {
	w.startClients()
	w.startHLSPlayers()
	w.clients.Go(w.probeAccessContinuously)
	w.sendFutureCursor() // before the faults, because a failover would hide its effect
	for _, name := range []string{"grants-0", "grants-1"} {
		w.clients.Go(func() { w.requestGrantsContinuously(name) })
	}
	if disturb(); w.t.Failed() {
		return false
	}
	w.probeReplayToken()
	w.waitUntilRecovered()
	w.killNodes(w.origins...) // under load, so that the latest acks are checked too
	w.stopClients()
	w.clients.Wait()
	w.readEachHallAlone(w.listEpochs())
	return true
}

// logSummary prints, for each window, the longest delay of a viewer that reads at full speed, and the audit's own
// stall.
func logSummary(t *testing.T, history []event) {
	type row struct {
		segmentCount, missCount, resumeCount, queuedCount int
		longestDelay, longestStall                        time.Duration
	}
	sent, owed, windows := indexSentSegments(history), indexOwedSegments(history), indexWindows(history)
	rows := map[time.Duration]*row{}
	for _, window := range windows {
		rows[window.At] = &row{}
	}
	for _, e := range history {
		switch r := rows[windows.find(e.At).At]; {
		case e.Kind == kindStall:
			r.longestStall = max(r.longestStall, e.Duration)
		case e.Kind == kindSegment && (e.Class == classNormal || e.Class == classFlexible):
			r.segmentCount++
			r.longestDelay = max(r.longestDelay, e.At-sent[e.getKey()].Since)
		case e.Kind == kindAccepted && e.Detail == "resume":
			r.resumeCount++
		case e.Kind == kindRefused && e.Detail == "queued":
			r.queuedCount++
		}
	}
	for _, v := range indexViewings(history) {
		for _, miss := range v.listMisses(owed[v.admission.Stream]) {
			rows[windows.find(miss.At).At].missCount++
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "start\twindow\tsegments\tmisses\tlongest delay\tresumes\tqueued\tstall of the audit")
	for _, window := range windows {
		r := rows[window.At]
		fmt.Fprintf(table, "%.1f s\t%s\t%d\t%d\t%.2f s\t%d\t%d\t%.2f s\n", window.At.Seconds(), window.Detail,
			r.segmentCount, r.missCount, r.longestDelay.Seconds(), r.resumeCount, r.queuedCount,
			r.longestStall.Seconds())
	}
	table.Flush()
	t.Logf("events: %v\n%s", countEvents(history), &text)
}
