package load

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// workerVariable makes the test binary a worker.
const workerVariable = "VOKALO_TEST_LOAD_WORKER"

func TestMain(m *testing.M) {
	if os.Getenv(workerVariable) == "" {
		// The scenarios mostly sleep, so they can overlap on few cores.
		flag.Set("test.parallel", "8")
		os.Exit(m.Run())
	}
	if err := RunWorker(context.Background(), os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

const baseScenario = `
name: test
duration_s: 9
byte_divisor: 10
renditions: [{name: low, kbps: 400, share: 0.5}, {name: high, kbps: 2560, share: 0.5}]
topology:
  edges: {per_region: {r1: 3}, mbps: [1000]}
  central: {count: 2, mbps: 1000}
  origins: {ingress_mbps: 1000, egress_mbps: 1000}
broadcasters: {count: [[0, 5]]}
channels: [{name: star, viewers: [[0, 0], [1, 30], [7, 30], [8, 20]]}]
long_tail: {viewers: [[0, 0], [1, 20]]}
`

func parseScenario(t *testing.T, extra string) *scenario.Scenario {
	// A line of extra that is indented belongs to the topology.
	file := baseScenario + extra
	if topologyLine, rest, _ := strings.Cut(extra, "\n"); strings.HasPrefix(topologyLine, " ") {
		file = strings.Replace(baseScenario, "topology:\n", "topology:\n"+topologyLine+"\n", 1) + rest
	}
	s, err := scenario.Parse("test.yaml", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// runLoad runs a scenario against a mock cluster. It returns the verdict, and the
// status with the most admitted clients.
func runLoad(t *testing.T, extra string, alter func(*segment.Segment)) (report *verify.Report, busiest Status) {
	t.Parallel()
	s := parseScenario(t, extra)
	cluster := startMockCluster(t, s, alter)
	config := Config{Scenario: s, EdgeURLs: cluster.urls, OutputDirectory: t.TempDir()}
	pool, err := StartPool(t.Context(), config, func() *exec.Cmd {
		command := exec.Command(os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), workerVariable+"=1"), os.Stderr
		return command
	})
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	start := time.Now().Add(100 * time.Millisecond)
	pool.Start(start)
	for ; time.Since(start) < config.Scenario.Duration(); time.Sleep(250 * time.Millisecond) {
		if status := pool.GetStatus("star"); status.AdmittedViewers >= busiest.AdmittedViewers {
			busiest = status
		}
	}
	if err := errors.Join(pool.Wait(t.Context()), pool.GetFailure()); err != nil {
		t.Fatal(err)
	}
	for protocol := range cluster.protocols.Range {
		if (protocol == "HTTP/2.0") != s.UsesHTTP2() {
			t.Errorf("a viewer used %s, and topology.tls is %+v", protocol, s.Topology.TLS)
		}
	}
	var host verify.HostRecord
	for _, url := range cluster.urls {
		host.Nodes = append(host.Nodes, verify.Node{Name: getAddress(url), Tier: scenario.TierEdge})
	}
	if err := verify.WriteManifest(config.OutputDirectory, config.Scenario, verify.Manifest{StartTime: start, HostCount: 1, WorkerCount: config.CountWorkers()}); err != nil {
		t.Fatal(err)
	}
	if err := verify.WriteHostRecord(config.OutputDirectory, host); err != nil {
		t.Fatal(err)
	}
	if report, err = verify.Judge(config.OutputDirectory); err != nil {
		t.Fatal(err)
	}
	return report, busiest
}

// expectNoWrongRecord checks the violations that do not depend on timing.
func expectNoWrongRecord(t *testing.T, report *verify.Report) {
	t.Helper()
	for _, violation := range []verify.Violation{verify.ContentMismatch, verify.OutOfOrder, verify.UnmarkedGap, verify.RefusalWithoutHint, verify.SessionDropped, verify.ForcedDowngrade, verify.EarlyAck} {
		if report.Violations[violation] != 0 {
			t.Errorf("%s is %d, expected 0: %+v", violation, report.Violations[violation], report.Examples[violation])
		}
	}
}

func TestClientsJoinWatchAndLeave(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, topology string }{
		{"plain", ""}, {"TLS", "  tls: {key: ecdsa}\n"}, {"HTTP2", "  tls: {key: ecdsa, http2: true}\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			report, status := runLoad(t, test.topology+"viewers: {unclean_exit_share: 0.5, ignore_hint: {share: 0.2, retry_s: 0.5}}", nil)
			expectNoWrongRecord(t, report)
			if d := report.Details; d.ViewersAdmitted != 50 || d.ViewerRefusals == 0 || d.Handoffs == 0 || d.HandoffsDeclined == 0 || d.SegmentsOnTime < 50 || d.BroadcasterSessions != 5 || d.SegmentsAcked < 5 {
				t.Errorf("details are %+v, expected 50 viewers with refusals, handoffs and segments, and 5 broadcasters with acks", d)
			}
			var all, star ClientCounts
			for relay, counts := range status.Relays {
				all.Viewers, all.Broadcasters = all.Viewers+counts.Viewers, all.Broadcasters+counts.Broadcasters
				star.Viewers, star.Broadcasters = star.Viewers+status.ChannelRelays[relay].Viewers, star.Broadcasters+status.ChannelRelays[relay].Broadcasters
			}
			if star.Viewers == 0 || star.Viewers > 30 || star.Broadcasters > 1 || all.Viewers <= star.Viewers || all.Broadcasters <= star.Broadcasters {
				t.Errorf("status has %+v in all and %+v for star, expected up to 30 viewers and 1 broadcaster of star among others", all, star)
			}
		})
	}
}

func TestWrongPayloadWithValidChecksumIsReported(t *testing.T) {
	report, _ := runLoad(t, "", func(s *segment.Segment) {
		s.Payload[len(s.Payload)-1]++
		s.Checksum = segment.ComputeChecksum(s.Payload)
	})
	if report.Violations[verify.ContentMismatch] == 0 || report.Details.SegmentsOnTime != 0 {
		t.Errorf("violations are %v with %d segments on time, expected content mismatches only", report.Violations, report.Details.SegmentsOnTime)
	}
}

func TestSlowLinkReceivesAtItsRate(t *testing.T) {
	report, _ := runLoad(t, "viewers: {classes: [{name: slow, share: 1, link_x_bitrate: 0.25, exempt: true}]}", nil)
	expectNoWrongRecord(t, report)
	// A quarter of the bitrate carries two segments in 9 s.
	if count := report.Details.SegmentsOnTime + report.Details.SegmentsLate; count == 0 || count > 2*report.Details.ViewersAdmitted {
		t.Errorf("%d viewers read %d segments, expected at most 2 each", report.Details.ViewersAdmitted, count)
	}
}

func TestStalledViewerFallsBehind(t *testing.T) {
	report, _ := runLoad(t, "viewers: {classes: [{name: background, share: 1, stalls: {for_s: 4.5, every_s: 5}, exempt: true}]}", nil)
	expectNoWrongRecord(t, report)
	if report.Details.SegmentsLate == 0 {
		t.Errorf("details are %+v, expected late segments", report.Details)
	}
}

func TestFaultsOnClients(t *testing.T) {
	report, _ := runLoad(t, `
faults:
  - {at_s: 4, action: takeover, target: {tier: broadcaster, select: most_viewers}}
  - {id: first, at_s: 4, action: partition, target: {tier: viewer, select: random, share: 0.2}, from: [all], for_s: 2}
  - {at_s: 4, action: pause, target: {tier: viewer, select: random, count: 3}, for_s: 2}
  - {at_s: 4, action: throttle, target: {tier: viewer, channel: star}, factor: 0.5, for_s: 1}
  - {at_s: 5, action: partition, target: {tier: broadcaster, select: random, count: 2}, from: [all], for_s: 1}
  - {at_s: 6.5, action: kill, target: {same_as: first}, restart_after_s: 0.1}
  - {at_s: 7, action: kill, target: {tier: broadcaster, channel: star}}
`, nil)
	expectNoWrongRecord(t, report)
	if d := report.Details; len(report.Faults) != 7 || d.BroadcasterSessions != 7 || d.ViewerSessions <= 50 || d.GapRecords == 0 || d.ConnectionsLost == 0 {
		t.Errorf("%d faults hit, details are %+v; expected 7, two more broadcasts, rejoins, gaps and lost connections", len(report.Faults), d)
	}
}

func TestWorkerThatExitsFailsTheStart(t *testing.T) {
	config := Config{Scenario: parseScenario(t, ""), EdgeURLs: make([]string, 3)}
	if _, err := StartPool(t.Context(), config, func() *exec.Cmd { return exec.Command("false") }); err == nil {
		t.Error("StartPool succeeded, expected an error")
	}
}

func TestWorkerWithoutDescriptorsSavesItsRecord(t *testing.T) {
	t.Parallel()
	s := parseScenario(t, "")
	s.Channels[0].Viewers = scenario.Curve{{0, 200}}
	config := Config{Scenario: s, EdgeURLs: startMockCluster(t, s, nil).urls, OutputDirectory: t.TempDir()}
	pool, err := StartPool(t.Context(), config, func() *exec.Cmd {
		command := exec.Command("sh", "-c", `ulimit -n 32 && exec "$0"`, os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), workerVariable+"=1"), os.Stderr
		return command
	})
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	pool.Start(time.Now().Add(100 * time.Millisecond))
	if err := pool.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	if failure := pool.GetFailure(); failure == nil || !strings.Contains(failure.Error(), "too many open files") {
		t.Errorf("failure is %v, expected a shortage of descriptors", failure)
	}
	records, _ := filepath.Glob(filepath.Join(config.OutputDirectory, "clients-*"))
	if len(records) != config.CountWorkers() {
		t.Errorf("records are %v, expected %d", records, config.CountWorkers())
	}
}

