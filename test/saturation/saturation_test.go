//go:build slow

package saturation

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const (
	loopsPerCore   = 4
	saturationTime = 20 * time.Second
	// saturationSecond is the time of the progress line at which the busy loops start.
	saturationSecond = 30
	// From 10 s after the saturation, these seconds must be like those before it.
	firstRecoveredSecond, lastRecoveredSecond = 60, 70
	minGoodputShare                           = 0.97
	maxDeliveryP99                            = 1.5 // seconds; a full link needs 1
)

var (
	outputFlag = flag.String("output", "", "directory for the run's records (default: a temporary one)")
	shapedFlag = flag.Bool("shaped", false, "shape the links, which needs root and runs the edges at nice 15, far below the busy loops")
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func TestClusterRecoversFromSaturatedCores(t *testing.T) {
	outputDirectory := cmp.Or(*outputFlag, filepath.Join(harness.CreateDirectory(t), "run"))
	simulation := exec.CommandContext(t.Context(), harness.GetBinary(), "simulate", "testdata/saturation.yaml", fmt.Sprintf("--unshaped=%t", !*shapedFlag), "--output", outputDirectory)
	progress, err := simulation.StdoutPipe()
	harness.RequireNoError(t, err)
	simulation.Stderr = simulation.Stdout
	harness.RequireNoError(t, simulation.Start())
	wasSaturated := false
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		t.Log(lines.Text())
		var second float64
		if _, err := fmt.Sscanf(lines.Text(), "%fs demand", &second); err == nil && int(second) == saturationSecond && !wasSaturated {
			wasSaturated = true
			startBusyLoops(t)
		}
	}
	simulation.Wait() // the verdict covers the saturation itself, in which segments are missed and the load generator stalls

	var report struct {
		Violations map[string]int
		Metrics    struct{ Goodput []float64 }
		Timeline   struct {
			DeliveryP99 []float64 `json:"delivery_p99_s"`
		}
	}
	encoded, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, json.Unmarshal(encoded, &report))
	before, after := report.Metrics.Goodput[0], report.Metrics.Goodput[1]
	deliveryP99 := slices.Max(report.Timeline.DeliveryP99[firstRecoveredSecond:lastRecoveredSecond])
	t.Logf("goodput is %.3f before and %.3f after; the worst second's delivery p99 after is %.2f s", before, after, deliveryP99)
	if !wasSaturated || before < 0.5 || after < minGoodputShare*before || deliveryP99 > maxDeliveryP99 {
		t.Errorf("expected a saturation (%t), %g of the goodput, and a delivery p99 of at most %g s", wasSaturated, minGoodputShare, maxDeliveryP99)
	}
	for _, name := range []string{"acked_segment_lost", "content_mismatch", "out_of_order", "unmarked_gap"} {
		if count, isReported := report.Violations[name]; count > 0 || !isReported {
			t.Errorf("%s = %d (reported: %t), expected 0", name, count, isReported)
		}
	}
}

// startBusyLoops runs loopsPerCore processes on each core that the test may use, for saturationTime.
func startBusyLoops(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), saturationTime)
	t.Cleanup(cancel)
	for range loopsPerCore * runtime.NumCPU() {
		loop := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		harness.RequireNoError(t, loop.Start())
		go loop.Wait()
	}
}
