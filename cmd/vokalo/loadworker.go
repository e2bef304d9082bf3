package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/flood"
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

func newFloodWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    flood.WorkerCommand,
		Short:  "Run a share of a simulation's flood fault; only simulate starts it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var config flood.Config
			if err := json.NewDecoder(command.InOrStdin()).Decode(&config); err != nil {
				return fmt.Errorf("read the flood's config: %w", err)
			}
			result, err := flood.Run(command.Context(), config)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
}

func newDelayWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    network.DelayWorkerCommand,
		Short:  "Delay and drop the packets of a simulation's paths; only simulate starts it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return network.RunDelayWorker(command.InOrStdin(), command.OutOrStdout())
		},
	}
}
