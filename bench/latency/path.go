package main

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

const (
	// swipeCount swipes are made with a preload, and as many without.
	swipeCount = 20
	// swipeInterval divides no segment's duration, so the swipes fall on every phase of it.
	swipeInterval = 2170 * time.Millisecond
)

// startNetwork returns loopback, or links with a delay line if o has a round trip.
func startNetwork(o options) (network.Network, *network.DelayLine, error) {
	if o.path.RoundTripMs == 0 {
		return network.NewLoopback(), nil, nil
	}
	links, err := network.NewPrivate()
	if err != nil {
		return nil, nil, err
	}
	minDelay, jitter := o.path.GetOneWayDelays()
	paths := network.Paths{MaxLateness: verify.MaxPathLateness}
	paths.Clients[network.ClientViewer] = []network.Path{
		{MinDelay: minDelay, Jitter: jitter, LossRate: o.path.LossPercent / 100},
	}
	line, err := network.StartDelayLine(links, paths, 1, exec.Command(o.executable, network.DelayWorkerCommand))
	return links, line, err
}

// delayBrowsers puts every connection to an entry or resume port on the path. A peer's HTTP port is an entry port.
func delayBrowsers(line *network.DelayLine, local *cluster.Cluster) error {
	var ports []uint16
	for _, format := range []func(network.Endpoint) string{cluster.GetPublicAddress, cluster.GetResumeAddress} {
		address, err := netip.ParseAddrPort(local.ListAddresses(scenario.TierEdge, format)[0])
		if err != nil {
			return err
		}
		ports = append(ports, address.Port())
	}
	return line.AddUnboundClient(network.GetClientAddress(network.ClientViewer, 0, 0), ports...)
}

// stopDelayLine prints the share of late packets, above 2% of which the figures are void.
func stopDelayLine(line *network.DelayLine) {
	total, err := line.Stop()
	fmt.Printf("delay line: %d packets, %d lost, %d late\n", total.PacketCount, total.LostCount, total.LateCount)
	if err != nil {
		fmt.Println(err)
	}
}

// measureJoins prints each contender's time to the first picture in a browser that has no connection. They take turns.
func measureJoins(ctx context.Context, directory, siteURL string, contenders []contender, count int) error {
	durations := map[contender][]float64{}
	for range count {
		for _, c := range contenders {
			p, err := openPage(ctx, directory, siteURL, c)
			if err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			m, err := evaluateScript[measurement](p, "takeMeasurement()")
			if p.close(); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			durations[c] = append(durations[c], m.FirstPicture)
		}
	}
	for _, c := range contenders {
		if values := durations[c]; len(values) > 0 {
			fmt.Printf("%s, first picture of %d joins: p50 %.3f s, min %.3f s, max %.3f s\n", c.name, count,
				getQuantile(values, 0.5), getQuantile(values, 0), getQuantile(values, 1))
		}
	}
	return nil
}

// measureSwipes prints the time from setStream until the first picture of the other stream.
func measureSwipes(ctx context.Context, p *page) error {
	for _, isPreloaded := range []bool{false, true} {
		var durations []float64
		for index := 0; index < swipeCount && ctx.Err() == nil; index++ {
			name := []string{otherStream, stream}[index%2]
			script := fmt.Sprintf("measureSwipe(%q, %t, %d)", name, isPreloaded, swipeInterval.Milliseconds())
			seconds, err := evaluateScript[float64](p, script)
			if err != nil {
				return fmt.Errorf("swipe of %s: %w", p.name, err)
			}
			durations = append(durations, seconds)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		fmt.Printf("%s, swipes with preload %t: p50 %.3f s, p90 %.3f s, max %.3f s\n", p.name, isPreloaded,
			getQuantile(durations, 0.5), getQuantile(durations, 0.9), getQuantile(durations, 1))
	}
	return nil
}
