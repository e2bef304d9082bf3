package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// videoFlags are the flags of `vokalo publish` that select real video.
type videoFlags struct {
	input, rtmpListen, bitrates, ffmpeg string
	stopWindow                          time.Duration
	clip, ladder                        bool
}

func (f *videoFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.input, "input", "", "MP4 or MOV with H.264 and AAC: a file, or - for standard input")
	flags.StringVar(&f.rtmpListen, "rtmp-listen", "", "take an RTMP encoder at this loopback address, such as 127.0.0.1:1935")
	flags.DurationVar(&f.stopWindow, "stop-window", encoder.DefaultStopWindow, "with --rtmp-listen, how long the show stays open after the encoder stops, up to 25s")
	flags.BoolVar(&f.clip, "clip", false, "loop the built-in test clip")
	flags.StringVar(&f.bitrates, "bitrate", "", "peak bit/s of each video rendition with its audio, such as 700k,3M (default: derived from the input)")
	flags.BoolVar(&f.ladder, "ladder", false, "add lower renditions to a one-rendition input, with ffmpeg")
	flags.StringVar(&f.ffmpeg, "ffmpeg", "ffmpeg", "path or name of ffmpeg, for --ladder")
	command.MarkFlagsMutuallyExclusive("ladder", "kbps")
	command.MarkFlagsMutuallyExclusive("input", "rtmp-listen", "clip", "kbps")
	command.MarkFlagsMutuallyExclusive("bitrate", "kbps")
}

func (f *videoFlags) isSet() bool { return f.input != "" || f.rtmpListen != "" || f.clip }

func (f *videoFlags) publish(command *cobra.Command, publisher client.PublisherOptions, duration time.Duration) (err error) {
	options := encoder.Options{Publisher: publisher, EndOnCancel: true, Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
	if options.Bitrates, err = encoder.ParseBitrates(f.bitrates); err != nil {
		return err
	}
	ctx := command.Context()
	if f.ladder {
		options.Ladders = &encoder.Ladders{IsDemanded: func(string) bool { return true }}
		if options.Ladders.Pool, err = transcode.NewPool(ctx, f.ffmpeg); err != nil {
			return fmt.Errorf("--ladder needs ffmpeg: %w", err)
		}
	}
	if duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, duration)
		defer cancel()
	}
	switch {
	case f.clip:
		return encoder.PublishClip(ctx, options)
	case f.rtmpListen != "":
		options.StopWindow = f.stopWindow
		if f.stopWindow < 0 || f.stopWindow > timing.MaxStopWindow {
			return fmt.Errorf("--stop-window is %v, expected 0 to %v", f.stopWindow, timing.MaxStopWindow)
		}
		return encoder.PublishLocalRTMP(ctx, f.rtmpListen, options)
	case f.input == "-":
		return encoder.PublishPipe(ctx, command.InOrStdin(), options)
	}
	return encoder.PublishFile(ctx, f.input, options)
}
