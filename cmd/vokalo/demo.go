package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/simulate"
)

func newDemoCommand() *cobra.Command {
	options := simulate.Options{UseLoopback: true, PlayClip: true, ShowDashboard: true, ProgressInterval: 2 * time.Second}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a miniature flash sale and check every promise; exit 0 only if all held",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Scenario, err = simulate.LoadDemo(); err != nil {
				return markCannotRun(err)
			}
			isTemporary := options.OutputDirectory == ""
			if isTemporary {
				if options.OutputDirectory, err = os.MkdirTemp("", "vokalo-demo-"); err != nil {
					return markCannotRun(err)
				}
			}
			options.Progress = command.OutOrStdout()
			fmt.Fprintf(options.Progress, "A flash sale of %.0f viewers, in %.0f s. The edges cannot carry it, and cloud relays boot late.\n"+
				"An edge and an origin are killed, and a cloud relay is drained. Every node is a process on this machine.\n\n",
				options.Scenario.FindPeakViewers(), options.Scenario.DurationS)
			if err := simulate.Run(command.Context(), options); err != nil {
				if isTemporary && command.Context().Err() != nil {
					os.RemoveAll(options.OutputDirectory)
				}
				return markCannotRun(err)
			}
			fmt.Fprintf(options.Progress, "\nPlots: %s\n\n", filepath.Join(options.OutputDirectory, report.HTMLFile))
			return judgeRun(command, []string{options.OutputDirectory}, io.Discard)
		},
	}
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "directory for "+report.HTMLFile+" and the node logs (default: a new temporary one)")
	return command
}
