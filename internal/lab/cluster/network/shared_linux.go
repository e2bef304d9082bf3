package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// On a shared address, every node's namespace holds the host's own address,
// and routing rules pick the namespace by destination port. Packets are never
// rewritten, so there is no connection tracking, and other hosts see only the
// host's address.
const (
	firstPortTable = 20000
	// Port rules precede the rule for local addresses, which the kernel
	// installs at priority 0 and which is moved behind them.
	portRulePriority  = 10
	localRulePriority = 20
)

// NewShared returns a shaped network whose nodes share address, an IPv4 address
// of this host, and are told apart by port (GetSharedEndpoint). It needs root.
// It adds devices and routing rules to the caller's namespace and enables
// forwarding on the address's device; Close, or else the next NewShared,
// removes the devices and rules.
func NewShared(address netip.Addr) (Network, error) {
	device, err := findDevice(address)
	if err != nil {
		return nil, err
	}
	forwarding := sysctl{path: "ipv4/conf/" + device.Attrs().Name + "/forwarding"}
	if forwarding.value, err = readSysctl(forwarding.path); err != nil {
		return nil, err
	}
	shared := &sharedAddressing{address: address, originalForwarding: forwarding}
	if err := shared.restore(); err != nil {
		return nil, fmt.Errorf("shaping by port needs root: %w", err)
	}
	if err := errors.Join(moveLocalRule(0, localRulePriority), writeSysctls(sysctl{forwarding.path, "1"})); err != nil {
		return nil, errors.Join(err, shared.restore())
	}
	return &shaped{launcherAddress: address, addressing: shared}, nil
}

func findDevice(address netip.Addr) (netlink.Link, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(addresses, func(a netlink.Addr) bool { return a.IP.Equal(address.AsSlice()) })
	if index < 0 || address.IsLoopback() {
		return nil, fmt.Errorf("%s is not an IPv4 address of a network device of this host", address)
	}
	return netlink.LinkByIndex(addresses[index].LinkIndex)
}

func newRule(priority, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Table = netlink.FAMILY_V4, priority, table
	return rule
}

// moveLocalRule adds before it deletes, so local delivery never stops.
func moveLocalRule(oldPriority, newPriority int) error {
	if err := netlink.RuleAdd(newRule(newPriority, unix.RT_TABLE_LOCAL)); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add the local routing rule at priority %d: %w", newPriority, err)
	}
	if err := netlink.RuleDel(newRule(oldPriority, unix.RT_TABLE_LOCAL)); err != nil {
		return fmt.Errorf("delete the local routing rule at priority %d: %w", oldPriority, err)
	}
	return nil
}

type sharedAddressing struct {
	address            netip.Addr
	originalForwarding sysctl
}

func (s *sharedAddressing) getEndpoint(index int) (Endpoint, error) {
	return GetSharedEndpoint(s.address, index)
}

func (s *sharedAddressing) configureRouter(index int, endpoint Endpoint, device netlink.Link, source netip.Addr) error {
	prefix := "ipv4/conf/" + device.Attrs().Name
	if err := writeSysctls(sysctl{prefix + "/forwarding", "1"}, sysctl{prefix + "/accept_local", "1"}, sysctl{prefix + "/rp_filter", "0"}); err != nil {
		return err
	}
	route := newRoute(device, newHostPrefix(s.address), source)
	route.Table, route.Congctl = firstPortTable+index, congestionControl
	if err := netlink.RouteAdd(route); err != nil {
		return fmt.Errorf("add route to table %d: %w", route.Table, err)
	}
	rule := newRule(portRulePriority, route.Table)
	rule.Dst, rule.IPProto = route.Dst, unix.IPPROTO_TCP
	rule.Dport = netlink.NewRulePortRange(endpoint.FirstPort, endpoint.LastPort)
	if err := netlink.RuleAdd(rule); err != nil {
		return fmt.Errorf("add rule for ports %d to %d: %w", endpoint.FirstPort, endpoint.LastPort, err)
	}
	return nil
}

// configureNode sends what the node addresses to its own host out through the
// link, where it would otherwise be delivered inside the namespace.
func (s *sharedAddressing) configureNode(endpoint Endpoint) error {
	rule := newRule(portRulePriority, unix.RT_TABLE_MAIN)
	rule.Dst, rule.IifName = newHostPrefix(s.address), "lo"
	return errors.Join(
		netlink.RuleAdd(rule),
		moveLocalRule(0, localRulePriority),
		writeSysctls(
			sysctl{"ipv4/conf/all/accept_local", "1"},
			sysctl{"ipv4/ip_local_port_range", fmt.Sprintf("%d %d", endpoint.FirstPort+ListenPortCount, endpoint.LastPort)},
		),
	)
}

func (s *sharedAddressing) restore() error {
	rules, ruleErr := netlink.RuleList(netlink.FAMILY_V4)
	devices, deviceErr := netlink.LinkList()
	errs := []error{ruleErr, deviceErr, writeSysctls(s.originalForwarding)}
	for _, rule := range rules {
		switch {
		case rule.Priority == portRulePriority && rule.Table >= firstPortTable && rule.Table < firstPortTable+MaxSharedNodeCount:
			errs = append(errs, netlink.RuleDel(newRule(rule.Priority, rule.Table)))
		case rule.Priority == localRulePriority && rule.Table == unix.RT_TABLE_LOCAL:
			errs = append(errs, moveLocalRule(localRulePriority, 0))
		}
	}
	for _, device := range devices {
		if device.Type() == "veth" && strings.HasPrefix(device.Attrs().Name, routerDevicePrefix) {
			// The device of an ended run may disappear with its namespace meanwhile.
			if err := netlink.LinkDel(device); !errors.Is(err, unix.ENODEV) {
				errs = append(errs, err)
			}
		}
	}
	return errors.Join(errs...)
}
