package auth

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestRenewedCloudCertificateOutlastsRotation(t *testing.T) {
	_, root := createKeyring(t)
	oldReplica := issueAndLoad(t, root, replicaIdentity)
	image, err := IssueCloudKeys(root)
	requireNoError(t, errors.Join(err, RotateKeys(root, StepTrust), RotateKeys(root, StepSwitch)))
	relay, err := LoadNodeKeys(image, Identity{Role: topology.RoleRelay, NodeID: "cloud-1", Tier: topology.TierCloud})
	requireNoError(t, errors.Join(err, RotateKeys(root, StepRetire)))
	var enrolledKey ed25519.PublicKey
	requireNoError(t, relay.Enroll(t.TempDir(), func(key ed25519.PublicKey) ([]byte, error) {
		enrolledKey = key
		return oldReplica.IssueCloudCertificate("cloud-1", key)
	}))
	replica := issueAndLoad(t, root, replicaIdentity)
	for _, isRenewed := range []bool{false, true} {
		_, err := connectPeers(t, relay, replica, topology.RoleDirectory)
		if (err == nil) != isRenewed || replica.IsOtherAuthority(relay.GetEnrollmentAuthority()) == isRenewed {
			t.Fatalf("renewed=%t: the connection has error %v", isRenewed, err)
		}
		chain, err := replica.IssueCloudCertificate("cloud-1", enrolledKey)
		requireNoError(t, errors.Join(err, relay.RenewCertificate(chain)))
	}
}
