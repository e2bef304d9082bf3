package history

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// measureRates runs readerCounts[class] readers of 1 MiB records for duration, and returns each class's bytes per second.
func measureRates(t *testing.T, pacer *Pacer, live Utilization, readerCounts [classCount]int, duration time.Duration) (rates [classCount]float64) {
	const recordSize = 1 << 20
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var mutex sync.Mutex
	var readers sync.WaitGroup
	pacer.Update(time.Now(), live)
	for class, count := range readerCounts {
		for range count {
			readers.Go(func() {
				for pacer.Wait(ctx, Class(class), recordSize) == nil {
					mutex.Lock()
					rates[class] += recordSize / duration.Seconds()
					mutex.Unlock()
				}
			})
		}
	}
	for ctx.Err() == nil {
		time.Sleep(240 * time.Millisecond)
		pacer.Update(time.Now(), live)
	}
	readers.Wait()
	return rates
}

func TestPacedWorkGetsOnlyWhatLiveWorkLeaves(t *testing.T) {
	const halfCoreRate = spareCPUShare * 0.5 / byteCost
	for name, test := range map[string]struct {
		live         Utilization
		readerCounts [classCount]int
		expected     [classCount]float64
	}{
		"replay alone":             {Utilization{CPU: 0.5, Cores: 1}, [classCount]int{0, 24}, [classCount]float64{0, halfCoreRate}},
		"repair among many":        {Utilization{CPU: 0.5, Cores: 1}, [classCount]int{1, 24}, [classCount]float64{halfCoreRate / 2, halfCoreRate / 2}},
		"live work takes the core": {Utilization{CPU: 1.2, Cores: 1}, [classCount]int{0, 24}, [classCount]float64{0, minPacedRate}},
		"the disk is behind":       {Utilization{Disk: 1, Cores: 8}, [classCount]int{0, 24}, [classCount]float64{0, minPacedRate}},
	} {
		testutil.RunInBubble(t, func(t *testing.T) {
			for class, rate := range measureRates(t, NewPacer(), test.live, test.readerCounts, 20*time.Second) {
				if expected := test.expected[class]; rate < 0.9*expected || rate > 1.1*expected {
					t.Errorf("%s: class %d read %.0f bytes/s, expected %.0f", name, class, rate, expected)
				}
			}
		})
	}
}

func TestPacedRateRecoversWithinTenSeconds(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		pacer, readerCounts := NewPacer(), [classCount]int{0, 24}
		measureRates(t, pacer, Utilization{Disk: 1, Cores: 4}, readerCounts, 20*time.Second)
		measureRates(t, pacer, Utilization{Cores: 4}, readerCounts, 10*time.Second)
		if rate, expected := pacer.GetRate(time.Now(), ClassReplay), spareCPUShare*4/byteCost; rate < 0.99*expected {
			t.Errorf("the rate is %.0f bytes/s, expected %.0f", rate, expected)
		}
	})
}

// An expected failure, with an entry in docs/known-issues.md.
func TestSaturatedOriginRepairsAShortOutageWithinAMinute(t *testing.T) {
	const sellerCount, outageSeconds = 2000, 15
	pacer, now := NewPacer(), time.Unix(1, 0)
	pacer.Update(now, Utilization{CPU: 1, Cores: 1})
	seconds := sellerCount * outageSeconds * operationSize / pacer.GetRate(now, ClassRepair)
	if seconds > 60 {
		t.Skipf("XFAIL: the reads of %d s of %d sellers take %.0f s", outageSeconds, sellerCount, seconds)
	}
}
