package auth

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var (
	edgeIdentity    = Identity{Role: topology.RoleRelay, NodeID: "edge-1", Tier: topology.TierEdge}
	replicaIdentity = Identity{Role: topology.RoleDirectory, NodeID: "directory-1"}
)

func issueAndLoad(t *testing.T, root string, identity Identity) *Keys {
	t.Helper()
	directory, err := IssueNodeKeys(root, identity)
	requireNoError(t, err)
	keys, err := LoadNodeKeys(directory, identity)
	requireNoError(t, err)
	return keys
}

func TestTicketKeyIsReplacedInSteps(t *testing.T) {
	const heartbeatInterval = 1100 * time.Millisecond
	_, root := createKeyring(t)
	testutil.RunInBubble(t, func(t *testing.T) {
		directory := issueAndLoad(t, root, replicaIdentity)
		early, late := issueAndLoad(t, root, edgeIdentity), issueAndLoad(t, root, edgeIdentity)
		revoked := issueAndLoad(t, root, edgeIdentity)
		isAccepted := func(issuer, verifier *Keys) bool {
			ticket := issuer.SignTicket(Ticket{Kind: TicketResume, NotBefore: time.Now()}, "shop")
			_, err := verifier.VerifyTicket(ticket, "shop", time.Now())
			return err == nil
		}
		_, err := early.VerifyTicket(late.SignTicket(Ticket{}, "shop"), "shop", time.Now())
		if !errors.Is(err, ErrNoTicketKey) {
			t.Errorf("a relay without a key gives %v, expected ErrNoTicketKey", err)
		}
		for _, relay := range []*Keys{early, late, revoked} {
			relay.SetTicketKeys(directory.GetTicketKeys())
		}
		listedTicket := early.SignTicket(Ticket{Kind: TicketCDN, NotBefore: time.Now()}, "shop")

		directory.SetTrust(topology.Trust{Generation: 1, RevokedIDs: []string{"edge-2"}})
		revokedAt := time.Now()
		early.ReplaceTicketKeys(directory.GetTicketKeys())
		time.AfterFunc(heartbeatInterval, func() { late.ReplaceTicketKeys(directory.GetTicketKeys()) })
		for ; time.Since(revokedAt) < 5*time.Second; time.Sleep(30 * time.Millisecond) {
			if !isAccepted(early, late) || !isAccepted(late, early) {
				t.Fatalf("after %v, two relays refuse each other's tickets", time.Since(revokedAt))
			}
		}
		for _, relay := range []*Keys{early, late} {
			if isAccepted(revoked, relay) || !relay.TicketClock.GetAdjustmentTime().After(revokedAt) {
				t.Error("after 5 s, a relay accepts the replaced key or has requested no renewal")
			}
		}
		forgedTicket := revoked.SignTicket(Ticket{Kind: TicketCDN, NotBefore: time.Now()}, "other")
		_, listedErr := early.VerifyTicket(listedTicket, "shop", time.Now())
		if _, forgedErr := early.VerifyTicket(forgedTicket, "other", time.Now()); listedErr != nil || forgedErr == nil {
			t.Errorf("a listed CDN ticket gives %v, and a forged one %v", listedErr, forgedErr)
		}
	})
}

func TestRetiredCertificatesLeaveTicketsValidUntilTheNextWithdrawal(t *testing.T) {
	_, root := createKeyring(t)
	for name, trust := range map[string]topology.Trust{
		"stream keys": {Generation: 1, HasRetiredStreamKeys: true},
		"revocation":  {Generation: 2, RevokedIDs: []string{"edge-2"}},
	} {
		testutil.RunInBubble(t, func(t *testing.T) {
			directory, relay := issueAndLoad(t, root, replicaIdentity), issueAndLoad(t, root, edgeIdentity)
			relay.SetTicketKeys(directory.GetTicketKeys())
			ticket := relay.SignTicket(Ticket{Kind: TicketHLS, NotBefore: time.Now()}, "shop")
			directory.SetTrust(topology.Trust{Generation: 1})
			relay.ReplaceTicketKeys(directory.GetTicketKeys())
			time.Sleep(time.Hour)
			_, err := relay.VerifyTicket(ticket, "shop", time.Now())
			requireNoError(t, err)

			directory.SetTrust(trust)
			if relay.SetTrust(trust); trust.Generation > 1 {
				relay.ReplaceTicketKeys(directory.GetTicketKeys())
			}
			time.Sleep(ticketKeyOverlap + time.Millisecond)
			if _, err := relay.VerifyTicket(ticket, "shop", time.Now()); err == nil {
				t.Errorf("%s: the shared secret's ticket is still accepted", name)
			}
		})
	}
}

