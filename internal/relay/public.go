package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/httpserver"
	"github.com/vokalo-live/vokalo/internal/platform/tlsrecord"
)

const (
	// defaultMaxRequestRate is far above what the viewers behind one carrier's NAT address send to one relay.
	defaultMaxRequestRate = 20_000
	// waitingDescriptorShare of the descriptor limit, up to maxWaitingCount, may go to connections without a request.
	waitingDescriptorShare = 0.08
	maxWaitingCount        = 1 << 16
)

func listenPublic(settings config.Relay, logger *slog.Logger) (net.Listener, error) {
	tlsConfig, err := httpserver.NewTLSConfig(settings.TLS, logger)
	if err != nil {
		return nil, fmt.Errorf("relay.tls: %w", err)
	}
	// Keep-alive probes would cost system calls at every join; heartbeats do their job.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", settings.PublicListen)
	if err != nil {
		return nil, fmt.Errorf("relay.public_listen: %w", err)
	}
	if tlsConfig == nil {
		return listener, nil
	}
	tlsConfig.NextProtos = []string{"http/1.1"}
	// The fan-out encrypts a viewer's records itself, and so needs each connection's secret.
	template := tlsConfig.Clone()
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		perConnection := template.Clone()
		perConnection.KeyLogWriter = &hello.Conn.(*tlsrecord.CoalescingConn).Secret
		return perConnection, nil
	}
	return tls.NewListener(coalescingListener{listener}, tlsConfig), nil
}

// coalescingListener lets the fan-out send a segment's TLS records in one write.
type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tlsrecord.CoalescingConn{Conn: conn}, nil
}

func newPublicServer(handler http.Handler, settings config.Relay, logger *slog.Logger) httpserver.Server {
	server := httpserver.New(handler, httpserver.Limits{
		MaxWaitingCount: min(int(waitingDescriptorShare*getDescriptorLimit()), maxWaitingCount),
		MaxRequestRate:  cmp.Or(settings.MaxRequestRate, defaultMaxRequestRate),
	}, logger)
	limited := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		limited.ServeHTTP(w, r)
	})
	return server
}

func getDescriptorLimit() float64 {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		panic(err) // it fails only for an unknown resource or a bad pointer
	}
	return float64(min(limit.Cur, 1<<30))
}
