package network

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
)

// In a private network every node has an address of its own.
var (
	privateLauncherAddress = netip.AddrFrom4([4]byte{10, 200, 0, 1})
	firstPrivateAddress    = netip.AddrFrom4([4]byte{10, 201, 0, 1})
)

// GetSecondClientAddress returns a further address of a private network's
// launcher. Clients that bind it can be partitioned apart from the others.
func GetSecondClientAddress() netip.Addr { return privateLauncherAddress.Next() }

const (
	maxPrivateNodeCount = 60000
	firstPrivatePort    = 7000
)

// On a shared address every node has a block of ports: its listeners first,
// then the source ports of its outgoing connections. A source port serves one
// connection per destination, so a small block is enough.
const (
	firstSharedPort     = 2048
	sharedPortBlockSize = 64
	// FirstSharedClientPort is above every block, and at or below the usual ephemeral port ranges.
	FirstSharedClientPort = 16384
	// MaxSharedNodeCount is the number of port blocks.
	MaxSharedNodeCount = (FirstSharedClientPort - firstSharedPort) / sharedPortBlockSize
)

func getPrivateEndpoint(index int) (Endpoint, error) {
	if index < 0 || index >= maxPrivateNodeCount {
		return Endpoint{}, fmt.Errorf("node index %d is outside 0 to %d", index, maxPrivateNodeCount-1)
	}
	address := decodeAddress(encodeAddress(firstPrivateAddress) + uint32(index))
	return Endpoint{Address: address, FirstPort: firstPrivatePort, LastPort: 65535}, nil
}

// GetSharedEndpoint returns the endpoint of node number index on the host with
// the given address. Every host computes the same value.
func GetSharedEndpoint(host netip.Addr, index int) (Endpoint, error) {
	if index < 0 || index >= MaxSharedNodeCount {
		return Endpoint{}, fmt.Errorf("host %s has ports for %d nodes, and node index %d exceeds them: add hosts", host, MaxSharedNodeCount, index)
	}
	firstPort := uint16(firstSharedPort + index*sharedPortBlockSize)
	return Endpoint{Address: host, FirstPort: firstPort, LastPort: firstPort + sharedPortBlockSize - 1}, nil
}

func encodeAddress(address netip.Addr) uint32 {
	bytes := address.As4()
	return binary.BigEndian.Uint32(bytes[:])
}

func decodeAddress(value uint32) netip.Addr {
	var bytes [4]byte
	binary.BigEndian.PutUint32(bytes[:], value)
	return netip.AddrFrom4(bytes)
}

// peerRange matches a packet whose address and port are both within bounds.
type peerRange struct {
	firstAddress, lastAddress uint32
	firstPort, lastPort       uint32
}

// mergeEndpoints joins adjacent endpoints, so that a whole tier costs a packet
// filter only a few comparisons.
func mergeEndpoints(endpoints []Endpoint) []peerRange {
	sorted := slices.SortedFunc(slices.Values(endpoints), func(a, b Endpoint) int {
		return cmp.Or(a.Address.Compare(b.Address), cmp.Compare(a.FirstPort, b.FirstPort))
	})
	var ranges []peerRange
	for _, endpoint := range slices.Compact(sorted) {
		address := encodeAddress(endpoint.Address)
		lastAddress := address + endpoint.ExtraAddressCount
		next := peerRange{address, lastAddress, uint32(endpoint.FirstPort), uint32(endpoint.LastPort)}
		if len(ranges) > 0 {
			last := &ranges[len(ranges)-1]
			if last.lastAddress+1 == address && last.firstPort == next.firstPort && last.lastPort == next.lastPort {
				last.lastAddress = lastAddress
				continue
			}
			if last.firstAddress == address && last.lastAddress == lastAddress && last.lastPort+1 == next.firstPort {
				last.lastPort = next.lastPort
				continue
			}
		}
		ranges = append(ranges, next)
	}
	return ranges
}
