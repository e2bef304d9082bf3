package operations

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func (o operator) listNodes(tier scenario.Tier) (nodes []*cluster.Node) {
	for _, node := range o.ListNodes() {
		if node.Tier == tier {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (o operator) killNodes(tier scenario.Tier) {
	for _, node := range o.listNodes(tier) {
		node.Kill()
	}
}

// foundDirectory replaces the disks of replicas with what `vokalo directory` writes for arguments, and starts every replica.
func (o operator) foundDirectory(replicas []*cluster.Node, arguments ...string) {
	o.killNodes(scenario.TierDirectory)
	for _, replica := range replicas {
		requireNoError(o.t, replica.ReplaceDisk(nil))
		runProgram(o.t, "", append([]string{harness.GetBinary(), "directory", "--config", replica.GetConfigPath()}, arguments...)...)
	}
	for _, replica := range o.listNodes(scenario.TierDirectory) {
		requireNoError(o.t, replica.Start())
	}
}

func (o operator) saveCheckpoint() (path string) {
	path = filepath.Join(o.t.TempDir(), "checkpoint.json")
	runProgram(o.t, "", harness.GetBinary(), "checkpoint", "--keys", o.KeyDirectory, "--output", path, "--origins", strings.Join(o.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress), ","))
	return path
}

func (o operator) waitUntilReady() {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), harness.WaitTimeout)
	defer cancel()
	requireNoError(o.t, o.WaitUntilReady(ctx))
}

func (o operator) waitUntilErased(stream string) {
	o.t.Helper()
	harness.WaitUntil(o.t, "both halls have erased "+stream, func() bool { return strings.Contains(o.runAdmin("stream", "deletion", stream), "Both halls") })
}

func (o operator) requireDeleted(stream string, epoch uint32) {
	o.t.Helper()
	if statusCode, _ := o.fetchRecording(stream, epoch); statusCode != http.StatusNotFound {
		o.t.Errorf("the deleted epoch %d of %q gives status %d, expected 404", epoch, stream, statusCode)
	}
}

// requireGone checks the answer that `vokalo export` prints.
func (o operator) requireGone(origin *cluster.Node, stream string, epoch uint32) {
	reader, err := history.Dial(o.t.Context(), cluster.GetNodeAddress(origin.Link.GetEndpoint()), o.GetKeys())
	requireNoError(o.t, err)
	defer reader.Close()
	first := segment.NewSequence(epoch, 0)
	checkResult := func(result history.Result) error {
		if result.Availability != history.Gone {
			return fmt.Errorf("%s answers %v for the deleted segment %v", origin.ID, result.Availability, result.First)
		}
		return nil
	}
	requireNoError(o.t, reader.ReadSegments(o.t.Context(), stream, first, first+1, history.AllRenditions, checkResult))
}

