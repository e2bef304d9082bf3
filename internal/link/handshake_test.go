package link_test

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestUnsynchronizedTicketClockFollowsItsSource(t *testing.T) {
	root := t.TempDir()
	testutil.RequireNoError(t, auth.CreateKeys(root))
	loadOptions := func() link.Options {
		keys, err := auth.LoadRoleKeys(root, topology.RoleRelay)
		testutil.RequireNoError(t, err)
		return link.Options{Keys: keys, NodeID: "relay"}
	}
	source, edge := loadOptions(), loadOptions()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	handler := link.Handler{Options: source, Roles: []topology.Role{topology.RoleRelay}, Serve: func(conn *link.Conn) { <-conn.Done() }}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		link.Serve(t.Context(), listener, source.Keys, map[link.Service]link.Handler{link.ServiceLive: handler}, slog.New(slog.DiscardHandler))
	})
	now := time.Now()
	source.Keys.TicketClock.Synchronize(now, now.Add(15*time.Minute))
	edge.Keys.TicketClock.Start(now)
	conn, err := link.Dial(t.Context(), listener.Addr().String(), topology.RoleRelay, link.ServiceLive, edge)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	ticket := edge.Keys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: now}, "shop")
	_, err = source.Keys.VerifyTicket(ticket, "shop", now)
	testutil.RequireNoError(t, err)
}
