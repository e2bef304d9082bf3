package encoder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/vokalo-live/vokalo/client"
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

// PublishFile publishes the fragmented MP4 at path: a regular file in real time, and a named pipe as it arrives.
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

// PublishPipe publishes fragmented MP4 from input. A read of input may still be blocked when it returns.
func PublishPipe(ctx context.Context, input io.Reader, options Options) error {
	if file, ok := input.(*os.File); ok {
		info, err := file.Stat()
		options.Recorded = err == nil && info.Mode().IsRegular()
	}
	// A read of standard input cannot be interrupted; a read of this pipe can.
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	return Publish(ctx, media.NewReader(reader), options)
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
	defer stop(nil)
	rtmp.Serve(serveContext, listener, func(ctx context.Context, _ string, source media.Source) error {
		err := Publish(ctx, source, options)
		options.Logger.Info("encoder left", "error", err)
		if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Code == wire.CodeUnauthorized {
			stop(err)
		}
		return err
	}, options.Logger)
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(serveContext)
}
