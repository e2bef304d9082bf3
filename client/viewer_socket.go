package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
)

const (
	// maxResponseHeadSize bounds the memory that a relay's response head can take.
	maxResponseHeadSize = 64 << 10
	// sessionCacheSize covers a viewer's entries, fallbacks and previous relays.
	sessionCacheSize = 8
)

// viewerDialer opens a viewer's connections. It replaces http.Transport, which completes the handshake of a
// cancelled request for later use, and so would have relays sign for every hedged attempt.
type viewerDialer struct {
	dial         DialFunc
	tlsConfig    *tls.Config
	getTLSConfig func(host string) *tls.Config // see PublisherOptions.GetTLSConfig
}

func newViewerDialer(dial DialFunc, tlsConfig *tls.Config) viewerDialer {
	d := viewerDialer{dial: dial, tlsConfig: cmp.Or(tlsConfig.Clone(), &tls.Config{})}
	if d.dial == nil {
		d.dial = new(net.Dialer).DialContext
	}
	d.tlsConfig.NextProtos = []string{"http/1.1"}
	if d.tlsConfig.ClientSessionCache == nil {
		d.tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(sessionCacheSize)
	}
	return d
}

// sendRequest makes one request, on kept unless that is nil or closed. It returns the socket that has the response.
func (d viewerDialer) sendRequest(ctx context.Context, relay, target string, kept *viewerSocket) (*viewerSocket, *http.Response, error) {
	request, err := http.NewRequest(http.MethodGet, relay+target, nil)
	if err != nil {
		kept.close()
		return nil, nil, err
	}
	if kept != nil {
		if response, err := kept.sendRequest(ctx, request); err == nil {
			return kept, response, nil
		}
	}
	socket, err := d.openSocket(ctx, relay, request.URL)
	if err != nil {
		return nil, nil, err
	}
	response, err := socket.sendRequest(ctx, request)
	return socket, response, err
}

// openSocket connects to location, whose base URL is relay. The first request performs the TLS handshake.
func (d viewerDialer) openSocket(ctx context.Context, relay string, location *url.URL) (*viewerSocket, error) {
	isSecure, port := location.Scheme == "https", "80"
	if isSecure {
		port = "443"
	}
	transport, err := d.dial(ctx, "tcp", net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), port)))
	if err != nil {
		return nil, err
	}
	socket := &viewerSocket{relay: relay, transport: transport, conn: transport}
	if isSecure && d.getTLSConfig != nil {
		socket.conn = tls.Client(transport, d.getTLSConfig(location.Hostname()))
	} else if isSecure {
		config := d.tlsConfig.Clone()
		config.ServerName = cmp.Or(config.ServerName, location.Hostname())
		socket.conn = tls.Client(transport, config)
	}
	return socket, nil
}

// viewerSocket is one HTTP/1.1 connection to a relay.
type viewerSocket struct {
	relay     string
	transport net.Conn // closing it never blocks, unlike closing TLS
	conn      net.Conn
	// detach keeps the end of the latest request's context from closing the socket, and reports false if it is too late.
	detach func() bool
}

// sendRequest returns the head of the response. The socket is closed if that fails, or when ctx ends.
func (s *viewerSocket) sendRequest(ctx context.Context, request *http.Request) (response *http.Response, err error) {
	s.detach = context.AfterFunc(ctx, s.close)
	limited := &io.LimitedReader{R: s.conn, N: maxResponseHeadSize}
	if err = request.Write(s.conn); err == nil {
		response, err = http.ReadResponse(bufio.NewReader(limited), request)
	}
	limited.N = math.MaxInt64
	if err != nil {
		s.close()
	}
	return response, err
}

// close accepts a nil socket.
func (s *viewerSocket) close() {
	if s != nil {
		s.transport.Close() // an error means that it is closed already
	}
}
