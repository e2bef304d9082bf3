package network

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A delay line is a TUN device in the launcher's namespace, with one queue for every few cores, and a process that
// serves them. The kernel keeps a connection on one queue.
const (
	delayDeviceName   = "vokalo-delay"
	delayDeviceLength = 30000
	coresPerQueue     = 2
	// delayTable routes every packet into the device, and siteTable those for the site's nodes.
	delayTable, siteTable = 100, 101
	// unboundTable is delayTable with a client's source address. Its rules follow those of addRoutes.
	unboundTable, unboundPriority = 102, 50
	// pathCongestionControl is the default of Linux and of phones.
	pathCongestionControl = "cubic"
)

// nodePrefix holds every address that getPrivateEndpoint returns.
var nodePrefix = netip.MustParsePrefix("10.201.0.0/16")

// DelayLine delays and drops the packets between clients and nodes, and those that cross the site's link.
// The launcher's own traffic does not pass through it.
type DelayLine struct {
	device netlink.Link
	queues []*os.File
	// worker is nil until it has started. It reads a delaySetup from input, and then the addresses of the site's nodes.
	worker *exec.Cmd
	input  io.WriteCloser
	output bytes.Buffer
}

// StartDelayLine adds a delay line to links, which must come from NewPrivate and have no node yet. It starts worker,
// which must call RunDelayWorker. Clients must bind GetClientAddress. Every connection then starts with CUBIC.
func StartDelayLine(links Network, paths Paths, seed uint64, worker *exec.Cmd) (*DelayLine, error) {
	private, isShaped := links.(*shaped)
	if !isShaped || private.addressing != (privateAddressing{}) {
		return nil, errors.New("a delay line needs shaped links on a single host")
	}
	line := new(DelayLine)
	setup := delaySetup{Paths: paths, Seed: seed, QueueCount: max(1, runtime.NumCPU()/coresPerQueue)}
	err := line.createDevice(setup.QueueCount)
	if err == nil {
		err = line.addRoutes()
	}
	if err == nil {
		err = line.startWorker(worker, setup)
	}
	if err != nil {
		_, stopErr := line.Stop()
		return nil, fmt.Errorf("start the delay line: %w", errors.Join(err, stopErr))
	}
	private.delayLine = line
	return line, nil
}

func (l *DelayLine) startWorker(worker *exec.Cmd, setup delaySetup) (err error) {
	worker.ExtraFiles, worker.Stdout, worker.Stderr = l.queues, &l.output, &l.output
	if l.input, err = worker.StdinPipe(); err != nil {
		return err
	}
	if err := worker.Start(); err != nil {
		return err
	}
	l.worker = worker
	return json.NewEncoder(l.input).Encode(setup)
}

func (l *DelayLine) createDevice(queueCount int) (err error) {
	for range queueCount {
		descriptor, err := openTunnel(delayDeviceName, unix.IFF_MULTI_QUEUE)
		if err != nil {
			return fmt.Errorf("create TUN device %s: %w", delayDeviceName, err)
		}
		// A file that blocks stays out of Go's poller, which every packet would wake. The worker reverts that.
		unix.SetNonblock(descriptor, false)
		l.queues = append(l.queues, os.NewFile(uintptr(descriptor), delayDeviceName))
	}
	if l.device, err = netlink.LinkByName(delayDeviceName); err != nil {
		return err
	}
	return errors.Join(
		netlink.LinkSetMTU(l.device, MTU),
		netlink.LinkSetTxQLen(l.device, delayDeviceLength),
		removeQueue(l.device),
		// A client's packet returns from the device with a local source address.
		writeSysctls(sysctl{"ipv4/conf/" + delayDeviceName + "/accept_local", "1"}),
		// The kernel forwards no packet that early demultiplexing has matched with a client's socket.
		writeSysctls(sysctl{"ipv4/ip_early_demux", "0"}),
		netlink.LinkSetUp(l.device),
	)
}

func (l *DelayLine) addRoutes() error {
	loopback, err := activateLoopback()
	if err != nil {
		return err
	}
	clients, nodes := convertPrefix(clientPrefix), convertPrefix(nodePrefix)
	priority := 0
	addRule := func(table int, input string, source, destination *net.IPNet) error {
		priority++
		rule := newRule(priority, table)
		rule.IifName, rule.Src, rule.Dst = input, source, destination
		return netlink.RuleAdd(rule)
	}
	return errors.Join(
		netlink.AddrAdd(loopback, &netlink.Addr{IPNet: clients}),
		l.addRoute(delayTable, convertPrefix(netip.PrefixFrom(netip.IPv4Unspecified(), 0))),
		// A packet that has been delayed is routed as usual.
		addRule(unix.RT_TABLE_LOCAL, delayDeviceName, nil, clients),
		addRule(unix.RT_TABLE_MAIN, delayDeviceName, nil, nil),
		addRule(delayTable, "", nodes, clients),
		addRule(delayTable, "", clients, nodes),
		addRule(delayTable, siteDeviceName, nil, nodes),
		addRule(siteTable, "", nodes, nodes),
		moveLocalRule(0, localRulePriority),
	)
}

func (l *DelayLine) addRoute(table int, destination *net.IPNet) error {
	route := &netlink.Route{
		LinkIndex: l.device.Attrs().Index, Dst: destination, Table: table, Congctl: pathCongestionControl,
	}
	if err := netlink.RouteAdd(route); err != nil {
		return fmt.Errorf("add a route to %s with %s: %w", destination, pathCongestionControl, err)
	}
	return nil
}

// AddUnboundClient gives source to the connections that the launcher and its children make to the given ports of any
// node. That puts a program which cannot bind GetClientAddress, such as a browser, on a client's path. Call it once.
func (l *DelayLine) AddUnboundClient(source netip.Addr, ports ...uint16) error {
	err := netlink.RouteAdd(&netlink.Route{
		LinkIndex: l.device.Attrs().Index, Dst: convertPrefix(nodePrefix), Src: source.AsSlice(), Table: unboundTable,
	})
	for _, port := range ports {
		rule := newRule(unboundPriority, unboundTable)
		rule.IifName, rule.Dport = "lo", netlink.NewRulePortRange(port, port)
		err = errors.Join(err, netlink.RuleAdd(rule))
	}
	return err
}

// addSiteNode puts the site's path in front of the node with the given address.
func (l *DelayLine) addSiteNode(address netip.Addr) error {
	return errors.Join(json.NewEncoder(l.input).Encode(address), l.addRoute(siteTable, newHostPrefix(address)))
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

// Stop discards the waiting packets, ends the worker and removes the device. Call it once.
func (l *DelayLine) Stop() (total DelayStatistics, err error) {
	if l.worker != nil {
		l.input.Close()
		if err = l.worker.Wait(); err == nil {
			err = json.Unmarshal(l.output.Bytes(), &total)
		}
		if err != nil {
			err = fmt.Errorf("the delay line's worker failed: %w: %s", err, l.output.Bytes())
		}
	}
	if device, err := netlink.LinkByName(delayDeviceName); err == nil {
		dropCount := device.Attrs().Statistics.TxDropped
		total.add(DelayStatistics{PacketCount: dropCount, LateCount: dropCount})
	}
	for _, queue := range l.queues {
		queue.Close()
	}
	return total, err
}
