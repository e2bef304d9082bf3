package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	batchDeviceName = "vokalo-batch"
	batchTable      = firstPortTable - 1
	batchPort       = firstSharedPort - 1
	// batchQueueLength is the most packets that wait in the device for the next interval.
	batchQueueLength = 30000
	// maxOffloadSegments keeps a frame below 48 KB.
	maxOffloadSegments = 32
	maxDatagramSize    = 65507
	udpOverhead        = ipv4HeaderSize + 8
	// receiverCount sockets share batchPort, because writing a packet to the device
	// also runs the receiving TCP. One peer always reaches the same socket, in order.
	receiverCount    = 4
	socketBufferSize = 16 << 20
)

// batcher carries the nodes' TCP packets between hosts, many in one UDP datagram.
// It changes no packet and ends no connection.
type batcher struct {
	address netip.Addr
	// batches holds the unsent batch of each peer. Its keys never change, and only runSender uses it.
	batches      map[netip.Addr]*[]byte
	maxBatchSize int

	device  int
	sockets []*net.UDPConn
	stop    context.CancelFunc
	group   sync.WaitGroup
}

// StartBatching sends the packets between the nodes and clients of this host,
// which has address, and those of peers once per interval, packed into UDP
// datagrams of up to the MTU of the address's device. It serves networks that
// have a large MTU and a low packet rate, and adds up to interval of delay each
// way. It needs root, and every peer must do the same.
func StartBatching(address netip.Addr, peers []netip.Addr, interval time.Duration) (io.Closer, error) {
	uplink, err := findDevice(address)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	b := &batcher{
		address: address, batches: map[netip.Addr]*[]byte{}, device: -1, stop: stop,
		maxBatchSize: min(uplink.Attrs().MTU-udpOverhead, maxDatagramSize),
	}
	if b.maxBatchSize < 4*MTU {
		return nil, errors.Join(fmt.Errorf("packet batching needs jumbo frames, and %s has MTU %d", uplink.Attrs().Name, uplink.Attrs().MTU), b.Close())
	}
	for _, peer := range peers {
		b.batches[peer] = new([]byte)
	}
	if err := b.open(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("start packet batching: %w", err), b.Close())
	}
	b.group.Go(func() { b.runSender(ctx, interval) })
	for _, socket := range b.sockets {
		b.group.Go(func() { b.runReceiver(socket) })
	}
	return b, nil
}

func (b *batcher) open(ctx context.Context) error {
	listenConfig := net.ListenConfig{Control: configureBatchSocket}
	for range receiverCount {
		socket, err := listenConfig.ListenPacket(ctx, "udp4", netip.AddrPortFrom(b.address, batchPort).String())
		if err != nil {
			return err
		}
		b.sockets = append(b.sockets, socket.(*net.UDPConn))
	}
	device, err := b.createDevice()
	if err != nil {
		return fmt.Errorf("create TUN device %s: %w", batchDeviceName, err)
	}
	for peer := range b.batches {
		route := &netlink.Route{LinkIndex: device.Attrs().Index, Dst: newHostPrefix(peer), Src: b.address.AsSlice(), Table: batchTable}
		if err := netlink.RouteAdd(route); err != nil {
			return fmt.Errorf("add route to %s: %w", peer, err)
		}
	}
	for _, rule := range listBatchRules() {
		if err := netlink.RuleAdd(rule); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("add rule for table %d: %w", batchTable, err)
		}
	}
	return nil
}

func configureBatchSocket(_, _ string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		// A user namespace may not exceed the system's limit, and keeps the default size.
		unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBufferSize)
		unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBufferSize)
	})
	return errors.Join(controlErr, err)
}

// createDevice creates a TUN device that disappears, with its routes, when b.device is closed.
func (b *batcher) createDevice() (device netlink.Link, err error) {
	if b.device, err = openTunnel(batchDeviceName, 0); err != nil {
		return nil, err
	}
	if device, err = netlink.LinkByName(batchDeviceName); err != nil {
		return nil, err
	}
	prefix := "ipv4/conf/" + batchDeviceName
	return device, errors.Join(
		netlink.LinkSetGSOMaxSegs(device, min(maxOffloadSegments, b.maxBatchSize/MTU)),
		netlink.LinkSetMTU(device, MTU),
		netlink.LinkSetTxQLen(device, batchQueueLength),
		writeSysctls(sysctl{prefix + "/forwarding", "1"}, sysctl{prefix + "/rp_filter", "0"}),
		netlink.LinkSetUp(device),
	)
}

// listBatchRules selects TCP packets to or from a node's port. The host's other traffic is not affected.
func listBatchRules() []*netlink.Rule {
	toNode, fromNode := newRule(portRulePriority+1, batchTable), newRule(portRulePriority+2, batchTable)
	toNode.IPProto, toNode.Dport = unix.IPPROTO_TCP, netlink.NewRulePortRange(firstSharedPort, FirstSharedClientPort-1)
	fromNode.IPProto, fromNode.Sport = unix.IPPROTO_TCP, toNode.Dport
	return []*netlink.Rule{toNode, fromNode}
}

// runSender empties the device once per interval, so the kernel's queue collects the batch.
func (b *batcher) runSender(ctx context.Context, interval time.Duration) {
	buffer := make([]byte, virtioHeaderSize+1<<16)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for deadline := time.Now().Add(interval); time.Now().Before(deadline); {
			size, err := unix.Read(b.device, buffer)
			if err != nil {
				break
			}
			_, peer := parseFrameAddresses(buffer[:size])
			if batch := b.batches[peer]; batch != nil {
				if len(*batch)+frameLengthSize+size > b.maxBatchSize {
					b.flushBatch(peer, batch)
				}
				*batch = appendFrame(*batch, buffer[:size])
			}
		}
		for peer, batch := range b.batches {
			b.flushBatch(peer, batch)
		}
	}
}

// flushBatch treats a failed send as packet loss, which TCP repairs.
func (b *batcher) flushBatch(peer netip.Addr, batch *[]byte) {
	if len(*batch) > 0 {
		b.sockets[0].WriteToUDPAddrPort(*batch, netip.AddrPortFrom(peer, batchPort))
		*batch = (*batch)[:0]
	}
}

// runReceiver delivers only packets that the datagram's sender could have sent to this host directly.
func (b *batcher) runReceiver(socket *net.UDPConn) {
	buffer := make([]byte, maxDatagramSize)
	for {
		size, sender, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || b.batches[sender.Addr()] == nil {
			continue
		}
		for frame := range splitBatch(buffer[:size]) {
			if source, destination := parseFrameAddresses(frame); source == sender.Addr() && destination == b.address {
				unix.Write(b.device, frame)
			}
		}
	}
}

// Close restores direct routing. Packets that are still queued are lost.
func (b *batcher) Close() error {
	var errs []error
	b.stop()
	for _, socket := range b.sockets {
		errs = append(errs, socket.Close())
	}
	b.group.Wait()
	if b.device < 0 {
		return errors.Join(errs...)
	}
	for _, rule := range listBatchRules() {
		if err := netlink.RuleDel(rule); !errors.Is(err, unix.ENOENT) {
			errs = append(errs, err)
		}
	}
	return errors.Join(append(errs, unix.Close(b.device))...)
}
