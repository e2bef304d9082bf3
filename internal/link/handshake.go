package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	protocolName     = "vokalo-link/2"
	connectTimeout   = time.Second // a fresh SYN recovers from a healed partition sooner than TCP's backoff
	handshakeTimeout = 3 * time.Second
)

type hello struct {
	service Service
	nodeID  string
	clock   time.Duration
	// clusterTime is that of the sender's auth.TicketClock if that is trusted. Releases up to 547cd82 omit and ignore it.
	clusterTime time.Time
}

func (c *Conn) writeHello(service Service, nodeID string, keys *auth.Keys) error {
	e := wire.BeginFrame(nil, wire.TypeLinkHello)
	e.PutString(string(service))
	e.PutString(nodeID)
	e.PutDuration(time.Since(c.openedAt))
	if clusterTime, isTrusted := keys.TicketClock.Read(time.Now()); isTrusted {
		e.PutUint(uint64(clusterTime.UnixMilli()))
	}
	_, err := c.secure.Write(e.EndFrame())
	return err
}

func (c *Conn) readHello() (hello, error) {
	frame, err := c.reader.ReadFrame()
	if err != nil {
		return hello{}, err
	}
	if frame.Type != wire.TypeLinkHello {
		return hello{}, fmt.Errorf("first frame has type %d, expected hello", frame.Type)
	}
	d := wire.NewDecoder(frame)
	peer := hello{service: Service(d.GetString()), nodeID: d.GetString(), clock: d.GetDuration()}
	if len(d.GetRest()) > 0 {
		peer.clusterTime = time.UnixMilli(int64(d.GetUint()))
	}
	state := c.secure.ConnectionState()
	c.Peer = auth.GetPeer(&state)
	c.PeerID, c.PeerRole = cmp.Or(c.Peer.NodeID, peer.nodeID), c.Peer.Role
	return peer, d.Err()
}

// closeOnRevocation returns when c is closed, which it causes as soon as keys refuse the peer's certificate.
func (c *Conn) closeOnRevocation(keys *auth.Keys) {
	if err := keys.WaitForRevocation(c.Peer, c.Done()); err != nil {
		c.closeWithError(err)
	}
}

// Dial connects to service on a node of peerRole.
func Dial(ctx context.Context, address string, peerRole topology.Role, service Service, options Options) (*Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	config := options.Keys.NewClientConfig(peerRole)
	config.NextProtos = []string{protocolName}
	c := newConn(socket, func(s net.Conn) *tls.Conn { return tls.Client(s, config) })
	socket.SetDeadline(time.Now().Add(handshakeTimeout))
	var peer hello
	if err = c.writeHello(service, options.NodeID, options.Keys); err == nil {
		peer, err = c.readHello()
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("open %s link to %s %s: %w", service, peerRole, address, err)
	}
	options.Keys.TicketClock.FollowSource(time.Now(), peer.clusterTime)
	c.start(options, peer.clock)
	go c.closeOnRevocation(options.Keys)
	return c, nil
}

// Handler serves one service.
type Handler struct {
	Options Options
	Roles   []topology.Role // who may connect
	Serve   func(*Conn)     // runs in its own goroutine; the connection is closed when it returns
}

// Serve accepts connections until ctx ends, then closes listener and every
// connection, and waits for the handlers.
func Serve(ctx context.Context, listener net.Listener, keys *auth.Keys, handlers map[Service]Handler, logger *slog.Logger) {
	config := keys.NewServerConfig()
	config.NextProtos = []string{protocolName}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			logger.Warn("link accept failed", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		connections.Go(func() {
			c := newConn(socket, func(s net.Conn) *tls.Conn { return tls.Server(s, config) })
			defer c.Close()
			defer context.AfterFunc(ctx, c.Close)()
			if handler, err := c.accept(keys, handlers); err != nil {
				logger.Debug("link refused", "remote", socket.RemoteAddr(), "error", err)
			} else {
				handler.Serve(c)
			}
		})
	}
}

func (c *Conn) accept(keys *auth.Keys, handlers map[Service]Handler) (Handler, error) {
	c.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	peer, err := c.readHello()
	if err != nil {
		return Handler{}, err
	}
	handler := handlers[peer.service]
	if !slices.Contains(handler.Roles, c.PeerRole) {
		return Handler{}, fmt.Errorf("role %q may not use service %q", c.PeerRole, peer.service)
	}
	if err := keys.CheckPeer(c.Peer); err != nil {
		return Handler{}, err
	}
	if err := c.writeHello(peer.service, handler.Options.NodeID, keys); err != nil {
		return Handler{}, err
	}
	handler.Options.Keys = keys
	c.start(handler.Options, peer.clock)
	go c.closeOnRevocation(keys)
	return handler, nil
}
