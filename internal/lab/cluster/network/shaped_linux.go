package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// A shaped network is a star. The launcher's namespace is the router and holds
// the clients. Each node has a namespace of its own, joined to the router by a
// veth pair whose two ends each have their own queue and lock. A site
// is a second router, in a namespace that is joined to the first in the same way.

// Both ends of every pair reach each other through this next hop, which has a
// permanent neighbour entry and belongs to no device.
var nextHop = net.IPv4(169, 254, 200, 1)

var (
	routerHardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	nodeHardwareAddress   = net.HardwareAddr{2, 0, 0, 0, 0, 2}
)

const (
	routerDevicePrefix = "vokalo"
	siteDeviceName     = routerDevicePrefix + "-site"
	nodeDeviceName     = "eth0"
)

// addressing is what differs between a private network and a shared address.
type addressing interface {
	getEndpoint(index int) (Endpoint, error)
	// configureRouter directs the endpoint's packets to device. source is the router's address, if it has one.
	configureRouter(index int, endpoint Endpoint, device netlink.Link, source netip.Addr) error
	// configureNode runs in the node's namespace.
	configureNode(endpoint Endpoint) error
	// restore undoes the changes to a namespace that outlives the launcher.
	restore() error
}

type shaped struct {
	launcherAddress netip.Addr
	addressing      addressing
	// delayLine is nil unless StartDelayLine has run.
	delayLine *DelayLine

	mutex sync.Mutex
	links []*shapedLink
	// floodDevice is nil until it holds floodPrefix.
	floodDevice netlink.Link
}

func (s *shaped) GetLauncherAddress() netip.Addr { return s.launcherAddress }

// floodPrefix is on the loopback device, which makes each of its addresses local.
var floodPrefix = netip.MustParsePrefix("10.202.0.0/22")

func newFloodAddress() *netlink.Addr {
	return &netlink.Addr{IPNet: &net.IPNet{IP: floodPrefix.Addr().AsSlice(), Mask: net.CIDRMask(floodPrefix.Bits(), 32)}}
}

func (s *shaped) AddFloodAddresses() (netip.Prefix, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	device, err := activateLoopback()
	if err == nil {
		err = netlink.AddrReplace(device, newFloodAddress())
	}
	if err != nil {
		return netip.Prefix{}, fmt.Errorf("add addresses %s: %w", floodPrefix, err)
	}
	s.floodDevice = device
	return floodPrefix, nil
}

func (s *shaped) Attach(index int, rates Rates) (Link, error) {
	return s.attachNode(index, rates, nil)
}

// attachNode joins a node to site, or to the launcher's namespace if site is nil.
func (s *shaped) attachNode(index int, rates Rates, site *shapedLink) (Link, error) {
	endpoint, err := s.addressing.getEndpoint(index)
	if err != nil {
		return nil, err
	}
	link := &shapedLink{endpoint: endpoint, site: site}
	if s.delayLine != nil {
		link.congestionControl = pathCongestionControl
	}
	err = s.connectLink(link, fmt.Sprintf("%s%d", routerDevicePrefix, index))
	if err == nil {
		err = s.addRoutes(index, link)
	}
	if err == nil && s.delayLine != nil && site != nil {
		err = s.delayLine.addSiteNode(endpoint.Address)
	}
	if err == nil {
		err = runInNamespace(link.namespace, func() error { return s.addressing.configureNode(endpoint) })
	}
	if err != nil {
		return nil, fmt.Errorf("create the link of node %d: %w", index, err)
	}
	return link, link.SetRates(rates)
}

// addRoutes directs the packets of node number index through each router on its path.
func (s *shaped) addRoutes(index int, link *shapedLink) error {
	outermost := link
	if link.site != nil {
		outermost = link.site
		err := link.runInRouter(func() error {
			return s.addressing.configureRouter(index, link.endpoint, link.routerDevice, netip.Addr{})
		})
		if err != nil {
			return err
		}
	}
	return s.addressing.configureRouter(index, link.endpoint, outermost.routerDevice, s.launcherAddress)
}

// connectLink creates the link's namespace and its veth pair, whose end in the router is deviceName.
func (s *shaped) connectLink(link *shapedLink, deviceName string) (err error) {
	if link.namespace, err = createNamespace(); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	s.mutex.Lock()
	s.links = append(s.links, link)
	s.mutex.Unlock()
	if err := runInNamespace(link.namespace, func() error { return writeSysctls(namespaceSysctls...) }); err != nil {
		return err
	}
	if err := link.runInRouter(func() error { return link.addPair(deviceName) }); err != nil {
		return err
	}
	return runInNamespace(link.namespace, link.configureNodeDevice)
}

func (l *shapedLink) addPair(deviceName string) error {
	attributes := netlink.NewLinkAttrs()
	attributes.Name = deviceName
	attributes.MTU = MTU
	attributes.HardwareAddr = routerHardwareAddress
	attributes.NumTxQueues, attributes.NumRxQueues = 1, 1
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerHardwareAddr = nodeDeviceName, nodeHardwareAddress
	pair.PeerNamespace = netlink.NsFd(l.namespace)
	if err := netlink.LinkAdd(pair); err != nil {
		return fmt.Errorf("add veth pair: %w", err)
	}
	l.routerDevice = pair
	return activateDevice(pair, nodeHardwareAddress)
}

