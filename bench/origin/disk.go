//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const rawFileBytes = 1 << 30

// measureRawAppend returns the bytes per second of O_DIRECT appends with one fdatasync per batch.
// The buffer is on huge pages, which is the disk's best case and up to twice as fast.
func measureRawAppend(directory string, batchBytes int, warmUp, duration time.Duration) (float64, error) {
	buffer, err := unix.Mmap(-1, 0, batchBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return 0, err
	}
	defer unix.Munmap(buffer)
	unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	rand.NewChaCha8([32]byte{1}).Read(buffer)
	// Closing a file deletes it. Like the origin's retention, that happens off the write path.
	retained, released := make(chan *os.File, retainedBytes/rawFileBytes), make(chan *os.File, 1)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for file := range released {
			file.Close()
		}
	}()
	defer func() {
		for len(retained) > 0 {
			released <- <-retained
		}
		close(released)
		<-finished
	}()
	var file *os.File
	var measuredFrom time.Time
	start, measuredBytes := time.Now(), 0
	for writtenBytes := 0; measuredFrom.IsZero() || time.Since(measuredFrom) < duration; writtenBytes += batchBytes {
		if measuredFrom.IsZero() && time.Since(start) >= warmUp {
			measuredFrom, measuredBytes = time.Now(), 0
		}
		if writtenBytes%rawFileBytes == 0 {
			if len(retained) == cap(retained) {
				released <- <-retained
			}
			if file, err = os.OpenFile(directory, unix.O_TMPFILE|os.O_WRONLY|unix.O_DIRECT, 0o600); err != nil {
				return 0, fmt.Errorf("raw append needs O_DIRECT: %w", err)
			}
			retained <- file
		}
		_, err := file.Write(buffer)
		if err = errors.Join(err, unix.Fdatasync(int(file.Fd()))); err != nil {
			return 0, err
		}
		measuredBytes += batchBytes
	}
	return float64(measuredBytes) / time.Since(measuredFrom).Seconds(), nil
}

// findBestBatch returns the batch size with which raw appends are fastest, and their rate in a short probe.
func findBestBatch(directory string) (bestBytes int, bestRate float64, err error) {
	for _, batchBytes := range []int{4 << 20, 16 << 20, 64 << 20} {
		rate, err := measureRawAppend(directory, batchBytes, 0, 1500*time.Millisecond)
		if err != nil {
			return 0, 0, err
		}
		fmt.Printf("raw append, %d MiB batches: %.0f MB/s\n", batchBytes>>20, rate/1e6)
		if rate > bestRate {
			bestBytes, bestRate = batchBytes, rate
		}
	}
	return bestBytes, bestRate, nil
}
