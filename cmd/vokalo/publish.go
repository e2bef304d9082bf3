package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client"
)

// publishTokenVariable keeps the token out of the process list.
const publishTokenVariable = "VOKALO_PUBLISH_TOKEN"

func newPublishCommand() *cobra.Command {
	options := client.PublisherOptions{Format: client.FormatSynthetic}
	var duration time.Duration
	var kbps []uint
	var video videoFlags
	command := &cobra.Command{
		Use:   "publish STREAM",
		Short: "Broadcast video, or by default a synthetic stream in three renditions, and print its acknowledgements",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if options.TLSConfig, err = loadClientTLS(command); err != nil {
				return err
			}
			names := []string{"low", "mid", "high"}
			if len(kbps) != len(names) {
				return fmt.Errorf("--kbps has %d values, expected %d", len(kbps), len(names))
			}
			for index, name := range names {
				options.Renditions = append(options.Renditions, client.Rendition{Name: name, Bitrate: uint64(kbps[index]) * 1000})
			}
			if options.Token == "" {
				options.Token = os.Getenv(publishTokenVariable)
			}
			options.Stream = arguments[0]
			options.OnEvent = func(event client.PublisherEvent) { printPublisherEvent(command.OutOrStdout(), event) }
			if video.isSet() {
				return video.publish(command, options, duration)
			} else if video.ladder {
				return errors.New("--ladder needs --input, --rtmp-listen or --clip")
			}
			return publishSynthetic(command.Context(), options, duration)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Entries, "relay", nil, "base URL of an entry relay; repeat it, or separate several with commas")
	flags.StringSliceVar(&options.BackupEntries, "backup-relay", nil, "base URL to try when no entry relay answers")
	flags.StringVar(&options.Token, "token", "", "publish token from vokalo token (default $"+publishTokenVariable+")")
	flags.BoolVar(&options.Pinned, "pin", false, "ask the entry relay not to redirect")
	flags.BoolVar(&options.AcceptLower, "accept-lower", false,
		"start with only the lowest rendition instead of waiting in a full cluster, and drop renditions on a slow uplink")
	flags.UintSliceVar(&kbps, "kbps", []uint{400, 1200, 2560}, "kbit/s of the renditions low, mid and high")
	flags.DurationVar(&duration, "duration", 0, "end the broadcast after this long (default: at Ctrl-C)")
	flags.DurationVar(&options.AckTimeout, "ack-timeout", client.DefaultAckTimeout, "at the end, give up the unacknowledged segments once none has been stored for this long")
	addAuthorityFlag(command)
	video.addFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("relay"))
	return command
}

func publishSynthetic(ctx context.Context, options client.PublisherOptions, duration time.Duration) error {
	publisher, err := client.OpenPublisher(ctx, options)
	if err != nil {
		return err
	}
	if duration > 0 {
		const lastChunkMargin = 100 * time.Millisecond
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, duration+lastChunkMargin)
		defer cancel()
	}
	err = publisher.WriteSynthetic(ctx, nil)
	if errors.Is(err, ctx.Err()) || publisher.Err() != nil {
		err = nil // Close reports why the publisher stopped
	}
	return errors.Join(err, publisher.Close(context.WithoutCancel(ctx)))
}

func printPublisherEvent(output io.Writer, event client.PublisherEvent) {
	var line string
	switch event.Kind {
	case client.PublisherAcked, client.PublisherLost:
		line = event.First.String()
		if event.Last != event.First {
			line += " to " + event.Last.String()
		}
	case client.PublisherConnected:
		line = fmt.Sprintf("%s (%s)", event.Relay, event.Cause)
		if event.Warning != "" {
			line += "; warning: " + event.Warning
		}
	case client.PublisherLadderChanged:
		line = fmt.Sprintf("%d renditions from %v", len(event.Renditions), event.First)
	case client.PublisherUplinkChanged:
		line = fmt.Sprintf("the uplink carries %d kbit/s", event.Bitrate/1000)
	case client.PublisherQueued:
		line = fmt.Sprintf("%v; retrying in %v", event.Err, event.RetryAfter)
	case client.PublisherStopped:
		return // the command's error says why
	default:
		line = fmt.Sprint(event.Err)
	}
	fmt.Fprintln(output, time.Now().Format("15:04:05.000"), event.Kind, line)
}