func TestHostsShareEveryClientOnce(t *testing.T) {
	s := parseScenario(t, "")
	s.Channels[0].Viewers = scenario.Curve{{0, 0}, {8, 45000}}
	config := Config{Scenario: s, HostCount: 4, EdgeHosts: []int{0, 2, 2}, BroadcasterHosts: []int{2, 3}}
	var indexes []int
	viewerCounts, broadcasterCounts := map[int64]int{}, map[int]int{}
	for config.HostIndex = range config.HostCount {
		for localIndex, index := range config.ListWorkerIndexes() {
			w, err := newWorker(setup{config, localIndex}, nil)
			if err != nil {
				t.Fatal(err)
			}
			indexes = append(indexes, index)
			for _, viewer := range w.plan.Viewers {
				viewerCounts[viewer.ID]++
			}
			for id := range w.plan.Broadcasters {
				if w.ownsBroadcaster(id) {
					broadcasterCounts[id]++
				}
			}
		}
	}
	// The hosts have 8, 0, 8 (maxSharedBurstWorkers) and 1 workers.
	const workerCount = 17
	expectedIndexes := make([]int, workerCount)
	for index := range expectedIndexes {
		expectedIndexes[index] = index
	}
	if !slices.Equal(indexes, expectedIndexes) || config.CountWorkers() != workerCount {
		t.Fatalf("workers are %v of %d, expected %v", indexes, config.CountWorkers(), expectedIndexes)
	}
	if len(viewerCounts) != 45020 || len(broadcasterCounts) != 5 {
		t.Fatalf("workers have %d viewers and %d broadcasters, expected 45020 and 5", len(viewerCounts), len(broadcasterCounts))
	}
	for id, count := range viewerCounts {
		if count != 1 || broadcasterCounts[int(id)] > 1 {
			t.Fatalf("viewer or broadcaster %d is run more than once", id)
		}
	}
}
