package tlsrecord

import (
	"crypto/tls"
	"net"
	"sync"
)

// CoalescingConn sits beneath a TLS connection and collects its records, so
// that many records cost one system call. Writes pass through until BeginCoalescing.
type CoalescingConn struct {
	net.Conn
	// Secret is filled only if it is made the TLS connection's key log.
	Secret Secret

	coalescing bool
	mutex      sync.Mutex // TLS also writes alerts from its reading goroutine
	buffer     []byte
}

// BeginCoalescing makes every later Write go to the buffer of Collect. Writes
// outside Collect, which are TLS alerts, are dropped.
func (c *CoalescingConn) BeginCoalescing() { c.coalescing = true }

func (c *CoalescingConn) Write(data []byte) (int, error) {
	if !c.coalescing {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer != nil {
		c.buffer = append(c.buffer, data...)
	}
	return len(data), nil
}

// Collect appends to buffer the TLS records that secure, which must sit on c, makes of plaintext.
func (c *CoalescingConn) Collect(buffer []byte, secure *tls.Conn, plaintext []byte) ([]byte, error) {
	if buffer == nil {
		buffer = []byte{}
	}
	c.swapBuffer(buffer)
	_, err := secure.Write(plaintext)
	return c.swapBuffer(nil), err
}

func (c *CoalescingConn) swapBuffer(next []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.buffer
	c.buffer = next
	return previous
}
