package protocol

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// NewHTTPClient returns a client that accepts only directory replicas as servers, with one HTTP/2 connection to each.
// Pings close a connection that a partition has silenced; TCP's own backoff would outlast the partition by many seconds.
func NewHTTPClient(keys *auth.Keys) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		Protocols:           &protocols,
		TLSClientConfig:     keys.NewClientConfig(topology.RoleDirectory),
		DialContext:         dialReplica,
		TLSHandshakeTimeout: 4 * time.Second,
		MaxConnsPerHost:     1,
		IdleConnTimeout:     10 * time.Second,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 1500 * time.Millisecond, PingTimeout: 1500 * time.Millisecond},
	}}
}

func dialReplica(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 1500 * time.Millisecond}).DialContext(ctx, network, address)
	return rawio.Wrap(conn), err
}
