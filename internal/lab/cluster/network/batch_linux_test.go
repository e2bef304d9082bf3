package network

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func FuzzSplitBatch(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte("first")), bytes.Repeat([]byte{0x45}, 40)))
	f.Add([]byte{batchVersion, 0, 9, 1})
	f.Fuzz(func(t *testing.T, batch []byte) {
		var rebuilt []byte
		for frame := range splitBatch(batch) {
			parseFrameAddresses(frame)
			rebuilt = appendFrame(rebuilt, frame)
		}
		if !bytes.HasPrefix(batch, rebuilt) {
			t.Fatalf("frames of %x encode as %x, expected a prefix", batch, rebuilt)
		}
	})
}

// Two nodes of the private network act as hosts. Their router drops the TCP
// packets between them, so only batches can carry the connection.
func TestBatchingCarriesConnection(t *testing.T) {
	skipUnlessIsolated(t)
	if device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err != nil {
		testutil.SkipOutsideCI(t, "%v", err)
	} else {
		device.Close()
	}
	hosts := []*shapedLink{attachLink(t, privateNetwork, Rates{}), attachLink(t, privateNetwork, Rates{})}
	for index, host := range hosts {
		peer := hosts[1-index].endpoint
		var batcher io.Closer
		start := func() (err error) {
			batcher, err = StartBatching(host.endpoint.Address, []netip.Addr{peer.Address}, time.Millisecond)
			return err
		}
		if err := runInNamespace(host.namespace, start); err == nil || !strings.Contains(err.Error(), "MTU 1500") {
			t.Fatalf("StartBatching error = %v, expected a refusal of MTU 1500", err)
		}
		setMTU := func(deviceIndex int) error {
			return netlink.LinkSetMTU(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: deviceIndex}}, 9000)
		}
		requireNoError(t, setMTU(host.routerDevice.Attrs().Index))
		requireNoError(t, runInNamespace(host.namespace, func() error { return setMTU(host.nodeDeviceIndex) }))
		requireNoError(t, runInNamespace(host.namespace, start))
		t.Cleanup(func() { requireNoError(t, runInNamespace(host.namespace, batcher.Close)) })
		requireNoError(t, host.SetBlocked(Peers{Endpoints: []Endpoint{peer}}, Peers{}))
	}
	expected := make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(expected)
	serveConnections(t, hosts[0], func(connection net.Conn) { connection.Write(expected) })
	connection, err := dialLink(hosts[1], hosts[0], 20*time.Second)
	requireNoError(t, err)
	defer connection.Close()
	connection.SetDeadline(time.Now().Add(20 * time.Second))
	received, err := io.ReadAll(connection)
	requireNoError(t, err)
	if !slices.Equal(received, expected) {
		t.Fatalf("received %d bytes that differ from the %d sent", len(received), len(expected))
	}
}
