//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	concurrentJoinCount = 64
	joinRetryDelay      = 100 * time.Millisecond
	joinTimeout         = 40 * time.Second
	warmUpTime          = 2 * time.Second
)

// delivery is one verified segment or part.
type delivery struct {
	viewer              *viewer
	endedAt, receivedAt time.Time
}

// audience is the viewers of one server. The first failure of a viewer ends ctx.
type audience struct {
	ctx      context.Context
	fail     context.CancelCauseFunc
	testbed  *testbed
	server   *server
	gapCount atomic.Int64

	mutex      sync.Mutex
	viewers    map[*viewer]struct{}
	deliveries []delivery
}

// runWithAudience starts a server, calls run with an empty audience, and stops both.
func (t *testbed) runWithAudience(ctx context.Context, start func(context.Context, setup) (*server, error), s setup, run func(*audience) error) error {
	started, err := start(ctx, s)
	if err != nil {
		return err
	}
	defer started.stop()
	a := &audience{testbed: t, server: started, viewers: map[*viewer]struct{}{}}
	a.ctx, a.fail = context.WithCancelCause(ctx)
	stop := context.AfterFunc(a.ctx, a.closeViewers)
	defer a.closeViewers()
	defer stop()
	err = run(a)
	return errors.Join(err, context.Cause(a.ctx))
}

func (a *audience) closeViewers() {
	for _, v := range a.listViewers() {
		a.removeViewer(v)
	}
}

func (a *audience) listViewers() (viewers []*viewer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for v := range a.viewers {
		viewers = append(viewers, v)
	}
	return viewers
}

func (a *audience) removeViewer(v *viewer) {
	v.close()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.viewers, v)
}

func (a *audience) connectViewer(index, streamIndex int) (*viewer, error) {
	socket, err := a.testbed.poller.dial(a.server.address)
	if err != nil {
		return nil, err
	}
	v := &viewer{audience: a, index: index, streamIndex: streamIndex, socket: socket, conn: socket}
	if a.server.usesHTTP2 {
		v.conn = tls.Client(socket, newBrowserTLSConfig())
	} else if a.server.secure {
		v.conn = tls.Client(socket, a.testbed.clientTLS)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.viewers[v] = struct{}{}
	return v, nil
}

// startViewer returns once the server has answered. An admitted viewer keeps watching.
func (a *audience) startViewer(v *viewer) error {
	answer := make(chan error, 1)
	admitted := false
	v.markAdmitted = func() { admitted = true; answer <- nil }
	go func() {
		if err := a.server.watch(v); !admitted {
			a.removeViewer(v)
			answer <- err
		} else if err != nil && !v.closed.Load() {
			a.fail(fmt.Errorf("viewer %d: %w", v.index, err))
		}
	}()
	return <-answer
}

// tryJoin makes one request. It returns errRefused if the server has no capacity.
func (a *audience) tryJoin(index, streamIndex int) error {
	v, err := a.connectViewer(index, streamIndex)
	if err != nil {
		return err
	}
	return a.startViewer(v)
}

// runConcurrently calls call for each index below count, and stops at the first error.
func (a *audience) runConcurrently(count int, call func(index int) error) error {
	group, ctx := errgroup.WithContext(a.ctx)
	var next atomic.Int64
	for range concurrentJoinCount {
		group.Go(func() (err error) {
			for index := 0; err == nil && ctx.Err() == nil; err = call(index) {
				if index = int(next.Add(1)) - 1; index >= count {
					break
				}
			}
			return err
		})
	}
	return group.Wait()
}

// joinViewers adds viewerCount viewers. Refused ones retry.
func (a *audience) joinViewers(viewerCount int, getStream func(index int) int) error {
	deadline := time.Now().Add(joinTimeout)
	return a.runConcurrently(viewerCount, func(index int) error {
		for {
			if err := a.tryJoin(index, getStream(index)); !errors.Is(err, errRefused) || time.Now().After(deadline) {
				return err
			}
			if err := sleep(a.ctx, joinRetryDelay); err != nil {
				return err
			}
		}
	})
}

// fillServer tries to add viewerCount viewers of the first stream during duration, and returns how many were admitted.
func (a *audience) fillServer(viewerCount int, duration time.Duration) (admittedCount int, err error) {
	for deadline := time.Now().Add(duration); admittedCount < viewerCount && time.Now().Before(deadline) && err == nil; {
		if err = a.tryJoin(admittedCount, 0); err == nil {
			admittedCount++
		} else if err == errRefused {
			err = sleep(a.ctx, joinRetryDelay)
		}
	}
	return admittedCount, err
}

func getFirstStream(int) int { return 0 }

func (a *audience) recordDelivery(d delivery) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deliveries = append(a.deliveries, d)
}

func (a *audience) takeDeliveries() []delivery {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	deliveries := a.deliveries
	a.deliveries = nil
	return deliveries
}

// observation is what happened during one call.
type observation struct {
	elapsed, cpuTime time.Duration
	deliveries       []delivery
}

func (a *audience) observeCall(call func() error) (observation, error) {
	a.takeDeliveries()
	start, startCPUTime := time.Now(), readCPUTime(a.server.processID)
	err := call()
	return observation{time.Since(start), readCPUTime(a.server.processID) - startCPUTime, a.takeDeliveries()}, err
}

// observeSteadyState warms up and then observes for duration.
func (a *audience) observeSteadyState(duration time.Duration) (observation, error) {
	if err := sleep(a.ctx, warmUpTime); err != nil {
		return observation{}, err
	}
	return a.observeCall(func() error { return sleep(a.ctx, duration) })
}

// formatDelays summarises the first stream's times from the end of capture to the last byte.
func (o observation) formatDelays() string {
	var delays []time.Duration
	for _, d := range o.deliveries {
		if d.viewer.streamIndex == 0 {
			delays = append(delays, d.receivedAt.Sub(d.endedAt))
		}
	}
	return formatQuantiles(delays)
}

func formatQuantiles(durations []time.Duration) string {
	if len(durations) == 0 {
		return "no samples"
	}
	slices.Sort(durations)
	getMillis := func(quantile float64) float64 {
		return durations[int(quantile*float64(len(durations)-1))].Seconds() * 1e3
	}
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms", getMillis(0.5), getMillis(0.99), getMillis(1))
}
