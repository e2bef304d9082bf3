package breakdown

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// Each link carries 92 viewers. The audience rises to 300 from 10 to 15 s, and falls from 70 to 75 s.
const saleScenario = `name: sale
duration_s: 100
renditions: [{name: low, kbps: 500, share: 0}, {name: high, kbps: 1000, share: 1}]
topology:
  edges: {per_region: {west: 2}, mbps: [100]}
  origins: {shards: 1, ingress_mbps: 100, egress_mbps: 100}
  cloud: {mbps: 100, quota: 3, boot_s: [30, fail, 20]}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[0, 10], [10, 10], [15, 300], [70, 300], [75, 10]]}]
viewers: {accept_lower_share: 0.5}
expect: {goodput: [{from_s: 20, to_s: 30, min: 0.5}]}
`

// newSaleRun returns a run in which 140 viewers are served until 50 s, and 100 are lowered until 60 s.
// Its second host loses half of its time from 20 to 40 s.
func newSaleRun(t *testing.T) *run {
	s, err := scenario.Parse("sale.yaml", []byte(saleScenario))
	if err != nil {
		t.Fatal(err)
	}
	const linkRate = 100e6 / 8
	timeline := verify.Timeline{Renditions: make([]verify.Series, 2)}
	var nodeSamples []nodeSample
	hostSamples := make([][]HostSample, 2)
	for second := range 100 {
		now := float64(second)
		demand := s.CountViewers(now + 1)
		servedCount, loweredCount, cloudCount := demand, 0.0, 0.0
		if second < 50 {
			servedCount = min(demand, 140)
		} else if second < 60 {
			loweredCount = 100
		}
		if second >= 50 && second < 90 {
			cloudCount = 1
		}
		timeline.Demand = append(timeline.Demand, demand)
		timeline.Queued = append(timeline.Queued, demand-servedCount)
		timeline.CloudRunning = append(timeline.CloudRunning, cloudCount)
		timeline.Renditions[0].Values = append(timeline.Renditions[0].Values, loweredCount)
		timeline.Renditions[1].Values = append(timeline.Renditions[1].Values, servedCount-loweredCount)

		reportFullFrom := func(name string, fullS int) sampledNode {
			report := &sampledReport{Limit: 0.9 * linkRate}
			if second >= fullS {
				report.Reserved = 0.85 * linkRate
			}
			return sampledNode{ID: name, Live: true, LastReport: report}
		}
		nodeSamples = append(nodeSamples, nodeSample{now, []sampledNode{reportFullFrom("edge-1", 13), reportFullFrom("edge-2", 18)}})
		stolenS := min(max(now-20, 0), 20)
		processes := map[string]ProcessTime{"edge": {RunningS: now / 2, WaitingS: now / 10}}
		hostSamples[0] = append(hostSamples[0], HostSample{Second: now, CPU: CPUTime{User: now, Idle: now}, Processes: processes})
		hostSamples[1] = append(hostSamples[1], HostSample{Second: now, CPU: CPUTime{User: now, Steal: stolenS, Idle: now - stolenS}})
	}
	instance := verify.Instance{
		Node: verify.Node{Name: "cloud-1", Tier: scenario.TierCloud}, LaunchedAt: 20 * time.Second,
		Booted: true, BootedAt: 50 * time.Second, Terminated: true, TerminatedAt: 90 * time.Second,
	}
	return newRun(&verify.Report{
		Timeline:      timeline,
		Faults:        []verify.FaultMark{{Action: scenario.ActionPause, Targets: []string{"edge-2"}, StartS: 12, EndS: 14}},
		Interruptions: []verify.Interruption{{Second: 12, Relay: "edge-1", Count: 3}, {Second: 30, Relay: "edge-2", Count: 40}},
		Context: verify.Context{Scenario: s, Hosts: []verify.HostRecord{
			{Nodes: []verify.Node{{Name: "edge-1", Tier: scenario.TierEdge, Mbps: 100}}, Ledger: []verify.Instance{instance}},
			{Nodes: []verify.Node{{Name: "edge-2", Tier: scenario.TierEdge, Mbps: 100}}},
		}},
	}, nodeSamples, hostSamples)
}

