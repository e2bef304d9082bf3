package main

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/relay"
)

type runFunc func(context.Context, config.Node, *slog.Logger, prometheus.Registerer) error

func newRelayCommand() *cobra.Command {
	return newNodeCommand("relay", "Run a relay: gateway, parent and edge", relay.Run)
}

func newOriginCommand() *cobra.Command {
	return newNodeCommand("origin", "Run one shard of one origin hall", origin.Run)
}

func newDirectoryCommand() *cobra.Command {
	var bootstrap bool
	command := newNodeCommand("directory", "Run a directory replica",
		func(ctx context.Context, node config.Node, logger *slog.Logger, registerer prometheus.Registerer) error {
			if bootstrap {
				return directory.Bootstrap(node)
			}
			return directory.Run(ctx, node, logger, registerer)
		})
	command.Flags().BoolVar(&bootstrap, "bootstrap", false, "initialise this replica of a new cluster, and exit")
	return command
}

func newNodeCommand(name, summary string, run runFunc) *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   name + " --config FILE",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node, err := config.Load(configPath)
			if err != nil {
				return err
			}
			var level slog.Level
			if node.LogLevel != "" {
				if err := level.UnmarshalText([]byte(node.LogLevel)); err != nil {
					return err
				}
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level})).With("node", node.ID)
			return run(command.Context(), node, logger, prometheus.NewRegistry())
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "config file")
	command.MarkFlagRequired("config")
	return command
}
