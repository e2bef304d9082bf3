package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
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
	receiverCount = 4
	// The sockets are polled pollsPerInterval times in an interval. Waking a thread for each datagram cost more than
	// all of its packets; see journal/load-generator.md.
	pollsPerInterval = 4
)

// batcher carries the nodes' TCP packets between hosts, many in one UDP datagram.
// It changes no packet and ends no connection.
type batcher struct {
	address netip.Addr
	// batches holds the unsent batch of each peer. Its keys never change, and only runSender uses its values.
	batches      map[netip.Addr]*[]byte
	maxBatchSize int

	device  int
	sockets []*datagramSocket
	stop    context.CancelFunc
	group   sync.WaitGroup
}

// StartBatching sends the packets between the nodes and clients of this host,
// which has address, and those of peers once per interval, packed into UDP
// datagrams of up to the MTU of the address's device. It serves networks that
// have a large MTU and a low packet rate, and adds up to 1.25 intervals of delay each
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
	if err := b.open(); err != nil {
		return nil, errors.Join(fmt.Errorf("start packet batching: %w", err), b.Close())
	}
	b.group.Go(func() { b.runSender(ctx, interval) })
	b.group.Go(func() { b.runReceiver(ctx, max(interval/pollsPerInterval, 1)) })
	return b, nil
}

func (b *batcher) open() error {
	for range receiverCount {
		socket, err := openDatagramSocket(netip.AddrPortFrom(b.address, batchPort))
		if err != nil {
			return err
		}
		b.sockets = append(b.sockets, socket)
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
		removeQueue(device),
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

// repeatAtInterval calls work until ctx ends.
func repeatAtInterval(ctx context.Context, interval time.Duration, work func()) {
	ticker := alarm.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			work()
		}
	}
}

// runSender empties the device once per interval, so the kernel's queue collects the batch.
func (b *batcher) runSender(ctx context.Context, interval time.Duration) {
	buffer := make([]byte, virtioHeaderSize+1<<16)
	repeatAtInterval(ctx, interval, func() {
		for deadline := time.Now().Add(interval); time.Until(deadline) > 0; {
			size := transferFrame(unix.SYS_READ, b.device, buffer)
			if size == 0 {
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
	})
}

func (b *batcher) flushBatch(peer netip.Addr, batch *[]byte) {
	if len(*batch) > 0 {
		b.sockets[0].sendDatagram(*batch, netip.AddrPortFrom(peer, batchPort))
		*batch = (*batch)[:0]
	}
}

// runReceiver empties the sockets once per interval: in turn, or concurrently after that took half of an interval.
func (b *batcher) runReceiver(ctx context.Context, interval time.Duration) {
	isBusy := false
	repeatAtInterval(ctx, interval, func() {
		start := time.Now()
		var group sync.WaitGroup
		for _, socket := range b.sockets {
			if isBusy {
				group.Go(func() { b.deliverBatches(socket, pollsPerInterval*interval) })
			} else {
				b.deliverBatches(socket, interval)
			}
		}
		group.Wait()
		isBusy = time.Since(start) > interval/2
	})
}

// deliverBatches reads socket until it is empty, or for maxDuration. It delivers only packets that a datagram's sender
// could have sent to this host directly.
func (b *batcher) deliverBatches(socket *datagramSocket, maxDuration time.Duration) {
	for start := time.Now(); time.Since(start) < maxDuration; {
		batch, sender := socket.receiveDatagram()
		if !sender.IsValid() {
			return
		}
		if b.batches[sender] == nil {
			continue
		}
		for frame := range splitBatch(batch) {
			if source, destination := parseFrameAddresses(frame); source == sender && destination == b.address {
				transferFrame(unix.SYS_WRITE, b.device, frame)
			}
		}
	}
}

// Close restores direct routing. Packets that are still queued are lost.
func (b *batcher) Close() error {
	var errs []error
	b.stop()
	b.group.Wait()
	for _, socket := range b.sockets {
		errs = append(errs, socket.close())
	}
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
