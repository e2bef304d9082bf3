//go:build linux

// Command origin measures one origin beside raw appends on the same disk: acknowledged ingest,
// acknowledgement latency with and without backfill or an archive, and restart time and memory.
//
// Gateways are simulated in the same process, over loopback TLS, and check every reported digest.
// One hall has the disk to itself, as in production, so "acknowledged" is that hall's Stored report.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
)

const (
	roundCount = 3
	// retainedBytes bounds disk use: both sides delete their oldest files beyond it.
	retainedBytes = 8 << 30
	// coldStartTime lets the heap, which holds four seconds of segments, grow to its full size.
	coldStartTime = 14 * time.Second
	warmUpTime    = time.Second
	measuredTime  = 5 * time.Second
	// latencyLoad is the share of the measured ingest rate at which latency is measured.
	latencyLoad = 0.7
)

type benchmark struct {
	directory string
	keys      origintest.Keys
	segments  []segmentTemplate

	linkMbps          float64
	storageParent     string
	archiveRoundCount int
}

func main() {
	parent := flag.String("directory", os.TempDir(), "a directory on the disk under test; needs 20 GB")
	parts := flag.String("parts", "ingest,latency,restart",
		"the measurements to run, also archive; latency needs ingest or -rate")
	b := &benchmark{}
	flag.Float64Var(&b.linkMbps, "link-mbps", 2500, "for archive: the shard's link")
	flag.IntVar(&b.archiveRoundCount, "rounds", roundCount, "for archive: the number of rounds, from 1")
	flag.StringVar(&b.storageParent, "storage-directory", "/dev/shm",
		"for archive: a directory of SeaweedFS, off the disk under test")
	rate := flag.Float64("rate", 0, "ingest rate in MB/s that the latency load is a share of, in place of the measured one")
	profile := flag.String("cpuprofile", "", "write a CPU profile to this file")
	serve := flag.String("serve", "", "internal: run the origin of the restart measurement in this directory")
	flag.Parse()
	var err error
	if *serve != "" {
		err = serveOrigin(*serve)
	} else {
		err = b.runParts(*parent, strings.Split(*parts, ","), *rate*1e6, *profile)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench/origin:", err)
		os.Exit(1)
	}
}

func (b *benchmark) runParts(parent string, parts []string, ingestRate float64, profilePath string) error {
	directory, err := os.MkdirTemp(parent, "vokalo-bench-origin-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	b.directory, b.segments = directory, makeSegmentTemplates()
	if err := auth.CreateKeys(filepath.Join(directory, "keys")); err != nil {
		return err
	}
	if b.keys, err = origintest.LoadKeys(filepath.Join(directory, "keys")); err != nil {
		return err
	}
	if profilePath != "" {
		file, err := os.Create(profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if slices.Contains(parts, "restart") {
		if err := b.reportRestart(); err != nil {
			return err
		}
	}
	if slices.Contains(parts, "archive") {
		if err := b.reportArchive(b.linkMbps, b.storageParent); err != nil {
			return err
		}
	}
	var diskRate float64
	if slices.Contains(parts, "ingest") {
		if ingestRate, diskRate, err = b.reportIngest(); err != nil {
			return err
		}
	}
	if slices.Contains(parts, "latency") {
		if ingestRate == 0 {
			return errors.New("-parts has latency without ingest, so -rate is required")
		}
		if err := b.reportLatency(ingestRate); err != nil {
			return err
		}
	}
	if diskRate > 0 {
		fmt.Printf("ingest_vs_disk=%.2f\n", ingestRate/diskRate)
	}
	return nil
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
