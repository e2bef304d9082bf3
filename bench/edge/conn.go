//go:build linux

package main

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

const (
	pollInterval       = 200 * time.Microsecond
	maxDescriptorCount = 1 << 16
)

// poller checks the clients' sockets at an interval. A client that slept in
// epoll would charge the server for waking it, which a remote client does not.
type poller struct {
	set   *readiness.Set
	conns [maxDescriptorCount]atomic.Pointer[polledConn]
}

func startPoller() (*poller, error) {
	set, err := readiness.NewSet(4096)
	if err != nil {
		return nil, err
	}
	p := &poller{set: set}
	go func() {
		interval := unix.NsecToTimespec(int64(pollInterval))
		for {
			events, _ := set.Poll()
			for _, event := range events {
				if conn := p.conns[event.Descriptor].Load(); conn != nil {
					alarm.Signal(conn.ready)
				}
			}
			unix.Nanosleep(&interval, nil)
		}
	}()
	return p, nil
}

// polledConn is a TCP connection for one goroutine; any goroutine may call Close. It has no deadlines or addresses.
type polledConn struct {
	net.Conn
	ready chan struct{}

	mutex      sync.Mutex
	descriptor int // -1 once closed
}

func (p *poller) dial(address netip.AddrPort) (*polledConn, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	conn := &polledConn{descriptor: descriptor, ready: make(chan struct{}, 1)}
	if err = unix.Connect(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err == unix.EINPROGRESS {
		err = nil
	}
	p.conns[descriptor].Store(conn)
	if err = errors.Join(err,
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), // frees the port at once
		p.set.SetInterest(descriptor, 0, readiness.Read|readiness.Write|readiness.OnChange),
	); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c *polledConn) transfer(call func(int, []byte) (int, error), data []byte) (int, error) {
	for {
		c.mutex.Lock()
		size, err := call(c.descriptor, data)
		c.mutex.Unlock()
		if err != unix.EAGAIN {
			return size, err
		}
		<-c.ready
	}
}

func (c *polledConn) Read(data []byte) (int, error) {
	size, err := c.transfer(rawio.Read, data)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

func (c *polledConn) Write(data []byte) (written int, err error) {
	for size := 0; written < len(data) && err == nil; written += size {
		size, err = c.transfer(rawio.Write, data[written:])
	}
	return written, err
}

func (c *polledConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer alarm.Signal(c.ready)
	descriptor := c.descriptor
	c.descriptor = -1
	return unix.Close(descriptor)
}
