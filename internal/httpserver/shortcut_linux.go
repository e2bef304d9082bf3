package httpserver

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

const (
	// deferSeconds is how long the kernel holds back a connection that has sent nothing.
	deferSeconds = 1
	// After this many connections the listener parks. On one processor, only that lets the runtime poll the network.
	maxAcceptBatchSize = 32
)

// shortcutListener serves the connections whose request a Shortcut takes within Accept, and returns the others.
type shortcutListener struct {
	address  net.Addr
	file     *os.File
	raw      syscall.RawConn
	shortcut Shortcut
	limiter  *rateLimiter

	acceptCount int
	head        [2048]byte
	resumed     chan struct{}
	resumeTimer *alarm.Timer
}

func newShortcutListener(listener *net.TCPListener, shortcut Shortcut, limiter *rateLimiter) (net.Listener, error) {
	defer listener.Close()
	file, err := listener.File() // unlike a listener, a file can wait until it is readable
	if err != nil {
		return nil, err
	}
	l := &shortcutListener{address: listener.Addr(), file: file, shortcut: shortcut, limiter: limiter, resumed: make(chan struct{}, 1)}
	l.resumeTimer = alarm.NewTimer(func() { alarm.Signal(l.resumed) })
	l.raw, _ = file.SyscallConn() // fails only for a nil file
	l.raw.Control(func(descriptor uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferSeconds),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), // connections inherit it
		)
	})
	if err != nil {
		file.Close()
		return nil, err
	}
	return l, nil
}

func (l *shortcutListener) Addr() net.Addr { return l.address }
func (l *shortcutListener) Close() error   { return l.file.Close() }

func (l *shortcutListener) Accept() (net.Conn, error) {
	for {
		if l.acceptCount++; l.acceptCount%maxAcceptBatchSize == 0 {
			l.resumeTimer.Reset(time.Now())
			<-l.resumed
		}
		descriptor, peer, err := l.acceptSocket()
		if err != nil {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: err}
		}
		if l.serveShortcut(descriptor, peer) {
			continue
		}
		file := os.NewFile(uintptr(descriptor), "")
		conn, err := net.FileConn(file)
		file.Close()
		if err == nil { // otherwise only this connection is lost
			conn.(*net.TCPConn).SetKeepAlive(false)
			return conn, nil
		}
	}
}

func (l *shortcutListener) acceptSocket() (descriptor int, peer netip.Addr, err error) {
	var address [unix.SizeofSockaddrInet6]byte
	var errno unix.Errno
	err = l.raw.Read(func(listener uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR || errno == unix.ECONNABORTED; {
			size := uint32(len(address))
			var result uintptr
			result, _, errno = unix.RawSyscall6(unix.SYS_ACCEPT4, listener, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
			descriptor = int(result)
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, peer, net.ErrClosed
	case errno != 0:
		return 0, peer, errno
	case binary.NativeEndian.Uint16(address[:]) == unix.AF_INET:
		return descriptor, netip.AddrFrom4([4]byte(address[4:])), nil
	}
	return descriptor, netip.AddrFrom16([16]byte(address[8:])), nil
}

// serveShortcut leaves the request unread unless it reports true.
func (l *shortcutListener) serveShortcut(descriptor int, peer netip.Addr) bool {
	size, _ := rawio.Peek(descriptor, l.head[:])
	target, ok := parseSimpleGet(string(l.head[:size]))
	if !ok {
		return false
	}
	respond := l.shortcut(target)
	if respond == nil || !l.limiter.allowAddress(peer, time.Since(l.limiter.start)) {
		return false
	}
	rawio.Read(descriptor, l.head[:size]) // closing a socket with unread data would reset it
	respond(descriptor)
	return true
}