// configureNodeDevice runs in the link's namespace. A site has no address.
func (l *shapedLink) configureNodeDevice() error {
	device, err := netlink.LinkByName(nodeDeviceName)
	if err != nil {
		return err
	}
	l.nodeDeviceIndex = device.Attrs().Index
	if _, err := activateLoopback(); err != nil {
		return err
	}
	if l.endpoint.Address.IsValid() {
		if err := addAddress(device, l.endpoint.Address); err != nil {
			return err
		}
	}
	if err := activateDevice(device, routerHardwareAddress); err != nil {
		return err
	}
	route := newRoute(device, nil, l.endpoint.Address)
	route.Congctl = l.congestionControl
	if err := netlink.RouteAdd(route); err != nil {
		return fmt.Errorf("add default route: %w", err)
	}
	return nil
}

func (s *shaped) AttachSite(rates Rates) (Site, error) {
	uplink := &shapedLink{}
	err := s.connectLink(uplink, siteDeviceName)
	if err == nil {
		err = runInNamespace(uplink.namespace, func() error { return writeSysctls(sysctl{"ipv4/ip_forward", "1"}) })
	}
	if err != nil {
		return nil, fmt.Errorf("create the link of the site: %w", err)
	}
	return shapedSite{uplink, s}, uplink.SetRates(rates)
}

type shapedSite struct {
	*shapedLink
	network *shaped
}

func (s shapedSite) Attach(index int, rates Rates) (Link, error) {
	return s.network.attachNode(index, rates, s.shapedLink)
}

func (s *shaped) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.addressing.restore()
	if s.floodDevice != nil {
		err = errors.Join(err, netlink.AddrDel(s.floodDevice, newFloodAddress()))
		s.floodDevice = nil
	}
	for _, link := range s.links {
		link.namespace.Close()
	}
	s.links = nil
	return err
}

func activateLoopback() (netlink.Link, error) {
	device, err := netlink.LinkByName("lo")
	if err != nil {
		return nil, err
	}
	return device, netlink.LinkSetUp(device)
}

// activateDevice brings one end of a pair up, with its peer as the next hop.
func activateDevice(device netlink.Link, peer net.HardwareAddr) error {
	if err := netlink.LinkSetUp(device); err != nil {
		return fmt.Errorf("bring %s up: %w", device.Attrs().Name, err)
	}
	neighbour := &netlink.Neigh{LinkIndex: device.Attrs().Index, State: netlink.NUD_PERMANENT, IP: nextHop, HardwareAddr: peer}
	if err := netlink.NeighAdd(neighbour); err != nil {
		return fmt.Errorf("add neighbour on %s: %w", device.Attrs().Name, err)
	}
	return nil
}

func addAddress(device netlink.Link, address netip.Addr) error {
	if err := netlink.AddrAdd(device, &netlink.Addr{IPNet: newHostPrefix(address)}); err != nil {
		return fmt.Errorf("add address %s: %w", address, err)
	}
	return nil
}

func newHostPrefix(address netip.Addr) *net.IPNet { return netlink.NewIPNet(address.AsSlice()) }

// newRoute returns a route through device; a nil destination is the default route.
func newRoute(device netlink.Link, destination *net.IPNet, source netip.Addr) *netlink.Route {
	return &netlink.Route{
		LinkIndex: device.Attrs().Index,
		Dst:       destination,
		Src:       source.AsSlice(),
		Gw:        nextHop,
		Flags:     int(netlink.FLAG_ONLINK),
	}
}

type shapedLink struct {
	endpoint  Endpoint
	namespace netns.NsHandle
	// site is the link of the site that holds routerDevice; nil if the launcher's namespace does.
	site            *shapedLink
	routerDevice    netlink.Link
	nodeDeviceIndex int
	// congestionControl, if set, replaces the namespace's default on the node's route.
	congestionControl string

	mutex sync.Mutex
	rates Rates
}

// runInRouter calls function in the namespace of l.routerDevice.
func (l *shapedLink) runInRouter(function func() error) error {
	if l.site == nil {
		return function()
	}
	return runInNamespace(l.site.namespace, function)
}

func (l *shapedLink) GetEndpoint() Endpoint { return l.endpoint }

func (l *shapedLink) StartProcess(command *exec.Cmd) error {
	return runInNamespace(l.namespace, command.Start)
}

func (l *shapedLink) SetRates(rates Rates) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if rates.Inbound != l.rates.Inbound {
		err := l.runInRouter(func() error { return setDeviceRate(l.routerDevice.Attrs().Index, rates.Inbound) })
		if err != nil {
			return err
		}
		l.rates.Inbound = rates.Inbound
	}
	if rates.Outbound != l.rates.Outbound {
		if err := runInNamespace(l.namespace, func() error { return setDeviceRate(l.nodeDeviceIndex, rates.Outbound) }); err != nil {
			return err
		}
		l.rates.Outbound = rates.Outbound
	}
	return nil
}

// SetBlocked drops packets where they arrive. A drop on the sending device
// would be reported to the sender's TCP, and so would not be silent.
func (l *shapedLink) SetBlocked(inbound, outbound Peers) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := l.runInRouter(func() error { return setDropFilter(l.routerDevice.Attrs().Index, outbound, destinationFields) })
	if err != nil {
		return err
	}
	return runInNamespace(l.namespace, func() error { return setDropFilter(l.nodeDeviceIndex, inbound, sourceFields) })
}

func (l *shapedLink) ReadCounters() (inbound, outbound Counters, err error) {
	err = l.runInRouter(func() (err error) {
		inbound, err = readDeviceCounters(l.routerDevice.Attrs().Index)
		return err
	})
	if err != nil {
		return inbound, outbound, err
	}
	err = runInNamespace(l.namespace, func() (err error) {
		outbound, err = readDeviceCounters(l.nodeDeviceIndex)
		return err
	})
	return inbound, outbound, err
}
