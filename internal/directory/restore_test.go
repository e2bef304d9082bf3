package directory_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestRestoreFromBackupContinuesAboveWhatRelaysKnow(t *testing.T) {
	cluster, relay := startShop(t)
	backup := cluster.fetchCheckpoint()
	backup.MissingOriginCount = 2
	later := backup
	later.Version += 5
	later.Trust = topology.Trust{Generation: 1, RevokedIDs: []string{"stolen"}}
	for _, checkpoint := range []topology.Checkpoint{later, backup} {
		previous := relay.GetView()
		cluster.restoreDirectory(checkpoint)
		waitUntil(t, "the relay has higher tokens from the restored directory", func() bool {
			return relay.GetView().LastToken>>32 > previous.LastToken>>32
		})
	}
	if trust := relay.GetView().Trust; trust.Generation != 1 || !trust.IsRevoked("stolen") {
		t.Errorf("trust is %+v, expected %+v", trust, later.Trust)
	}
}

func TestRestoreAdoptsShowThatEndedInTheOutage(t *testing.T) {
	cluster, _ := startShop(t)
	checkpoint := cluster.fetchCheckpoint()
	checkpoint.MissingOriginCount = 2
	origin := cluster.startOrigin("b", 0)
	origin.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: 1, Show: 1}}})
	isOpen := func() bool { stream, _ := cluster.admin.GetStream(t.Context(), "shop"); return stream.Open }
	waitUntil(t, "the stream is open", isOpen)
	cluster.startRelay("witness", topology.TierEdge)
	waitUntil(t, "the origin has had a later reply", func() bool { return origin.getRecord("witness").Alive })
	cluster.replicas[0].stop()
	origin.report.Store(&topology.Report{})
	cluster.restoreDirectory(checkpoint)
	waitUntil(t, "the restored directory has the show, which will time out", isOpen)
}

// restoreBackupFromBeforeRetirement returns the trust of a directory that was restored from a backup older than
// `trust retire-certificates`. hasSurvivor keeps running an edge that knew of the retirement. Otherwise only
// the keys have it, as the command leaves them.
func restoreBackupFromBeforeRetirement(t *testing.T, hasSurvivor bool) topology.Trust {
	cluster, central := startShop(t)
	central.stop()
	backup, edge := cluster.fetchCheckpoint(), cluster.startRelay("edge", topology.TierEdge)
	backup.MissingOriginCount = 2
	cluster.sendRequest("", `POST /v1/trust/withdrawals {"shared_certificates":true}`)
	waitUntil(t, "the edge knows of the retirement", func() bool { return edge.IsActivated() && !edge.GetView().Trust.AcceptsSharedCertificates() })
	if !hasSurvivor {
		edge.stop()
		requireNoError(t, auth.RecordRetirements(cluster.keyRoot, false))
	}
	cluster.restoreDirectory(backup)
	newcomer := cluster.startRelay("newcomer", topology.TierCentral)
	cluster.startOrigin("a", 0)
	waitUntil(t, "a new relay has a view", newcomer.IsActivated)
	return newcomer.GetView().Trust
}

func TestRestoreLearnsOfRetiredCertificatesFromAnEdge(t *testing.T) {
	if trust := restoreBackupFromBeforeRetirement(t, true); trust.AcceptsSharedCertificates() {
		t.Errorf("trust is %+v, expected that the shared certificates stay retired", trust)
	}
}

func TestRetirementOutlastsTheLossOfEveryDisk(t *testing.T) {
	if trust := restoreBackupFromBeforeRetirement(t, false); trust.AcceptsSharedCertificates() {
		t.Errorf("trust is %+v, expected that the shared certificates stay retired", trust)
	}
}

func TestRestoredDirectoryDeniesNoNodeOrStream(t *testing.T) {
	cluster, relay := startShop(t)
	checkpoint := cluster.fetchCheckpoint()
	checkpoint.MissingOriginCount = 2
	relay.stop()
	cluster.restoreDirectory(checkpoint)
	// No origin reports, so the stage of adoption does not end.
	waitUntil(t, "the directory takes changes", func() bool {
		statusCode, _ := cluster.sendRequest("", `PATCH /v1/policy {"playback":"token"}`)
		return statusCode == http.StatusOK
	})
	for _, text := range []string{
		"GET /v1/nodes/c0", "POST /v1/nodes/c0/drain", "GET /v1/streams", "GET /v1/streams/shop", "POST /v1/streams/shop/end",
		"POST /v1/streams/shop/cues {}", "POST /v1/streams/shop/end?revoke=true", "DELETE /v1/streams/shop/recordings",
		`POST /v1/trust/withdrawals {"node":"c0"}`,
	} {
		cluster.requireAnswer(http.StatusServiceUnavailable, "", text)
	}
}

func TestRestoredDirectoryDeniesNoStreamOfAMissingShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{ShardCount: 2})
	checkpoint := topology.Checkpoint{
		ClusterID: cluster.getStatus().ClusterID, Lineage: topology.Lineage{CheckpointID: topology.CheckpointID{DirectoryID: "lost", Version: 5}},
		Shards: topology.ShardTable{Count: 2}, Policy: topology.Policy{Playback: topology.PlaybackPublic}, MissingOriginCount: 4,
	}
	cluster.restoreDirectory(checkpoint)
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Checkpoint: new(topology.CheckpointReport)})
	waitUntil(t, "the origin has a checkpoint", func() bool { return origin.GetCheckpoint() != nil })
	origin.report.Store(&topology.Report{Checkpoint: &topology.CheckpointReport{CheckpointID: origin.GetCheckpoint().CheckpointID}})
	waitUntil(t, "the adoption has ended", func() bool {
		statusCode, _ := cluster.sendRequest("", "GET /v1/streams")
		return statusCode == http.StatusOK
	})
	for index := range 8 {
		name := fmt.Sprint("shop-", index)
		expected := []int{http.StatusNotFound, http.StatusServiceUnavailable}[checkpoint.Shards.ListAssignments(name).ResolveShard(0)]
		cluster.requireAnswer(expected, "", "GET /v1/streams/"+name)
		cluster.requireAnswer(expected, "", "POST /v1/streams/"+name+"/end")
	}
}
