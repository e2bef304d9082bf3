package directory_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

var (
	stolenShare = flag.Float64("stolen-share", 0, "share of the time for which BenchmarkOpenBacklog stops each replica")
	killsLeader = flag.Bool("kill-leader", false, "kill the leader as BenchmarkOpenBacklog's sellers arrive")
)

const (
	backlogSellerCount = 30_000
	backlogDuration    = 30 * time.Second
	// A seller gives up an attempt after sellerTimeout, and starts the next after sellerRetryDelay.
	sellerTimeout    = 1500 * time.Millisecond
	sellerRetryDelay = time.Second
	// stealPeriod is the interval at which -stolen-share stops a replica.
	stealPeriod = 50 * time.Millisecond
)

// BenchmarkOpenBacklog reports how the directory grants the streams of 30,000 sellers that all wait at once, as after
// an outage. It fails if the leader changes or a lease expires. Give it -fleet-scale 0.4 for the target's fleet, and
// too little CPU time with -replica-cores and -stolen-share.
func BenchmarkOpenBacklog(b *testing.B) {
	f := startFleet(b)
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), backlogDuration)
		term, start := f.cluster.getStatus().Term, time.Now()
		if *killsLeader {
			leader := f.findLeader()
			leader.kill()
			f.processes = slices.DeleteFunc(f.processes, func(other *replicaProcess) bool { return other == leader })
			term++
		}
		var sellers, observers sync.WaitGroup
		var grantCount, expiredCount atomic.Int64
		var slowestCommand time.Duration
		for _, process := range f.processes {
			process.startProfile("backlog")
			observers.Go(func() { process.stealTime(ctx, *stolenShare) })
		}
		observers.Go(func() { f.countExpiredLeases(ctx, &expiredCount) })
		observers.Go(func() { f.printProgress(ctx, &grantCount) })
		observers.Go(func() { slowestCommand = f.timeCommands(ctx) })
		for index := range min(backlogSellerCount, len(f.streams)) {
			sellers.Go(func() {
				if f.retryOpen(ctx, index) {
					grantCount.Add(1)
				}
			})
		}
		sellers.Wait()
		cancel()
		b.ReportMetric(time.Since(start).Seconds(), "s")
		observers.Wait()
		var residentSize int64
		for _, process := range f.processes {
			residentSize = max(residentSize, process.endProfile().MaxResidentSize)
		}
		termCount := f.cluster.getStatus().Term - term
		fmt.Printf("%d grants, %d new terms, %d expired leases, slowest command %.2f s, %.2f GB\n",
			grantCount.Load(), termCount, expiredCount.Load(), slowestCommand.Seconds(), float64(residentSize)/1e9)
		if termCount > 0 || expiredCount.Load() > 0 {
			b.Error("the leader has changed, or a lease has expired")
		}
	}
}

// retryOpen reports whether the stream at index was granted before ctx ended.
func (f *fleet) retryOpen(ctx context.Context, index int) bool {
	gateway := f.gateways[index%len(f.gateways)]
	for delay := rand.N(sellerRetryDelay); ctx.Err() == nil; delay = sellerRetryDelay {
		time.Sleep(delay)
		attempt, cancel := context.WithTimeout(ctx, sellerTimeout)
		epoch, err := gateway.openEpoch(attempt, gateway.keys, f.streams[index])
		if cancel(); err == nil {
			f.epochs[index].Store(epoch)
			return true
		}
	}
	return false
}

// timeCommands commits an operator's command each second until ctx ends, as a launch does, and returns the longest
// delay.
func (f *fleet) timeCommands(ctx context.Context) (slowest time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		start := time.Now()
		opens := start.Add(time.Hour)
		sale := admin.Sale{Stream: f.streams[0], Opens: opens, Ends: opens.Add(time.Hour), ExpectedViewers: 1}
		if _, err := f.cluster.admin.AddSale(ctx, sale); err != nil && ctx.Err() == nil {
			f.b.Errorf("add a sale: %v", err)
		}
		slowest = max(slowest, time.Since(start))
	}
	return slowest
}

func (f *fleet) printProgress(ctx context.Context, grantCount *atomic.Int64) {
	previous := make([]replicaUsage, len(f.processes))
	for start := time.Now(); ctx.Err() == nil && testing.Verbose(); time.Sleep(2 * time.Second) {
		line := fmt.Sprintf("%4.1f s %5d grants; cores and goroutines:", time.Since(start).Seconds(), grantCount.Load())
		for index, process := range f.processes {
			usage := process.readUsage()
			elapsed := usage.ReadAt.Sub(previous[index].ReadAt)
			coreCount := (usage.CPUTime - previous[index].CPUTime).Seconds() / elapsed.Seconds()
			line, previous[index] = line+fmt.Sprintf("  %.2f %5d", coreCount, usage.GoroutineCount), usage
		}
		fmt.Println(line)
	}
}

// stealTime stops the process for share of the time until ctx ends, as a busy hypervisor does. A goroutine would wait
// behind the agents, and leave it stopped for seconds.
func (p *replicaProcess) stealTime(ctx context.Context, share float64) {
	if share == 0 {
		return
	}
	script := fmt.Sprintf("while kill -STOP %[1]d; do sleep %.3[2]f; kill -CONT %[1]d; sleep %.3[3]f; done",
		p.command.Process.Pid, share*stealPeriod.Seconds(), (1-share)*stealPeriod.Seconds())
	_ = exec.CommandContext(ctx, "sh", "-c", script).Run() // it reports the end of ctx
	requireNoError(p.b, p.command.Process.Signal(syscall.SIGCONT))
}
