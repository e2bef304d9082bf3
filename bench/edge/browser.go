//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	browserViewerCount = 1000
	browserJoinCount   = 1000
)

// browserCase is one kind of viewer at one server.
type browserCase struct {
	name  string
	start func(context.Context, setup) (*server, error)
	setup setup
}

// compareBrowsers measures what browsers speak on one core: the CPU time and memory of each kind of viewer,
// beside nginx with HTTP/2, and the CPU time of a join.
func compareBrowsers(ctx context.Context, t *testbed) error {
	viewerCount, size := cmp.Or(t.viewerCount, browserViewerCount), cmp.Or(t.segmentSize, defaultSegmentSize)
	fmt.Printf("%d viewers of %d B/s in parts of %v, TLS, MTU %d, server on 1 core\n", viewerCount, size, t.partDuration, t.mtu)
	newSetup := func(hasParts, usesHLS, usesHTTP2 bool) setup {
		return setup{
			secure: true, hasParts: hasParts, usesHLS: usesHLS, usesHTTP2: usesHTTP2, coreCount: 1,
			linkMbps: cpuLinkFactor * float64(viewerCount*size) * 8 / 1e6, segmentSizes: []int{size},
		}
	}
	cases := slices.DeleteFunc([]browserCase{
		{"parts_http1", t.startRelay, newSetup(true, false, false)},
		{"parts_http2", t.startRelay, newSetup(true, false, true)},
		{"hls", t.startRelay, newSetup(false, true, true)},
		{"hls_nginx", t.startNginx, newSetup(false, true, true)},
		{"low_latency_hls", t.startRelay, newSetup(true, true, true)},
		{"low_latency_hls_nginx", t.startNginx, newSetup(true, true, true)},
	}, func(c browserCase) bool { return !t.includesCase(c.name) })

	figures := map[string][]float64{}
	for _, c := range slices.Repeat(cases, t.runCount) {
		err := t.runWithAudience(ctx, c.start, c.setup, func(a *audience) error {
			idleSize := readResidentSize(a.server.processID)
			cost, delays, err := measureCPU(a, viewerCount, cmp.Or(t.duration, 4*time.Second))
			if err != nil {
				return err
			}
			kilobytes := float64(readResidentSize(a.server.processID)-idleSize) / 1e3 / float64(viewerCount)
			figures[c.name+"_us"] = append(figures[c.name+"_us"], cost)
			figures[c.name+"_kb"] = append(figures[c.name+"_kb"], kilobytes)
			fmt.Printf("%-21s %6.1f µs per viewer-second, %5.1f KB per viewer; delay %s\n", c.name, cost, kilobytes, delays)
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	if t.includesCase("joins") {
		if err := t.measureBrowserJoins(ctx, newSetup(true, false, true), figures); err != nil {
			return fmt.Errorf("joins: %w", err)
		}
	}
	printBrowserSummary(cases, figures)
	return nil
}

func (o *options) includesCase(name string) bool {
	return o.caseNames == "" || slices.Contains(strings.Split(o.caseNames, ","), name)
}

// printBrowserSummary prints medians and their ratios, without those of cases that were not run.
func printBrowserSummary(cases []browserCase, figures map[string][]float64) {
	for _, unit := range []string{"_us", "_kb"} {
		for _, c := range cases {
			fmt.Printf("%s%s=%.1f ", c.name, unit, getMedian(figures[c.name+unit]))
		}
		fmt.Println()
	}
	type ratio struct{ name, dividend, divisor string }
	for _, ratios := range [][]ratio{{
		{"join_over_handshake", "ecdsa_join_us", "ecdsa_handshake_us"},
		{"rsa_join_over_handshake", "rsa2048_join_us", "rsa2048_handshake_us"},
	}, {
		{"parts_http2_over_http1", "parts_http2_us", "parts_http1_us"},
		{"hls_vs_nginx", "hls_nginx_us", "hls_us"},
		{"low_latency_hls_vs_nginx", "low_latency_hls_nginx_us", "low_latency_hls_us"},
	}} {
		var fields []string
		for _, r := range ratios {
			if figures[r.dividend] != nil && figures[r.divisor] != nil {
				fields = append(fields, fmt.Sprintf("%s=%.2f", r.name, getMedian(figures[r.dividend])/getMedian(figures[r.divisor])))
			}
		}
		fmt.Println(strings.Join(fields, " "))
	}
}

// measureBrowserJoins adds the relay's CPU time for a connection that ends after its handshake, and for one that
// goes on until the first part has arrived.
func (t *testbed) measureBrowserJoins(ctx context.Context, s setup, figures map[string][]float64) (err error) {
	steps := []struct {
		name    string
		perform func(*viewer) error
	}{{"handshake", func(v *viewer) error { return completeHandshake(v.conn) }}, {"join", readFirstPart}}
	for _, keyType := range []scenario.KeyType{scenario.KeyECDSA, scenario.KeyRSA2048} {
		if s.certificate, err = cluster.WriteCertificateChain(t.directory, keyType); err != nil {
			return err
		}
		s.linkMbps = joinLinkMbps
		err = t.runWithAudience(ctx, t.startRelay, s, func(a *audience) error {
			// One viewer stays, so that the relay keeps the stream.
			if err := a.joinViewers(1, getFirstStream); err != nil {
				return err
			}
			idle, err := a.observeSteadyState(time.Second)
			if err != nil {
				return err
			}
			for _, step := range slices.Repeat(steps, t.runCount) {
				cost, refusalCount, err := measureConnections(a, idle, step.perform)
				if err != nil {
					return err
				}
				name := fmt.Sprintf("%s_%s", keyType, step.name)
				figures[name+"_us"] = append(figures[name+"_us"], cost)
				fmt.Printf("%-21s %6.1f µs each; %d refusals\n", name, cost, refusalCount)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measureConnections returns the server's CPU time in µs, above its idle rate, for each connection on which
// perform succeeds. That includes the cost of the refused ones.
func measureConnections(a *audience, idle observation, perform func(*viewer) error) (float64, int64, error) {
	var refusalCount atomic.Int64
	observed, err := a.observeCall(func() error {
		return a.runConcurrently(browserJoinCount, func(index int) error {
			v, err := a.connectViewer(index, 0)
			if err != nil {
				return err
			}
			defer a.removeViewer(v)
			v.markAdmitted = func() {}
			if err := perform(v); !errors.Is(err, errRefused) {
				return err
			}
			refusalCount.Add(1)
			return sleep(a.ctx, joinRetryDelay)
		})
	})
	idleSeconds := idle.cpuTime.Seconds() * observed.elapsed.Seconds() / idle.elapsed.Seconds()
	cost := (observed.cpuTime.Seconds() - idleSeconds) * 1e6 / float64(browserJoinCount-refusalCount.Load())
	return cost, refusalCount.Load(), err
}

// readFirstPart joins, and reads up to the last byte of the first record with media.
func readFirstPart(v *viewer) error {
	reader, err := v.requestStream()
	if err != nil {
		return err
	}
	for frames := wire.NewFrameReader(reader); ; {
		frame, err := frames.ReadFrame()
		if err != nil || frame.Type == wire.TypePart || frame.Type == wire.TypeSegment {
			return err
		}
	}
}
