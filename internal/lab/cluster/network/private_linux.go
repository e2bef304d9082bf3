package network

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
)

// NewPrivate returns a shaped network in which every node has its own address.
// The process must have been started by RunIsolated. Its namespace holds one
// such network, and disappears with it.
func NewPrivate() (Network, error) {
	if !IsIsolated() {
		return nil, errors.New("a private network needs a process that RunIsolated started")
	}
	device, err := activateLoopback()
	if err != nil {
		return nil, fmt.Errorf("configure the network namespace: %w; %s", err, privilegeHint)
	}
	err = errors.Join(
		addAddress(device, privateLauncherAddress),
		addAddress(device, GetSecondClientAddress()),
		writeSysctls(namespaceSysctls...),
		writeSysctls(
			sysctl{"ipv4/ip_forward", "1"},
			sysctl{"ipv4/ip_local_port_range", "10000 65535"},
			// Each node gets its own connection table, which leaves the machine's to the clients.
			sysctl{"ipv4/tcp_child_ehash_entries", "16384"},
		),
	)
	if err != nil {
		return nil, err
	}
	return &shaped{launcherAddress: privateLauncherAddress, addressing: privateAddressing{}}, nil
}

type privateAddressing struct{}

func (privateAddressing) getEndpoint(index int) (Endpoint, error) { return getPrivateEndpoint(index) }

func (privateAddressing) configureRouter(_ int, endpoint Endpoint, device netlink.Link, source netip.Addr) error {
	if err := netlink.RouteAdd(newRoute(device, newHostPrefix(endpoint.Address), source)); err != nil {
		return fmt.Errorf("add route to %s: %w", endpoint.Address, err)
	}
	return nil
}

func (privateAddressing) configureNode(Endpoint) error { return nil }
func (privateAddressing) restore() error               { return nil }
