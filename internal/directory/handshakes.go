package directory

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

// maxHandshakeWait is below a node's timeout for a handshake, so that none is computed for a node that has left.
const maxHandshakeWait = 3 * time.Second

// queueHandshakes makes the TLS handshakes of config wait in work. It returns the listener to serve config on.
// Every node connects to every replica within a second of a leader's failure, while these hold an election.
func queueHandshakes(listener net.Listener, config *tls.Config, work *workQueue) net.Listener {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), maxHandshakeWait)
		defer cancel()
		slot := work.newSlot(classHandshake)
		if err := slot.acquire(ctx); err != nil {
			return nil, err
		}
		hello.Conn.(*handshakeConn).slot.Store(slot)
		return nil, nil
	}
	return handshakeListener{listener}
}

type handshakeListener struct{ net.Listener }

func (l handshakeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConn{Conn: conn}, nil
}

// handshakeConn holds a slot from the ClientHello until its next I/O, which covers the key exchange and the signature.
type handshakeConn struct {
	net.Conn
	slot atomic.Pointer[workSlot]
}

func (c *handshakeConn) releaseSlot() {
	if slot := c.slot.Swap(nil); slot != nil {
		slot.release()
	}
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Read(buffer)
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}

func (c *handshakeConn) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}
