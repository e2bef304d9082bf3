package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/simulate"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/chaos"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

func newChaosCommand() *cobra.Command {
	options := simulate.Options{ProgressInterval: 2 * simulateProgressInterval}
	var seed, count int64
	var isShort bool
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Run random faults under load: even seeds one at a time with no miss allowed, odd seeds overlapping",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if network.IsIsolated() {
				size := chaos.Full
				if isShort {
					size = chaos.Short
				}
				options.Scenario = chaos.GenerateScenario(seed, size)
				return runChaosSeed(command, options)
			}
			if count < 1 {
				return markCannotRun(fmt.Errorf("--count is %d, expected 1 or more", count))
			}
			if !command.Flags().Changed("seed") {
				seed = rand.Int64N(1e6)
			}
			for offset := range count {
				// Each seed needs a namespace of its own. The last --seed prevails.
				if err := runIsolated(slices.Concat(os.Args[1:], []string{fmt.Sprint("--seed=", seed+offset)})); err != nil {
					return err
				}
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.Int64Var(&seed, "seed", 0, "first seed (default: random)")
	flags.Int64Var(&count, "count", 1, "number of consecutive seeds; the first failure ends the series")
	flags.BoolVar(&isShort, "short", false, "a smaller and shorter run that fits 2 cores")
	flags.StringVar(&options.OutputDirectory, "output", filepath.Join("out", "chaos"), "directory that receives one subdirectory per seed")
	addNodeFlags(command, &options)
	return command
}

func runChaosSeed(command *cobra.Command, options simulate.Options) error {
	output, s := command.OutOrStdout(), options.Scenario
	options.Progress, options.OutputDirectory = output, filepath.Join(options.OutputDirectory, s.Name)
	fmt.Fprintf(output, "Seed %d: %d faults in %.0f s, overlapping: %t\n", s.Seed, len(s.Faults), s.DurationS, chaos.IsOverlapping(s.Seed))
	if err := simulate.Run(command.Context(), options); err != nil {
		return markCannotRun(fmt.Errorf("seed %d: %w", s.Seed, err))
	}
	verdict, err := verify.Judge(options.OutputDirectory)
	if err == nil {
		err = report.WriteFiles(options.OutputDirectory, verdict)
	}
	if err != nil {
		return markCannotRun(fmt.Errorf("seed %d: %w", s.Seed, err))
	}
	if failures := chaos.ListFailures(verdict); len(failures) > 0 {
		report.PrintSummary(output, verdict)
		return fmt.Errorf("seed %d failed: %q\nRepeat it with: vokalo simulate %s --output DIR", s.Seed, failures, filepath.Join(options.OutputDirectory, "scenario.yaml"))
	}
	fmt.Fprintf(output, "Seed %d passed.\n\n", s.Seed)
	return nil
}
