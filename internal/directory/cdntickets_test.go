package directory

import (
	"errors"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestReplacedKeyIsValidOnlyForTheCDNTicketsOfOpenShows(t *testing.T) {
	root := t.TempDir()
	testutil.RequireNoError(t, auth.CreateKeys(root))
	loadKeys := func(role topology.Role) *auth.Keys {
		keys, err := auth.LoadRoleKeys(root, role)
		testutil.RequireNoError(t, err)
		return keys
	}
	s, revoked, restarted := state.New(), loadKeys(topology.RoleRelay), loadKeys(topology.RoleRelay)
	changeShow := func(stream, eventType string) state.Command {
		event := state.Event{Type: eventType, Stream: stream, Show: 1, Epoch: 1}
		return state.Command{UpdateShows: &state.ShowUpdate{Changes: []state.ShowChange{{Event: event}}}}
	}
	revokeNode := func(id string) state.Command {
		return state.Command{Withdraw: &state.Withdrawal{NodeID: id, MayBeUnknown: true}}
	}
	for _, command := range []state.Command{
		{Initialize: 1}, {Upgrade: state.Version3}, {Open: &state.Open{Stream: "shop"}}, {Open: &state.Open{Stream: "later"}},
		changeShow("shop", state.EventStarted), revokeNode("edge-1"), changeShow("shop", state.EventUnhealthy),
		changeShow("later", state.EventStarted), revokeNode("edge-2"),
	} {
		testutil.RequireNoError(t, s.Apply(command).Err)
	}
	leader := &term{server: &server{keys: loadKeys(topology.RoleDirectory), state: s}}
	restarted.SetTrust(s.Trust)
	restarted.SetTicketKeys(auth.TicketKeys{Generation: s.Trust.Generation, Secrets: [][]byte{[]byte("the new key")}})
	verifyShow := func(stream string, show uint32) error {
		_, err := restarted.VerifyTicket(revoked.SignTicket(auth.NewCDNTicket(show), stream), stream, time.Now())
		return err
	}
	if err := verifyShow("shop", 1); !errors.Is(err, auth.ErrCDNTicketsPending) || !restarted.NeedsCDNTickets() {
		t.Fatalf("got %v, expected ErrCDNTicketsPending and a request for the tickets", err)
	}
	restarted.SetCDNTickets(leader.listCDNTickets())
	testutil.RequireNoError(t, verifyShow("shop", 1))
	if verifyShow("shop", 2) == nil || verifyShow("later", 1) == nil || restarted.NeedsCDNTickets() {
		t.Error("the replaced key is valid for a later show, or the relay asks again")
	}
}
