//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/archive/archivetest"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// A shard admits broadcasts up to admittedShare of its link. The load is archiveLoad times that.
	admittedShare = 0.85
	archiveLoad   = 1.5
	// localRetention is short, so that the halls upload, take over and free within archiveWarmUp. Objects then have
	// about 7 segments and not 64, which costs more requests.
	localRetention = 12 * time.Second
	archiveWarmUp  = 16 * time.Second
	archiveTime    = 20 * time.Second
	// maxLagGrowth is how much older the oldest unarchived file may be at the end than the 12 s of the schedule.
	maxLagGrowth = 5 * time.Second
	maxP99Ratio  = 1.2
	// Above maxPlainP99 the machine does not carry the load even without an archive.
	maxPlainP99 = time.Second
)

// archiveRound is the result of one load on two halls.
type archiveRound struct {
	p50, p99   time.Duration
	uploadRate float64 // bytes per second of both halls
	lag        time.Duration
	resources  string
}

// reportArchive runs archiveLoad times what a link of linkMbps admits into both halls of a shard, alternately without
// and with an archive. The storage keeps its data in storageParent.
func (b *benchmark) reportArchive(linkMbps float64, storageParent string) error {
	if b.archiveRoundCount < 1 {
		return fmt.Errorf("-rounds is %d, expected at least 1", b.archiveRoundCount)
	}
	rate := archiveLoad * admittedShare * linkMbps * 1e6 / 8
	fmt.Printf("%.0f MB/s into each hall: %.1f times what a link of %.0f Mbit/s admits\n",
		rate/1e6, archiveLoad, linkMbps)
	var plainP99s, archivedP99s []float64
	var failures []error
	for range b.archiveRoundCount {
		directory, err := os.MkdirTemp(storageParent, "vokalo-bench-storage-")
		if err != nil {
			return err
		}
		var server *archivetest.Server
		var starter errgroup.Group // the server takes 15 s to start, most of it idle
		starter.Go(func() (err error) {
			server, err = archivetest.StartServer(directory)
			return err
		})
		plain, err := b.runArchiveRound(rate, nil)
		var archived archiveRound
		if err = errors.Join(err, starter.Wait()); err == nil {
			archived, err = b.runArchiveRound(rate, server)
		}
		if server != nil {
			server.Stop()
		}
		if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
			return err
		}
		fmt.Printf("ack p50/p99 %d/%d ms alone, ", plain.p50.Milliseconds(), plain.p99.Milliseconds())
		fmt.Printf("%d/%d ms with the archive, which took %.0f MB/s and ended %.1f s behind\n",
			archived.p50.Milliseconds(), archived.p99.Milliseconds(), archived.uploadRate/1e6, archived.lag.Seconds())
		fmt.Printf("  alone: %s\n  with the archive: %s\n", plain.resources, archived.resources)
		plainP99s, archivedP99s = append(plainP99s, plain.p99.Seconds()), append(archivedP99s, archived.p99.Seconds())
		if plain.p99 > maxPlainP99 {
			const format = "the round is void: the p99 is %v without the archive, expected under %v"
			failures = append(failures, fmt.Errorf(format, plain.p99, maxPlainP99))
		} else if archived.lag > localRetention+maxLagGrowth {
			failures = append(failures, fmt.Errorf("the archive fell %v behind", archived.lag))
		}
	}
	ratio := getMedian(archivedP99s) / getMedian(plainP99s)
	if fmt.Printf("ack_p99_ratio=%.2f\n", ratio); ratio >= maxP99Ratio {
		failures = append(failures, fmt.Errorf("the median p99 rose %.2f times, expected under %v", ratio, maxP99Ratio))
	}
	return errors.Join(failures...)
}

// runArchiveRound runs without an archive if server is nil.
func (b *benchmark) runArchiveRound(rate float64, server *archivetest.Server) (round archiveRound, err error) {
	path := filepath.Join(b.directory, "shard")
	defer os.RemoveAll(path)
	shard := origintest.NewShard(b.keys)
	ingressRate := rate / admittedShare // so that it carries the load; the egress is the shard's real link
	var halls []*origintest.Hall
	var registries []*prometheus.Registry
	for _, name := range topology.Halls {
		disk, diskErr := store.OpenDirectory(filepath.Join(path, name, "segments"))
		catalogDisk, err := store.OpenDirectory(filepath.Join(path, name, "archive"))
		if err := errors.Join(diskErr, err); err != nil {
			return round, err
		}
		defer disk.Close()
		defer catalogDisk.Close()
		registries = append(registries, prometheus.NewRegistry())
		options := origin.Options{
			Node:       topology.Node{IngressRate: ingressRate, EgressRate: ingressRate / archiveLoad},
			FileSystem: disk, Registerer: registries[len(registries)-1],
		}
		if server == nil {
			options.Store.RetainFor = localRetention
		} else {
			options.Archive = &origin.ArchiveOptions{
				Settings: server.Settings, FileSystem: catalogDisk, GetAnswerTime: time.Now,
			}
			options.Archive.Settings.LocalRetention = localRetention
		}
		hall, err := shard.StartHall(name, options)
		if err != nil {
			return round, err
		}
		defer hall.Stop()
		halls = append(halls, hall)
	}
	var loads errgroup.Group
	latenciesByHall := make([][]time.Duration, len(halls))
	for index, hall := range halls {
		loads.Go(func() (err error) {
			latenciesByHall[index], err = b.runLoad(load{
				address: hall.Address, streamPrefix: "live", rate: rate, warmUp: archiveWarmUp, duration: archiveTime,
				streamCount: max(int(rate/segmentBytes/gatewayCount), 1),
			})
			return err
		})
	}
	const uploadedName = "vokalo_origin_archive_uploaded_bytes_total"
	time.Sleep(archiveWarmUp)
	start, uploadedBefore := time.Now(), readMetrics(registries, uploadedName)
	storageProcessID := 0
	if server != nil {
		storageProcessID = server.Command.Process.Pid
	}
	usageBefore := readUsage(path, storageProcessID)
	if err := loads.Wait(); err != nil {
		return round, err
	}
	round.resources = fmt.Sprintf("%s; most repaired records %.0f, lowest paced rate %.0f MB/s",
		readUsage(path, storageProcessID).formatSince(usageBefore),
		slices.Max(readMetrics(registries, "vokalo_origin_repaired_records_total")),
		slices.Min(readMetrics(registries, "vokalo_origin_replay_limit_bytes_per_second"))/1e6)
	for index, uploaded := range readMetrics(registries, uploadedName) {
		round.uploadRate += (uploaded - uploadedBefore[index]) / time.Since(start).Seconds()
	}
	lagSeconds := slices.Max(readMetrics(registries, "vokalo_origin_archive_lag_seconds"))
	round.lag = time.Duration(lagSeconds * float64(time.Second))
	latencies := slices.Sorted(slices.Values(slices.Concat(latenciesByHall...)))
	round.p50, round.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	return round, nil
}

// readMetrics returns the value of a counter or a gauge in each registry, or 0.
func readMetrics(registries []*prometheus.Registry, name string) []float64 {
	values := make([]float64, len(registries))
	for index, registry := range registries {
		families, _ := registry.Gather() // no collector of an origin fails
		for _, family := range families {
			if family.GetName() == name {
				values[index] = family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
			}
		}
	}
	return values
}
