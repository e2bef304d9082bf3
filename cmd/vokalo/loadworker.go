package main

import (
	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
)

func newLoadWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    load.WorkerCommand,
		Short:  "Run a share of a simulation's clients; only simulate and demo start it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return load.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
