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

func newWatchCommand() *cobra.Command {
	var options client.ViewerOptions
	var outputPath string
	var segmentLimit uint
	command := &cobra.Command{
		Use:   "watch STREAM --relay URL[,URL...]",
		Short: "Watch a stream and print each segment's sequence, rendition and delay",
		Long: "Watch a stream until it ends. The delay runs from the capture of a segment's first frame, by the\n" +
			"broadcaster's clock, to its last byte here. With --output -, the lines go to standard error.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Stream = arguments[0]
			if options.TLSConfig, err = loadClientTLS(command); err != nil {
				return err
			}
			viewer, err := client.NewViewer(options)
			if err != nil {
				return err
			}
			defer viewer.Close()
			lines, payloads := command.OutOrStdout(), io.Discard
			if outputPath == "-" {
				lines, payloads = command.ErrOrStderr(), lines
			} else if outputPath != "" {
				file, createErr := os.Create(outputPath)
				if createErr != nil {
					return createErr
				}
				defer func() { err = errors.Join(err, file.Close()) }()
				payloads = file
			}
			return printEvents(command.Context(), viewer, options.Parts, segmentLimit, lines, payloads)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Entries, "relay", nil, "base URLs of entry relays, such as http://127.0.0.1:8080")
	flags.StringSliceVar(&options.BackupEntries, "backup-relay", nil, "base URL to try when no entry relay answers")
	flags.StringVar(&options.Rendition, "rendition", "", "name of the rendition (default: the highest)")
	flags.BoolVar(&options.AcceptLower, "accept-lower", false, "start at a lower rendition if that avoids the queue, and step down on a slow path")
	flags.BoolVar(&options.Parts, "parts", false, "receive, print and write each part as it is captured, about a second sooner than whole segments")
	flags.StringVar(&options.Token, "token", "", "playback token, if the cluster requires one")
	flags.StringVarP(&outputPath, "output", "o", "", "write the payloads to this file, or to standard output with -")
	flags.UintVar(&segmentLimit, "count", 0, "exit after this many segments (default: no limit)")
	addAuthorityFlag(command)
	command.MarkFlagRequired("relay")
	return command
}

// printEvents runs until the broadcast or ctx ends, or after a positive segmentLimit.
func printEvents(ctx context.Context, viewer *client.Viewer, hasParts bool, segmentLimit uint, lines, payloads io.Writer) error {
	for segmentCount := uint(0); segmentLimit == 0 || segmentCount < segmentLimit; {
		event, err := viewer.ReadEvent(ctx)
		switch {
		case err == io.EOF:
			fmt.Fprintln(lines, "end of the broadcast")
			return nil
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		case event.Kind == client.ViewerSegment:
			segmentCount++
			if hasParts {
				continue
			}
			_, err = payloads.Write(event.Segment.Payload)
		case event.Kind == client.ViewerPart:
			_, err = payloads.Write(event.Part.Payload)
		}
		if err != nil {
			return err
		}
		if line := formatViewerEvent(event, time.Now()); line != "" {
			fmt.Fprintln(lines, line)
		}
	}
	return nil
}

func formatViewerEvent(event client.ViewerEvent, now time.Time) string {
	switch event.Kind {
	case client.ViewerSegment:
		return fmt.Sprintf("segment %v  %s  %d bytes  delay %.2f s", event.Segment.Sequence, event.Rendition.Name,
			len(event.Segment.Payload), now.Sub(event.Segment.CaptureTime).Seconds())
	case client.ViewerPart:
		return fmt.Sprintf("part %v/%d  %s  %d bytes  delay %.3f s", event.Part.Sequence, event.Part.Index, event.Rendition.Name,
			len(event.Part.Payload), now.Sub(event.Part.CaptureTime).Seconds())
	case client.ViewerGap:
		return fmt.Sprintf("gap %v to %v (%v)", event.Gap.First, event.Gap.Last, event.Gap.Reason)
	case client.ViewerConnected:
		return "connected to " + event.Relay
	case client.ViewerDisconnected:
		return fmt.Sprintf("disconnected from %s: %v", event.Relay, event.Err)
	case client.ViewerInterrupted:
		return "the broadcaster is reconnecting"
	case client.ViewerQueued:
		line := fmt.Sprintf("queued; retry in %.1f s", event.RetryAfter.Seconds())
		if event.EstimatedWait > 0 {
			line += fmt.Sprintf(", estimated wait %.0f s", event.EstimatedWait.Seconds())
		}
		return line
	case client.ViewerUnavailable:
		return fmt.Sprintf("unavailable (%v); retry in %.1f s", event.Err, event.RetryAfter.Seconds())
	}
	return ""
}
