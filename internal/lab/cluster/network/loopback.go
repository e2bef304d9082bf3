package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// Loopback ports lie below the ephemeral ranges of Linux and macOS, so that no
// outgoing connection takes a port between its allocation and its use.
const (
	firstLoopbackPort  = 20000
	loopbackBlockCount = 12000 / ListenPortCount
)

var loopbackAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

type loopback struct {
	mutex     sync.Mutex
	nextBlock int
	// reservations holds a listener on the last port of each attached block, which keeps other networks from taking it.
	reservations []net.Listener
}

// NewLoopback returns a network on 127.0.0.1 that needs no privileges. It
// ignores the rates given to Attach.
func NewLoopback() Network { return &loopback{nextBlock: rand.IntN(loopbackBlockCount)} }

func (l *loopback) Attach(index int, _ Rates) (Link, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var err error
	for range loopbackBlockCount {
		firstPort := uint16(firstLoopbackPort + l.nextBlock*ListenPortCount)
		l.nextBlock = (l.nextBlock + 1) % loopbackBlockCount
		endpoint := Endpoint{Address: loopbackAddress, FirstPort: firstPort, LastPort: firstPort + ListenPortCount - 1}
		var reservation net.Listener
		if reservation, err = reservePorts(endpoint); err == nil {
			l.reservations = append(l.reservations, reservation)
			return loopbackLink{endpoint: endpoint}, nil
		}
	}
	return nil, fmt.Errorf("no free loopback ports for node %d: %w", index, err)
}

// reservePorts listens on the endpoint's last port, and then checks that the others are free.
func reservePorts(endpoint Endpoint) (net.Listener, error) {
	reservation, err := net.Listen("tcp", endpoint.GetListenAddress(ListenPortCount-1))
	if err != nil {
		return nil, err
	}
	for offset := range ListenPortCount - 1 {
		if err := probePort(int(endpoint.FirstPort) + offset); err != nil {
			reservation.Close()
			return nil, err
		}
	}
	return reservation, nil
}

// probePort binds without listening. A child that is forked meanwhile holds a copy of the socket
// until it executes, and a listening copy would make the node's own bind fail.
func probePort(port int) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	unix.CloseOnExec(descriptor)
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(descriptor, &unix.SockaddrInet4{Addr: loopbackAddress.As4(), Port: port}))
}

func (l *loopback) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, reservation := range l.reservations {
		reservation.Close()
	}
	l.reservations = nil
	return nil
}

// AddFloodAddresses relies on Linux, where all of 127.0.0.0/8 is local.
func (*loopback) AddFloodAddresses() (netip.Prefix, error) {
	if runtime.GOOS != "linux" {
		return netip.Prefix{}, fmt.Errorf("a flood needs the loopback addresses of Linux, but the system is %s", runtime.GOOS)
	}
	return netip.MustParsePrefix("127.1.0.0/22"), nil
}

func (*loopback) GetLauncherAddress() netip.Addr { return loopbackAddress }

func (l *loopback) AttachSite(Rates) (Site, error) { return loopbackSite{Network: l}, nil }

type loopbackSite struct {
	Network
	unshaped
}

type loopbackLink struct {
	endpoint Endpoint
	unshaped
}

func (l loopbackLink) GetEndpoint() Endpoint              { return l.endpoint }
func (loopbackLink) StartProcess(command *exec.Cmd) error { return command.Start() }

// unshaped is the Shaper of loopback links.
type unshaped struct{}

func (unshaped) SetRates(Rates) error        { return ErrUnshaped }
func (unshaped) SetBlocked(_, _ Peers) error { return ErrUnshaped }

func (unshaped) ReadCounters() (inbound, outbound Counters, err error) {
	return Counters{}, Counters{}, ErrUnshaped
}
