package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
)

func newDeleteRecordingsCommand() *cobra.Command {
	command := describeStreamAction("delete-recordings NAME [--show ID] --yes",
		"Delete one show for good, or end a stream's broadcast and delete all of its recordings")
	show := command.Flags().Uint32("show", 0, "`ID` of the one show to delete, with its clips; it must have ended")
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion, which cannot be undone")
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.Deletion, error) {
		isOneShow := command.Flags().Changed("show")
		if isOneShow && !*isConfirmed {
			const format = "this deletes show %d of %q with its clips, and cannot be undone; add --yes"
			return admin.Deletion{}, fmt.Errorf(format, *show, arguments[0])
		} else if isOneShow {
			return client.DeleteShow(ctx, arguments[0], *show)
		} else if !*isConfirmed {
			return admin.Deletion{}, fmt.Errorf("this deletes every recording of %q, and cannot be undone; add --yes", arguments[0])
		}
		return client.DeleteRecordings(ctx, arguments[0])
	}, printDeletion)
}

func newDeletionCommand() *cobra.Command {
	return newAdminCommand(describeStreamAction("deletion NAME", "Show the progress of delete-recordings"),
		func(ctx context.Context, client *admin.Client, arguments []string) (admin.Deletion, error) {
			return client.GetDeletion(ctx, arguments[0])
		}, printDeletion)
}

func printDeletion(output io.Writer, deletion admin.Deletion) {
	if deletion.Epoch != 0 {
		fmt.Fprintf(output, "The recordings of %q up to epoch %d are deleted.\n", deletion.Stream, deletion.Epoch)
	}
	for _, show := range deletion.Shows {
		fmt.Fprintf(output, "Show %d of %q is deleted.\n", show, deletion.Stream)
	}
	if len(deletion.UnconfirmedOrigins) > 0 {
		fmt.Fprintf(output, "Not yet confirmed as unreadable by: %s.\n", strings.Join(deletion.UnconfirmedOrigins, ", "))
	}
	if len(deletion.UnerasedOrigins) > 0 {
		fmt.Fprintf(output, "Not yet erased by: %s. Follow this with `vokalo stream deletion`.\n", strings.Join(deletion.UnerasedOrigins, ", "))
	} else {
		fmt.Fprintln(output, "Both halls have erased them.")
	}
}
