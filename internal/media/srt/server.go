// Package srt accepts SRT callers that send an MPEG transport stream, and presents each as a media.Source.
package srt

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// minLatency is the time that a lost packet has for its retransmissions, unless the caller asks for more.
	minLatency  = 400 * time.Millisecond
	idleTimeout = 15 * time.Second
	// maxPendingCount bounds the callers that wait for the handler's decision.
	maxPendingCount = 256
	// socketBufferSize is requested for the one socket that all callers share. net.core.rmem_max limits it.
	socketBufferSize = 16 << 20
)

// Handler publishes source, and returns when it ends. streamKey may contain a token and must not be logged.
// The caller is accepted at the first source.ReadSample. Before that, a *wire.Refusal selects the rejection code.
type Handler func(ctx context.Context, streamKey string, source media.Source) error

// Server is an SRT listener.
type Server struct {
	listener   gosrt.Listener
	hook       *shutdownHook
	passphrase string
	logger     *slog.Logger
}

// Listen opens a UDP address. Callers must encrypt with passphrase, or must not encrypt if it is empty.
func Listen(address, passphrase string, logger *slog.Logger) (*Server, error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	hook := &shutdownHook{Logger: gosrt.NewLogger(nil)}
	settings := gosrt.DefaultConfig()
	settings.Logger = hook
	settings.ReceiverLatency = minLatency
	settings.PeerIdleTimeout = 2 * idleTimeout // the source's own timeout comes first
	settings.ListenerControl = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, socketBufferSize)
		})
	}
	listener, err := gosrt.Listen("srt", resolved.String(), settings)
	if err != nil {
		return nil, err
	}
	return &Server{listener: listener, hook: hook, passphrase: passphrase, logger: logger}, nil
}

// Serve handles callers until ctx ends. It closes the listener, and returns after every handler has.
func (s *Server) Serve(ctx context.Context, handler Handler) {
	var callers sync.WaitGroup
	defer callers.Wait()
	defer s.listener.Close()
	defer context.AfterFunc(ctx, s.listener.Close)()
	pending := make(chan struct{}, maxPendingCount)
	for {
		var request gosrt.ConnRequest
		err := panics.Call(func() (err error) {
			request, err = s.listener.Accept2()
			return err
		})
		if s.logPanic(err) {
			continue
		} else if err != nil {
			if ctx.Err() == nil {
				s.logger.Error("the SRT listener failed", "error", err)
			}
			return
		}
		select {
		case pending <- struct{}{}:
		default:
			request.Reject(gosrt.REJX_OVERLOAD)
			continue
		}
		callers.Go(func() {
			source := &source{request: request, onAccept: sync.OnceFunc(func() { <-pending }), done: make(chan struct{})}
			s.hook.sources.Store(request.SocketId(), source)
			defer s.hook.sources.Delete(request.SocketId())
			defer source.onAccept()
			code := gosrt.REJX_ISE
			s.logPanic(panics.Call(func() error {
				code = s.serveCaller(ctx, handler, source)
				return nil
			}))
			source.close(code)
		})
	}
}

func (s *Server) logPanic(err error) bool {
	recovered, isPanic := errors.AsType[*panics.Error](err)
	if isPanic {
		s.logger.Error("SRT connection panicked", "cause", recovered.Cause, "stack", recovered.Stack)
	}
	return isPanic
}

// serveCaller returns the rejection code that applies if the caller was not accepted.
func (s *Server) serveCaller(ctx context.Context, handler Handler, source *source) gosrt.RejectionReason {
	request := source.request
	streamKey, err := parseStreamID(request.StreamId())
	switch {
	case err != nil:
		return gosrt.REJX_BAD_MODE
	case request.IsEncrypted() != (s.passphrase != ""):
		return gosrt.REJ_UNSECURE
	case request.IsEncrypted() && request.SetPassphrase(s.passphrase) != nil:
		return gosrt.REJ_BADSECRET
	}
	refusal, ok := errors.AsType[*wire.Refusal](handler(ctx, streamKey, source))
	switch {
	case ok && refusal.Code == wire.CodeUnauthorized:
		return gosrt.REJX_UNAUTHORIZED
	case ok && refusal.Code == wire.CodeBadRequest:
		return gosrt.REJX_BAD_REQUEST
	}
	return gosrt.REJX_DOWN
}
