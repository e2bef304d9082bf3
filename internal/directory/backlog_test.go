package directory_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkOpenBacklog reports how the directory grants the streams of 30,000 sellers that all wait at once, as after
// an outage. Give it -fleet-scale 0.4 for the target's fleet, and too few cores with -replica-cores.
func BenchmarkOpenBacklog(b *testing.B) {
	const grantTimeout, retryDelay, duration = 1500 * time.Millisecond, time.Second, 30 * time.Second
	f := startFleet(b)
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), duration)
		term, start := f.cluster.getStatus().Term, time.Now()
		var sellers sync.WaitGroup
		var grantCount atomic.Int64
		for index := range min(30_000, len(f.streams)) {
			sellers.Go(func() {
				gateway := f.gateways[index%len(f.gateways)]
				for delay := rand.N(retryDelay); ctx.Err() == nil; delay = retryDelay {
					time.Sleep(delay)
					attempt, cancel := context.WithTimeout(ctx, grantTimeout)
					epoch, err := gateway.openEpoch(attempt, gateway.keys, f.streams[index])
					if cancel(); err == nil {
						f.epochs[index].Store(epoch)
						grantCount.Add(1)
						return
					}
				}
			})
		}
		sellers.Wait()
		cancel()
		b.ReportMetric(time.Since(start).Seconds(), "s")
		b.ReportMetric(float64(grantCount.Load()), "grants")
		b.ReportMetric(float64(f.cluster.getStatus().Term-term), "terms")
	}
}
