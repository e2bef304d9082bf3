package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/monitor"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/relay"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// exitBadConfig is EX_CONFIG. It tells a service manager that a restart will not help.
const exitBadConfig = 78

type runFunc func(context.Context, config.Node, *slog.Logger, prometheus.Registerer) error

func newRelayCommand() *cobra.Command {
	return newNodeCommand(topology.RoleRelay, "Run a relay: gateway, parent and edge", relay.Run)
}

func newOriginCommand() *cobra.Command {
	return newNodeCommand(topology.RoleOrigin, "Run one shard of one origin hall", origin.Run)
}

func newDirectoryCommand() *cobra.Command {
	command := newNodeCommand(topology.RoleDirectory, "Run a directory replica", directory.Run)
	bootstrap := command.Flags().Bool("bootstrap", false, "initialise this replica of a new cluster, and exit")
	checkpointPath := command.Flags().String("restore", "", "initialise this replica from a `file` of vokalo checkpoint, and exit")
	command.MarkFlagsMutuallyExclusive("bootstrap", "restore", "check")
	runReplica := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*bootstrap && !command.Flags().Changed("restore") {
			return runReplica(command, arguments)
		}
		node, err := loadConfig(command, topology.RoleDirectory)
		if err != nil {
			return err
		}
		if *bootstrap {
			return directory.Bootstrap(node)
		}
		checkpoint, err := loadCheckpoint(*checkpointPath)
		if err != nil {
			return err
		}
		return directory.Restore(node, checkpoint)
	}
	return command
}

func newNodeCommand(role topology.Role, summary string, run runFunc) *cobra.Command {
	var isCheck bool
	command := &cobra.Command{
		Use:   string(role),
		Short: summary,
		Long:  summary + ".\n\nA flag such as --log-level overrides the variable VOKALO_LOG_LEVEL, which overrides the key log_level in the config file.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node, err := loadConfig(command, role)
			if err != nil {
				return err
			}
			if !isCheck {
				if err := loadResources(role, node); err != nil {
					return newResourceError(command, err)
				}
				return runNode(command.Context(), role, node, command.ErrOrStderr(), run)
			}
			text, err := node.FormatRedacted(role)
			if err == nil {
				_, err = command.OutOrStdout().Write(text)
			}
			if failure := checkResources(command.Context(), role, node, command.ErrOrStderr()); failure != nil {
				return newResourceError(command, failure)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.String("config", os.Getenv("VOKALO_CONFIG"), "config `file` (variable VOKALO_CONFIG)")
	flags.BoolVar(&isCheck, "check", false, "print the settings without secrets, verify them with their keys, certificates and provider command, and exit")
	for _, setting := range config.ListSettings(role) {
		if setting.IsBoolean && setting.Help != "" {
			flags.Bool(setting.Flag, false, setting.Help)
		} else if setting.Help != "" {
			flags.String(setting.Flag, "", setting.Help)
		}
	}
	return command
}

// newResourceError adds exitBadConfig and the name of the config file to err.
func newResourceError(command *cobra.Command, err error) error {
	if path := command.Flag("config").Value.String(); path != "" {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return exitError{code: exitBadConfig, err: err}
}

func loadConfig(command *cobra.Command, role topology.Role) (config.Node, error) {
	sources := config.Sources{Path: command.Flag("config").Value.String(), LookupEnv: os.LookupEnv, Flags: map[string]string{}}
	for _, setting := range config.ListSettings(role) {
		if flag := command.Flag(setting.Flag); flag != nil && flag.Changed {
			sources.Flags[setting.Flag] = flag.Value.String()
		}
	}
	node, err := config.Load(role, sources)
	if err != nil {
		return node, exitError{code: exitBadConfig, err: err}
	}
	return node, nil
}

func runNode(ctx context.Context, role topology.Role, node config.Node, logOutput io.Writer, run runFunc) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(node.LogLevel)); err != nil {
		return err
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(logOutput, options)
	if node.LogFormat == "json" {
		handler = slog.NewJSONHandler(logOutput, options)
	}
	// The key is not "node", which the directory uses for the node that a record is about.
	logger := slog.New(handler).With("self", node.ID)
	if role == topology.RoleRelay && (node.IsSmallRelay() || hasAtMostOneCore()) && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	defer ignoreHangups(logger)()
	registry := monitor.NewRegistry(string(role), getVersion())
	if node.MonitorListen != "" {
		stop, err := registry.Start(node.MonitorListen, logger)
		if err != nil {
			return err
		}
		defer stop()
	}
	return run(ctx, node, logger, registry)
}

// hasAtMostOneCore reports whether the CPU quota is one core or less. The runtime would still use two processors, whose
// threads spend a tenth of a handshake's cost on waking each other; see journal/https-overload.md.
func hasAtMostOneCore() bool {
	meter := resource.NewMeter()
	defer meter.Close()
	return meter.Read(time.Now()).CoreLimit <= 1
}

// ignoreHangups keeps the SIGHUP of a renewal hook or a closed terminal from ending the process, until stop is called.
// Unlike signal.Ignore, it is not inherited by the provider command.
func ignoreHangups(logger *slog.Logger) (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for range signals {
			logger.Info("SIGHUP is ignored: certificates reload by themselves, and settings need a restart")
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}
