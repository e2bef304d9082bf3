package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// createUpgradedKeys returns keys of a release with a shared secret, and a stream key that was signed with that.
func createUpgradedKeys(t *testing.T) (root, streamKey string) {
	_, root = createKeyring(t)
	err := os.WriteFile(filepath.Join(root, "relay", sharedSecretFile), encodePEM("VOKALO TICKET SECRET", generateSecret()), 0o600)
	requireNoError(t, errors.Join(err, writeCompactKey(root)))
	streamKey, err = loadKeyring(t, root).admin.SignCompactToken("shop", newPublishRight(time.Hour))
	requireNoError(t, errors.Join(err, RemoveSharedKeys(root)))
	return root, streamKey
}

func TestRotationVoidsRemainingSharedSecret(t *testing.T) {
	root, streamKey := createUpgradedKeys(t)
	directory, err := IssueNodeKeys(root, replicaIdentity)
	requireNoError(t, err)
	secret, err := os.ReadFile(filepath.Join(directory, sharedSecretFile))
	requireNoError(t, err)
	for index, step := range []RotationStep{StepTrust, StepSwitch, StepRetire, StepRetire, StepTrust} {
		requireNoError(t, errors.Join(RotateKeys(root, step), os.WriteFile(filepath.Join(directory, sharedSecretFile), secret, 0o600)))
		keys, err := LoadNodeKeys(directory, replicaIdentity)
		requireNoError(t, err)
		if _, err := keys.VerifyPublishToken(streamKey, "shop"); (err == nil) != (index < 2) {
			t.Errorf("after step %d (%s), the old stream key has error %v", index, step, err)
		}
	}
}

func TestTokenFromTheFutureIsRefused(t *testing.T) {
	keys, root := createKeyring(t)
	directory := issueAndLoad(t, root, replicaIdentity)
	for lead, expected := range map[time.Duration]bool{30 * time.Second: true, 8 * time.Hour: false} {
		issuedAt := time.Now().Add(lead)
		right := PublishRight{IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(time.Hour)}
		for _, sign := range []func(string, PublishRight) (string, error){keys.admin.SignCompactToken, keys.admin.SignPublishJWT} {
			token, err := sign("shop", right)
			requireNoError(t, err)
			if _, err := directory.VerifyPublishToken(token, "shop"); (err == nil) != expected {
				t.Errorf("a publish token from %v ahead has error %v", lead, err)
			}
		}
		token, err := keys.admin.SignToken(ScopePlay, "shop", issuedAt, time.Hour)
		if err != nil || directory.PermitsWaitingViewer(token, "shop", time.Now()) != expected {
			t.Errorf("a waiting viewer's token from %v ahead: error %v, expected acceptance %t", lead, err, expected)
		}
	}
}

func TestRelayWithASlowClockAcceptsFreshTokens(t *testing.T) {
	keys, _ := createKeyring(t)
	now, lag := time.Now(), 10*time.Minute
	keys.relay.TicketClock.Start(now)
	keys.relay.TicketClock.Synchronize(now, now.Add(lag))
	for lead, expected := range map[time.Duration]bool{lag: true, 2 * lag: false} {
		token, err := keys.admin.SignToken(ScopePlay, "shop", now.Add(lead), time.Hour)
		requireNoError(t, err)
		if _, err := keys.relay.VerifyToken(token, ScopePlay, "shop"); (err == nil) != expected {
			t.Errorf("a token from %v ahead of a relay that is %v slow has error %v", lead, lag, err)
		}
	}
}

func TestKeysOfReplicasRecordRetirements(t *testing.T) {
	root, _ := createUpgradedKeys(t)
	issuedBefore, err := IssueNodeKeys(root, replicaIdentity)
	requireNoError(t, err)
	for _, isOfStreamKeys := range []bool{false, true} {
		requireNoError(t, RecordRetirements(root, isOfStreamKeys))
		before, err := LoadNodeKeys(issuedBefore, replicaIdentity)
		requireNoError(t, err)
		after := issueAndLoad(t, root, Identity{Role: replicaIdentity.Role, NodeID: "replacement"})
		for _, keys := range []*Keys{before, after, loadKeyring(t, root).admin} {
			if keys.Retirements.AcceptsSharedCertificates() || keys.Retirements.HasRetiredStreamKeys != isOfStreamKeys {
				t.Errorf("the keys of %v record %+v after a retirement with isOfStreamKeys=%t", keys.Identity, keys.Retirements, isOfStreamKeys)
			}
		}
	}
}