func TestWithdrawnCertificatesAreRefused(t *testing.T) {
	keys, _ := createKeyring(t)
	shared, admin := Identity{Role: topology.RoleRelay}, Identity{Role: topology.RoleAdmin}
	requireNoError(t, errors.Join(keys.origin.CheckPeer(edgeIdentity), keys.origin.CheckPeer(shared)))
	keys.origin.SetTrust(topology.Trust{Generation: 1, RevokedIDs: []string{edgeIdentity.NodeID}})
	keys.origin.SetTrust(topology.Trust{}) // as from an outdated directory
	for identity, isAccepted := range map[Identity]bool{
		edgeIdentity: false, shared: false, {}: false, admin: true, replicaIdentity: true,
	} {
		if err := keys.origin.CheckPeer(identity); (err == nil) != isAccepted {
			t.Errorf("%v gives %v", identity, err)
		}
	}
}

func TestReplicaIssuesOnlyCloudCertificates(t *testing.T) {
	keys, root := createKeyring(t)
	replica := issueAndLoad(t, root, replicaIdentity)
	image, err := IssueCloudKeys(root)
	requireNoError(t, err)
	cloud, err := LoadNodeKeys(image, Identity{Role: topology.RoleRelay, NodeID: "auto-1", Tier: topology.TierCloud})
	requireNoError(t, err)
	requireNoError(t, cloud.Enroll(t.TempDir(), func(key ed25519.PublicKey) ([]byte, error) {
		return replica.IssueCloudCertificate("auto-1", key)
	}))
	if role, err := connectPeers(t, cloud, keys.origin, topology.RoleOrigin); err != nil || role != topology.RoleRelay {
		t.Errorf("an enrolled relay has role %q, error %v", role, err)
	}

	forged := &Keys{Identity: Identity{Role: topology.RoleAdmin}, authorities: replica.authorities}
	thief := issuer{replica.certificate.Leaf, replica.certificate.PrivateKey.(ed25519.PrivateKey)}
	files, err := thief.issueFiles(forged.Identity)
	requireNoError(t, err)
	chain := append(files[certificateFile], encodeCertificate(replica.certificate.Leaf.Raw)...)
	requireNoError(t, forged.setCertificate(chain, files[privateKeyFile]))
	if role, _ := connectPeers(t, forged, keys.origin, topology.RoleOrigin); role != "" {
		t.Errorf("a replica has issued a certificate of role %q", role)
	}
}

func TestSharedStreamKeysLastUntilTheyAreRetired(t *testing.T) {
	_, root := createKeyring(t)
	secret := encodePEM("VOKALO TICKET SECRET", generateSecret())
	requireNoError(t, os.WriteFile(filepath.Join(root, "relay", sharedSecretFile), secret, 0o600))
	requireNoError(t, writeCompactKey(root))
	signToken := func() string {
		token, err := loadKeyring(t, root).admin.SignCompactToken("shop", newPublishRight(time.Hour))
		requireNoError(t, err)
		return token
	}
	oldToken, oldRelay := signToken(), loadKeyring(t, root).relay
	directory, edge := issueAndLoad(t, root, replicaIdentity), issueAndLoad(t, root, edgeIdentity)
	if RotateKeys(root, StepTrust) == nil {
		t.Error("a rotation started before the shared keys were removed")
	}
	requireNoError(t, errors.Join(RemoveSharedKeys(root), RemoveSharedKeys(root)))
	newToken := signToken()
	requireVerdict := func(name string, verifier *Keys, token string, isValid bool) {
		t.Helper()
		if _, err := verifier.VerifyPublishToken(token, "shop"); (err == nil) != isValid {
			t.Errorf("%s: error is %v", name, err)
		}
	}
	requireVerdict("old token at an old relay", oldRelay, oldToken, true)
	requireVerdict("new token at an old relay", oldRelay, newToken, false)
	requireVerdict("old token at an edge with its own keys", edge, oldToken, false)
	requireVerdict("old token at the directory", directory, oldToken, true)
	requireVerdict("old token at a replica issued later", issueAndLoad(t, root, replicaIdentity), oldToken, true)
	directory.SetTrust(topology.Trust{HasRetiredStreamKeys: true})
	requireVerdict("retired token at the directory", directory, oldToken, false)
	requireVerdict("new token at the directory", directory, newToken, true)
}

func TestRotationReissuesNodeKeys(t *testing.T) {
	_, root := createKeyring(t)
	original := issueAndLoad(t, root, edgeIdentity)
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
	}
	reissued, err := LoadNodeKeys(filepath.Join(root, nodesDirectory, edgeIdentity.NodeID), edgeIdentity)
	requireNoError(t, err)
	for keys, isAccepted := range map[*Keys]bool{original: false, reissued: true} {
		_, err := connectPeers(t, keys, loadKeyring(t, root).origin, topology.RoleOrigin)
		if (err == nil) != isAccepted {
			t.Errorf("expected acceptance %t, got error %v", isAccepted, err)
		}
	}
}

