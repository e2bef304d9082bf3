package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A delay line is a TUN device in the launcher's namespace, with one queue and one thread for every few cores. The
// kernel keeps a connection on one queue. Offload frames cross it whole, unless a segment is lost or a path has a Rate.
const (
	delayDeviceName   = "vokalo-delay"
	delayDeviceLength = 30000
	coresPerQueue     = 2
	// delayTable routes every packet into the device, and siteTable those for the site's nodes.
	delayTable, siteTable = 100, 101
	// maxReadTime keeps a burst of input from delaying the due frames.
	maxReadTime = 2 * delayTick
	// pathCongestionControl is the default of Linux and of phones.
	pathCongestionControl = "cubic"
)

// nodePrefix holds every address that getPrivateEndpoint returns.
var nodePrefix = netip.MustParsePrefix("10.201.0.0/16")

// DelayLine delays and drops the packets between clients and nodes, and those that cross the site's link.
// The launcher's own traffic does not pass through it.
type DelayLine struct {
	table       *pathTable
	device      netlink.Link
	start       time.Time
	descriptors []int
	isStopped   atomic.Bool
	group       sync.WaitGroup

	mutex      sync.Mutex
	statistics DelayStatistics
}

// StartDelayLine adds a delay line to links, which must come from NewPrivate and have no node yet. Clients must bind
// GetClientAddress. Every connection then starts with CUBIC.
func StartDelayLine(links Network, paths Paths, seed uint64) (*DelayLine, error) {
	private, isShaped := links.(*shaped)
	if !isShaped || private.addressing != (privateAddressing{}) {
		return nil, errors.New("a delay line needs shaped links on a single host")
	}
	line := &DelayLine{table: &pathTable{Paths: paths}, start: time.Now()}
	err := line.createDevice(max(1, runtime.NumCPU()/coresPerQueue))
	if err == nil {
		err = line.addRoutes()
	}
	if err != nil {
		line.Stop()
		return nil, fmt.Errorf("start the delay line: %w", err)
	}
	private.delayLine = line
	for index, descriptor := range line.descriptors {
		line.group.Go(func() { line.serveQueue(descriptor, newDelayQueue(line.table, seed<<16+uint64(index))) })
	}
	return line, nil
}

func (l *DelayLine) createDevice(queueCount int) (err error) {
	for range queueCount {
		descriptor, err := openTunnel(delayDeviceName, unix.IFF_MULTI_QUEUE)
		if err != nil {
			return fmt.Errorf("create TUN device %s: %w", delayDeviceName, err)
		}
		l.descriptors = append(l.descriptors, descriptor)
	}
	if l.device, err = netlink.LinkByName(delayDeviceName); err != nil {
		return err
	}
	noQueue := &netlink.GenericQdisc{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: l.device.Attrs().Index, Parent: netlink.HANDLE_ROOT},
		QdiscType:  "noqueue",
	}
	return errors.Join(
		netlink.LinkSetMTU(l.device, MTU),
		netlink.LinkSetTxQLen(l.device, delayDeviceLength),
		netlink.QdiscReplace(noQueue),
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

// addSiteNode puts the site's path in front of the node with the given address.
func (l *DelayLine) addSiteNode(address netip.Addr) error {
	l.table.getSiteFlag(address).Store(true)
	return l.addRoute(siteTable, newHostPrefix(address))
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

// Stop discards the waiting packets, and removes the device. Later calls return the same statistics.
func (l *DelayLine) Stop() DelayStatistics {
	if l.isStopped.Swap(true) {
		return l.statistics
	}
	l.group.Wait()
	if device, err := netlink.LinkByName(delayDeviceName); err == nil {
		dropCount := device.Attrs().Statistics.TxDropped
		l.statistics.add(DelayStatistics{PacketCount: dropCount, LateCount: dropCount})
	}
	for _, descriptor := range l.descriptors {
		unix.Close(descriptor)
	}
	return l.statistics
}

func (l *DelayLine) getNow() time.Duration { return time.Since(l.start) }

// serveQueue reads the device's queue and writes the due frames once per delayTick, so that no packet wakes a thread.
func (l *DelayLine) serveQueue(descriptor int, queue *delayQueue) {
	// The thread stays locked, so that its priority ends with the goroutine.
	runtime.LockOSThread()
	// A nice value has no effect on nodes in other cgroups. This fails without CAP_SYS_NICE, which LateCount may show.
	unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	startCPUTime := getThreadCPUTime()
	buffer := make([]byte, virtioHeaderSize+1<<16)
	writeFrame := func(frame []byte) time.Duration {
		transferFrame(unix.SYS_WRITE, descriptor, frame) // fails only for a malformed frame
		return l.getNow()
	}
	for emptyAt := l.getNow(); !l.isStopped.Load(); {
		isEmpty := false
		for now, limit := l.getNow(), l.getNow()+maxReadTime; !isEmpty && now < limit; now = l.getNow() {
			size := transferFrame(unix.SYS_READ, descriptor, buffer)
			if isEmpty = size == 0; isEmpty {
				emptyAt = now
			} else { // the frame was sent since the queue was last empty
				timeError := (now - emptyAt) / 2
				queue.addFrame(buffer[:size], now-timeError, timeError)
			}
		}
		for now := l.getNow(); queue.getNextTickTime() <= now; {
			queue.releaseTick(writeFrame)
		}
		if delay := queue.getNextTickTime() - l.getNow(); delay > 0 && isEmpty {
			duration := unix.NsecToTimespec(int64(delay))
			unix.Nanosleep(&duration, nil)
		}
	}
	queue.statistics.CPUTime = getThreadCPUTime() - startCPUTime
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.statistics.add(queue.statistics)
}

func getThreadCPUTime() time.Duration {
	var value unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value)
	return time.Duration(value.Nano())
}
