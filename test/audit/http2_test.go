package audit

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"
)

// http2Stream is a connection that carries one HTTP/2 stream. Read returns the response's body.
type http2Stream struct {
	net.Conn
	body     io.Reader
	deadline time.Time
}

// sendOverHTTP2 sends httpRequest as the only request of socket. windowSize is the stream's flow-control window,
// or 0 for the default of net/http.
func (c *cluster) sendOverHTTP2(socket net.Conn, httpRequest *http.Request, windowSize int) (*http.Response, error) {
	tlsConfig := c.tlsConfig.Clone()
	tlsConfig.NextProtos = []string{"h2"}
	connection := tls.Client(socket, tlsConfig)
	if err := connection.Handshake(); err != nil {
		return nil, err
	}
	if protocol := connection.ConnectionState().NegotiatedProtocol; protocol != "h2" {
		err := fmt.Errorf("%s negotiated the protocol %q, expected h2", httpRequest.Host, protocol)
		c.addEvent(event{Kind: kindMalformed, Detail: err.Error()})
		return nil, err
	}
	isDialed := false
	transport := &http.Transport{
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerStream: windowSize},
		DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			if isDialed {
				return nil, net.ErrClosed
			}
			isDialed = true
			return connection, nil
		},
	}
	return transport.RoundTrip(httpRequest)
}

func (s *http2Stream) SetReadDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

// Read closes the connection if it is still blocked at the deadline.
func (s *http2Stream) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(time.Until(s.deadline), func() { s.Close() })
	size, err := s.body.Read(buffer)
	if !timer.Stop() {
		return 0, os.ErrDeadlineExceeded
	}
	return size, err
}
