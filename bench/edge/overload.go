//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/config"
)

const (
	overloadLinkMbps = 500
	offeredShare     = 1.3
	// maxDelay from the end of capture keeps a viewer of one-second segments within 4 s of live.
	maxDelay = 3 * time.Second
)

// compareOverload offers a shaped link more than it carries, and counts the viewers that get every segment on time.
func compareOverload(ctx context.Context, t *testbed) error {
	size, duration := cmp.Or(t.segmentSize, defaultSegmentSize), cmp.Or(t.duration, 15*time.Second)
	offeredCount := int(offeredShare * config.ConvertMbps(overloadLinkMbps) / float64(budget.GetWireSize(size)))
	s := setup{shaped: true, linkMbps: overloadLinkMbps, coreCount: serverCoreCount, segmentSizes: []int{size}}
	for range t.runCount {
		for _, c := range t.listContenders() {
			if err := t.runWithAudience(ctx, c.start, s, func(a *audience) error {
				admittedCount, err := a.fillServer(offeredCount, fillTime)
				if err != nil {
					return err
				}
				start := time.Now().Add(warmUpTime)
				observed, err := a.observeSteadyState(duration + maxDelay)
				onTimeCount := countOnTimeViewers(observed.deliveries, start, duration)
				fmt.Printf("%-6s offered %d, admitted %d, on time %d (%.1f%% of the offered); delay %s\n",
					c.name, offeredCount, admittedCount, onTimeCount, 100*float64(onTimeCount)/float64(offeredCount), observed.formatDelays())
				return err
			}); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
		}
	}
	return nil
}

// countOnTimeViewers counts the viewers that received on time every segment that ended within duration of start.
func countOnTimeViewers(deliveries []delivery, start time.Time, duration time.Duration) (viewerCount int) {
	segmentCounts := map[*viewer]int{}
	for _, d := range deliveries {
		if offset := d.endedAt.Sub(start); offset >= 0 && offset < duration && d.receivedAt.Sub(d.endedAt) <= maxDelay {
			if segmentCounts[d.viewer]++; segmentCounts[d.viewer] == int(duration/time.Second) {
				viewerCount++
			}
		}
	}
	return viewerCount
}