func TestDirectoryIsRestoredAfterTheLossOfItsMajority(t *testing.T) {
	o := startGrowableCluster(t)
	o.addShard()
	moved := listMovingStreams(1)[0]
	keptEpoch, keptVideo := o.recordClip(moved)
	deletedEpoch, _ := o.recordClip("withdrawn")
	staleCheckpoint := o.saveCheckpoint()
	revokedToken := o.signToken(auth.ScopePublish, "banned")
	o.runAdmin("stream", "end", "banned", "--revoke")
	o.runAdmin("policy", "set", "--playback", "token")
	o.runAdmin("sale", "add", moved, "--opens", "1h", "--viewers", "1234")
	o.runAdmin("stream", "delete-recordings", "withdrawn", "--yes")
	o.waitUntilErased("withdrawn")
	running := startBroadcast(t, o.Cluster, stream, o.signToken(auth.ScopePublish, stream))

	replicas, origin := o.listNodes(scenario.TierDirectory), o.listNodes(scenario.TierOrigin)[0]
	origin.Kill()
	for _, arguments := range [][]string{{"--bootstrap"}, {"--restore", staleCheckpoint}} {
		o.foundDirectory(replicas, arguments...)
		requireFailure(t, "docs/guides/recovery.md", "origin", "--config", origin.GetConfigPath())
		if status, err := o.Admin.GetStatus(t.Context()); err != nil || status.Ready || status.Tiers["origin"].LiveCount > 0 {
			t.Fatalf("after %s, the status is %+v, %v, expected no live origin", arguments[0], status, err)
		}
	}

	// The last replica keeps its log, as if the operator had forgotten it.
	o.killNodes(scenario.TierDirectory)
	requireNoError(t, origin.Start())
	harness.WaitUntil(t, "the origin runs without a directory", func() bool { return strings.Count(harness.ReadLog(o.Cluster, origin), "origin started") == 2 })
	o.foundDirectory(replicas[:len(replicas)-1], "--restore", o.saveCheckpoint())
	o.waitUntilReady()

	o.requireRecording(moved, keptEpoch, keptVideo)
	o.requireDeleted("withdrawn", deletedEpoch)
	if _, err := openPublisher(t, o.Cluster, "banned", revokedToken); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked token gives error %v, expected a refusal", err)
	}
	if policy, err := o.Admin.GetPolicy(t.Context()); err != nil || policy.Playback != admin.PlaybackToken {
		t.Errorf("the policy is %+v, %v, expected playback by token", policy, err)
	}
	if sales, err := o.Admin.ListSales(t.Context()); err != nil || len(sales) != 1 || sales[0].ExpectedViewers != 1234 {
		t.Errorf("the sales are %+v, %v, expected the one that was added", sales, err)
	}
	if status, err := o.Admin.GetStatus(t.Context()); err != nil || status.ClusterID != o.GetKeys().ClusterID || status.ClusterID == "" {
		t.Errorf("the cluster ID is %q, %v, expected %q", status.ClusterID, err, o.GetKeys().ClusterID)
	}
	if epoch, _ := o.recordClip(moved); epoch <= keptEpoch {
		t.Errorf("a new broadcast has epoch %d, expected more than %d", epoch, keptEpoch)
	}
	watchOneSegment(t, o.Cluster, stream, o.signToken(auth.ScopePlay, stream))
	harness.WaitUntil(t, "the directory lists the broadcast that ran throughout", func() bool {
		described, err := o.Admin.GetStream(t.Context(), stream)
		return err == nil && described.State == admin.StreamLive
	})
	requireNoError(t, running.Err())
	o.runAdmin("stream", "end", stream)
	harness.WaitUntil(t, "that broadcast is ended", func() bool { return running.Err() != nil })
}

func TestViewerSeesNoGapThroughARestore(t *testing.T) {
	t.Parallel()
	o := operator{harness.StartCluster(t, 2), t}
	startBroadcast(t, o.Cluster, stream, o.signToken(auth.ScopePublish, stream))
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: o.ListAddresses(scenario.TierEdge, cluster.GetPublicURL), Stream: stream})
	requireNoError(t, err)
	defer viewer.Close()
	var sequences []client.Sequence
	readSegments := func(count int) {
		ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
		defer cancel()
		for end := len(sequences) + count; len(sequences) < end; {
			event, err := viewer.ReadEvent(ctx)
			if requireNoError(t, err); event.Kind == client.ViewerSegment {
				sequences = append(sequences, event.Segment.Sequence)
			}
		}
	}
	readSegments(2)
	o.killNodes(scenario.TierDirectory)
	o.foundDirectory(o.listNodes(scenario.TierDirectory), "--restore", o.saveCheckpoint())
	readSegments(10)
	o.waitUntilReady()
	readSegments(2)
	if int(sequences[len(sequences)-1]-sequences[0]) != len(sequences)-1 {
		t.Errorf("the viewer got %v, expected consecutive segments", sequences)
	}
}

func TestDisksRefuseAnotherClusterOrShard(t *testing.T) {
	t.Parallel()
	o, otherKeys := operator{harness.StartCluster(t, 1), t}, filepath.Join(t.TempDir(), "keys")
	requireNoError(t, auth.CreateKeys(otherKeys))
	origin, replica := o.listNodes(scenario.TierOrigin)[0], o.listNodes(scenario.TierDirectory)[0]
	harness.WaitUntil(t, "the origin has a checkpoint", func() bool {
		_, err := os.Stat(filepath.Join(origin.GetDataDirectory(), "segments", "checkpoint.v1.json.gz"))
		return err == nil
	})
	checkpointPath := o.saveCheckpoint()
	origin.Kill()
	replica.Kill()
	requireFailure(t, "belongs to cluster "+o.GetKeys().ClusterID, "origin", "--config", origin.GetConfigPath(), "--key-directory", filepath.Join(otherKeys, "origin"))
	requireFailure(t, "belongs to shard 0", "origin", "--config", origin.GetConfigPath(), "--shard", "1")
	requireFailure(t, o.GetKeys().ClusterID, "directory", "--config", replica.GetConfigPath(), "--key-directory", filepath.Join(otherKeys, "directory"))
	requireFailure(t, "already has a log", "directory", "--config", replica.GetConfigPath(), "--restore", checkpointPath)
	survivor := cluster.GetNodeAddress(o.listNodes(scenario.TierOrigin)[1].Link.GetEndpoint())
	requireFailure(t, "1 of the cluster's 2 origins", "checkpoint", "--keys", o.KeyDirectory, "--output", checkpointPath, "--origins", survivor+","+survivor)
}

