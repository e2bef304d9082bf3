package auth

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestVoucherOutlastsRevocationsOfOtherNodes(t *testing.T) {
	_, root := createKeyring(t)
	directory := issueAndLoad(t, root, replicaIdentity)
	ids, relays := []string{"issuer", "holder", "first-revoked", "second-revoked"}, map[string]*Keys{}
	for _, id := range ids {
		relays[id] = issueAndLoad(t, root, Identity{Role: topology.RoleRelay, NodeID: id, Tier: topology.TierEdge})
	}
	revokeNodes := func(revokedIDs ...string) {
		trust := topology.Trust{Generation: uint64(len(revokedIDs)), RevokedIDs: revokedIDs}
		directory.SetTrust(trust)
		for _, relay := range relays {
			keys := directory.GetTicketKeys()
			directory.AddVoucherKeys(&keys, relay.Identity, ids)
			relay.SetTrust(trust)
			relay.SetTicketKeys(keys)
			relay.MergeVoucherKeys(keys)
		}
	}
	revokeNodes()
	now, issuer, revoked := time.Now(), relays["issuer"], relays["first-revoked"]
	ticket := issuer.SignTicket(Ticket{Kind: TicketHLS, NotBefore: now, Session: 1}, "shop")
	otherTicket := issuer.SignTicket(Ticket{Kind: TicketHLS, NotBefore: now, Session: 2}, "shop")
	voucher := issuer.SignVoucher("holder", ticket, "shop")
	revokedVoucher := revoked.SignVoucher("holder", ticket, "shop")
	revokeNodes("first-revoked")
	revokeNodes("first-revoked", "second-revoked")

	if decoded, err := relays["holder"].VerifyVouchedTicket(ticket, voucher, "shop", now); err != nil || decoded.Session != 1 {
		t.Errorf("the ticket has session %d and error %v, expected 1 and none", decoded.Session, err)
	}
	const issuerLength = issuerHashSize * 8 / 6
	for name, refused := range map[string]struct{ ticket, voucher, stream string }{
		"no voucher":                    {ticket, "", "shop"},
		"another ticket":                {otherTicket, voucher, "shop"},
		"another stream":                {ticket, voucher, "other"},
		"another recipient":             {ticket, issuer.SignVoucher("first-revoked", ticket, "shop"), "shop"},
		"a revoked issuer":              {ticket, revokedVoucher, "shop"},
		"a replaced hash of the issuer": {ticket, voucher[:issuerLength] + revokedVoucher[issuerLength:], "shop"},
	} {
		if _, err := relays["holder"].VerifyVouchedTicket(refused.ticket, refused.voucher, refused.stream, now); err == nil {
			t.Errorf("a ticket of the replaced key is accepted with %s", name)
		}
	}
	holder := relays["holder"]
	holder.KeepVoucher(voucher, ticket, "shop")
	holder.KeepVoucher(revokedVoucher, ticket, "shop")
	if _, err := holder.VerifyVouchedTicket(ticket, revokedVoucher, "shop", now); err != nil {
		t.Errorf("a ticket with a kept voucher is refused: %v", err)
	}
	revokeNodes("first-revoked", "second-revoked", "issuer")
	if _, err := holder.VerifyVouchedTicket(ticket, "", "shop", now); err == nil {
		t.Error("a kept voucher outlasts the revocation of its issuer")
	}
}

func TestSharedCertificateGetsNoVoucherKeys(t *testing.T) {
	_, root := createKeyring(t)
	directory := issueAndLoad(t, root, replicaIdentity)
	keys := directory.GetTicketKeys()
	if directory.AddVoucherKeys(&keys, Identity{Role: topology.RoleRelay}, []string{"holder"}); keys.VoucherSecret != nil || keys.VoucherKeys != nil {
		t.Errorf("it has %d bytes of secret and %d keys, expected none", len(keys.VoucherSecret), len(keys.VoucherKeys))
	}
}

func TestUpgradedClusterIssuesVoucherKeysOnceSharedCertificatesAreRetired(t *testing.T) {
	_, root := createKeyring(t)
	directory := issueAndLoad(t, root, replicaIdentity)
	directory.sharedSecrets = [][]byte{[]byte("the secret of an earlier release")}
	relay := Identity{Role: topology.RoleRelay, NodeID: "issuer", Tier: topology.TierEdge}
	for generation := range uint64(2) {
		directory.SetTrust(topology.Trust{Generation: generation})
		keys := directory.GetTicketKeys()
		if directory.AddVoucherKeys(&keys, relay, []string{"holder"}); len(keys.VoucherKeys) != int(generation) {
			t.Errorf("generation %d has %d voucher keys, expected %d", generation, len(keys.VoucherKeys), generation)
		}
	}
}

func TestHLSTicketCannotBeDatedFarAhead(t *testing.T) {
	_, root := createKeyring(t)
	relay := issueAndLoad(t, root, Identity{Role: topology.RoleRelay, NodeID: "edge", Tier: topology.TierEdge})
	relay.SetTicketKeys(issueAndLoad(t, root, replicaIdentity).GetTicketKeys())
	now := time.Now()
	relay.TicketClock.Synchronize(now, now)
	for lead, expected := range map[time.Duration]bool{time.Hour: true, hlsTicketLifetime + time.Hour: false} {
		ticket := relay.SignTicket(Ticket{Kind: TicketHLS, NotBefore: now.Add(lead)}, "shop")
		if _, err := relay.VerifyTicket(ticket, "shop", now); (err == nil) != expected {
			t.Errorf("a ticket that is dated %v ahead has error %v", lead, err)
		}
	}
}

func TestVoucherOutlastsRotationUntilRetire(t *testing.T) {
	_, root := createKeyring(t)
	relay := issueAndLoad(t, root, edgeIdentity)
	var voucher string
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
		directory := issueAndLoad(t, root, replicaIdentity)
		keys := directory.GetTicketKeys()
		directory.AddVoucherKeys(&keys, edgeIdentity, []string{edgeIdentity.NodeID})
		if relay.MergeVoucherKeys(keys); voucher == "" {
			voucher = relay.SignVoucher(edgeIdentity.NodeID, "ticket", "shop")
		}
		if isValid := relay.isVoucherValid(voucher, "ticket", "shop"); isValid == (step == StepRetire) {
			t.Errorf("after step %s, the voucher has valid=%t", step, isValid)
		}
	}
}
