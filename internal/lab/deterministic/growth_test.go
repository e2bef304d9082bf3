package deterministic

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

var growthSeedCount = flag.Int64("growth-seeds", 2, "number of seeds of TestShardIsAddedUnderLoad")

// The seeds request the shard from 15 s before the kill of hall a until the instant of the kill.
func TestShardIsAddedUnderLoad(t *testing.T) {
	for seed := range *growthSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("testdata/shard-growth.yaml")
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed
			conditions := Conditions{MaxNodeDelay: 2 * time.Millisecond, MaxSyncTime: 10 * time.Millisecond, PowerLossShare: 0.5, ExtraQueueTime: 50 * time.Millisecond}
			addAt := 20*time.Second + time.Duration(seed)*13700*time.Millisecond%(15*time.Second)
			result, err := Run(t.Context(), s, Options{Conditions: conditions, Operations: Operations{AddShardAt: addAt}})
			if err != nil {
				t.Fatal(err)
			}
			if !result.Report.Passed || len(result.BrokenInvariants) > 0 || result.AckCounts[1] == 0 {
				report.PrintSummary(t.Output(), result.Report)
				t.Errorf("broken invariants: %q; acknowledgements by shard: %v", result.BrokenInvariants, result.AckCounts)
			}
		})
	}
}
