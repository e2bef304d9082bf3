package directory_test

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	targetStreamCount, targetRelayCount, targetDeletionCount = 40_000, 800, 100_000
	replicaVariable                                          = "VOKALO_TEST_REPLICA"
	targetCentralCount                                       = 32
)

// On shared cores the 800 agents preempt the replica while it holds the mutex.
var replicaCores = flag.String("replica-cores", "", "cores of the replica in BenchmarkMutexHold, as for taskset")

// restoreAgedDirectory runs one replica from a checkpoint with targetDeletionCount deleted and revoked streams.
func restoreAgedDirectory(b *testing.B) (*testCluster, *topology.Checkpoint, func() holdTimes) {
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
	settings := replica.settings
	settings.DataDirectory = b.TempDir()
	settings.Listen, settings.Directory.AdminListen = reserveAddresses(b)
	replica.nodeProxy.target.Store(&settings.Listen)
	replica.adminProxy.target.Store(&settings.Directory.AdminListen)
	requireNoError(b, directory.Restore(settings, checkpoint))
	return cluster, checkpoint, startReplicaProcess(b, settings)
}

// startReplicaProcess gives the replica a scheduler and a garbage collector of its own, as in production. The result
// ends it, and returns its mutex_hold_seconds.
func startReplicaProcess(b *testing.B, settings config.Node) (stop func() holdTimes) {
	arguments := []string{os.Args[0], "-test.run", "TestReplicaProcess"}
	if *replicaCores != "" {
		arguments = append([]string{"taskset", "-c", *replicaCores}, arguments...)
	}
	command := exec.CommandContext(b.Context(), arguments[0], arguments[1:]...)
	var output bytes.Buffer
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), replicaVariable+"=1"), &output, os.Stderr
	input, err := command.StdinPipe()
	requireNoError(b, errors.Join(err, command.Start(), gob.NewEncoder(input).Encode(settings)))
	return func() (times holdTimes) {
		requireNoError(b, errors.Join(input.Close(), command.Wait(), json.NewDecoder(&output).Decode(&times)))
		return times
	}
}

// TestReplicaProcess is the program of startReplicaProcess.
func TestReplicaProcess(t *testing.T) {
	if os.Getenv(replicaVariable) == "" {
		t.Skip("only BenchmarkMutexHold runs it")
	}
	var settings config.Node
	requireNoError(t, gob.NewDecoder(os.Stdin).Decode(&settings))
	registry := prometheus.NewRegistry()
	startTask(t, func(ctx context.Context) { requireNoError(t, directory.Run(ctx, settings, discardLogger, registry)) })
	_, err := io.Copy(io.Discard, os.Stdin)
	requireNoError(t, errors.Join(err, json.NewEncoder(os.Stdout).Encode(readHoldTimes(t, registry))))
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
				CheckpointID: stored, IsMergeable: true, ErasedVersion: stored.Version,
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
	cluster, checkpoint, stopReplica := restoreAgedDirectory(b)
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
	for unit, value := range stopReplica() {
		b.ReportMetric(value, unit)
	}
}

// holdTimes has the benchmark's metrics, by unit.
type holdTimes map[string]float64

func readHoldTimes(t *testing.T, registry *prometheus.Registry) holdTimes {
	times := holdTimes{}
	families, err := registry.Gather()
	requireNoError(t, err)
	for _, family := range families {
		if family.GetName() != "vokalo_directory_mutex_hold_seconds" {
			continue
		}
		histogram := family.Metric[0].Histogram
		times["holds"], times["held-s"] = float64(histogram.GetSampleCount()), histogram.GetSampleSum()
		for _, bucket := range histogram.Bucket {
			if milliseconds := 1000 * bucket.GetUpperBound(); milliseconds >= 2 && milliseconds <= 10 {
				times[fmt.Sprintf("over-%.0fms", milliseconds)] = times["holds"] - float64(bucket.GetCumulativeCount())
			}
		}
	}
	return times
}
