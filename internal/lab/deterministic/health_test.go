package deterministic

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// saleFormat takes the duration, the sale's audience and the faults. Its 12 edges carry 1,300 viewers.
const saleFormat = `
name: sale
seed: 1
duration_s: %d
byte_divisor: 50
renditions: [{name: mid, kbps: 1200, share: 1}]
topology:
  halls: true
  edges: {per_region: {r01: 6, r02: 6}, mbps: [170]}
  central: {count: 6, mbps: 400}
  origins: {shards: 1, ingress_mbps: 1500, egress_mbps: 4000}
  directory: {replicas: 3}
broadcasters: {count: [[0, 1]]}
channels: [{name: star, viewers: [[0, 0], [2, 0], [8, %d]], session: {median_s: 60, sigma: 1}}]
faults: [%s]
`

// runSale fails unless every promise holds, and returns the result and the trace.
func runSale(t *testing.T, durationSeconds, viewerCount int, faults string) (*Result, []byte) {
	t.Parallel()
	s, err := scenario.Parse("sale.yaml", fmt.Appendf(nil, saleFormat, durationSeconds, viewerCount, faults))
	testutil.RequireNoError(t, err)
	var trace bytes.Buffer
	result, err := Run(t.Context(), s, Options{Trace: &trace, Conditions: Conditions{ExtraQueueTime: 50 * time.Millisecond}})
	testutil.RequireNoError(t, err)
	if !result.Report.Passed || len(result.BrokenInvariants) > 0 {
		t.Errorf("violations = %v and broken invariants = %v, expected none", result.Report.Violations, result.BrokenInvariants)
	}
	return result, trace.Bytes()
}

// With over 100 viewers an edge subscribes at both parents, which therefore have the most subscribers.
func TestSaleOutlivesBothParentsAndTheQuorum(t *testing.T) {
	result, _ := runSale(t, 32, 1250, `
  {at_s: 15, action: kill, target: {tier: central, select: most_subscribers, count: 2}},
  {at_s: 15, action: kill, target: {tier: directory, hall: a}, restart_after_s: 12}`)
	// Each hall sends the latest segment to both holders, and again to two stand-ins.
	if count := result.Report.Metrics.OriginReadsPerSegment; count > 8 {
		t.Errorf("the halls sent a segment %d times, expected at most 8", count)
	}
}

func TestEdgeThatKeepsStallingIsNotRefilled(t *testing.T) {
	result, trace := runSale(t, 45, 1500, `
  {at_s: 12, action: pause, target: {tier: edge, select: most_viewers}, for_s: 1.6, repeat: {every_s: 6, count: 5}}`)
	edge := result.Report.Faults[0].Targets[0]
	loads := regexp.MustCompile(`(?m)^ *(\d+)\.0+ `+edge+` +load viewers=(\d+)/`).FindAllSubmatch(trace, -1)
	var peakCounts [2]int // before the first stall, and after the second
	for _, load := range loads {
		second, _ := strconv.Atoi(string(load[1]))
		viewerCount, _ := strconv.Atoi(string(load[2]))
		if second <= 12 {
			peakCounts[0] = max(peakCounts[0], viewerCount)
		} else if second > 27 {
			peakCounts[1] = max(peakCounts[1], viewerCount)
		}
	}
	if peakCounts[0] < 90 || peakCounts[1] > peakCounts[0]/10 {
		t.Errorf("%s had %v viewers before and after its relapse, expected 90 or more and then a tenth", edge, peakCounts)
	}
}

func TestNewcomersAndSellersOfACutOffRegionAreAnsweredByAnother(t *testing.T) {
	t.Parallel()
	text := strings.Replace(fmt.Sprintf(saleFormat, 16, 0, `
  {at_s: 1, action: partition, target: {tier: edge, region: r01}, from: [all], for_s: 14}`),
		"[8, 0]]", "[3, 200]]", 1)
	text = strings.Replace(text, "count: [[0, 1]]", "count: [[0, 1], [2, 1], [2.01, 21]]", 1)
	s, err := scenario.Parse("sale.yaml", []byte(text))
	testutil.RequireNoError(t, err)
	var trace bytes.Buffer
	result, err := Run(t.Context(), s, Options{Trace: &trace})
	testutil.RequireNoError(t, err)
	// Over 1 s shows that some clients had only silent entries.
	if seconds := result.Report.Metrics.JoinAnswerP99S; seconds < 1 || seconds > 2 {
		t.Errorf("join_answer_p99_s = %v, expected 1 to 2", seconds)
	}
	opens := regexp.MustCompile(`(?m)^ *([\d.]+) broadcaster-\d+ +accepted .*cause=open`).FindAllSubmatch(trace.Bytes(), -1)
	if len(opens) != 21 {
		t.Fatalf("%d sellers went on air, expected 21", len(opens))
	}
	if second, _ := strconv.ParseFloat(string(opens[20][1]), 64); second < 3 || second > 4 {
		t.Errorf("the last seller that came at 2 s went on air at %v s, expected 3 to 4", second)
	}
}

// The pauses are 3.3 s apart, and each hits the gateway to which the seller has just moved.
func TestSaleOutlivesThreeGatewaysThatStallInARow(t *testing.T) {
	const pause = "action: pause, target: {tier: central, select: most_broadcasters}, for_s: 1.5"
	runSale(t, 30, 1250, fmt.Sprintf("{at_s: 15.3, %[1]s}, {at_s: 18.6, %[1]s}, {at_s: 21.9, %[1]s}", pause))
}

// The edge pauses while its viewers wait for the segment that the gateway's failover has delayed.
func TestSaleOutlivesAStallOfItsGatewayAndThenOfAnEdge(t *testing.T) {
	runSale(t, 24, 1250, `
  {at_s: 15.7, action: pause, target: {tier: central, select: most_broadcasters}, for_s: 1.5},
  {at_s: 16.5, action: pause, target: {tier: edge, select: most_viewers}, for_s: 1.6}`)
}

func TestViewersLeaveAnEdgeThatKeepsLosingItsCPU(t *testing.T) {
	runSale(t, 36, 1100, `
  {at_s: 12, action: cpu_limit, target: {tier: edge, select: most_viewers}, cpu_cores: 0.001, for_s: 4,
   repeat: {every_s: 10, count: 2}, max_missed: 1}`)
}
