package directory_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func hasEndEvent(stream admin.Stream) bool {
	return slices.ContainsFunc(stream.Events, func(event admin.Event) bool { return event.Message == "stream ended by an operator" })
}

func TestEventsOutlastRestartOfAllReplicas(t *testing.T) {
	cluster, _ := startShop(t)
	_, err := cluster.admin.EndStream(t.Context(), "shop", false)
	requireNoError(t, err)
	for range 2 {
		cluster.restartReplica(cluster.replicas[0], cluster.replicas[0].settings.DataDirectory)
		if stream, err := cluster.admin.GetStream(t.Context(), "shop"); err != nil || !hasEndEvent(stream) {
			t.Fatalf("events %+v, error %v; expected the operator's end", stream.Events, err)
		}
	}
}

func TestNewLeaderDoesNotReportLiveStreamAsEnded(t *testing.T) {
	cluster, _ := startShop(t)
	cluster.startOrigin("a", 0).report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: 1}}})
	waitUntil(t, "the stream is live", func() bool { stream, _ := cluster.admin.GetStream(t.Context(), "shop"); return stream.Open })
	for range 3 {
		cluster.restartReplica(cluster.replicas[0], cluster.replicas[0].settings.DataDirectory)
		if stream, err := cluster.admin.GetStream(t.Context(), "shop"); err != nil || !stream.Open {
			t.Fatalf("state %q, error %v; expected an open stream", stream.State, err)
		}
	}
}

func TestStatusNamesRestoreInsteadOfItsSymptoms(t *testing.T) {
	cluster, _ := startShop(t)
	cluster.restoreDirectory(cluster.fetchCheckpoint())
	if problems := cluster.getStatus().Problems; len(problems) != 1 || problems[0].Kind != "directory_restoring" {
		t.Fatalf("problems %+v, expected only directory_restoring", problems)
	}
}

func TestNodeRepeatsItsLastEventsToANewLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	relay, path := cluster.startRelayBehindProxy("c0")
	_, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	hasEvent := func() bool { stream, _ := cluster.admin.GetStream(t.Context(), "shop"); return len(stream.Events) == 1 }
	relay.report.Store(&topology.Report{Events: []topology.StreamEvent{{Stream: "shop", Message: "attached"}}})
	waitUntil(t, "the leader has the event", hasEvent)
	path.blocked.Store(true)
	relay.report.Store(&topology.Report{})
	replica := cluster.replicas[0]
	replica.stop()
	requireNoError(t, os.Remove(filepath.Join(replica.settings.DataDirectory, "journal.v1")))
	path.blocked.Store(false)
	cluster.startReplica(replica)
	waitUntil(t, "the new leader has the event", hasEvent)
}

func TestCueRetryAtANewLeaderGetsTheSameID(t *testing.T) {
	cluster, relay := startShop(t)
	setCueID := func(id uint32) {
		ingest := &topology.IngestReport{Epoch: 1, AcceptsCues: true, CueID: id}
		relay.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Ingest: ingest}}})
	}
	setCueID(0)
	first, err := cluster.admin.PostCue(t.Context(), "shop", []byte(`{"product":1}`))
	requireNoError(t, err)
	waitUntil(t, "the gateway has the cue", func() bool { return len(relay.TakeCues()) > 0 })
	cluster.replicas[0].stop()
	setCueID(first.ID)
	time.Sleep(4 * time.Second) // a heartbeat with the earlier report is retried for 3 s
	cluster.startReplica(cluster.replicas[0])
	if retry, err := cluster.admin.PostCue(t.Context(), "shop", []byte(`{"product":1}`)); err != nil || retry != first {
		t.Errorf("the retry has %+v and error %v, expected %+v", retry, err, first)
	}
}

func TestReplicaWithASlowClockAcceptsAndRevokesFreshTokens(t *testing.T) {
	cluster, relay := startShop(t)
	const lag = 10 * time.Minute
	origins := []*testNode{cluster.startOrigin("a", 0), cluster.startOrigin("b", 0)}
	for _, node := range append(origins, relay) {
		node.report.Store(&topology.Report{WallTime: time.Now().Add(lag).UnixMilli()})
	}
	issuedAt := time.Now().Add(lag - 2*time.Minute) // the reported time stands still
	token := cluster.signPublishToken(issuedAt)
	waitUntil(t, "the token opens a stream", func() bool { _, err := relay.OpenBroadcast(t.Context(), "other", token); return err == nil })
	_, err := cluster.admin.EndStream(t.Context(), "shop", true)
	requireNoError(t, err)
	if _, err := relay.OpenBroadcast(t.Context(), "shop", token); !errors.Is(err, topology.ErrRevoked) {
		t.Errorf("a token from before the revocation has error %v, expected ErrRevoked", err)
	}
}
