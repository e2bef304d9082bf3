//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// backfillBytes is what the peer holds for the backfill measurement.
	backfillBytes = 8e9
	// latencyTime is short enough for three rounds to end before the backfill does.
	latencyTime = 3 * time.Second
	// indexStride keeps the segments of successive rounds apart.
	indexStride = 1 << 20
)

// runHall passes a hall with an empty disk and no peer to use, then stops it and deletes its files.
func (b *benchmark) runHall(name string, linkRate float64, use func(*origintest.Shard, *origintest.Hall) error) error {
	path := filepath.Join(b.directory, name)
	defer os.RemoveAll(path)
	disk, err := store.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer disk.Close()
	shard := origintest.NewShard(b.keys)
	hall, err := shard.StartHall(name, origin.Options{Node: topology.Node{IngressRate: linkRate}, FileSystem: disk, Store: store.Options{RetainBytes: retainedBytes}})
	if err != nil {
		return err
	}
	return errors.Join(use(shard, hall), hall.Stop())
}

// reportIngest returns the origin's median payload rate and the best rate of raw appends, run alternately.
// A virtual disk can be several times slower for whole rounds, which must not count in the origin's favour.
func (b *benchmark) reportIngest() (ingestRate, diskRate float64, err error) {
	batchBytes, probeRate, err := findBestBatch(b.directory)
	if err != nil {
		return 0, 0, err
	}
	var ingestRates, diskRates []float64
	err = b.runHall("a", 0, func(_ *origintest.Shard, hall *origintest.Hall) error {
		traffic := load{address: hall.Address, streamPrefix: "live", duration: coldStartTime}
		measureIngest := func() (float64, error) {
			latencies, err := b.runLoad(traffic)
			traffic.firstIndex += indexStride
			return float64(len(latencies)) * segmentBytes / traffic.duration.Seconds(), err
		}
		coldRate, err := measureIngest()
		if err != nil {
			return err
		}
		fmt.Printf("first %v of a new process: acknowledged ingest %.0f MB/s\n", coldStartTime, coldRate/1e6)
		traffic.warmUp, traffic.duration = warmUpTime, measuredTime
		for round := range roundCount {
			diskRate, diskErr := measureRawAppend(b.directory, batchBytes, warmUpTime, measuredTime)
			ingestRate, ingestErr := measureIngest()
			if err := errors.Join(diskErr, ingestErr); err != nil {
				return err
			}
			fmt.Printf("round %d: raw append %.0f MB/s, acknowledged ingest %.0f MB/s\n", round+1, diskRate/1e6, ingestRate/1e6)
			ingestRates, diskRates = append(ingestRates, ingestRate), append(diskRates, diskRate)
		}
		peakMemory, err := readPeakMemory(os.Getpid())
		fmt.Println("peak memory:", peakMemory)
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	if diskRate = slices.Max(diskRates); diskRate < probeRate/2 {
		fmt.Printf("every raw round was under half of the probe's %.0f MB/s, so the ratio uses the probe\n", probeRate/1e6)
		diskRate = probeRate
	}
	return getMedian(ingestRates), diskRate, nil
}

// reportLatency runs latencyLoad of ingestRate into a hall whose link carries ingestRate: alone,
// while a peer backfills from it, and while it backfills from a peer that shares its disk.
func (b *benchmark) reportLatency(ingestRate float64) error {
	return b.runHall("b", 0, func(_ *origintest.Shard, peer *origintest.Hall) error {
		oldTraffic := load{address: peer.Address, streamPrefix: "old", duration: time.Minute, segmentLimit: int(backfillBytes / segmentBytes / gatewayCount)}
		if _, err := b.runLoad(oldTraffic); err != nil {
			return err
		}
		return b.runHall("a", ingestRate, func(shard *origintest.Shard, hall *origintest.Hall) error {
			if _, err := b.runLoad(load{address: hall.Address, streamPrefix: "live", duration: coldStartTime}); err != nil {
				return err
			}
			traffic := load{address: hall.Address, streamPrefix: "live", rate: latencyLoad * ingestRate, duration: latencyTime}
			for round := range 3 * roundCount {
				label, readRate := "alone", 0.0
				switch {
				case round >= 2*roundCount:
					label = "refilling from a peer on the same disk"
					// The peer does not learn of this hall, so only one of them writes to the disk.
					shard.UpdateView(func(view *topology.View) {
						view.Nodes["origin-b"] = &topology.Node{ID: "origin-b", Role: topology.RoleOrigin, Hall: "b", Address: peer.Address}
					})
				case round%2 == 1:
					label, readRate = "serving the peer's backfill", ingestRate-traffic.rate
				}
				traffic.firstIndex += indexStride
				if err := b.reportLatencyRound(label, traffic, readRate); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (b *benchmark) reportLatencyRound(label string, traffic load, readRate float64) error {
	ctx := context.Background()
	client, err := history.Dial(ctx, traffic.address, b.keys.Relay)
	if err != nil {
		return err
	}
	defer client.Close()
	start := time.Now()
	before, beforeErr := client.GetStatus(ctx)
	var fetchedCount uint64
	var fetcher errgroup.Group
	if readRate > 0 {
		fetcher.Go(func() (err error) {
			fetchedCount, err = fetchInventory(client, readRate, start.Add(traffic.duration))
			return err
		})
	}
	latencies, loadErr := b.runLoad(traffic)
	fetchErr := fetcher.Wait()
	after, afterErr := client.GetStatus(ctx)
	if err := errors.Join(beforeErr, loadErr, fetchErr, afterErr); err != nil {
		return err
	}
	// Counts include descriptions, which are up to one record in nine.
	repairRate := float64(fetchedCount+after.RepairedRecords-before.RepairedRecords) / time.Since(start).Seconds()
	getPercentile := func(percent int) int64 { return latencies[(len(latencies)-1)*percent/100].Milliseconds() }
	fmt.Printf("ack at %.0f MB/s, %s (%.0f records/s): p50 %d ms, p99 %d ms, max %d ms\n",
		traffic.rate/1e6, label, repairRate, getPercentile(50), getPercentile(99), getPercentile(100))
	return nil
}

// fetchInventory reads records as a peer with an empty disk does, and discards them.
func fetchInventory(client *history.Client, rate float64, deadline time.Time) (recordCount uint64, err error) {
	for {
		ranges, err := client.GetInventory(context.Background())
		if len(ranges) == 0 {
			return recordCount, err
		}
		for request := range slices.Chunk(ranges, 32) {
			err := client.FetchRecords(context.Background(), request, rate, func(history.Result) {}, func(*store.Record) error {
				recordCount++
				return nil
			})
			if err != nil || time.Now().After(deadline) {
				return recordCount, err
			}
		}
	}
}
