package directory_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// These tests are expected failures. Each has an entry under "Known issues" in the README.

// outageTimeout is how long a test waits for something that an open bug prevents.
const outageTimeout = 5 * time.Second

// reportKnownIssue skips the test while its bug is present, and passes it otherwise.
func reportKnownIssue(t *testing.T, isPresent bool, symptom string) {
	t.Helper()
	if isPresent {
		t.Skip("XFAIL: " + symptom)
	}
	t.Log("XPASS: this did not occur: " + symptom)
}

func TestCutOffNodeRefusesRevokedNode(t *testing.T) {
	cluster, connected := startShop(t)
	isolated, path := cluster.startRelayBehindProxy("isolated")
	revoked := cluster.startRelay("stolen", topology.TierEdge)
	waitUntil(t, "the edge is activated", revoked.IsActivated)
	path.blocked.Store(true)
	cluster.sendRequest("", `POST /v1/trust/withdrawals {"node":"stolen"}`)
	waitUntil(t, "a connected relay refuses the edge", func() bool { return connected.keys.CheckPeer(revoked.keys.Identity) != nil })
	reportKnownIssue(t, isolated.keys.CheckPeer(revoked.keys.Identity) == nil, "a relay that is cut off accepts the revoked certificate")
}

func TestFilesOfAnEdgeForgeNoTicket(t *testing.T) {
	cluster, verifier := startShop(t)
	edge := cluster.startRelay("stolen", topology.TierEdge)
	waitUntil(t, "the edge has saved its ticket key", func() bool {
		_, err := os.Stat(edge.settings.DataDirectory + "/ticket-keys.v1")
		return err == nil
	})
	edge.stop()
	stolenKeys := cluster.loadNodeKeys(edge.settings)
	_, err := agent.New(edge.settings, stolenKeys, discardLogger) // it only reads the files
	requireNoError(t, err)
	forged := stolenKeys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: time.Now(), Session: 1}, "shop")
	_, err = verifier.keys.VerifyTicket(forged, "shop", time.Now())
	reportKnownIssue(t, err == nil, "another relay accepts a resume ticket that was signed with an edge's files")
}

func TestReplicaRestartsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	cluster.waitUntilCaughtUp()
	cluster.replicas[0].stop()
	cluster.restartReplica(cluster.replicas[1], cluster.replicas[1].settings.DataDirectory)
	ctx, cancel := context.WithTimeout(t.Context(), outageTimeout)
	defer cancel()
	_, err := cluster.admin.GetStatus(ctx)
	reportKnownIssue(t, err != nil, "two running replicas of three have no leader")
}

func TestLadderChangesWhileTheDirectoryIsDown(t *testing.T) {
	cluster, relay := startShop(t)
	cluster.replicas[0].stop()
	ctx, cancel := context.WithTimeout(t.Context(), outageTimeout)
	defer cancel()
	_, err := relay.OpenBroadcast(ctx, "shop", relay.publishToken)
	reportKnownIssue(t, err != nil, "a running stream gets no epoch for another resolution")
}

func TestRetirementOutlastsTheLossOfEveryDisk(t *testing.T) {
	reportKnownIssue(t, restoreBackupFromBeforeRetirement(t, false).AcceptsSharedCertificates(), "the shared certificates are accepted again")
}

func TestRestoreKeepsTheEnrolledKey(t *testing.T) {
	const id = "auto-1"
	activation := &state.Activation{Node: topology.Node{ID: id, Role: topology.RoleRelay, Tier: topology.TierCloud, Address: "cloud:1", EgressRate: 1}}
	lost := state.New()
	for _, command := range []state.Command{
		{Initialize: 1}, {Upgrade: state.LatestVersion}, {Identify: &state.Identity{ClusterID: "cluster", DirectoryID: "first"}},
		{RecordInstance: id}, {Enroll: &state.Enrollment{NodeID: id, PublicKey: []byte("key")}}, {Activate: activation},
	} {
		requireNoError(t, lost.Apply(command).Err)
	}
	checkpoint, err := lost.MakeCheckpoint(scan.NoLock{}, topology.CheckpointReport{})
	requireNoError(t, err)
	restored, err := state.Restore(checkpoint)
	requireNoError(t, err)
	requireNoError(t, restored.Apply(state.Command{Activate: activation}).Err)
	reportKnownIssue(t, restored.Nodes[id].EnrolledKey == nil, "a rotation cannot renew the certificate of an adopted instance")
}
