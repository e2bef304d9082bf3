package encoder

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/media/rtmp"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// PublishClip loops the built-in clip until ctx ends.
func PublishClip(ctx context.Context, options Options) error {
	source, err := clip.NewLoop()
	if err != nil {
		return err
	}
	options.Recorded = true
	return Publish(ctx, source, options)
}

// PublishFile publishes the MP4 at path; see PublishPipe.
func PublishFile(ctx context.Context, path string, options Options) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := PublishPipe(ctx, file, options); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// PublishPipe publishes MP4 from input: a regular file in real time, and fragments from anything else as they arrive.
// Input that is neither is first copied to a temporary file. A read of input may still be blocked when it returns.
func PublishPipe(ctx context.Context, input io.Reader, options Options) error {
	options.ConfirmsStorage = true
	if file, ok := input.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			options.Recorded = true
			source := media.NewFileReader(file, info.Size())
			source.MaxBitrate = auth.PeekPublishRight(options.Publisher.Token).Bitrate
			return Publish(ctx, source, options)
		}
	}
	// A read of standard input cannot be interrupted; a read of this pipe can.
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	// The first sample needs only the boxes up to moov, which tell whether the input is fragmented.
	var head bytes.Buffer
	_, err := media.NewReader(io.TeeReader(reader, &head)).ReadSample()
	whole := io.MultiReader(&head, reader)
	if err == media.ErrNotFragmented {
		return publishCopy(ctx, whole, options)
	}
	return Publish(ctx, media.NewReader(whole), options)
}

// publishCopy publishes input from a temporary file.
func publishCopy(ctx context.Context, input io.Reader, options Options) error {
	file, err := os.CreateTemp("", "vokalo-input-*.mp4")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.Copy(file, input); err != nil {
		return fmt.Errorf("copy the unfragmented MP4 to a temporary file: %w", err)
	}
	return PublishPipe(ctx, file, options)
}

// PublishLocalRTMP publishes each encoder that connects to address, until ctx ends
// or the cluster refuses the token. Any stream key is accepted, so address must be on loopback.
func PublishLocalRTMP(ctx context.Context, address string, options Options) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !resolved.IP.IsLoopback() {
		return fmt.Errorf("RTMP address is %q, expected a loopback address such as 127.0.0.1:1935, since that listener checks no token", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return err
	}
	options.Logger.Info("waiting for an encoder; any stream key is accepted", "server", "rtmp://"+listener.Addr().String()+"/live")
	serveContext, stop := context.WithCancelCause(ctx)
	options.stops = &stopGroup{ctx: serveContext}
	rtmp.Serve(serveContext, listener, func(ctx context.Context, _ string, source media.Source) error {
		err := Publish(ctx, source, options)
		options.Logger.Info("encoder left", "error", err)
		if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Code == wire.CodeUnauthorized {
			stop(err)
		}
		return err
	}, options.Logger)
	stop(nil)
	options.stops.Wait()
	if ctx.Err() == nil {
		return context.Cause(serveContext)
	} else if count := options.stops.lostCount.Load(); count > 0 {
		return fmt.Errorf("the recordings are incomplete: %d segments were not acknowledged", count)
	}
	return nil
}
