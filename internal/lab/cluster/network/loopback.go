package network

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"runtime"
	"sync"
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
}

// sharedLoopback keeps the clusters of one process from probing the same free ports. Its random start keeps processes apart.
var sharedLoopback = &loopback{nextBlock: rand.IntN(loopbackBlockCount)}

// NewLoopback returns a network on 127.0.0.1 that needs no privileges. It
// ignores the rates given to Attach.
func NewLoopback() Network { return sharedLoopback }

func (l *loopback) Attach(index int, _ Rates) (Link, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var err error
	for range loopbackBlockCount {
		firstPort := uint16(firstLoopbackPort + l.nextBlock*ListenPortCount)
		l.nextBlock = (l.nextBlock + 1) % loopbackBlockCount
		endpoint := Endpoint{Address: loopbackAddress, FirstPort: firstPort, LastPort: firstPort + ListenPortCount - 1}
		if err = probePorts(endpoint); err == nil {
			return loopbackLink{endpoint}, nil
		}
	}
	return nil, fmt.Errorf("no free loopback ports for node %d: %w", index, err)
}

func probePorts(endpoint Endpoint) error {
	for offset := range ListenPortCount {
		listener, err := net.Listen("tcp", endpoint.GetListenAddress(offset))
		if err != nil {
			return err
		}
		listener.Close()
	}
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
func (*loopback) Close() error                   { return nil }

type loopbackLink struct{ endpoint Endpoint }

func (l loopbackLink) GetEndpoint() Endpoint              { return l.endpoint }
func (loopbackLink) StartProcess(command *exec.Cmd) error { return command.Start() }
func (loopbackLink) SetRates(Rates) error                 { return ErrUnshaped }
func (loopbackLink) SetBlocked(_, _ Peers) error          { return ErrUnshaped }

func (loopbackLink) ReadCounters() (inbound, outbound Counters, err error) {
	return Counters{}, Counters{}, ErrUnshaped
}
