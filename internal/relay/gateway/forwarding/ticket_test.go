package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func createRelayKeys(t *testing.T) *auth.Keys {
	root := t.TempDir()
	if err := auth.CreateKeys(root); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.LoadRoleKeys(root, topology.RoleRelay)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

type capacityWithoutFallbacks struct{ Capacity }

func (capacityWithoutFallbacks) PickFallbacks() []string { return nil }

func TestBackfillGetsNewResumeTickets(t *testing.T) {
	keys, now := createRelayKeys(t), time.Now()
	g := New(Options{Keys: keys, Capacity: capacityWithoutFallbacks{}}, Environment{}, now)
	now = now.Add(time.Hour)
	if ticket := g.makeSessionRecord(&Session{stream: "shop", grant: "grant", isBackfill: true}, now).Ticket; !IsResumeTicket(keys, ticket, "shop", now) {
		t.Errorf("after an hour the session record has ticket %q, expected a valid one", ticket)
	}
}

func TestIssuedResumeTicketIsRecognisedWithoutItsGrant(t *testing.T) {
	keys, now := createRelayKeys(t), time.Now()
	issued := (&Session{stream: "shop", grant: "grant"}).signResumeTicket(keys, 0, now)
	if !IsResumeTicket(keys, issued, "shop", now) || IsResumeTicket(keys, issued, "other", now) {
		t.Errorf("expected ticket %q to be valid for its own stream only", issued)
	}
	queued := keys.SignTicket(auth.NewQueueTicket(now, 0, 0), getQueueSubject("shop"))
	if IsResumeTicket(keys, queued, "shop", now) || IsResumeTicket(keys, ticketSeparator+queued, "shop", now) {
		t.Error("a queue ticket was taken for a resume ticket")
	}
}
