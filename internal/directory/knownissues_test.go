package directory_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/agent"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// These tests are expected failures. Each has an entry in docs/known-issues.md.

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

func TestReplicaCrashesWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, config.Directory{})
	cluster.waitUntilCaughtUp()
	cluster.replicas[0].stop()
	cluster.replicas[1].stop()
	store, err := replica.OpenStore(cluster.replicas[1].settings.DataDirectory, "replica 2 of 3")
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.Persist(replica.Update{}), store.Close())) // removes the record of the stop
	cluster.startReplica(cluster.replicas[1])
	ctx, cancel := context.WithTimeout(t.Context(), outageTimeout)
	defer cancel()
	_, err = cluster.admin.GetStatus(ctx)
	reportKnownIssue(t, err != nil, "two running replicas of three have no leader")
}
