package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/console"
)

func newNodeGroupCommand() *cobra.Command {
	undrain := newAdminCommand(describeNodeAction("undrain ID", "Cancel a drain that has not sealed the relay"),
		func(ctx context.Context, client *admin.Client, arguments []string) (admin.Node, error) {
			return client.UndrainNode(ctx, arguments[0])
		}, printNodeState)
	remove := newAdminCommand(describeNodeAction("remove ID", "Forget an owned node that has been stopped for good"),
		func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
			return map[string]string{"removed": arguments[0]}, client.RemoveNode(ctx, arguments[0])
		}, printRemoval)
	return newParentCommand("node", "List, drain, remove and revoke nodes",
		newNodeListCommand(), newNodeDrainCommand(), undrain, remove, newNodeRevokeCommand())
}

func describeNodeAction(usage, summary string) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: cobra.ExactArgs(1),
		ValidArgsFunction: newCompletion((*admin.Client).ListNodes, func(node admin.Node) string { return node.ID }),
	}
}

func printNodeState(output io.Writer, node admin.Node) {
	fmt.Fprintf(output, "Node %q is %s.\n", node.ID, node.State)
}

func printRemoval(output io.Writer, result map[string]string) {
	fmt.Fprintf(output, "Removed %q.\n", result["removed"])
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List relays, origins and cloud instances"}
	tier := command.Flags().String("tier", "", "only edge, cloud, central or origin")
	command.RegisterFlagCompletionFunc("tier", cobra.FixedCompletions(console.Tiers, cobra.ShellCompDirectiveNoFileComp))
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Node, error) {
		if *tier != "" && !slices.Contains(console.Tiers, *tier) {
			return nil, fmt.Errorf("--tier is %q, expected one of %q", *tier, console.Tiers)
		}
		nodes, err := client.ListNodes(ctx)
		return slices.DeleteFunc(nodes, func(node admin.Node) bool { return *tier != "" && node.Tier != *tier }), err
	}, console.PrintNodes)
}

func newNodeDrainCommand() *cobra.Command {
	command := describeNodeAction("drain ID", "Hand off a relay's clients, and wait until it is sealed and safe to stop")
	isDetached := command.Flags().Bool("no-wait", false, "return once the drain has started")
	timeout := command.Flags().Duration("timeout", 10*time.Minute, "how long to wait; the drain continues afterwards")
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.Node, error) {
		node, err := client.DrainNode(ctx, arguments[0])
		if err != nil || *isDetached {
			return node, err
		}
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		return console.WaitUntilSealed(ctx, client, node, command.ErrOrStderr())
	}, printNodeState)
}
