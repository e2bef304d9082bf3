package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate"
)

const simulateProgressInterval = 5 * time.Second

// hostFlags are the flags of a run on several hosts.
type hostFlags struct {
	hosts     []string
	startTime string
}

func newSimulateCommand() *cobra.Command {
	options := simulate.Options{ProgressInterval: simulateProgressInterval}
	var seed int64
	var hosts hostFlags
	command := &cobra.Command{
		Use:   "simulate FILE --output DIR",
		Short: "Run a scenario on shaped links and judge it; exit 0 passed, 1 failed, 2 could not run",
		Args: func(command *cobra.Command, arguments []string) error {
			return markCannotRun(cobra.ExactArgs(1)(command, arguments))
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.OutputDirectory == "" {
				return markCannotRun(errors.New("--output DIR is required"))
			}
			if options.Scenario, err = scenario.Load(arguments[0]); err != nil {
				return markCannotRun(err)
			}
			if command.Flags().Changed("seed") {
				options.Scenario.Seed = seed
			}
			if err := hosts.fillOptions(command, &options); err != nil {
				return markCannotRun(err)
			}
			if len(options.Hosts) == 0 && !options.UseLoopback && !network.IsIsolated() {
				return runIsolated(os.Args[1:])
			}
			options.Progress = command.OutOrStdout()
			if err := simulate.Run(command.Context(), options); err != nil {
				return markCannotRun(err)
			}
			if len(options.Hosts) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Saved this host's records in %s. Judge the run with: vokalo verify DIR_OF_HOST_0 DIR_OF_HOST_1 ...\n", options.OutputDirectory)
				return nil
			}
			return judgeRun(command, []string{options.OutputDirectory}, command.OutOrStdout())
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return markCannotRun(err) })
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output", "", "directory for the records, reports and node logs")
	flags.Int64Var(&seed, "seed", 0, "seed in place of the file's")
	addNodeFlags(command, &options)
	flags.BoolVar(&options.UseLoopback, "unshaped", false, "use plain loopback: no link limits, partitions or throttles")
	flags.StringSliceVar(&hosts.hosts, "hosts", nil, "all hosts of the run, each HOST or HOST=TIER+TIER (see docs/guides/simulation.md)")
	flags.IntVar(&options.HostIndex, "host-index", 0, "index of this host in --hosts, from 0")
	flags.StringVar(&hosts.startTime, "start-time", "", "time of the first client on all hosts, in Unix seconds or RFC 3339")
	flags.DurationVar(&options.BatchInterval, "batch-interval", 0, "pack the packets between hosts into one datagram per host and interval (default: off)")
	flags.StringVar(&options.KeyDirectory, "keys", "", "directory written by vokalo init, the same on all hosts (default: temporary keys)")
	return command
}

func addNodeFlags(command *cobra.Command, options *simulate.Options) {
	command.Flags().StringVar(&options.NodeExecutable, "node-binary", "", "vokalo binary that the nodes run (default: this one)")
	command.Flags().StringVar(&options.DataParent, "data", "", "directory that holds the nodes' disks during the run (default: the output directory)")
}

func (h hostFlags) fillOptions(command *cobra.Command, options *simulate.Options) (err error) {
	if h.hosts == nil && h.startTime == "" && options.BatchInterval == 0 && !command.Flags().Changed("host-index") {
		return nil
	}
	if len(h.hosts) < 2 || h.startTime == "" || options.KeyDirectory == "" || !command.Flags().Changed("host-index") || options.UseLoopback {
		return errors.New("a run on several hosts needs --hosts (two or more), --host-index, --start-time and --keys, and excludes --unshaped")
	}
	if options.HostIndex < 0 || options.HostIndex >= len(h.hosts) {
		return fmt.Errorf("--host-index is %d, expected 0 to %d", options.HostIndex, len(h.hosts)-1)
	}
	if options.BatchInterval < 0 || options.BatchInterval > network.QueueDelay {
		return fmt.Errorf("--batch-interval is %s, expected 0 to %s", options.BatchInterval, network.QueueDelay)
	}
	if seconds, err := strconv.ParseInt(h.startTime, 10, 64); err == nil {
		options.StartTime = time.Unix(seconds, 0)
	} else if options.StartTime, err = time.Parse(time.RFC3339, h.startTime); err != nil {
		return fmt.Errorf("--start-time is %q, expected Unix seconds or RFC 3339", h.startTime)
	}
	if time.Until(options.StartTime) <= 0 {
		return fmt.Errorf("--start-time %s has passed", options.StartTime.Format(time.RFC3339))
	}
	options.Hosts, err = simulate.ParseHosts(command.Context(), h.hosts)
	return err
}

// markCannotRun gives err, unless it is nil, the exit code of a run without a verdict.
func markCannotRun(err error) error {
	if err == nil {
		return nil
	}
	return exitError{code: 2, err: err}
}

// runIsolated runs this program in a network namespace and passes its exit code on.
func runIsolated(arguments []string) error {
	code, err := network.RunIsolated(arguments)
	if code != 0 {
		return exitError{code: code}
	}
	return markCannotRun(err)
}
