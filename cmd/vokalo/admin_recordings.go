package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func newClipCommand() *cobra.Command {
	command := describeStreamAction("clip NAME (--start TIME --end TIME | --cue ID --before DURATION)",
		"Make a clip of a show, which outlives retention")
	command.Example = "  vokalo stream clip shop --cue 1846 --before 20s --after 2s"
	var request admin.ClipRequest
	var before, after time.Duration
	flags, formats := command.Flags(), []string{time.RFC3339}
	flags.Uint32Var(&request.Show, "show", 0, "`ID` of the show (default: the latest)")
	flags.TimeVar(&request.Start, "start", time.Time{}, formats, "`time` of the show, such as 2027-01-08T06:50:30Z")
	flags.TimeVar(&request.End, "end", time.Time{}, formats, "`time` of the show at which the clip ends")
	flags.Uint32Var(&request.Cue, "cue", 0, "`ID` of a cue, as vokalo stream cue prints it")
	addDurationFlag(command, &before, "before", 0, "time before the cue")
	addDurationFlag(command, &after, "after", 0, "time after the cue")
	createClip := func(ctx context.Context, client *admin.Client, arguments []string) (admin.Clip, error) {
		request.BeforeSeconds, request.AfterSeconds = before.Seconds(), after.Seconds()
		return client.CreateClip(ctx, arguments[0], request)
	}
	return newAdminCommand(command, createClip, func(output io.Writer, clip admin.Clip) {
		fmt.Fprintf(output, "Clip %v of show %d lasts %.1f s from %s. `vokalo token clip` signs its token.\n",
			clip.ID, clip.Show, clip.End.Sub(clip.Start).Seconds(), clip.Start.Format(time.RFC3339))
	})
}

func newKeepCommand() *cobra.Command {
	command := describeStreamAction("keep NAME --show ID", "Exempt a show that has ended from retention")
	show := command.Flags().Uint32("show", 0, "`ID` of the show")
	command.MarkFlagRequired("show")
	keepShow := func(ctx context.Context, client *admin.Client, arguments []string) (admin.Recordings, error) {
		return client.KeepShow(ctx, arguments[0], *show)
	}
	return newAdminCommand(command, keepShow, printRecordings)
}

func newReleaseCommand() *cobra.Command {
	command := describeStreamAction("release NAME (--show ID | --clip ID)", "Return a kept show or a clip to retention")
	show := command.Flags().Uint32("show", 0, "`ID` of the show")
	clip := command.Flags().String("clip", "", "`ID` of the clip")
	command.MarkFlagsOneRequired("show", "clip")
	command.MarkFlagsMutuallyExclusive("show", "clip")
	release := func(ctx context.Context, client *admin.Client, arguments []string) (admin.Recordings, error) {
		if command.Flags().Changed("show") {
			return client.ReleaseShow(ctx, arguments[0], *show)
		}
		if _, err := segment.ParseSpan(*clip); err != nil {
			return admin.Recordings{}, err
		}
		return client.ReleaseClip(ctx, arguments[0], *clip)
	}
	return newAdminCommand(command, release, printRecordings)
}

func newRecordingsCommand() *cobra.Command {
	return newAdminCommand(describeStreamAction("recordings NAME",
		"List a stream's clips, and its kept and deleted shows"),
		func(ctx context.Context, client *admin.Client, arguments []string) (admin.Recordings, error) {
			return client.ListRecordings(ctx, arguments[0])
		}, printRecordings)
}

func printRecordings(output io.Writer, recordings admin.Recordings) {
	if len(recordings.KeptShows)+len(recordings.Clips) == 0 {
		fmt.Fprintf(output, "No recording of %q is exempt from retention.\n", recordings.Stream)
	}
	for _, show := range recordings.KeptShows {
		fmt.Fprintf(output, "Show %d is kept.\n", show)
	}
	for _, clip := range recordings.Clips {
		fmt.Fprintf(output, "Clip %v of show %d is kept.\n", clip.ID, clip.Show)
	}
	for _, show := range recordings.DeletedShows {
		fmt.Fprintf(output, "Show %d is deleted.\n", show)
	}
}
