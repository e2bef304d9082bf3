package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxCueInputSize leaves room for white space, which does not count towards cue.MaxSize.
const maxCueInputSize = 64 * cue.MaxSize

func newStreamCueCommand() *cobra.Command {
	command := describeStreamAction("cue NAME JSON",
		"Write a JSON object (- for standard input) into a stream's video")
	command.Example = `  vokalo stream cue shop '{"type":"product","title":"Red mug","price":"$12.00"}'`
	command.Args = cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, arguments []string) error {
		return segment.ValidateStreamName(arguments[0])
	})
	postCue := func(ctx context.Context, client *admin.Client, arguments []string) (admin.CueReceipt, error) {
		data := []byte(arguments[1])
		if arguments[1] == "-" {
			var err error
			if data, err = io.ReadAll(io.LimitReader(command.InOrStdin(), maxCueInputSize)); err != nil {
				return admin.CueReceipt{}, err
			}
		}
		return client.PostCue(ctx, arguments[0], data)
	}
	return newAdminCommand(command, postCue, func(output io.Writer, receipt admin.CueReceipt) {
		fmt.Fprintf(output, "Posted cue %d.\n", receipt.ID)
	})
}
