package network

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// delayLineVariable marks the process whose network has a delay line, which would disturb the other tests.
const delayLineVariable = "VOKALO_TEST_DELAY_LINE"

func dialFrom(source netip.Addr, destination *shapedLink, timeout time.Duration) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}, Timeout: timeout}
	return dialer.Dial("tcp4", destination.endpoint.GetListenAddress(0))
}

func getCongestionControl(connection net.Conn) (name string) {
	raw, _ := connection.(*net.TCPConn).SyscallConn()
	raw.Control(func(descriptor uintptr) {
		name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return strings.TrimRight(name, "\x00")
}

func TestDelayLine(t *testing.T) {
	skipUnlessIsolated(t)
	if os.Getenv(delayLineVariable) == "" {
		command := exec.Command(os.Args[0], "-test.run=^TestDelayLine$")
		command.Env = append(os.Environ(), delayLineVariable+"=1", isolatedVariable+"=")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	const siteDelay, accessDelay = 20 * time.Millisecond, 15 * time.Millisecond
	paths := Paths{Site: Path{MinDelay: siteDelay}, MaxLateness: time.Minute}
	paths.Clients[ClientViewer] = []Path{{MinDelay: accessDelay}, {MinDelay: time.Millisecond, LossRate: 0.02}}
	line, err := StartDelayLine(privateNetwork, paths, 1, exec.Command(os.Args[0], DelayWorkerCommand))
	requireNoError(t, err)
	site, err := privateNetwork.AttachSite(Rates{})
	requireNoError(t, err)
	edge := attachLink(t, privateNetwork, Rates{})
	central, payload := attachLink(t, site, Rates{}), make([]byte, 1<<20)
	rand.Read(payload)
	for _, link := range []*shapedLink{edge, central} {
		serveConnections(t, link, func(connection net.Conn) {
			if _, err := connection.Read(make([]byte, 1)); err == nil {
				connection.Write(append([]byte(getCongestionControl(connection)), payload...))
			}
		})
	}
	viewer, broadcaster := GetClientAddress(ClientViewer, 0, 0), GetClientAddress(ClientBroadcaster, 0, 0)

	// A late thread can shorten a delay by half of its lateness, so the longest of several handshakes counts.
	expectDelay := func(name string, oneWayDelay time.Duration, dial func() (net.Conn, error)) {
		longest := time.Duration(0)
		for range 5 {
			start := time.Now()
			connection, err := dial()
			requireNoError(t, err)
			longest = max(longest, time.Since(start))
			connection.Close()
		}
		if minimum := 2 * (oneWayDelay - 2*delayTick); longest < minimum {
			t.Errorf("%s: a handshake took %v, expected at least %v", name, longest, minimum)
		}
	}
	expectDelay("viewer to edge", accessDelay, func() (net.Conn, error) { return dialFrom(viewer, edge, time.Minute) })
	expectDelay("viewer to site", accessDelay+siteDelay, func() (net.Conn, error) {
		return dialFrom(viewer, central, time.Minute)
	})
	expectDelay("edge to site", siteDelay, func() (net.Conn, error) { return dialLink(edge, central, time.Minute) })

	lossy, err := dialFrom(GetClientAddress(ClientViewer, 1, 1), edge, time.Minute)
	requireNoError(t, err)
	defer lossy.Close()
	lossy.Write([]byte{0})
	received, err := io.ReadAll(lossy)
	requireNoError(t, err)
	own := getCongestionControl(lossy)
	if own != "cubic" || !bytes.Equal(received, append([]byte("cubic"), payload...)) {
		t.Errorf("a client with %s received %d bytes that start with %.5q", own, len(received), received)
	}

	viewers := Peers{Endpoints: []Endpoint{GetClientEndpoint(ClientViewer)}}
	requireNoError(t, edge.SetBlocked(viewers, Peers{}))
	if _, err := dialFrom(viewer, edge, 200*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("a partition from viewers gave %v, expected a timeout", err)
	}
	connection, err := dialFrom(broadcaster, edge, time.Minute)
	requireNoError(t, err)
	connection.Close()
	requireNoError(t, edge.SetBlocked(Peers{}, Peers{}))

	total, err := line.Stop()
	requireNoError(t, err)
	if total.LostCount == 0 || total.LateCount > 0 {
		t.Errorf("statistics are %+v, expected lost packets and no late one", total)
	}
}
