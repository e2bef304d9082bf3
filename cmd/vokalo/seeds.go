package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic/seeds"
)

// tuneCollectorForSimulation trades memory for time, unless the GOGC variable is set: most of a simulation's objects are short-lived.
func tuneCollectorForSimulation(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

func newSeedsCommand() *cobra.Command {
	var series seeds.Series
	var isWorker bool
	command := &cobra.Command{
		Use:   "simulate-seeds",
		Short: "Run the cluster's logic under random faults in virtual time; a seed repeats its run exactly",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isWorker {
				tuneCollectorForSimulation(400)
				return seeds.ServeJobs(command.Context(), command.InOrStdin(), command.OutOrStdout())
			}
			if series.Count < 1 || series.WorkerCount < 1 || series.MaxFailureCount < 1 {
				return markCannotRun(fmt.Errorf("--count is %d, --workers %d and --max-failures %d, expected 1 or more each", series.Count, series.WorkerCount, series.MaxFailureCount))
			}
			if !command.Flags().Changed("seed") {
				series.First = rand.Int64N(1e9)
			}
			executable, err := os.Executable()
			if err != nil {
				return markCannotRun(err)
			}
			series.WorkerCommand = []string{executable, command.Name(), "--worker"}
			output, start := command.OutOrStdout(), time.Now()
			summary, err := seeds.RunSeries(command.Context(), series, output)
			if err != nil {
				return markCannotRun(err)
			}
			failed, duration := summary.Failures, time.Since(start).Round(100*time.Millisecond)
			fmt.Fprintf(output, "%d seeds from %d ran in %v; %d failed, and %d more showed known issues.\n",
				summary.RunCount, series.First, duration, len(failed), len(summary.ExpectedFailures))
			if len(failed) > 0 {
				return fmt.Errorf("seeds %v failed\nRepeat one with: vokalo simulate-seeds --seed %d", failed, failed[0])
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.Int64Var(&series.First, "seed", 0, "first seed (default: random)")
	flags.Int64Var(&series.Count, "count", 1, "number of consecutive seeds")
	flags.IntVar(&series.WorkerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run at a time")
	flags.IntVar(&series.MaxFailureCount, "max-failures", 10, "stop after this many seeds have failed")
	flags.StringVar(&series.OutputDirectory, "output", filepath.Join("out", "seeds"), "directory that receives the trace and the records of each failed seed; empty for none")
	flags.BoolVar(&series.SharedOnly, "shared-only", false, "run only the seeds with shared links, one in sixteen")
	flags.BoolVar(&series.TraceAll, "trace", false, "save the trace and the records of passing seeds too")
	flags.BoolVar(&isWorker, "worker", false, "run the seeds that standard input names")
	_ = flags.MarkHidden("worker") // the flag exists
	return command
}
