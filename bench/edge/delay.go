//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// unloadedLinkMbps carries the waiters' segments faster than their requests arrive.
	unloadedLinkMbps = 40_000
	waiterCount      = 500
	waiterSpread     = 50 * time.Millisecond
)

// waiterIdleTimes are how long the waiters' connections are open before their requests. A request that follows
// its handshake closely is answered in the accept loop; a connection that stays idle goes to net/http.
var waiterIdleTimes = []time.Duration{100 * time.Millisecond, 2 * time.Second}

// measureDelay reports the delivery delay on an unloaded path, and what waiting for a cold stream adds.
func measureDelay(ctx context.Context, t *testbed) error {
	s := setup{
		coreCount: serverCoreCount, linkMbps: unloadedLinkMbps,
		segmentSizes: slices.Repeat([]int{cmp.Or(t.segmentSize, defaultSegmentSize)}, 1+len(waiterIdleTimes)*t.runCount),
	}
	return t.runWithAudience(ctx, t.startRelay, s, func(a *audience) error {
		if err := a.joinViewers(cmp.Or(t.viewerCount, 100), getFirstStream); err != nil {
			return err
		}
		observed, err := a.observeSteadyState(cmp.Or(t.duration, 30*time.Second))
		if err != nil {
			return err
		}
		fmt.Printf("end of capture to last byte: %s\n", observed.formatDelays())
		for streamIndex := 1; streamIndex < len(s.segmentSizes) && err == nil; streamIndex++ {
			a.closeViewers()
			if err = sleep(a.ctx, time.Second); err == nil {
				err = measureWaiters(a, streamIndex, waiterIdleTimes[(streamIndex-1)%len(waiterIdleTimes)])
			}
		}
		return err
	})
}

// measureWaiters requests a stream that the edge does not carry. A waiter's added delay runs until its
// first segment is complete, from its request or from the first waiter's segment, whichever is later.
func measureWaiters(a *audience, streamIndex int, idleTime time.Duration) (err error) {
	waiters := make([]*viewer, waiterCount)
	for index := range waiters {
		if waiters[index], err = a.connectViewer(index, streamIndex); err != nil {
			return err
		}
	}
	requestTimes := make([]time.Time, waiterCount)
	observed, err := a.observeCall(func() error {
		var group errgroup.Group
		for index, v := range waiters {
			group.Go(func() error {
				time.Sleep(idleTime + waiterSpread*time.Duration(index)/waiterCount)
				requestTimes[index] = time.Now()
				return a.startViewer(v)
			})
		}
		return cmp.Or(group.Wait(), sleep(a.ctx, time.Second))
	})
	if err != nil {
		return err
	}
	var addedDelays []time.Duration
	var fetchedAt time.Time
	served := map[*viewer]bool{}
	for _, d := range observed.deliveries {
		if d.viewer.streamIndex == streamIndex && !served[d.viewer] {
			served[d.viewer], fetchedAt = true, cmp.Or(fetchedAt, d.receivedAt)
			addedDelays = append(addedDelays, min(d.receivedAt.Sub(fetchedAt), d.receivedAt.Sub(requestTimes[d.viewer.index])))
		}
	}
	fmt.Printf("cold stream, connections idle for %v: first segment after %.1f ms; added delay of %d waiters: %s\n",
		idleTime, fetchedAt.Sub(requestTimes[0]).Seconds()*1e3, len(served), formatQuantiles(addedDelays))
	return nil
}
