package relay

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/media/rtmp"
	"github.com/vokalo-live/vokalo/internal/media/srt"
	"github.com/vokalo-live/vokalo/internal/relay/encoder"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// encoderHeapGrowth is about two seconds of one encoder's garbage: packaging allocates each byte three times.
const encoderHeapGrowth = 2 << 20

// maxStreamEncoderCount includes the closed connections whose media is not acknowledged yet. It leaves room for an
// encoder that reconnects every second throughout the default stop window and client.DefaultAckTimeout.
const maxStreamEncoderCount = 256

// spoolDirectoryName, in the data directory, holds the segments of encoders that no hall has yet.
const spoolDirectoryName = "backlog.v1"

// serveEncoders takes stock encoders until ctx ends, and publishes them through
// this relay's own gateway. They cannot be handed off, so only owned relays take them.
func (r *relay) serveEncoders(ctx context.Context, node config.Node, mux *routing.Mux, metrics *encoder.Metrics) error {
	settings := node.Relay
	gateway := encoder.NewLocalListener()
	localServer := &http.Server{Handler: mux}
	context.AfterFunc(ctx, func() { localServer.Close() })
	go localServer.Serve(gateway)
	adapter := &encoder.Adapter{
		Publisher: client.PublisherOptions{
			Entries: []string{encoder.LocalURL}, Dial: gateway.Dial, Pinned: true,
			GetTLSConfig: r.keys.NewPublicClientConfig, IgnoreUplink: true,
		},
		Admit: func(stream, token string) (func(), error) {
			if refusal := r.directory.AuthorizeEncoder(ctx, stream, token); refusal != nil {
				return nil, refusal
			}
			return r.admitEncoder(stream)
		},
		StopWindow: settings.StopWindow, Logger: r.logger, Metrics: metrics, Ladders: r.ladders,
	}
	r.encoders = adapter
	adapter.StartSpool(ctx, filepath.Join(node.DataDirectory, spoolDirectoryName), func(stream string) func() {
		entry := r.Admission.OpenBacklog(time.Now(), stream)
		return func() { r.Admission.Release(entry) }
	})
	r.serveRTMPServers(settings, mux)
	mux.Handle("POST "+encoder.PostPath, adapter)
	mux.Handle("PUT "+encoder.PostPath, adapter)
	for _, endpoint := range []struct {
		address string
		scheme  string
	}{{settings.RTMPListen, "rtmp"}, {settings.RTMPSListen, "rtmps"}} {
		if endpoint.address == "" {
			continue
		}
		listener, err := net.Listen("tcp", endpoint.address)
		if err != nil {
			return err
		}
		if endpoint.scheme == "rtmps" {
			tlsConfig, err := httpserver.NewTLSConfig(settings.TLS, r.logger)
			if err != nil {
				listener.Close()
				return err
			}
			if listener, err = r.public.ListenTLS(listener.(*net.TCPListener), tlsConfig); err != nil {
				return err
			}
		} else if listener, err = r.public.ListenPlain(listener.(*net.TCPListener)); err != nil {
			return err
		}
		go rtmp.Serve(ctx, listener, r.addReconnectRequests(endpoint.scheme, adapter.HandleRTMP), r.logger)
	}
	if settings.SRTListen != "" {
		server, err := srt.Listen(settings.SRTListen, settings.SRTPassphrase, r.logger)
		if err != nil {
			return err
		}
		go server.Serve(ctx, adapter.HandleSRT)
	}
	return nil
}

func (r *relay) admitEncoder(stream string) (release func(), err error) {
	entry := r.Admission.AdmitEncoder(time.Now(), stream)
	if entry == nil {
		return nil, &wire.Refusal{Code: wire.CodeUnavailable, Message: "this relay is rented, starting or draining: point the encoder at another owned relay"}
	}
	if r.Admission.CountEncoders(stream) > maxStreamEncoderCount {
		r.Admission.Release(entry)
		return nil, &wire.Refusal{Code: wire.CodeUnavailable, Message: fmt.Sprintf("this relay has its limit of %d encoders of stream %q that are connected or have unacknowledged media", maxStreamEncoderCount, stream)}
	}
	r.encoderCount.Add(1)
	return func() {
		r.encoderCount.Add(-1)
		r.Admission.Release(entry)
	}, nil
}
