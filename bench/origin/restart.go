//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	historyDirectoryName = "history"
	// The stored history has this many simultaneous broadcasts of this many segments each.
	historyStreamCount     = 2000
	historyBroadcastLength = 120
	// tailSegmentsPerGateway leaves an almost full log file without an index, the worst case for a restart.
	tailSegmentsPerGateway = 31
)

// serveOrigin is the child process. It prints its address and runs until it is killed or its parent exits.
func serveOrigin(directory string) error {
	keys, err := origintest.LoadKeys(filepath.Join(directory, "keys"))
	if err != nil {
		return err
	}
	disk, err := store.OpenDirectory(filepath.Join(directory, historyDirectoryName))
	if err != nil {
		return err
	}
	hall, err := origintest.NewShard(keys).StartHall("a", origin.Options{FileSystem: disk})
	if err != nil {
		return err
	}
	fmt.Println(hall.Address)
	io.Copy(io.Discard, os.Stdin)
	return errors.Join(hall.Stop(), disk.Close())
}

// reportRestart stores segments with 8-byte payloads, since 10 million full ones take 5 TB.
func (b *benchmark) reportRestart() error {
	path := filepath.Join(b.directory, historyDirectoryName)
	defer os.RemoveAll(path)
	storedCount := 0
	for _, segmentCount := range []int{1e6, 1e7} {
		if err := appendHistory(path, storedCount, segmentCount); err != nil {
			return err
		}
		storedCount = segmentCount
		// The first start only leaves the tail for the next.
		for round := range 1 + roundCount {
			startTime, peakMemory, err := b.measureRestart(path, fmt.Sprintf("restart-%d-%d", segmentCount, round))
			if err != nil {
				return err
			}
			if round > 0 {
				fmt.Printf("restart with %d segments: first live delivery after %d ms, peak memory %s\n", segmentCount, startTime.Milliseconds(), peakMemory)
			}
		}
	}
	return nil
}

func appendHistory(path string, first, end int) error {
	disk, err := store.OpenDirectory(path)
	if err != nil {
		return err
	}
	defer disk.Close()
	s, err := store.Open(disk, store.Options{}, slog.Default())
	if err != nil {
		return err
	}
	window := make(chan struct{}, 8192)
	var failedCount atomic.Int64
	done := func(err error) {
		if <-window; err != nil {
			failedCount.Add(1)
		}
	}
	payload := make([]byte, 8)
	for i := first; i < end; i++ {
		second := i / historyStreamCount
		stream := fmt.Sprint("history-", second/historyBroadcastLength*historyStreamCount+i%historyStreamCount)
		set := segment.Set{{Sequence: segment.NewSequence(1, uint32(second%historyBroadcastLength)), CaptureTime: time.Unix(int64(second), 0), Payload: payload}}
		window <- struct{}{}
		if err := s.Append(history.EncodeSegment(stream, set), done); err != nil {
			done(err)
		}
	}
	if err := s.Close(); err != nil || failedCount.Load() > 0 {
		return fmt.Errorf("%d appends of the history failed; store error: %v", failedCount.Load(), err)
	}
	return nil
}

// measureRestart starts an origin with a cold page cache and times its first live delivery. It reads
// the peak memory after a whole inventory has been served, then writes a tail and kills the origin.
func (b *benchmark) measureRestart(path, streamPrefix string) (startTime time.Duration, peakMemory string, err error) {
	if err := dropPageCache(path); err != nil {
		return 0, "", err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	child := exec.CommandContext(ctx, "/proc/self/exe", "-serve", b.directory)
	defer child.Wait()
	defer cancel()
	child.Stderr = os.Stderr
	output, outputErr := child.StdoutPipe()
	_, inputErr := child.StdinPipe()
	start := time.Now()
	if err := errors.Join(outputErr, inputErr, child.Start()); err != nil {
		return 0, "", err
	}
	var address string
	if _, err := fmt.Fscanln(output, &address); err != nil {
		return 0, "", fmt.Errorf("read the origin's address: %w", err)
	}
	if err := b.deliverOneSegment(ctx, address, streamPrefix); err != nil {
		return 0, "", err
	}
	startTime = time.Since(start)
	client, err := history.Dial(ctx, address, b.keys.Relay)
	if err != nil {
		return 0, "", err
	}
	defer client.Close()
	for ranges := []store.Range{{}}; len(ranges) > 0; {
		if ranges, err = client.GetInventory(ctx); err != nil {
			return 0, "", err
		}
	}
	if peakMemory, err = readPeakMemory(child.Process.Pid); err != nil {
		return 0, "", err
	}
	_, err = b.runLoad(load{address: address, streamPrefix: streamPrefix, duration: time.Minute, segmentLimit: tailSegmentsPerGateway})
	return startTime, peakMemory, err
}

// readPeakMemory returns a process's highest resident set size, with its unit.
func readPeakMemory(processID int) (string, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	value, _, _ = strings.Cut(value, "\n")
	return strings.TrimSpace(value), err
}

func (b *benchmark) deliverOneSegment(ctx context.Context, address, streamPrefix string) error {
	gateway, err := b.keys.DialAsRelay(ctx, address, link.ServiceIngest)
	if err != nil {
		return err
	}
	defer gateway.Close()
	parent, err := b.keys.DialAsRelay(ctx, address, link.ServiceLive)
	if err != nil {
		return err
	}
	defer parent.Close()
	parent.Send(wire.Subscribe{Stream: streamPrefix + "-0"})
	parent.Send(wire.Request{})
	if err := b.openStreams(gateway, streamPrefix, 1); err != nil {
		return err
	}
	b.segments[0].send(gateway, 0, 0)
	for {
		if frame, err := parent.Receive(); err != nil || frame.Type == wire.TypeDelivery {
			return err
		}
	}
}

func dropPageCache(path string) error {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(path, entry.Name()))
		if err != nil {
			return err
		}
		if err := errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()); err != nil {
			return err
		}
	}
	return err
}
