// Command vokalo runs every node of a Vokalo cluster, and the tools that operate and test one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// exitError makes the process exit with code. A nil err prints nothing.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "vokalo",
		Short:         "A live streaming pipeline that carries flash crowds",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Try it", newDemoCommand(), newUpCommand())
	addGroup("Broadcast and watch", newPublishCommand(), newWatchCommand(), newReplayCommand())
	addGroup("Run a cluster", newInitCommand(), newIssueKeysCommand(), newDirectoryCommand(), newOriginCommand(), newRelayCommand(), newCheckpointCommand(), newRotateKeysCommand(), newAddBackendKeyCommand())
	addGroup("Operate a cluster", newStatusCommand(), newIncidentsCommand(), newNodeGroupCommand(), newStreamCommand(), newSaleCommand(), newPolicyCommand(), newTrustCommand(), newShardCommand(), newExportCommand(), newTokenCommand(), newDashboardCommand())
	addGroup("Test and plan", newSimulateCommand(), newChaosCommand(), newSeedsCommand(), newVerifyCommand(), newPlanCommand())
	root.AddCommand(newVersionCommand(), newLoadWorkerCommand(), newFloodWorkerCommand(), newDelayWorkerCommand())
	return root
}

func main() {
	cobra.EnableCommandSorting = false
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for an orderly stop; a second one ends the process.
	context.AfterFunc(ctx, stop)
	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		return
	}
	exit := exitError{code: 1, err: err}
	errors.As(err, &exit)
	if exit.err != nil {
		fmt.Fprintln(os.Stderr, "vokalo:", exit.err)
	}
	os.Exit(exit.code)
}
