package relay

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/link"
)

// Limits of the public listener.
const (
	maxHeaderSize = 8 << 10
	headerTimeout = 5 * time.Second
	idleTimeout   = 30 * time.Second
)

func listenPublic(settings config.Relay) (net.Listener, error) {
	// Keep-alive probes would cost system calls at every join; heartbeats do their job.
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(context.Background(), "tcp", settings.PublicListen)
	if err != nil || settings.TLS.CertificateFile == "" {
		return listener, err
	}
	tlsConfig, err := loadTLSConfig(settings.TLS)
	if err != nil {
		listener.Close()
		return nil, err
	}
	return tls.NewListener(coalescingListener{listener}, tlsConfig), nil
}

func loadTLSConfig(files config.TLS) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	// HTTP/2 is not offered: its streams cannot be hijacked.
	return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"http/1.1"}, DynamicRecordSizingDisabled: true}, nil
}

// coalescingListener lets the fan-out send a segment's TLS records in one write.
type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &link.CoalescingConn{Conn: conn}, nil
}

func newPublicServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			handler.ServeHTTP(w, r)
		}),
		MaxHeaderBytes: maxHeaderSize, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}
