package auth

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestTicketsIgnoreTheRelaysWallClocks(t *testing.T) {
	root := t.TempDir()
	if err := CreateKeys(root); err != nil {
		t.Fatal(err)
	}
	clusterTime := time.Unix(1_800_000_000, 0)
	startRelay := func(skew time.Duration) (*Keys, time.Time) {
		keys, err := LoadRoleKeys(root, topology.RoleRelay)
		if err != nil {
			t.Fatal(err)
		}
		keys.TicketClock.Start(clusterTime.Add(skew))
		return keys, clusterTime.Add(skew)
	}
	for _, skew := range []time.Duration{-48 * time.Hour, -15 * time.Minute, 0, 15 * time.Minute, 48 * time.Hour} {
		issuer, issuedAt := startRelay(skew)
		verifier, verifiedAt := startRelay(-skew / 2)
		issuer.TicketClock.Synchronize(issuedAt, clusterTime)
		resume := issuer.SignTicket(Ticket{Kind: TicketResume, NotBefore: issuedAt, Session: 7}, "shop")
		if _, err := verifier.VerifyTicket(resume, "shop", verifiedAt); err != nil {
			t.Errorf("skew %v, before the verifier has heard the directory: %v", skew, err)
		}
		verifier.TicketClock.Synchronize(verifiedAt, clusterTime)
		for age, expectedValid := range map[time.Duration]bool{0: true, 15*time.Minute - time.Second: true, 15*time.Minute + time.Second: false} {
			if _, err := verifier.VerifyTicket(resume, "shop", verifiedAt.Add(age)); (err == nil) != expectedValid {
				t.Errorf("skew %v, age %v: error = %v", skew, age, err)
			}
		}
		ticket, err := verifier.VerifyTicket(issuer.SignTicket(NewQueueTicket(issuedAt, 5*time.Second, 3*time.Second), "shop"), "shop", verifiedAt)
		if waited, early := ticket.GetQueueTimes(verifiedAt.Add(time.Second)); err != nil || waited != 6*time.Second || early != 2*time.Second {
			t.Errorf("skew %v: waited %v and early %v with error %v, expected 6s and 2s", skew, waited, early, err)
		}
	}
}
