// Package network connects the processes of a local cluster: over plain
// loopback, or over emulated links that can be shaped and partitioned.
package network

import (
	"errors"
	"net/netip"
	"os/exec"
	"time"
)

// Parameters of every emulated link.
const (
	// MTU is the largest IP packet, in bytes.
	MTU = 1500
	// QueueDelay is the length of a link's queue, as time at the link's rate.
	QueueDelay = 50 * time.Millisecond
	// BurstDuration is the depth of a link's token bucket, as time at the
	// link's rate. A write batch below it passes without a kernel timer.
	BurstDuration = 10 * time.Millisecond
)

// ListenPortCount is the number of consecutive ports, from
// Endpoint.FirstPort, of which a node may listen on all but the last. FirstPort is a multiple of it.
const ListenPortCount = 8

// PublicPortOffset is the listener by which clients identify a node.
const PublicPortOffset = 1

// GetPublicAddress returns the public listener of the node that has a listener at address.
func GetPublicAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr(), address.Port()/ListenPortCount*ListenPortCount+PublicPortOffset)
}

// ErrUnshaped is returned by links that cannot be throttled or partitioned.
var ErrUnshaped = errors.New("loopback links cannot be throttled or partitioned")

// Rates are a link's limits in bytes per second, with Ethernet, IP and TCP
// headers counted. Zero means unlimited.
type Rates struct {
	Inbound  float64
	Outbound float64
}

// Endpoint identifies one node's traffic: every packet of the node has this
// address and a port in this range on the node's side.
type Endpoint struct {
	Address netip.Addr `json:"address"`
	// ExtraAddressCount addresses after Address belong to the endpoint too. It is 0 for a node.
	ExtraAddressCount uint32 `json:"extra_address_count,omitempty"`
	FirstPort         uint16 `json:"first_port"`
	LastPort          uint16 `json:"last_port"`
}

// GetListenAddress returns the host:port of the node's listener number
// offset, which is below ListenPortCount.
func (e Endpoint) GetListenAddress(offset int) string {
	return netip.AddrPortFrom(e.Address, e.FirstPort+uint16(offset)).String()
}

// Peers is a set of remote parties.
type Peers struct {
	// All includes clients and the launcher as well as every node.
	All       bool
	Endpoints []Endpoint
}

// Counters are the totals of one direction of a shaped link since it was
// last unlimited.
type Counters struct {
	Bytes          uint64 `json:"bytes"`
	DroppedPackets uint64 `json:"dropped_packets"`
}

// Network gives each node a link. The calling process and the children that it
// starts directly are the network's clients: they reach every node, and have
// no shaped link of their own. Methods are safe for concurrent use.
type Network interface {
	// Attach creates the link of node number index. An index is attached once.
	Attach(index int, rates Rates) (Link, error)
	// AttachSite creates the network's only site.
	AttachSite(rates Rates) (Site, error)
	// GetLauncherAddress returns the address at which nodes reach the caller.
	GetLauncherAddress() netip.Addr
	// AddFloodAddresses gives the caller 1,024 further source addresses, which this host's nodes can reach.
	AddFloodAddresses() (netip.Prefix, error)
	// Close removes every link.
	Close() error
}

// Link is one node's connection. It outlives the node's process, so a killed
// node answers with resets and a restarted one keeps its addresses.
type Link interface {
	// GetEndpoint returns the address and ports of the node.
	GetEndpoint() Endpoint
	// StartProcess starts command behind the link.
	StartProcess(command *exec.Cmd) error
	Shaper
}

// Site is a group of nodes that share one further link to all other nodes and the clients.
// Its Shaper controls that link, which traffic within the site does not cross.
type Site interface {
	// Attach is Network.Attach for a node of the site.
	Attach(index int, rates Rates) (Link, error)
	Shaper
}

// Shaper limits, cuts and measures a link.
type Shaper interface {
	// SetRates replaces the link's limits.
	SetRates(rates Rates) error
	// SetBlocked silently drops packets from inbound and packets to outbound,
	// in place of the previous call's sets.
	SetBlocked(inbound, outbound Peers) error
	// ReadCounters returns the totals of both directions.
	ReadCounters() (inbound, outbound Counters, err error)
}
