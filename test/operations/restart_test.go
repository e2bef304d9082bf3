//go:build slow

package operations

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// TestRollingRestartUnderLoad restarts every node twice, the second time with new keys. The judge knows of no fault, so
// it grants no allowance.
func TestRollingRestartUnderLoad(t *testing.T) {
	const rampDuration = 6 * time.Second
	steady, err := scenario.Load("testdata/steady-load.yaml")
	requireNoError(t, err)
	// The simulator loads its keys once, so they must already trust the new ones.
	keyDirectory := t.TempDir()
	requireNoError(t, errors.Join(auth.CreateKeys(keyDirectory), auth.RotateKeys(keyDirectory, auth.StepTrust)))
	options := simulate.Options{
		KeyDirectory: keyDirectory,
		Scenario:     steady, OutputDirectory: t.ArtifactDir(), NodeExecutable: harness.GetBinary(), UseLoopback: true,
		Progress: t.Output(), ProgressInterval: 5 * time.Second,
	}
	options.Operate = func(ctx context.Context, c *cluster.Cluster) {
		time.Sleep(rampDuration)
		for _, step := range []auth.RotationStep{auth.StepTrust, auth.StepSwitch} {
			if err := errors.Join(auth.RotateKeys(c.KeyDirectory, step), restartNodes(ctx, c)); err != nil {
				t.Errorf("step %s: %v", step, err)
				return
			}
		}
		for _, node := range c.ListNodes() {
			if sealCount := strings.Count(harness.ReadLog(c, node), "relay sealed"); node.Tier.IsRelay() && sealCount != 2 {
				t.Errorf("%s was sealed before %d of 2 restarts", node.ID, sealCount)
			}
		}
	}
	requireNoError(t, simulate.Run(t.Context(), options))
	verdict, err := verify.Judge(options.OutputDirectory)
	requireNoError(t, err)
	report.PrintSummary(t.Output(), verdict)
	if !verdict.Passed {
		t.Error("the run did not pass")
	}
}

// restartNodes follows the rolling restart of docs/guides/maintenance.md: one node at a time, and the next once every node is ready.
func restartNodes(ctx context.Context, c *cluster.Cluster) error {
	for _, node := range c.ListNodes() {
		if err := waitUntilAllReady(ctx, c); err != nil {
			return fmt.Errorf("before the restart of %s: %w", node.ID, err)
		}
		start := time.Now()
		if err := node.Stop(ctx); err != nil {
			return err
		}
		c.Logger.Info("restarting", "node", node.ID, "stopped_in", time.Since(start).Round(time.Millisecond))
		if err := node.Start(); err != nil {
			return err
		}
	}
	return waitUntilAllReady(ctx, c)
}
