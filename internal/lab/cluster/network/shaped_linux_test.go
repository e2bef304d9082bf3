package network

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

var (
	privateNetwork Network
	isolationErr   error
	nextIndex      atomic.Int32
)

func TestMain(m *testing.M) {
	if slices.Contains(os.Args, DelayWorkerCommand) {
		if err := RunDelayWorker(os.Stdin, os.Stdout); err != nil {
			panic(err)
		}
		return
	}
	if IsIsolated() {
		privateNetwork, isolationErr = NewPrivate()
	} else if exitCode, err := RunIsolated(os.Args[1:]); err == nil {
		os.Exit(exitCode)
	} else {
		isolationErr = err
	}
	os.Exit(m.Run())
}

var requireNoError = testutil.RequireNoError

func skipUnlessIsolated(t testing.TB) {
	if isolationErr != nil {
		testutil.SkipOutsideCI(t, "%v", isolationErr)
	}
}

type attacher interface {
	Attach(index int, rates Rates) (Link, error)
}

func attachLink(t testing.TB, network attacher, rates Rates) *shapedLink {
	t.Helper()
	skipUnlessIsolated(t)
	link, err := network.Attach(int(nextIndex.Add(1)), rates)
	requireNoError(t, err)
	return link.(*shapedLink)
}

// serveConnections runs handle for each connection to the link's first port.
func serveConnections(t testing.TB, link *shapedLink, handle func(net.Conn)) {
	t.Helper()
	var listener net.Listener
	requireNoError(t, runInNamespace(link.namespace, func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprintf(":%d", link.endpoint.FirstPort))
		return err
	}))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				handle(connection)
			}()
		}
	}()
}

// dialLink connects from source, or from the launcher if source is nil.
func dialLink(source, destination *shapedLink, timeout time.Duration) (connection net.Conn, err error) {
	dial := func() (err error) {
		connection, err = net.DialTimeout("tcp4", destination.endpoint.GetListenAddress(0), timeout)
		return err
	}
	if source == nil {
		return connection, dial()
	}
	return connection, runInNamespace(source.namespace, dial)
}

func expectReachable(t *testing.T, source, destination *shapedLink) {
	t.Helper()
	connection, err := dialLink(source, destination, 20*time.Second)
	requireNoError(t, err)
	connection.Close()
}

func expectSilence(t *testing.T, source, destination *shapedLink) {
	t.Helper()
	_, err := dialLink(source, destination, 200*time.Millisecond)
	if networkErr, ok := errors.AsType[net.Error](err); !ok || !networkErr.Timeout() {
		t.Fatalf("dial error = %v, expected a timeout", err)
	}
}

// runOnBothNetworks runs test with private addresses and with a shared one.
func runOnBothNetworks(t *testing.T, test func(*testing.T, Network)) {
	skipUnlessIsolated(t)
	t.Run("private", func(t *testing.T) { test(t, privateNetwork) })
	t.Run("shared", func(t *testing.T) {
		rulesBefore, err := netlink.RuleList(netlink.FAMILY_V4)
		requireNoError(t, err)
		shared, err := NewShared(privateLauncherAddress)
		requireNoError(t, err)
		test(t, shared)
		requireNoError(t, shared.Close())
		rulesAfter, err := netlink.RuleList(netlink.FAMILY_V4)
		requireNoError(t, err)
		if fmt.Sprint(rulesAfter) != fmt.Sprint(rulesBefore) {
			t.Errorf("rules after Close = %v, expected %v", rulesAfter, rulesBefore)
		}
	})
}

func TestPartitionIsSilentAndSelective(t *testing.T) {
	runOnBothNetworks(t, func(t *testing.T, network Network) {
		var links [3]*shapedLink
		for index := range links {
			links[index] = attachLink(t, network, Rates{})
			serveConnections(t, links[index], func(net.Conn) {})
		}
		target, blocked, other := links[0], links[1], links[2]
		peers := Peers{Endpoints: []Endpoint{blocked.endpoint}}
		for _, direction := range [][2]Peers{{peers, {}}, {{}, peers}} {
			requireNoError(t, target.SetBlocked(direction[0], direction[1]))
			expectSilence(t, target, blocked)
			expectSilence(t, blocked, target)
			expectReachable(t, other, target)
			expectReachable(t, target, other)
			expectReachable(t, nil, target)
		}
		requireNoError(t, target.SetBlocked(Peers{All: true}, Peers{All: true}))
		expectSilence(t, nil, target)
		expectSilence(t, target, other)
		requireNoError(t, target.SetBlocked(Peers{}, Peers{}))
		expectReachable(t, target, blocked)
		expectReachable(t, nil, target)
	})
}

