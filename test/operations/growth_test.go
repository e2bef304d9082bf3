package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// operator runs the commands of the manual against one cluster.
type operator struct {
	*cluster.Cluster
	t *testing.T
}

// startGrowableCluster starts one of two shards.
func startGrowableCluster(t *testing.T) operator {
	t.Parallel()
	return operator{harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Scenario.Topology.Origins.Shards, options.AddedShardCount = 2, 1
	}), t}
}

// addShard follows docs/guides/maintenance.md.
func addShard(ctx context.Context, c *cluster.Cluster) error {
	_, err := c.Admin.GrowShards(ctx, c.Scenario.Topology.Origins.Shards)
	for _, node := range c.ListNodes() {
		if err == nil && c.IsAddedLater(node.Spec) {
			err = node.Start()
		}
	}
	return err
}

func (o operator) addShard() {
	requireNoError(o.t, addShard(o.t.Context(), o.Cluster))
	harness.WaitUntil(o.t, "the shard is in the table", func() bool { return !strings.Contains(o.runAdmin("shard", "list"), "is added once") })
}

func (o operator) runAdmin(arguments ...string) string {
	o.t.Helper()
	return string(runProgram(o.t, "", slices.Concat([]string{harness.GetBinary()}, arguments, []string{"--keys", o.KeyDirectory, "--admin", strings.Join(o.ListAdminURLs(), ",")})...))
}

func (o operator) signToken(scope auth.Scope, stream string) string {
	return signToken(o.t, o.GetKeys(), scope, stream, time.Now())
}

func (o operator) getRelayURL() string {
	return o.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[0]
}

// recordClip returns the epoch and the MP4 file of a new broadcast.
func (o operator) recordClip(stream string) (uint32, []byte) {
	o.t.Helper()
	runProgram(o.t, "", harness.GetBinary(), "publish", stream, "--clip", "--duration", "2s", "--relay", o.getRelayURL(), "--token", o.signToken(auth.ScopePublish, stream))
	described, err := o.Admin.GetStream(o.t.Context(), stream)
	requireNoError(o.t, err)
	statusCode, video := o.fetchRecording(stream, described.Epoch)
	if statusCode != http.StatusOK {
		o.t.Fatalf("epoch %d of %q gives status %d: %s", described.Epoch, stream, statusCode, video)
	}
	return described.Epoch, video
}

// fetchRecording returns the first answer other than 503.
func (o operator) fetchRecording(stream string, epoch uint32) (statusCode int, video []byte) {
	o.t.Helper()
	harness.WaitUntil(o.t, "replay is available", func() bool {
		response, body := fetchURL(o.t, http.MethodGet, fmt.Sprintf("%s/v1/streams/%s/broadcasts/%d/video.mp4?token=%s", o.getRelayURL(), stream, epoch, o.signToken(auth.ScopeReplay, stream)))
		statusCode, video = response.StatusCode, []byte(body)
		return statusCode != http.StatusServiceUnavailable
	})
	return statusCode, video
}

func (o operator) requireRecording(stream string, epoch uint32, expected []byte) {
	o.t.Helper()
	if statusCode, video := o.fetchRecording(stream, epoch); !bytes.Equal(video, expected) {
		o.t.Errorf("epoch %d of %q gives status %d and %d bytes, expected the %d that were recorded", epoch, stream, statusCode, len(video), len(expected))
	}
}

func (o operator) requireShard(stream string, expected int) {
	o.t.Helper()
	if described, err := o.Admin.GetStream(o.t.Context(), stream); err != nil || described.Shard != expected {
		o.t.Fatalf("stream is %+v, %v, expected shard %d", described, err, expected)
	}
}

// listMovingStreams returns names whose group the second shard takes.
func listMovingStreams(count int) (names []string) {
	table := topology.ShardTable{Count: 1}.AddShard(2)
	for index := 0; len(names) < count; index++ {
		if name := fmt.Sprint("seller", index); len(table.ListAssignments(name)) == 2 {
			names = append(names, name)
		}
	}
	return names
}

// requestIngest asks for a grant, or attaches one.
func (o operator) requestIngest(stream, grant string) (statusCode int, body string) {
	ingest := wire.IngestRequest{Stream: stream, Grant: grant, Broadcast: segment.Broadcast{Format: segment.FormatSynthetic, Renditions: renditions}}
	ingest.Token = o.signToken(auth.ScopePublish, stream)
	request, err := ingest.NewHTTPRequest(o.getRelayURL() + ingest.FormatTarget())
	requireNoError(o.t, err)
	response, body, err := sendRequest(new(http.Transport), request)
	requireNoError(o.t, err)
	return response.StatusCode, body
}

func TestStreamsMoveToAnAddedShard(t *testing.T) {
	o, names := startGrowableCluster(t), listMovingStreams(3)
	recorded, onAir, granted := names[0], names[1], names[2]
	startBroadcast(t, o.Cluster, onAir, o.signToken(auth.ScopePublish, onAir))
	oldEpoch, oldVideo := o.recordClip(recorded)
	var oldGrant wire.IngestGrant
	_, body := o.requestIngest(granted, "")
	if requireNoError(t, json.Unmarshal([]byte(body), &oldGrant)); oldGrant.Grant == "" {
		t.Fatalf("the answer %s has no grant", body)
	}
	o.addShard()

	// A takeover stays on the shard of its show.
	startBroadcast(t, o.Cluster, onAir, o.signToken(auth.ScopePublish, onAir))
	o.requireShard(onAir, 0)
	watchOneSegment(t, o.Cluster, onAir, "")

	// The old shard refuses an epoch that one on the new shard has superseded, also after a restart.
	publisher := startBroadcast(t, o.Cluster, granted, o.signToken(auth.ScopePublish, granted))
	o.requireShard(granted, 1)
	watchOneSegment(t, o.Cluster, granted, "")
	publisher.Abort()
	for _, node := range o.ListNodes() {
		if node.Tier == scenario.TierOrigin && node.Shard == 0 {
			node.Kill()
			requireNoError(t, node.Start())
		}
	}
	var statusCode int
	harness.WaitUntil(t, "the old shard answers", func() bool {
		statusCode, body = o.requestIngest(granted, oldGrant.Grant)
		return statusCode != http.StatusServiceUnavailable
	})
	if !strings.Contains(body, wire.CodeSuperseded) {
		t.Errorf("the old grant gets status %d and %q, expected %q", statusCode, body, wire.CodeSuperseded)
	}

	// Until the directory has seen the end of the first show, the next epoch continues it.
	var newEpoch uint32
	var newVideo []byte
	harness.WaitUntil(t, "the next show is on the new shard", func() bool {
		time.Sleep(3 * time.Second)
		newEpoch, newVideo = o.recordClip(recorded)
		described, err := o.Admin.GetStream(t.Context(), recorded)
		return err == nil && described.Shard == 1
	})
	o.requireRecording(recorded, oldEpoch, oldVideo)
	o.requireRecording(recorded, newEpoch, newVideo)
	var listing struct{ Broadcasts []storedBroadcast }
	requireNoError(t, json.Unmarshal(runProgram(t, "", harness.GetBinary(), "replay", recorded, "--json", "--relay", o.getRelayURL(), "--token", o.signToken(auth.ScopeReplay, recorded)), &listing))
	if stored := listing.Broadcasts; len(stored) < 2 || stored[0].Broadcast.Epoch != newEpoch || stored[len(stored)-1].Broadcast.Epoch != oldEpoch {
		t.Errorf("the listing is %+v, expected epochs %d down to %d", stored, newEpoch, oldEpoch)
	}
}
