package main

import (
	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify DIR...",
		Short: "Judge the saved records of a simulation",
		Long: "Judge the records that `vokalo simulate` saved in DIR, and write report.json, report.html and plot.svg there.\n" +
			"For a run on several hosts, pass every host's directory; the reports go into the first.\n\n" +
			"The exit code is 0 if the run passes, 1 if it fails or is void, and 2 if it cannot be judged.",
		RunE: judgeRun,
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return exitError{code: 2, err: err} })
	return command
}

// judgeRun prints the verdict on the records in directories and writes the reports into the first.
func judgeRun(command *cobra.Command, directories []string) error {
	verdict, err := verify.Judge(directories...)
	if err != nil {
		return exitError{code: 2, err: err}
	}
	report.PrintSummary(command.OutOrStdout(), verdict)
	if err := report.WriteFiles(directories[0], verdict); err != nil {
		return exitError{code: 2, err: err}
	}
	if !verdict.Passed {
		return exitError{code: 1}
	}
	return nil
}
