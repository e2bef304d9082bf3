//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// The admitted viewers watch stream 0 at full size. Joiners watch stream 1, whose segments are small.
	admittedViewerCount = 500
	joinSegmentSize     = 1000
	joinLinkMbps        = 10_000
	refusalLinkMbps     = 2000
	refusalCount        = 40_000
	fillTime            = 5 * time.Second
	baselineTime        = 3 * time.Second
)

// measureJoins reports what a relay on one core admits and refuses per second, and its admitted viewers' delay meanwhile.
func measureJoins(ctx context.Context, t *testbed) error {
	joinCount := cmp.Or(t.viewerCount, 15_000)
	for range t.runCount {
		s := setup{coreCount: 1, linkMbps: joinLinkMbps, segmentSizes: []int{defaultSegmentSize, joinSegmentSize}}
		if err := t.runWithAudience(ctx, t.startRelay, s, func(a *audience) error {
			if err := a.joinViewers(admittedViewerCount, getFirstStream); err != nil {
				return err
			}
			return runStorm(a, "joins", joinCount, 1, nil)
		}); err != nil {
			return err
		}
		s.linkMbps = refusalLinkMbps
		if err := t.runWithAudience(ctx, t.startRelay, s, func(a *audience) error {
			if _, err := a.fillServer(joinCount, fillTime); err != nil {
				return err
			}
			return runStorm(a, "refusals", refusalCount, 0, errRefused)
		}); err != nil {
			return err
		}
	}
	return nil
}

// runStorm sends requestCount requests as fast as they are answered, and counts those with the expected result.
func runStorm(a *audience, name string, requestCount, streamIndex int, expected error) error {
	before, err := a.observeSteadyState(baselineTime)
	if err != nil {
		return err
	}
	var expectedCount atomic.Int64
	during, err := a.observeCall(func() error {
		return a.runConcurrently(requestCount, func(index int) error {
			if err := a.tryJoin(index, streamIndex); err == expected {
				expectedCount.Add(1)
			} else if err != errRefused {
				return err
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	// The cost includes every segment that a joiner receives before the storm ends.
	count := float64(expectedCount.Load())
	cost := (during.cpuTime.Seconds() - before.cpuTime.Seconds()*during.elapsed.Seconds()/before.elapsed.Seconds()) / count
	fmt.Printf("%-8s %.0f of %d at %.0f/s; %.1f µs each, %.0f/s per core; %d gaps\n  admitted viewers before: %s\n  admitted viewers during: %s\n",
		name, count, requestCount, count/during.elapsed.Seconds(), cost*1e6, 1/cost, a.gapCount.Load(), before.formatDelays(), during.formatDelays())
	return nil
}