func TestRelayThatStartsLaterAcceptsRoutinelyReplacedTicketKey(t *testing.T) {
	root, _ := createUpgradedKeys(t)
	testutil.RunInBubble(t, func(t *testing.T) {
		directory, issuer, started := issueAndLoad(t, root, replicaIdentity), issueAndLoad(t, root, edgeIdentity), issueAndLoad(t, root, edgeIdentity)
		issuer.SetTicketKeys(directory.GetTicketKeys())
		directory.SetTrust(topology.Trust{Generation: 1, CertificatesRetiredAt: time.Now().Unix()})
		time.Sleep(hlsTicketLifetime - time.Hour)
		started.SetTicketKeys(directory.GetTicketKeys())
		if sent := fmt.Sprint(directory.GetTicketKeys()); strings.Contains(sent, strings.Trim(fmt.Sprint(directory.sharedSecrets[0]), "[]")) {
			t.Error("a relay gets the shared secret, from which stream keys are derived")
		}
		for _, expected := range []bool{true, false} {
			ticket := issuer.SignTicket(Ticket{Kind: TicketHLS, NotBefore: time.Now()}, "shop")
			if _, err := started.VerifyTicket(ticket, "shop", time.Now()); (err == nil) != expected {
				t.Errorf("a ticket of the replaced key has error %v, expected acceptance %t", err, expected)
			}
			time.Sleep(2 * time.Hour)
		}
	})
}

func TestEveryRevocationApplies(t *testing.T) {
	var keys Keys
	keys.SetTrust(topology.Trust{Generation: 1, RevokedIDs: []string{replicaIdentity.NodeID}})
	keys.SetTrust(topology.Trust{Generation: 1, RevokedIDs: []string{edgeIdentity.NodeID}}) // of a restored directory
	for _, peer := range []Identity{replicaIdentity, edgeIdentity} {
		if keys.CheckPeer(peer) == nil {
			t.Errorf("the revoked %v is accepted", peer)
		}
	}
}

func TestRelayAcceptsSkippedTicketKeyDuringTheOverlap(t *testing.T) {
	_, root := createKeyring(t)
	testutil.RunInBubble(t, func(t *testing.T) {
		directory, central, edge := issueAndLoad(t, root, replicaIdentity), new(Keys), new(Keys)
		central.SetTicketKeys(directory.deriveTicketKeys(1))
		latest := directory.deriveTicketKeys(3)
		directory.AddSkippedKeys(&latest, 0)
		edge.ReplaceTicketKeys(latest)
		ticket := central.SignTicket(Ticket{Kind: TicketResume, NotBefore: time.Now()}, "shop")
		_, err := edge.VerifyTicket(ticket, "shop", time.Now())
		requireNoError(t, err)
		time.Sleep(ticketKeyOverlap + time.Second)
		if _, err := edge.VerifyTicket(ticket, "shop", time.Now()); err == nil {
			t.Error("the skipped key is accepted after the overlap")
		}
	})
}

func TestOnlyTheDirectorySignsRevocations(t *testing.T) {
	keys, root := createKeyring(t)
	_, otherRoot := createKeyring(t)
	for _, signerRoot := range []string{otherRoot, root} {
		signer := issueAndLoad(t, signerRoot, replicaIdentity)
		signer.SetTrust(topology.Trust{Generation: 1, RevokedIDs: []string{edgeIdentity.NodeID}})
		token, _, err := signer.SignTrust()
		requireNoError(t, err)
		keys.origin.ApplySignedTrust(token)
		if err := keys.origin.CheckPeer(edgeIdentity); (err != nil) != (signerRoot == root) {
			t.Errorf("CheckPeer returns %v after a token of this cluster: %t", err, signerRoot == root)
		}
	}
}

func TestRevocationOfARestoredDirectoryIsPassedOn(t *testing.T) {
	keys, root := createKeyring(t)
	for _, trust := range []topology.Trust{
		{Generation: 1, RevokedIDs: []string{"a"}}, {Generation: 2, RevokedIDs: []string{"a", "b"}}, {Generation: 1, RevokedIDs: []string{"c"}},
	} {
		signer := issueAndLoad(t, root, replicaIdentity)
		signer.SetTrust(trust)
		token, _, err := signer.SignTrust()
		requireNoError(t, err)
		keys.origin.ApplySignedTrust(token)
	}
	count := 0
	for token, serial := keys.origin.GetNextSignedTrust(0); token != ""; token, serial = keys.origin.GetNextSignedTrust(serial) {
		keys.relay.ApplySignedTrust(token)
		count++
	}
	if revoked := keys.relay.trust.getTrust().RevokedIDs; len(revoked) != 3 || count != 2 {
		t.Errorf("%d tokens revoke %q, expected that 2 revoke a, b and c", count, revoked)
	}
}
