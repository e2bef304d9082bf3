package directory_test

import (
	"context"
	"net"
	"testing"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// openLink connects two relays until the test ends.
func openLink(t *testing.T, dialer, source *testNode) {
	receiveFrames := func(conn *link.Conn) {
		for err := error(nil); err == nil; {
			_, err = conn.Receive()
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	handler := link.Handler{Options: link.Options{Keys: source.keys}, Roles: []topology.Role{topology.RoleRelay}, Serve: receiveFrames}
	startTask(t, func(ctx context.Context) {
		link.Serve(ctx, listener, source.keys, map[link.Service]link.Handler{link.ServiceLive: handler}, discardLogger)
	})
	conn, err := link.Dial(t.Context(), listener.Addr().String(), topology.RoleRelay, link.ServiceLive, link.Options{Keys: dialer.keys})
	requireNoError(t, err)
	startTask(t, func(ctx context.Context) {
		defer context.AfterFunc(ctx, conn.Close)()
		receiveFrames(conn)
	})
}

func TestCutOffNodeRefusesRevokedNode(t *testing.T) {
	cluster, connected := startShop(t)
	parent, parentPath := cluster.startRelayBehindProxy("parent")
	child, childPath := cluster.startRelayBehindProxy("child")
	revoked := cluster.startRelay("stolen", topology.TierEdge)
	waitUntil(t, "the edge is activated", revoked.IsActivated)
	parentPath.blocked.Store(true)
	childPath.blocked.Store(true)
	openLink(t, connected, parent)
	cluster.sendRequest("", `POST /v1/trust/withdrawals {"node":"stolen"}`)
	waitUntil(t, "a relay learns of the revocation on an open link", func() bool { return parent.keys.CheckPeer(revoked.keys.Identity) != nil })
	openLink(t, child, parent)
	waitUntil(t, "it passes that on over a new link", func() bool { return child.keys.CheckPeer(revoked.keys.Identity) != nil })
}
