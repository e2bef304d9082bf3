//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// Each second, churnShare of the viewers are replaced, and stalledShare of those stop reading instead of leaving.
	churnShare   = 1.0 / 150
	stalledShare = 0.1
	// stalledLifetime exceeds the relay's timeout for a viewer that reads nothing.
	stalledLifetime   = 90 * time.Second
	memorySampleCount = 10
)

// measureMemory reports the growth of the relay's resident size per viewer, under churn and with stalled viewers.
func measureMemory(ctx context.Context, t *testbed) error {
	viewerCount, size := cmp.Or(t.viewerCount, 15_000), cmp.Or(t.segmentSize, 4000)
	// A viewer that stops reading then fills its buffer within seconds.
	if err := setReceiveBufferSize(8 * size); err != nil {
		return err
	}
	for _, secure := range t.listTransports() {
		s := setup{secure: secure, coreCount: serverCoreCount, linkMbps: 2 * float64(viewerCount*size) * 8 / 1e6, segmentSizes: []int{size}}
		if err := t.runWithAudience(ctx, t.startRelay, s, func(a *audience) error {
			return runSoak(a, viewerCount, cmp.Or(t.duration, time.Minute))
		}); err != nil {
			return err
		}
	}
	return nil
}

func runSoak(a *audience, viewerCount int, duration time.Duration) error {
	idleSize := readResidentSize(a.server.processID)
	if err := a.joinViewers(viewerCount, getFirstStream); err != nil {
		return err
	}
	start, replacedCount := time.Now(), max(int(churnShare*float64(viewerCount)), 1)
	for sample := 1; sample <= memorySampleCount; sample++ {
		deliveredCount := 0
		for time.Since(start) < duration*time.Duration(sample)/memorySampleCount {
			if err := cmp.Or(replaceViewers(a, replacedCount), sleep(a.ctx, time.Second)); err != nil {
				return err
			}
			deliveredCount += len(a.takeDeliveries())
		}
		size := readResidentSize(a.server.processID)
		fmt.Printf("%-5s %5.0f s: resident %.1f MB (idle %.1f), %.2f KB per viewer; %d segments verified, %d gaps\n", formatTransport(a.server.secure),
			time.Since(start).Seconds(), float64(size)/1e6, float64(idleSize)/1e6, float64(size-idleSize)/1e3/float64(viewerCount), deliveredCount, a.gapCount.Load())
	}
	return nil
}

func replaceViewers(a *audience, count int) error {
	removedCount := 0
	for _, v := range a.listViewers() {
		switch {
		case v.stalled.Load() || removedCount == count:
			continue
		case float64(removedCount) < stalledShare*float64(count):
			v.stalled.Store(true)
			time.AfterFunc(stalledLifetime, func() { a.removeViewer(v) })
		default:
			a.removeViewer(v)
		}
		removedCount++
	}
	return a.joinViewers(removedCount, getFirstStream)
}
