package relay

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"slices"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/media/webrtcinput"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// maxListedIngestRelays bounds whip.RelaysHeader.
const maxListedIngestRelays = 8

// serveWHIP takes WebRTC senders until ctx ends. A relay without relay.whip_listen only names others to them.
func (r *relay) serveWHIP(ctx context.Context, settings config.Relay, mux routing.Registrar) (err error) {
	r.whip = &whip.Server{
		Publish: r.encoders.HandleWHIP, ListRelays: r.listIngestRelays, IsDraining: r.isDraining,
		CheckReconnection: r.directory.CheckReconnection,
		CountViewers:      func(stream string) int { return r.directory.GetAudiences()[stream] },
	}
	r.whip.AddRoutes(ctx, mux)
	if settings.WHIPListen == "" {
		return nil
	}
	if r.whip.Listener, err = r.listenWebRTC(ctx, settings); err != nil {
		return fmt.Errorf("relay.whip_listen: %w", err)
	}
	context.AfterFunc(ctx, func() { r.whip.Listener.Close() })
	return nil
}

func (r *relay) listenWebRTC(ctx context.Context, settings config.Relay) (*webrtcinput.Listener, error) {
	socket, err := net.ListenPacket("udp", settings.WHIPListen)
	if err != nil {
		return nil, err
	}
	local := socket.LocalAddr().(*net.UDPAddr)
	hosts := settings.WHIPHosts
	if publicURL, err := url.Parse(r.self.PublicURL); err == nil && len(hosts) == 0 {
		hosts = []string{publicURL.Hostname()}
	}
	addresses, err := webrtcinput.ResolveAddresses(ctx, hosts, uint16(local.Port))
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("%w: set relay.whip_hosts to the relay's public IP addresses", err)
	}
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(local.AddrPort()))
	var budgeted net.Listener
	if err == nil {
		budgeted, err = r.public.ListenPlain(tcp)
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return webrtcinput.NewListener(socket.(*net.UDPConn), budgeted, addresses)
}

func (r *relay) isDraining() bool {
	view := r.directory.GetView()
	return view != nil && view.Nodes[r.self.ID] != nil && view.Nodes[r.self.ID].State != topology.StateActive
}

// ingestRelays is the result of selectIngestRelays for one view.
type ingestRelays struct {
	view *topology.View
	urls []string
}

// listIngestRelays is selectIngestRelays for the current view. The caller must not modify the result.
func (r *relay) listIngestRelays() []string {
	view := r.directory.GetView()
	if view == nil {
		return nil
	}
	cached := r.ingestRelays.Load()
	if cached == nil || cached.view != view {
		cached = &ingestRelays{view, selectIngestRelays(view, r.self.ID)}
		r.ingestRelays.Store(cached)
	}
	return cached.urls
}

// selectIngestRelays returns other active owned relays: the central ones, where sellers are expected, and then edges.
// Each relay has its own order, which spreads the sellers of one that is lost.
func selectIngestRelays(view *topology.View, selfID string) (urls []string) {
	var nodes []*topology.Node
	for _, node := range view.Nodes {
		isOwnedRelay := node.Role == topology.RoleRelay && node.Tier != topology.TierCloud
		if isOwnedRelay && node.ID != selfID && node.State == topology.StateActive && node.Alive {
			nodes = append(nodes, node)
		}
	}
	getRank := func(node *topology.Node) uint64 {
		rank := topology.MixHash(topology.HashString(selfID)^topology.HashString(node.ID)) >> 1
		if node.Tier != topology.TierCentral {
			rank |= 1 << 63
		}
		return rank
	}
	slices.SortFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, node := range nodes[:min(len(nodes), maxListedIngestRelays)] {
		urls = append(urls, node.PublicURL)
	}
	return urls
}
