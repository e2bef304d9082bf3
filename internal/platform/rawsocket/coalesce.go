package rawsocket

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync"
)

// maxHeldSize bounds the records that a peer can cause between two calls of Collect. A KeyUpdate has 27 bytes.
const maxHeldSize = 4 << 10

// CoalescingConn sits beneath a TLS connection and collects its records, so
// that many records cost one system call. Writes pass through until BeginCoalescing.
type CoalescingConn struct {
	net.Conn

	isCoalescing bool
	mutex        sync.Mutex // TLS also writes from its reading goroutine
	isCollecting bool
	buffer       []byte
}

// BeginCoalescing makes every later Write go to the buffer of Collect. Records that TLS writes outside
// Collect, which are key updates and alerts, are held for the next call.
func (c *CoalescingConn) BeginCoalescing() { c.isCoalescing = true }

func (c *CoalescingConn) Write(data []byte) (int, error) {
	if !c.isCoalescing {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isCollecting && len(c.buffer) > maxHeldSize {
		return 0, fmt.Errorf("the peer has requested more than %d bytes of TLS key updates between two writes", maxHeldSize)
	}
	c.buffer = append(c.buffer, data...)
	return len(data), nil
}

// Collect appends to buffer the held records, and those that secure, which must sit on c, makes of plaintext.
func (c *CoalescingConn) Collect(buffer []byte, secure *tls.Conn, plaintext []byte) (_ []byte, err error) {
	c.mutex.Lock()
	c.buffer, c.isCollecting = append(buffer, c.buffer...), true
	c.mutex.Unlock()
	if len(plaintext) > 0 {
		_, err = secure.Write(plaintext)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	buffer, c.buffer, c.isCollecting = c.buffer, nil, false
	return buffer, err
}

// ReplaceTransport passes the connection beneath conn's TLS, or conn itself without TLS, to replace. It returns the connection
// to use from now on. A TLS connection that does not sit on a CoalescingConn stays as it is. No call on conn may be in progress.
func ReplaceTransport(conn net.Conn, replace func(net.Conn) net.Conn) net.Conn {
	secure, isSecure := conn.(*tls.Conn)
	if !isSecure {
		return replace(conn)
	}
	if transport, isReplaceable := secure.NetConn().(*CoalescingConn); isReplaceable {
		transport.Conn = replace(transport.Conn)
	}
	return conn
}
