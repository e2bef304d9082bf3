//go:build slow

package operations

import (
	"context"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// TestShardIsAddedUnderLoad has the judge check the five promises. Only the kill of hall a earns an allowance.
func TestShardIsAddedUnderLoad(t *testing.T) {
	const addAt, countAt = 20 * time.Second, 70 * time.Second
	s, err := scenario.Load("../../internal/lab/deterministic/testdata/shard-growth.yaml")
	requireNoError(t, err)
	options := simulate.Options{
		Scenario: s, AddedShardCount: 1, OutputDirectory: t.ArtifactDir(), NodeExecutable: harness.GetBinary(), UseLoopback: true,
		Progress: t.Output(), ProgressInterval: 10 * time.Second,
	}
	streamCounts := map[int]int{}
	options.Operate = func(ctx context.Context, c *cluster.Cluster) {
		time.Sleep(addAt)
		if err := addShard(ctx, c); err != nil {
			t.Error(err)
		}
		time.Sleep(countAt - addAt)
		page, err := c.Admin.ListStreams(ctx, "", 0)
		if err != nil {
			t.Error(err)
		}
		for _, listed := range page.Streams {
			streamCounts[listed.Shard]++
		}
	}
	requireNoError(t, simulate.Run(t.Context(), options))
	verdict, err := verify.Judge(options.OutputDirectory)
	requireNoError(t, err)
	report.PrintSummary(t.Output(), verdict)
	if t.Logf("streams by shard: %v", streamCounts); !verdict.Passed || len(streamCounts) != 2 {
		t.Error("expected a passing run with streams on both shards")
	}
}
