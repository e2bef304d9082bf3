//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// backfillBytes is what the peer holds for the backfill measurement.
const backfillBytes = 8e9

// runHall passes a hall with an empty disk to use, then stops it and deletes its files. The hall
// knows peer, if that is not nil, but the peer does not know it: only one side writes to the disk.
func (b *benchmark) runHall(name string, linkRate float64, peer *origintest.Hall, use func(*origintest.Hall) error) error {
	path := filepath.Join(b.directory, name)
	defer os.RemoveAll(path)
	disk, err := store.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer disk.Close()
	shard := origintest.NewShard(b.keys)
	if peer != nil {
		shard.UpdateView(func(view *topology.View) {
			view.Nodes["origin-b"] = &topology.Node{ID: "origin-b", Role: topology.RoleOrigin, Hall: "b", Address: peer.Address}
		})
	}
	hall, err := shard.StartHall(name, origin.Options{Node: topology.Node{IngressRate: linkRate}, FileSystem: disk, Store: store.Options{RetainBytes: retainedBytes}})
	if err != nil {
		return err
	}
	return errors.Join(use(hall), hall.Stop())
}

// reportIngest returns the median payload rates of the origin and of raw appends, run alternately.
func (b *benchmark) reportIngest() (ingestRate, diskRate float64, err error) {
	batchBytes, err := findBestBatch(b.directory)
	if err != nil {
		return 0, 0, err
	}
	var ingestRates, diskRates []float64
	err = b.runHall("a", 0, nil, func(hall *origintest.Hall) error {
		traffic := load{address: hall.Address, streamPrefix: "live", duration: coldStartTime}
		measureIngest := func() (float64, error) {
			latencies, err := b.runLoad(traffic)
			traffic.firstIndex += 1 << 20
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
	return getMedian(ingestRates), getMedian(diskRates), nil
}

// reportLatency runs latencyLoad of ingestRate into a hall whose link carries ingestRate: alone, and
// while it refills from a peer, whose reads come from the same disk.
func (b *benchmark) reportLatency(ingestRate float64) error {
	measure := func(label string, peer *origintest.Hall) error {
		return b.runHall("a", ingestRate, peer, func(hall *origintest.Hall) error {
			client, err := history.Dial(context.Background(), hall.Address, b.keys.Relay)
			if err != nil {
				return err
			}
			defer client.Close()
			start := time.Now()
			latencies, err := b.runLoad(load{address: hall.Address, streamPrefix: "live", rate: latencyLoad * ingestRate, warmUp: warmUpTime, duration: measuredTime})
			status, statusErr := client.GetStatus(context.Background())
			if err := errors.Join(err, statusErr); err != nil {
				return err
			}
			getPercentile := func(percent int) int64 { return latencies[(len(latencies)-1)*percent/100].Milliseconds() }
			fmt.Printf("ack at %.0f MB/s, %s: p50 %d ms, p99 %d ms, max %d ms", latencyLoad*ingestRate/1e6, label, getPercentile(50), getPercentile(99), getPercentile(100))
			if peer != nil {
				fmt.Printf("; backfill %.0f MB/s, finished early: %v", float64(status.RepairedRecords-min(status.RepairedRecords, gatewayCount*streamsPerGateway))*segmentBytes/1e6/time.Since(start).Seconds(), status.CaughtUp)
			}
			fmt.Println()
			return nil
		})
	}
	return b.runHall("b", 0, nil, func(peer *origintest.Hall) error {
		_, err := b.runLoad(load{address: peer.Address, streamPrefix: "old", duration: time.Minute, segmentLimit: int(backfillBytes / segmentBytes / gatewayCount)})
		for round := 0; round < roundCount && err == nil; round++ {
			err = errors.Join(measure("no backfill", nil), measure("with backfill", peer))
		}
		return err
	})
}