func TestSiteLinkCarriesOnlyWhatLeavesTheSite(t *testing.T) {
	const payloadSize = 100_000
	runOnBothNetworks(t, func(t *testing.T, network Network) {
		site, err := network.AttachSite(Rates{Outbound: 1e7})
		requireNoError(t, err)
		t.Cleanup(func() { netlink.LinkDel(site.(shapedSite).routerDevice) })
		inside, neighbour := attachLink(t, site, Rates{Inbound: 1e8, Outbound: 1e8}), attachLink(t, site, Rates{})
		outside := attachLink(t, network, Rates{})
		for _, link := range []*shapedLink{inside, outside} {
			serveConnections(t, link, func(connection net.Conn) { connection.Write(make([]byte, payloadSize)) })
		}
		for _, path := range []struct {
			name           string
			client, server *shapedLink
			isCounted      bool
		}{
			{"within the site", neighbour, inside, false},
			{"into the site", inside, outside, false},
			{"to a node", outside, inside, true},
			{"to a client", nil, inside, true},
		} {
			_, before, _ := site.ReadCounters()
			connection, err := dialLink(path.client, path.server, 20*time.Second)
			requireNoError(t, err)
			_, err = io.CopyN(io.Discard, connection, payloadSize)
			requireNoError(t, err)
			connection.Close()
			_, after, err := site.ReadCounters()
			requireNoError(t, err)
			if counted := after.Bytes - before.Bytes; (counted >= payloadSize) != path.isCounted {
				t.Errorf("%d bytes %s added %d bytes to the site's link", payloadSize, path.name, counted)
			}
		}

		requireNoError(t, site.SetBlocked(Peers{All: true}, Peers{All: true}))
		expectSilence(t, nil, inside)
		expectSilence(t, inside, outside)
		expectReachable(t, neighbour, inside)
		expectReachable(t, nil, outside)
		requireNoError(t, site.SetBlocked(Peers{}, Peers{}))
		expectReachable(t, outside, inside)
		requireNoError(t, inside.SetBlocked(Peers{}, Peers{Endpoints: []Endpoint{outside.endpoint}}))
		expectSilence(t, outside, inside)
		expectReachable(t, nil, inside)
	})
}

func TestOneWayPartitionDeliversTheOtherDirection(t *testing.T) {
	link := attachLink(t, privateNetwork, Rates{})
	accepted, received := make(chan struct{}), make(chan error, 1)
	serveConnections(t, link, func(connection net.Conn) {
		close(accepted)
		_, err := connection.Read(make([]byte, 1))
		received <- err
	})
	connection, err := dialLink(nil, link, 20*time.Second)
	requireNoError(t, err)
	defer connection.Close()
	<-accepted
	requireNoError(t, link.SetBlocked(Peers{}, Peers{All: true}))
	_, err = connection.Write([]byte{1})
	requireNoError(t, err)
	requireNoError(t, <-received)
}

func TestLinkWithoutProcessRefusesConnections(t *testing.T) {
	runOnBothNetworks(t, func(t *testing.T, network Network) {
		if _, err := dialLink(nil, attachLink(t, network, Rates{}), 20*time.Second); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("dial error = %v, expected a refusal", err)
		}
	})
}

// A loaded machine can only slow a transfer, so its lower bound is reliable.
func TestRatesLimitEachDirectionAndCountHeaders(t *testing.T) {
	const (
		rate         = 2e6
		payloadSize  = 600_000
		minWireBytes = payloadSize * maxFrameSize / (MTU - 40)
	)
	runOnBothNetworks(t, func(t *testing.T, network Network) {
		for _, rates := range []Rates{{Inbound: rate}, {Outbound: rate}} {
			link := attachLink(t, network, rates)
			serveConnections(t, link, func(connection net.Conn) {
				io.CopyN(io.Discard, connection, payloadSize)
				connection.Write(make([]byte, payloadSize))
			})
			start := time.Now()
			connection, err := dialLink(nil, link, 20*time.Second)
			requireNoError(t, err)
			connection.Write(make([]byte, payloadSize))
			_, err = io.CopyN(io.Discard, connection, payloadSize)
			requireNoError(t, err)
			connection.Close()
			if allowedBytes := rate * (time.Since(start) + BurstDuration).Seconds(); allowedBytes < minWireBytes {
				t.Errorf("%+v carried %d bytes in the time for %.0f", rates, minWireBytes, allowedBytes)
			}
			inbound, outbound, err := link.ReadCounters()
			requireNoError(t, err)
			if counted := inbound.Bytes + outbound.Bytes; counted < minWireBytes {
				t.Errorf("%+v counted %d bytes, expected at least %d", rates, counted, minWireBytes)
			}
			requireNoError(t, link.SetRates(Rates{}))
		}
	})
}

func TestMergeEndpointsJoinsOnlyAdjacentRanges(t *testing.T) {
	host := netip.MustParseAddr("192.0.2.1")
	var endpoints []Endpoint
	for _, index := range []int{3, 0, 1, 1} {
		private, _ := getPrivateEndpoint(index)
		shared, _ := GetSharedEndpoint(host, index)
		endpoints = append(endpoints, private, shared)
	}
	first, address := encodeAddress(firstPrivateAddress), encodeAddress(host)
	expected := []peerRange{
		{first, first + 1, firstPrivatePort, 65535}, {first + 3, first + 3, firstPrivatePort, 65535},
		{address, address, 2048, 2175}, {address, address, 2240, 2303},
	}
	if merged := mergeEndpoints(endpoints); !slices.Equal(merged, expected) {
		t.Errorf("mergeEndpoints = %v, expected %v", merged, expected)
	}
}

func BenchmarkAttach(b *testing.B) {
	for b.Loop() {
		attachLink(b, privateNetwork, Rates{Inbound: 1e6, Outbound: 1e6})
	}
}
