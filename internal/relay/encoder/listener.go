package encoder

import (
	"context"
	"net"
	"sync"
)

const localHost = "local-gateway.invalid"

// LocalURL is the base URL that LocalListener.Dial connects to its own listener.
const LocalURL = "http://" + localHost

// LocalListener is a net.Listener for connections within the process. Through
// it an Adapter reaches its relay's gateway with no socket, certificate or public address.
type LocalListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewLocalListener returns an open listener.
func NewLocalListener() *LocalListener {
	return &LocalListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// Dial is a client.DialFunc. Any other address than that of LocalURL, such as a handoff's target, is dialled over the network.
func (l *LocalListener) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if host, _, _ := net.SplitHostPort(address); host != localHost {
		return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
	}
	clientSide, serverSide := net.Pipe()
	select {
	case l.connections <- serverSide:
		return clientSide, nil
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Accept implements net.Listener.
func (l *LocalListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *LocalListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *LocalListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: localHost} }
