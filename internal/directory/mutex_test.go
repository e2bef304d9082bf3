package directory_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	targetStreamCount, targetRelayCount, targetDeletionCount = 40_000, 800, 100_000
	targetCentralCount                                       = 32
)

// restoreAgedDirectory runs one replica from a checkpoint with targetDeletionCount deleted and revoked streams.
func restoreAgedDirectory(b *testing.B) (*testCluster, *topology.Checkpoint, *replicaProcess) {
	cluster := startCluster(b, 1, config.Directory{})
	replica := cluster.replicas[0]
	replica.stop()
	checkpoint := &topology.Checkpoint{
		ClusterID: cluster.loadKeys(topology.RoleAdmin).ClusterID, IsMergeable: true, EpochBound: 1000,
		MissingOriginCount: len(topology.Halls), // a test node's first report has no checkpoint
		Shards:             topology.ShardTable{Count: 1}, Policy: topology.Policy{Playback: topology.PlaybackPublic},
		Deletions: map[string]topology.Deletion{}, Revocations: map[string]int64{},
	}
	checkpoint.DirectoryID, checkpoint.Version = "lost", targetDeletionCount
	for version := range uint64(targetDeletionCount) {
		name := fmt.Sprint("former-seller-", version)
		checkpoint.Deletions[name], checkpoint.Revocations[name] = topology.Deletion{Epoch: 3, Version: version + 1}, 1
	}
	replica.settings.DataDirectory = b.TempDir()
	requireNoError(b, directory.Restore(replica.settings, checkpoint))
	return cluster, checkpoint, startReplicaProcess(b, replica)
}

// startLoadedOrigin reports every stream, and each checkpoint as erased.
func startLoadedOrigin(b *testing.B, cluster *testCluster, hall string, stored topology.CheckpointID) *testNode {
	var report topology.Report
	for index := range targetStreamCount {
		name := fmt.Sprint("seller-", index)
		report.Streams = append(report.Streams, topology.StreamReport{Stream: name, Epoch: 1, Show: 1})
	}
	origin := cluster.startOrigin(hall, 0)
	startTask(b, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if sent := origin.GetCheckpoint(); sent != nil {
				stored = sent.CheckpointID
			}
			report.Checkpoint = &topology.CheckpointReport{
				CheckpointID: stored, IsMergeable: true, SavedVersion: stored.Version, ErasedVersion: stored.Version,
			}
			origin.report.Store(new(report))
		}
	})
	return origin
}

// startLoadedRelay changes the audience of every stream between two reports.
func startLoadedRelay(b *testing.B, cluster *testCluster, index int) *testNode {
	tier, streamCount := topology.TierEdge, 300
	if index < targetCentralCount {
		tier, streamCount = topology.TierCentral, 2*targetStreamCount/targetCentralCount
	}
	report := topology.Report{Limit: 9e7, Free: 4e7, ReserveFree: 4.3e7, Viewers: 3000, Subscriptions: streamCount}
	for stream := range streamCount {
		name := fmt.Sprint("seller-", (index*1250+stream)%targetStreamCount)
		report.Streams = append(report.Streams, topology.StreamReport{Stream: name})
	}
	relay := cluster.startRelay(fmt.Sprintf("%s-%03d", tier, index), tier)
	startTask(b, func(ctx context.Context) {
		for viewerCount := 0; ctx.Err() == nil; viewerCount++ {
			next := report
			next.Streams = slices.Clone(report.Streams)
			for position := range next.Streams {
				next.Streams[position].Viewers = 1 + viewerCount%7
			}
			relay.report.Store(&next)
			select {
			case <-ctx.Done():
			case <-time.After(2 * time.Second):
			}
		}
	})
	return relay
}

// BenchmarkMutexHold reports how long the directory holds its mutex at the target's size and age, with all streams on
// one shard. It covers a restore with its adoption and pruning, deletions and an operator's queries, the loss of 300
// edges, and that of both origins. Run it with -benchtime 1x.
func BenchmarkMutexHold(b *testing.B) {
	cluster, checkpoint, process := restoreAgedDirectory(b)
	var origins, relays []*testNode
	for index := range targetRelayCount {
		relays = append(relays, startLoadedRelay(b, cluster, index))
	}
	for _, hall := range topology.Halls {
		origins = append(origins, startLoadedOrigin(b, cluster, hall, checkpoint.CheckpointID))
	}
	waitUntil(b, "every stream is adopted", func() bool {
		status := cluster.getStatus()
		return status.Ready && status.StreamCount == targetStreamCount
	})
	deletionCount := 0
	operateFor := func(duration time.Duration) {
		for end := time.Now().Add(duration); time.Now().Before(end); deletionCount++ {
			cluster.getStatus()
			_, err := cluster.admin.ListStreams(b.Context(), "", targetStreamCount)
			requireNoError(b, err)
			_, err = cluster.admin.DeleteRecordings(b.Context(), fmt.Sprint("seller-", deletionCount))
			requireNoError(b, err)
			_, err = cluster.admin.GetStream(b.Context(), "seller-39999")
			requireNoError(b, err)
		}
	}
	for b.Loop() {
		operateFor(20 * time.Second)
		b.ReportMetric(float64(len(origins[0].GetCheckpoint().Deletions)), "deletions/checkpoint")
		for _, node := range slices.Concat(relays[targetRelayCount-300:], origins) {
			go node.stop()
		}
		operateFor(10 * time.Second)
	}
	for unit, value := range process.readUsage().MutexHolds {
		b.ReportMetric(value, unit)
	}
}
