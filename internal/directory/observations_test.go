package directory_test

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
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
