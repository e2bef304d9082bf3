package simulate

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

var hostTiers = []scenario.Tier{
	scenario.TierDirectory, scenario.TierOrigin, scenario.TierCentral, scenario.TierEdge, scenario.TierCloud,
	scenario.TierRelay, scenario.TierViewer, scenario.TierBroadcaster,
}

// ParseHosts resolves entries of the form HOST or HOST=TIER+TIER, where HOST is
// a name or an IPv4 address. A host without tiers runs a share of everything.
func ParseHosts(ctx context.Context, entries []string) ([]cluster.Host, error) {
	var hosts []cluster.Host
	for _, entry := range entries {
		name, tiers, hasTiers := strings.Cut(strings.TrimSpace(entry), "=")
		var host cluster.Host
		for tier := range strings.SplitSeq(tiers, "+") {
			if !hasTiers {
				break
			}
			if !slices.Contains(hostTiers, scenario.Tier(tier)) {
				return nil, fmt.Errorf("host %q: tier %q is not one of %q", entry, tier, hostTiers)
			}
			host.Tiers = append(host.Tiers, scenario.Tier(tier))
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return nil, fmt.Errorf("host %q: %w", entry, err)
		}
		// A host's own name often also resolves to loopback.
		if addresses = slices.DeleteFunc(addresses, netip.Addr.IsLoopback); len(addresses) == 0 {
			return nil, fmt.Errorf("host %q has only a loopback address; give the address at which the other hosts reach it", entry)
		}
		host.Address = addresses[0].Unmap()
		if slices.ContainsFunc(hosts, func(other cluster.Host) bool { return other.Address == host.Address }) {
			return nil, fmt.Errorf("host %q: address %s is listed twice", entry, host.Address)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func startBatching(options Options) (io.Closer, error) {
	var peers []netip.Addr
	for index, host := range options.Hosts {
		if index != options.HostIndex {
			peers = append(peers, host.Address)
		}
	}
	return network.StartBatching(options.Hosts[options.HostIndex].Address, peers, options.BatchInterval)
}
