package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestIssuedResumeTicketIsRecognisedWithoutItsGrant(t *testing.T) {
	root, now := t.TempDir(), time.Now()
	if err := auth.CreateKeys(root); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.LoadRoleKeys(root, topology.RoleRelay)
	if err != nil {
		t.Fatal(err)
	}
	issued := (&Session{stream: "shop", grant: "grant"}).signResumeTicket(keys, 0, now)
	if !IsResumeTicket(keys, issued, "shop", now) || IsResumeTicket(keys, issued, "other", now) {
		t.Errorf("expected ticket %q to be valid for its own stream only", issued)
	}
	queued := keys.SignTicket(auth.NewQueueTicket(now, 0, 0), getQueueSubject("shop"))
	if IsResumeTicket(keys, queued, "shop", now) || IsResumeTicket(keys, ticketSeparator+queued, "shop", now) {
		t.Error("a queue ticket was taken for a resume ticket")
	}
}
