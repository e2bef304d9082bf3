package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/breakdown"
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
		RunE: func(command *cobra.Command, directories []string) error {
			return judgeRun(command, directories, command.OutOrStdout())
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return exitError{code: 2, err: err} })
	return command
}

// judgeRun prints the verdict on the records in directories and writes the reports into the first.
// tableOutput receives the tables of where the time went.
func judgeRun(command *cobra.Command, directories []string, tableOutput io.Writer) error {
	verdict, err := verify.Judge(directories...)
	if err != nil {
		return exitError{code: 2, err: err}
	}
	// The tables only explain the verdict, so a damaged sample file does not withhold it.
	tables, err := breakdown.Build(verdict, directories...)
	if err != nil {
		command.PrintErrln("Where the time went is unknown:", err)
	}
	report.PrintTables(tableOutput, tables)
	report.PrintSummary(command.OutOrStdout(), verdict)
	if err := report.WriteFiles(directories[0], verdict, tables...); err != nil {
		return exitError{code: 2, err: err}
	}
	if !verdict.Passed {
		return exitError{code: 1}
	}
	return nil
}
