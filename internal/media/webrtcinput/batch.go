package webrtcinput

import (
	"net"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	batchLength = 128
	// maxPacketSize is above any path's MTU.
	maxPacketSize = 2048
	// Above busyPacketRate, the socket is read only every readInterval. Each wake-up costs as much as several packets,
	// and a sender's rate control takes packets within 5 ms for one burst anyway.
	busyPacketRate = 2000
	readInterval   = 4 * time.Millisecond
)

// batchedConn reads many packets with one system call. It implements ice.AddrPortReaderWriter, for one reader.
type batchedConn struct {
	*net.UDPConn
	reader   *ipv4.PacketConn // also reads IPv6
	messages []ipv4.Message
	unread   []ipv4.Message

	nextReadAt  time.Time
	windowStart time.Time
	windowCount int // of packets since windowStart
	isBusy      bool
}

func newBatchedConn(conn *net.UDPConn) *batchedConn {
	c := &batchedConn{UDPConn: conn, reader: ipv4.NewPacketConn(conn), messages: make([]ipv4.Message, batchLength)}
	for index := range c.messages {
		c.messages[index].Buffers = [][]byte{make([]byte, maxPacketSize)}
	}
	return c
}

func (c *batchedConn) ReadFromAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for len(c.unread) == 0 {
		if err := c.readBatch(); err != nil {
			return 0, netip.AddrPort{}, err
		}
	}
	message := &c.unread[0]
	c.unread = c.unread[1:]
	address, _ := message.Addr.(*net.UDPAddr) // AddrPort takes nil
	return copy(buffer, message.Buffers[0][:message.N]), address.AddrPort(), nil
}

func (c *batchedConn) WriteToAddrPort(data []byte, address netip.AddrPort) (int, error) {
	return c.WriteToUDPAddrPort(data, address)
}

func (c *batchedConn) readBatch() error {
	time.Sleep(time.Until(c.nextReadAt))
	count, err := c.reader.ReadBatch(c.messages, 0)
	if err != nil {
		return err
	}
	c.unread = c.messages[:count]
	now := time.Now()
	c.windowCount += count
	if elapsed := now.Sub(c.windowStart); elapsed >= time.Second {
		c.isBusy = float64(c.windowCount) > busyPacketRate*elapsed.Seconds()
		c.windowStart, c.windowCount = now, 0
	}
	// Only Linux returns more than one packet, and so shows that the socket is empty.
	if c.isBusy && count < batchLength && runtime.GOOS == "linux" {
		c.nextReadAt = now.Add(readInterval)
	}
	return nil
}
