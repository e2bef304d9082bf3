//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	defaultSegmentSize = 150_000
	// cpuLinkFactor is the relay's link rate over the offered load: the pacer spreads each segment over most of a second.
	cpuLinkFactor = 1.5
	// minDeliveredShare of the segments that are due must arrive within a measurement. The cost is per delivered
	// segment, and a pass that a cache lock delays may straddle the end.
	minDeliveredShare = 0.7
	// hlsCatchUpTime lets the link carry the three segments with which every player starts.
	hlsCatchUpTime = 5 * time.Second
)

// contender is a server under comparison.
type contender struct {
	name  string
	start func(context.Context, setup) (*server, error)
}

func (t *testbed) listContenders() []contender {
	return slices.DeleteFunc([]contender{{"vokalo", t.startRelay}, {"nginx", t.startNginx}},
		func(c contender) bool { return t.server != "both" && t.server != c.name })
}

// compareCPU alternates the servers, and compares their median CPU time per viewer-second.
func compareCPU(ctx context.Context, t *testbed) error {
	viewerCount, size := cmp.Or(t.viewerCount, 3000), cmp.Or(t.segmentSize, defaultSegmentSize)
	fmt.Printf("%d viewers, %d streams of %d B/s, MTU %d, server on %d cores\n", viewerCount, t.streamCount, size, t.mtu, serverCoreCount)
	var ratios [2]float64
	for _, secure := range t.listTransports() {
		s := setup{
			secure: secure, coreCount: serverCoreCount, linkMbps: cpuLinkFactor * float64(viewerCount*size) * 8 / 1e6,
			segmentSizes: slices.Repeat([]int{size}, t.streamCount),
		}
		costs := map[string][]float64{}
		for range t.runCount {
			for _, c := range t.listContenders() {
				if err := t.runWithAudience(ctx, c.start, s, func(a *audience) error {
					cost, delays, err := measureCPU(a, viewerCount, cmp.Or(t.duration, 4*time.Second))
					if costs[c.name] = append(costs[c.name], cost); err == nil {
						fmt.Printf("%-5s %-6s %6.1f µs per viewer-second, %6.0f viewers per core; delay %s\n", formatTransport(secure), c.name, cost, 1e6/cost, delays)
					}
					return err
				}); err != nil {
					return fmt.Errorf("%s: %w", c.name, err)
				}
			}
		}
		if ratio := &ratios[0]; len(costs) == 2 {
			if secure {
				ratio = &ratios[1]
			}
			*ratio = getMedian(costs["nginx"]) / getMedian(costs["vokalo"])
		}
	}
	fmt.Printf("viewers_per_core_vs_nginx=%.2f tls_viewers_per_core_vs_nginx=%.2f\n", ratios[0], ratios[1])
	return nil
}

func measureCPU(a *audience, viewerCount int, duration time.Duration) (microseconds float64, delays string, err error) {
	if err := a.joinViewers(viewerCount, newZipfAssignment(viewerCount, len(a.server.segmentSizes))); err != nil {
		return 0, "", err
	}
	if a.server.usesHLS {
		if err := sleep(a.ctx, hlsCatchUpTime); err != nil {
			return 0, "", err
		}
	}
	observed, err := a.observeSteadyState(duration)
	viewerSeconds := float64(len(observed.deliveries))
	if a.server.hasParts {
		viewerSeconds *= a.testbed.partDuration.Seconds()
	}
	if dueSeconds := float64(viewerCount) * observed.elapsed.Seconds(); err == nil && viewerSeconds < minDeliveredShare*dueSeconds {
		err = fmt.Errorf("%.0f of %.0f viewer-seconds arrived: the cores are overloaded", viewerSeconds, dueSeconds)
	}
	return observed.cpuTime.Seconds() * 1e6 / viewerSeconds, observed.formatDelays(), err
}

// newZipfAssignment gives stream N a share of the viewers that is proportional to 1/(N+1).
func newZipfAssignment(viewerCount, streamCount int) func(viewerIndex int) int {
	cumulative, total := make([]float64, streamCount), 0.0
	for index := range cumulative {
		total += 1 / float64(index+1)
		cumulative[index] = total
	}
	return func(viewerIndex int) int {
		return sort.SearchFloat64s(cumulative, total*(float64(viewerIndex)+0.5)/float64(viewerCount))
	}
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
