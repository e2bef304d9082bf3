// Package httpserver builds the HTTP servers that face clients and operators, with the limits of docs/reference/limits.md and
// HTTPS with certificate reload. A PublicServer also keeps the work for newcomers within a budget.
package httpserver

import (
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxHeaderBytes excludes the 4 KiB that net/http adds.
	maxHeaderBytes = 8 << 10
	// readTimeout covers the TLS handshake, and then the head and body of each request.
	readTimeout = 5 * time.Second
	// writeTimeout covers a whole response. A handler that streams must hijack or extend its write deadline.
	writeTimeout = 30 * time.Second
	idleTimeout  = 30 * time.Second
	// maxStreamCount is the least that RFC 9113 recommends.
	maxStreamCount = 100
	// An HTTP/2 peer that has sent nothing for pingTimeout is pinged, and closed after another.
	pingTimeout = 5 * time.Second
)

// Limits are the limits that differ between listeners. Both must be positive.
type Limits struct {
	// MaxWaitingCount bounds the connections that have had no request in progress for minEvictionAge.
	MaxWaitingCount int
	// MaxRequestRate is per second and client address. A burst may be burstDuration's worth.
	MaxRequestRate int
}

// Server serves HTTP/1.1, and HTTP/2 on a TLS connection that has negotiated it. Only the former can be hijacked.
type Server struct {
	*http.Server
	limiter *rateLimiter
	waiting *waitingSet
}

func writeOverRate(writer http.ResponseWriter, maxRequestRate int) {
	refusal := wire.Refusal{
		Code: wire.CodeUnavailable, RetryAfterMillis: 1000,
		Message: fmt.Sprintf("this address exceeds the limit of %d requests per second", maxRequestRate),
	}
	writer.Header().Set("Connection", "close")
	refusal.WriteResponse(writer)
}

// New returns a server for handler.
func New(handler http.Handler, limits Limits, logger *slog.Logger) Server {
	limiter, waiting := newRateLimiter(limits.MaxRequestRate), newWaitingSet(limits.MaxWaitingCount, minEvictionAge, evictionResponse)
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if limiter.allowRequest(request.RemoteAddr, time.Since(limiter.start)) {
				handler.ServeHTTP(writer, request)
				return
			}
			writeOverRate(writer, limits.MaxRequestRate)
		}),
		ConnState:      waiting.recordState,
		MaxHeaderBytes: maxHeaderBytes, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug), Protocols: new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount, SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, WriteByteTimeout: writeTimeout}
	return Server{server, limiter, waiting}
}