func TestTablesOfASale(t *testing.T) {
	r := newSaleRun(t)
	var rows []string
	for _, table := range r.listTables() {
		for _, row := range table.Rows {
			if len(row) != len(table.Columns) {
				t.Errorf("row %q has %d cells, expected %d", row, len(row), len(table.Columns))
			}
			rows = append(rows, strings.Join(row, "|"))
		}
	}
	for _, expected := range []string{
		"98% are admitted|40|22|",         // 225 viewers' rate needs the relay that boots in 20 s
		"98% have their rendition|50|32|", // 300 need the second one too
		"The last cloud relay is returned, from the fall at 70 s|20|7|",
		"An edge is 90% reserved, after the opening|2|3.0|8.0|8.0|edge-2; pause at 12 s; its host was 50.0% idle and 0.0% stolen",
		"It has booted, after the opening|1|40.0|40.0|40.0|cloud-1; ordered after 10 s, and booted in 30 s",
		"It is returned, after the fall began|1|20.0|",
		"edge|2|50.0%|0.0%|0.0%|8.3%|41.7%|0.0%|1",
		"edge|0.50|0.10",
		"Delivered on time|76.1%",
		"Reserved, but not delivered on time|8.9%",
		"Free while viewers queue|5.0%",
		"Above the admission limit: the failover reserve and the margin|10.0%",
		"edge-2|40|30 to 30|40 at edge-2, 30 s|50.0%|0.0%",
		"0|3|12 to 12|3 at edge-1, 12 s|0.0%|50.0%",
	} {
		if !slices.ContainsFunc(rows, func(row string) bool { return strings.HasPrefix(row, expected) }) {
			t.Errorf("no row starts with %q:\n%s", expected, strings.Join(rows, "\n"))
		}
	}
}

func TestSlowRiseBeforeTheSurgeIsNotItsOpening(t *testing.T) {
	demand := []float64{10, 20, 30, 500, 1000, 995, 990, 500, 100}
	if actual, expected := findSale(demand), (sale{openingS: 3, fallS: 7}); actual != expected {
		t.Errorf("the sale is %+v, expected %+v", actual, expected)
	}
}

func TestRunWithoutCloudOrSamplesHasOnlyMilestones(t *testing.T) {
	verdict := newSaleRun(t).Report
	verdict.Context.Scenario.Topology.Cloud, verdict.Context.Hosts, verdict.Interruptions = nil, nil, nil
	tables, err := Build(verdict, t.TempDir())
	if err != nil || len(tables) != 1 || tables[0].Rows[0][2] != "never" {
		t.Errorf("got %v and error %v, expected one table in which the links never hold the demand", tables, err)
	}
}

func TestInterruptedSampleFileKeepsItsLinesAndADamagedOneIsAnError(t *testing.T) {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	compressor.Write([]byte(`{"second": 1}` + "\n" + `{"second": 2}` + "\n" + `{"sec`))
	compressor.Flush()
	directory := t.TempDir()
	read := func(data []byte) ([]nodeSample, error) {
		if err := os.WriteFile(filepath.Join(directory, NodeSampleFile), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return readSamples[nodeSample]([]string{t.TempDir(), directory}, NodeSampleFile)
	}
	if samples, err := read(content.Bytes()); err != nil || len(samples) != 2 {
		t.Errorf("got %v and error %v, expected 2 samples", samples, err)
	}
	if _, err := read([]byte("this is not gzip data")); err == nil || !strings.Contains(err.Error(), NodeSampleFile) {
		t.Errorf("got error %v, expected one that names the file", err)
	}
}

func TestSamplerKeepsTheTimeOfAProcessThatIsGone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	sampler, err := NewSampler()
	if err != nil {
		t.Fatal(err)
	}
	first, second := sampler.TakeSample(0, map[int]string{os.Getpid(): "test"}), sampler.TakeSample(1, nil)
	if _, hasKind := first.Processes["test"]; !hasKind || first.CPU.sum() <= 0 || second.Processes["test"] != first.Processes["test"] {
		t.Errorf("got %+v and then %+v, expected the same time of this process in both", first, second)
	}
}
