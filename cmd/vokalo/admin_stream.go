package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/config/units"
	"github.com/vokalo-live/vokalo/internal/directory/console"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const maxCompletedStreams = 1000

func newStreamCommand() *cobra.Command {
	show := newAdminCommand(describeStreamAction("show NAME", "Show a stream's input, holders, viewers and recent events"),
		func(ctx context.Context, client *admin.Client, arguments []string) (detail console.StreamDetail, err error) {
			if detail.Stream, err = client.GetStream(ctx, arguments[0]); err == nil {
				detail.Relays, err = client.ListStreamRelays(ctx, arguments[0])
			}
			return detail, err
		}, console.PrintStream)
	return newParentCommand("stream", "List, inspect and end streams, post cues, and clip, keep or delete recordings",
		newStreamListCommand(), show, newStreamCueCommand(), newStreamEndCommand(), newDeleteRecordingsCommand(),
		newDeletionCommand(),
		newClipCommand(), newKeepCommand(), newReleaseCommand(), newRecordingsCommand())
}

func describeStreamAction(usage, summary string) *cobra.Command {
	listStreams := func(client *admin.Client, ctx context.Context) ([]admin.Stream, error) {
		return client.ListTopStreams(ctx, maxCompletedStreams)
	}
	return &cobra.Command{
		Use: usage, Short: summary, ValidArgsFunction: newCompletion(listStreams, func(stream admin.Stream) string { return stream.Name }),
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error { return segment.ValidateStreamName(arguments[0]) }),
	}
}

func newStreamListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the open streams with the most viewers"}
	limit := command.Flags().Int("limit", 50, "number of streams")
	isAll := command.Flags().Bool("all", false, "list every open stream, by name")
	command.MarkFlagsMutuallyExclusive("limit", "all")
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Stream, error) {
		if !*isAll {
			return client.ListTopStreams(ctx, *limit)
		}
		streams := []admin.Stream{}
		for after := ""; ; {
			page, err := client.ListStreams(ctx, after, 0)
			if streams, after = append(streams, page.Streams...), page.Next; err != nil || after == "" {
				return streams, err
			}
		}
	}, console.PrintStreams)
}

func newStreamEndCommand() *cobra.Command {
	command := describeStreamAction("end NAME", "End a stream's broadcast")
	revoke := command.Flags().Bool("revoke", false, "also refuse every publish token issued so far, for this stream")
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.Stream, error) {
		return client.EndStream(ctx, arguments[0], *revoke)
	}, func(output io.Writer, stream admin.Stream) {
		fmt.Fprintf(output, "Ended epoch %d of %q.\n", stream.Epoch, stream.Name)
		if *revoke {
			fmt.Fprintln(output, "Its publish tokens are revoked.")
		}
	})
}

func newSaleCommand() *cobra.Command {
	list := newAdminCommand(&cobra.Command{Use: "list", Short: "List the calendar"},
		func(ctx context.Context, client *admin.Client, _ []string) ([]admin.Sale, error) {
			return client.ListSales(ctx)
		},
		console.PrintSales)
	remove := newAdminCommand(&cobra.Command{
		Use: "remove ID", Short: "Remove a sale", Args: cobra.ExactArgs(1),
		ValidArgsFunction: newCompletion((*admin.Client).ListSales, func(sale admin.Sale) string { return sale.ID }),
	}, func(ctx context.Context, client *admin.Client, arguments []string) (map[string]string, error) {
		return map[string]string{"removed": arguments[0]}, client.RemoveSale(ctx, arguments[0])
	}, printRemoval)
	return newParentCommand("sale", "Announce sales, so that cloud relays boot beforehand", newSaleAddCommand(), list, remove)
}

func newSaleAddCommand() *cobra.Command {
	command := describeStreamAction("add STREAM --opens TIME --viewers COUNT", "Add a sale, or replace the one with the same ID")
	flags := command.Flags()
	id := flags.String("id", "", "name of the sale (default: from the stream and the time)")
	opensText := flags.String("opens", "", "`time` with a zone, such as 2027-03-01T20:00:00+01:00, or a delay, such as 10m")
	duration := new(time.Duration)
	addDurationFlag(command, duration, "duration", time.Hour, "length of the sale")
	viewersText := flags.String("viewers", "", "expected `count` of viewers at the peak, such as 50k or 2M")
	bitratesText := flags.String("bitrate", "", "peak bit/s of each rendition, such as 700k,3M (default: those of the stream, once it is live)")
	command.MarkFlagRequired("opens")
	command.MarkFlagRequired("viewers")
	return newAdminCommand(command, func(ctx context.Context, client *admin.Client, arguments []string) (admin.Sale, error) {
		opens, err := time.Parse(time.RFC3339, *opensText)
		if delay, delayError := units.ParseDuration(*opensText); delayError == nil {
			opens = time.Now().Add(delay).Truncate(time.Second)
		} else if err != nil {
			return admin.Sale{}, fmt.Errorf("--opens is %q, expected a time with a zone, such as 2027-03-01T20:00:00+01:00, or a delay, such as 10m", *opensText)
		}
		if ends := opens.Add(*duration); ends.Before(time.Now()) {
			return admin.Sale{}, fmt.Errorf("--opens plus --duration is %s, which is in the past", ends.Format(time.RFC3339))
		}
		viewerCount, err := units.ParseCount(*viewersText)
		if err != nil {
			return admin.Sale{}, fmt.Errorf("--viewers: %w", err)
		}
		bitrates, err := encoder.ParseBitrates(*bitratesText)
		if err != nil {
			return admin.Sale{}, err
		}
		return client.AddSale(ctx, admin.Sale{ID: *id, Stream: arguments[0], Opens: opens, Ends: opens.Add(*duration), ExpectedViewers: viewerCount, Bitrates: bitrates})
	}, func(output io.Writer, sale admin.Sale) { console.PrintSales(output, []admin.Sale{sale}) })
}
