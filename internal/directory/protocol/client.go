package protocol

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// NewHTTPClient returns a client that accepts only directory replicas as servers, with one HTTP/2 connection to each.
// Pings close a connection that a partition has silenced; TCP's own backoff would outlast the partition by many seconds.
func NewHTTPClient(keys *auth.Keys) *http.Client { return new(Dialer).NewHTTPClient(keys) }

// LeaderHeader, in a follower's refusal of a node's request, has the leader's index in the replicas and its address,
// separated by a space.
const LeaderHeader = "Vokalo-Leader"

// Dialer connects to replicas, also to one that has moved since the node's settings were written. It is safe for concurrent use.
type Dialer struct{ alternatives sync.Map }

// SetAlternative makes d dial alternative whenever it cannot connect to address.
func (d *Dialer) SetAlternative(address, alternative string) {
	d.alternatives.Store(address, alternative)
}

func (d *Dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialReplica(ctx, network, address)
	if alternative, isKnown := d.alternatives.Load(address); err != nil && isKnown && alternative != address {
		return dialReplica(ctx, network, alternative.(string))
	}
	return conn, err
}

// NewHTTPClient is the function NewHTTPClient with d.
func (d *Dialer) NewHTTPClient(keys *auth.Keys) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		Protocols:           &protocols,
		TLSClientConfig:     keys.NewClientConfig(topology.RoleDirectory),
		DialContext:         d.dial,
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
