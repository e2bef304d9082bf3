package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
)

func newDeleteRecordingsCommand() *cobra.Command {
	command := describeStreamAction("delete-recordings NAME --yes", "End a stream's broadcast, and delete all of its recordings for good")
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion, which cannot be undone")
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.Deletion, error) {
		if !*isConfirmed {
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
	fmt.Fprintf(output, "The recordings of %q up to epoch %d are deleted.\n", deletion.Stream, deletion.Epoch)
	if len(deletion.UnconfirmedOrigins) > 0 {
		fmt.Fprintf(output, "Not yet confirmed as unreadable by: %s.\n", strings.Join(deletion.UnconfirmedOrigins, ", "))
	}
	if len(deletion.UnerasedOrigins) > 0 {
		fmt.Fprintf(output, "Not yet erased by: %s. Follow this with `vokalo stream deletion`.\n", strings.Join(deletion.UnerasedOrigins, ", "))
	} else {
		fmt.Fprintln(output, "Both halls have erased them.")
	}
}
