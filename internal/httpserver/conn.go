package httpserver

import (
	"encoding/binary"
	"net"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// clientConn lies beneath TLS during the handshake. It charges the handshake, and ends its turn before a call that may
// block.
type clientConn struct {
	*net.TCPConn
	socket *socket

	isAnswered bool
	released   chan struct{} // to close at the end of the turn; nil without a turn
	workStart  time.Time     // since when the handshake's goroutine has run
	cost       Cost
}

func (c *clientConn) endTurn() {
	if c.released != nil {
		close(c.released)
		c.released = nil
	}
}

func (c *clientConn) isReadable() (isReadable bool) {
	raw, _ := c.SyscallConn() // fails only for a zero TCPConn
	raw.Control(func(descriptor uintptr) {
		var first [1]byte
		_, err := rawio.Peek(int(descriptor), first[:])
		isReadable = err == nil
	})
	return isReadable
}

func (c *clientConn) Read(data []byte) (int, error) {
	if c.released != nil {
		if c.isReadable() {
			return c.TCPConn.Read(data)
		}
		c.endTurn()
	}
	size, err := c.TCPConn.Read(data)
	if size > 0 {
		c.beginWork()
	}
	return size, err
}

func (c *clientConn) beginWork() { c.workStart = time.Now() }

func (c *clientConn) Write(data []byte) (int, error) {
	server := c.socket.server
	c.endTurn()
	headSize := len(data)
	if !c.isAnswered {
		c.isAnswered = true
		if c.socket.isDistant {
			headSize = findLastRecord(data)
		}
		server.silent.removeConn(c.TCPConn)
		server.answered.addConn(c.TCPConn)
	}
	size, err := c.writeInTwo(data[:headSize], data[headSize:])
	server.options.Limiter.Charge(time.Now(), budget.GetWireSize(size))
	c.chargeWork(size, maxTaskTime)
	return size, err
}

// writeInTwo gives tail a packet of its own. In a handshake's flight that is the session ticket, which the client does
// not wait for. Its acknowledgement shows the loss of the packet before it in one round trip, and a timeout in three.
func (c *clientConn) writeInTwo(head, tail []byte) (size int, err error) {
	for _, data := range [...][]byte{head, tail} {
		if len(data) > 0 && err == nil {
			var written int
			written, err = c.TCPConn.Write(data)
			size += written
		}
	}
	return size, err
}

// findLastRecord returns the offset of the last TLS record in data.
func findLastRecord(data []byte) (offset int) {
	const lengthOffset, headerSize = 3, 5
	for next := 0; next+headerSize <= len(data); {
		offset = next
		next += headerSize + int(binary.BigEndian.Uint16(data[next+lengthOffset:]))
	}
	return offset
}

// chargeWork charges a write of size bytes, and up to maxTime of the time since workStart.
func (c *clientConn) chargeWork(size int, maxTime time.Duration) {
	now := time.Now()
	cost := Cost{CPUTime: min(now.Sub(c.workStart), maxTime), WireSize: float64(budget.GetWireSize(size))}
	c.socket.server.dispatcher.chargeTask(cost)
	c.cost = Cost{c.cost.CPUTime + cost.CPUTime, c.cost.WireSize + cost.WireSize}
	c.workStart = now
}