// countLogBytes returns the bytes of an origin's log that are not zero.
func countLogBytes(t *testing.T, origin *cluster.Node) (count int) {
	paths, err := filepath.Glob(filepath.Join(origin.GetDataDirectory(), "segments", "*.log"))
	requireNoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		count += len(data) - bytes.Count(data, []byte{0})
	}
	return count
}

func TestDeletedRecordingsNeverReturn(t *testing.T) {
	t.Parallel()
	o := operator{harness.StartCluster(t, 1), t}
	origins := o.listNodes(scenario.TierOrigin)
	keptEpoch, keptVideo := o.recordClip("kept")
	keptSize := countLogBytes(t, origins[0])
	deletedEpoch, deletedVideo := o.recordClip("withdrawn")
	requireErased := func(origin *cluster.Node) {
		t.Helper()
		const maxMetadataSize = 1000
		if size := countLogBytes(t, origin); size > keptSize+maxMetadataSize || len(deletedVideo) < 10*maxMetadataSize {
			t.Errorf("%s has %d bytes, and had %d before the deleted %d", origin.ID, size, keptSize, len(deletedVideo))
		}
	}
	oldDisk := filepath.Join(t.TempDir(), "disk")
	origins[0].Kill()
	requireNoError(t, os.CopyFS(oldDisk, os.DirFS(origins[0].GetDataDirectory())))
	restartWithOldDisk := func(origin *cluster.Node) {
		origin.Kill()
		requireNoError(t, origin.ReplaceDisk(nil))
		requireNoError(t, os.CopyFS(origin.GetDataDirectory(), os.DirFS(oldDisk)))
		requireNoError(t, origin.Start())
	}
	restartWithOldDisk(origins[0])
	o.waitUntilReady()

	adminFlags := []string{"--keys", o.KeyDirectory, "--admin", strings.Join(o.ListAdminURLs(), ",")}
	requireFailure(t, "--yes", append([]string{"stream", "delete-recordings", "withdrawn"}, adminFlags...)...)
	requireFailure(t, "not found", append([]string{"stream", "delete-recordings", "misspelt", "--yes"}, adminFlags...)...)
	o.requireRecording("withdrawn", deletedEpoch, deletedVideo)
	startedAt := time.Now()
	o.runAdmin("stream", "delete-recordings", "withdrawn", "--yes")
	o.requireDeleted("withdrawn", deletedEpoch)
	t.Logf("unreadable after %v", time.Since(startedAt))
	o.waitUntilErased("withdrawn")
	t.Logf("erased after %v", time.Since(startedAt))
	requireErased(origins[0])
	requireErased(origins[1])

	// An old disk answers no relay while it can learn of no deletion, and then learns of it from its peer alone.
	o.killNodes(scenario.TierDirectory)
	resumePeer := origins[1].Pause()
	restartWithOldDisk(origins[0])
	harness.WaitUntil(t, "the old disk is served", func() bool { return strings.Count(harness.ReadLog(o.Cluster, origins[0]), "origin started") == 3 })
	if response, _ := fetchURL(t, http.MethodGet, o.getRelayURL()+"/v1/streams/withdrawn/broadcasts?token="+o.signToken(auth.ScopeReplay, "withdrawn")); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a lone old disk gives status %d, expected 503", response.StatusCode)
	}
	resumePeer()
	o.requireDeleted("withdrawn", deletedEpoch)

	// Both halls return with old disks.
	o.killNodes(scenario.TierOrigin)
	for _, replica := range o.listNodes(scenario.TierDirectory) {
		requireNoError(t, replica.Start())
	}
	for _, origin := range origins {
		restartWithOldDisk(origin)
	}
	o.requireDeleted("withdrawn", deletedEpoch)
	o.waitUntilReady()
	o.waitUntilErased("withdrawn")
	requireErased(origins[0])
	requireErased(origins[1])
	origins[1].Kill()
	requireNoError(t, origins[1].ReplaceDisk(nil))
	origins[0].Kill()
	for _, origin := range origins {
		requireNoError(t, origin.Start())
	}
	o.waitUntilReady()
	for _, origin := range origins {
		o.requireGone(origin, "withdrawn", deletedEpoch)
	}
	o.requireRecording("kept", keptEpoch, keptVideo)
	o.recordClip("withdrawn")
}
