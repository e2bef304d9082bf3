package auth

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// keyring holds one snapshot of every role's keys.
type keyring struct{ admin, directory, origin, relay *Keys }

var requireNoError = testutil.RequireNoError

func loadKeyring(t testing.TB, root string) keyring {
	loadRole := func(role topology.Role) *Keys {
		keys, err := LoadRoleKeys(root, role)
		requireNoError(t, err)
		return keys
	}
	admin, err := LoadSigningKeys(root)
	requireNoError(t, err)
	return keyring{admin, loadRole(topology.RoleDirectory), loadRole(topology.RoleOrigin), loadRole(topology.RoleRelay)}
}

func createKeyring(t testing.TB) (keyring, string) {
	root := t.TempDir()
	requireNoError(t, CreateKeys(root))
	return loadKeyring(t, root), root
}

// connectPeers returns the role that the server verified.
func connectPeers(t *testing.T, client, server *Keys, serverRole topology.Role) (topology.Role, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.NewServerConfig())
	requireNoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer socket.Close()
	go tls.Client(socket, client.NewClientConfig(serverRole)).Handshake() // a refusal reaches the server as an alert
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	err = accepted.(*tls.Conn).Handshake()
	return GetPeer(new(accepted.(*tls.Conn).ConnectionState())).Role, err
}

// verifyCredentials returns how verifier judges issuer's certificate, token, grant and ticket.
func verifyCredentials(t *testing.T, issuer, verifier keyring) []error {
	now := time.Now()
	token, tokenError := issuer.admin.SignToken(ScopePublish, "shop", now, time.Hour)
	grant, grantError := issuer.directory.SignGrant(Grant{Stream: "shop", Epoch: 1})
	requireNoError(t, errors.Join(tokenError, grantError))
	_, certificateError := connectPeers(t, issuer.relay, verifier.origin, topology.RoleOrigin)
	_, tokenError = verifier.relay.VerifyToken(token, ScopePublish, "shop")
	_, grantError = verifier.origin.VerifyGrant(grant)
	_, ticketError := verifier.relay.VerifyTicket(issuer.relay.SignTicket(Ticket{Kind: TicketResume, NotBefore: now}, "shop"), "shop", now)
	return []error{certificateError, tokenError, grantError, ticketError}
}

func TestRotationKeepsConsecutiveStepsCompatible(t *testing.T) {
	original, root := createKeyring(t)
	if RotateKeys(root, StepSwitch) == nil || RotateKeys(root, "") == nil || CreateKeys(root) == nil {
		t.Fatal("a step out of order, or a second creation, succeeded")
	}
	previous := original
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
		current := loadKeyring(t, root)
		requireNoError(t, errors.Join(append(verifyCredentials(t, previous, current), verifyCredentials(t, current, previous)...)...))
		if previous = current; step != StepRetire {
			requireNoError(t, RotateKeys(root, step)) // as after an interruption
		}
	}
	for index, err := range verifyCredentials(t, original, previous) {
		if err == nil {
			t.Errorf("old credential %d is still accepted", index)
		}
	}
	requireNoError(t, RotateKeys(root, StepTrust))
}

func TestRolesAreSeparate(t *testing.T) {
	keys, root := createKeyring(t)
	if role, err := connectPeers(t, keys.relay, keys.directory, topology.RoleDirectory); err != nil || role != topology.RoleRelay {
		t.Errorf("role is %q, error %v", role, err)
	}
	for _, role := range []topology.Role{topology.RoleDirectory, topology.RoleOrigin} {
		if _, err := connectPeers(t, keys.origin, keys.relay, role); err == nil {
			t.Errorf("a relay served as %s", role)
		}
	}
	for _, name := range []string{authorityKeyFile, tokenPrivateFile, grantPrivateFile, sharedSecretFile, privateKeyFile} {
		if _, err := os.Stat(filepath.Join(root, "relay", name)); err == nil {
			t.Errorf("a relay holds %s", name)
		}
	}
}

func TestExpiryToleratesClockStep(t *testing.T) {
	keys, _ := createKeyring(t)
	for expiredFor, isValid := range map[time.Duration]bool{-time.Hour: true, 30 * time.Second: true, 2 * clockTolerance: false} {
		token, err := keys.admin.SignToken(ScopePlay, AnyStream, time.Now().Add(-expiredFor-time.Hour), time.Hour)
		requireNoError(t, err)
		if _, err := keys.relay.VerifyToken(token, ScopePlay, "shop"); (err == nil) != isValid {
			t.Errorf("a token that expired %v ago gave %v", expiredFor, err)
		}
	}
}

func TestTicketRoundTrip(t *testing.T) {
	keys, _ := createKeyring(t)
	now := time.UnixMilli(1_800_000_000_000)
	for _, ticket := range []Ticket{{Kind: TicketQueue, NotBefore: now, Waited: 1500 * time.Millisecond}, {Kind: TicketResume, NotBefore: now, Session: 1 << 63}} {
		encoded := keys.relay.SignTicket(ticket, "shop")
		if decoded, err := keys.relay.VerifyTicket(encoded, "shop", now.Add(TicketLifetime)); err != nil || decoded != ticket {
			t.Errorf("got %+v, %v; expected %+v", decoded, err, ticket)
		}
		for index := range len(encoded) {
			changed := []byte(encoded)
			changed[index] ^= 1
			if _, err := keys.relay.VerifyTicket(string(changed), "shop", now); err == nil {
				t.Errorf("a change at index %d was accepted", index)
			}
		}
	}
}

// FuzzCredentials presents mutations of another cluster's credentials.
func FuzzCredentials(f *testing.F) {
	keys, _ := createKeyring(f)
	foreign, _ := createKeyring(f)
	token, tokenError := foreign.admin.SignToken(ScopePlay, "shop", time.Now(), time.Hour)
	grant, grantError := foreign.directory.SignGrant(Grant{Stream: "shop", Epoch: 1})
	requireNoError(f, errors.Join(tokenError, grantError))
	for _, seed := range []string{token, grant, foreign.relay.SignTicket(Ticket{Kind: TicketResume, NotBefore: time.Now()}, "shop")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, tokenError := keys.relay.VerifyToken(text, ScopePlay, "shop")
		_, grantError := keys.relay.VerifyGrant(text)
		_, ticketError := keys.relay.VerifyTicket(text, "shop", time.Now())
		if tokenError == nil || grantError == nil || ticketError == nil {
			t.Errorf("accepted %q", text)
		}
	})
}

func TestRotationKeepsTheClusterID(t *testing.T) {
	root := t.TempDir()
	requireNoError(t, CreateClusterKeys(root, "shop"))
	for _, step := range RotationSteps {
		requireNoError(t, RotateKeys(root, step))
		keys, err := LoadRoleKeys(root, topology.RoleOrigin)
		if requireNoError(t, err); keys.ClusterID != "shop" {
			t.Errorf("after step %s the cluster ID is %q, expected shop", step, keys.ClusterID)
		}
	}
}
