package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var testStart = time.Unix(1000, 0)

func newTestLedger() *Ledger {
	l := New(topology.Node{Tier: topology.TierEdge, EgressRate: testRate})
	l.SetFleet(Fleet{ReserveShare: minReserveShare})
	return l
}

func TestTotalsFollowAnyOrderOfOperations(t *testing.T) {
	for seed := range uint64(50) {
		l, random := newTestLedger(), rand.New(rand.NewPCG(seed, 0))
		drawCost := func() Cost {
			return Cost{Kind: Kind(random.IntN(int(KindSubscriptions))), Rate: float64(random.IntN(1000))}
		}
		var entries []*Entry
		for range 300 {
			switch index := random.IntN(len(entries) + 3); {
			case index >= len(entries):
				entries = append(entries, l.Open(testStart, fmt.Sprint(random.IntN(3)), drawCost()))
			case random.IntN(2) == 0:
				l.Change(testStart, entries[index], drawCost())
			default:
				l.Close(entries[index])
				entries = slices.Delete(entries, index, index+1)
			}
			rate, movableCount := 0.0, 0
			for _, entry := range entries {
				rate += entry.Rate
				if l.getList(entry) != nil {
					movableCount++
				}
			}
			listedCount := len(slices.Collect(l.ListViewers())) + len(slices.Collect(l.ListSellers()))
			if l.GetReserved() != rate || listedCount != movableCount {
				t.Fatalf("seed %d: %.0f is reserved and %d listed, expected %.0f and %d",
					seed, l.GetReserved(), listedCount, rate, movableCount)
			}
		}
		for _, entry := range entries {
			l.Close(entry)
		}
		if len(l.streams) > 0 || l.totals != [kindCount]Total{} {
			t.Fatalf("seed %d: an empty ledger has %d streams and the totals %v", seed, len(l.streams), l.totals)
		}
	}
}

func TestEncoderHoldsItsSellersRateWhileThatIsElsewhere(t *testing.T) {
	l, sellerCost := newTestLedger(), Cost{Kind: KindSeller, Rate: 5000}
	requireReserved := func(step string, expected float64) {
		t.Helper()
		if l.GetReserved() != expected {
			t.Fatalf("%s: %.0f is reserved, expected %.0f", step, l.GetReserved(), expected)
		}
	}
	encoder := l.Open(testStart, "shop", Cost{Kind: KindEncoder})
	seller := l.Open(testStart, "shop", sellerCost)
	requireReserved("at this gateway", 5000)
	l.Close(seller)
	requireReserved("at another gateway", 5000)
	seller = l.Open(testStart, "shop", sellerCost)
	requireReserved("back at this gateway", 5000)
	l.Close(seller)
	l.Close(encoder)
	requireReserved("after the encoder", 0)
}

// run observes a process whose entries use cores, and which has one.
func run(l *Ledger, sample *resource.Sample, duration time.Duration, cores float64) {
	for range duration / TickInterval {
		sample.At = sample.At.Add(TickInterval)
		sample.CPUTime += time.Duration(cores * float64(TickInterval))
		l.Observe(sample.At, &Evidence{Resources: *sample})
	}
}

func TestReserveExistsWhenTheCPUBindsAndItsEstimateDrifts(t *testing.T) {
	const viewerCores = 400e-6
	l, sample := newTestLedger(), resource.Sample{At: testStart, CoreLimit: 1}
	cost := Cost{Kind: KindViewer, Rate: 100, WriteRate: 9}
	getCores := func() float64 { return viewerCores * float64(l.GetTotal(KindViewer).Count) }
	for range 200 {
		for count := 0; count < 20 && l.Fits(PriorityCrowd, cost); count++ {
			l.Open(sample.At, "star", cost)
			l.RecordNewcomer()
		}
		run(l, &sample, time.Second, getCores())
	}
	fullCount := l.GetTotal(KindViewer).Count
	run(l, &sample, 10*time.Second, 1.05*getCores())
	if math.Abs(getCores()-0.79) > 0.02 || l.GetFree(PriorityKeep) < 0 {
		t.Fatalf("%d viewers use %.2f cores, and %.0f is free to keep; expected 0.79, and none in the reserve",
			fullCount, getCores(), l.GetFree(PriorityKeep))
	}
	run(l, &sample, 10*time.Second, 1.22*getCores())
	for range int(minReserveShare * float64(fullCount)) {
		if !l.Fits(PriorityResume, cost) {
			t.Fatalf("only %d resumes fit beside %d viewers", l.GetTotal(KindViewer).Count-fullCount, fullCount)
		}
		l.Open(sample.At, "star", cost)
	}
	if cost.Rate *= 3; l.Fits(PriorityResume, cost) {
		t.Fatal("a resume fits beyond the reserve, with the core nearly full")
	}
}

func TestChangeIsCheckedInEachResourceThatItNeeds(t *testing.T) {
	l, sample := newTestLedger(), resource.Sample{At: testStart, CoreLimit: 0.01}
	current := Cost{Kind: KindHLS, Rate: 1000, WriteRate: 2}
	l.Open(testStart, "star", current)
	l.Observe(sample.At, &Evidence{Resources: sample})
	for name, test := range map[string]struct {
		next     Cost
		expected bool
	}{
		"a small increase":  {Cost{Kind: KindHLS, Rate: 2000, WriteRate: 20}, true},
		"beyond the link":   {Cost{Kind: KindHLS, Rate: testRate, WriteRate: 2}, false},
		"beyond the quota":  {Cost{Kind: KindHLS, Rate: 1000, WriteRate: 200}, false},
		"nothing increases": {Cost{Kind: KindHLS}, true},
	} {
		if fits := l.FitsChange(PriorityDisplaced, current, test.next); fits != test.expected {
			t.Errorf("%s: FitsChange is %v, expected %v", name, fits, test.expected)
		}
	}
}

func TestOneSlowViewerDoesNotCutTheLinkRate(t *testing.T) {
	for viewerCount, expectsCut := range map[int]bool{1: false, minViewerCount: true} {
		l, now, wasCut := New(topology.Node{Tier: topology.TierEdge, EgressRate: testRate}), time.Unix(1000, 0), false
		var evidence Evidence
		for index := range viewerCount {
			l.Open(now, "star", Cost{Rate: testRate / 100})
			evidence.Delivery.AddSample(0.9, 0)
			evidence.Delivery.AddPathSample(uint64(index), true, 0.9)
		}
		for range 2 * minSampleCount {
			now = now.Add(TickInterval)
			wasCut = l.Observe(now, &evidence).LinkRate < testRate || wasCut
		}
		if wasCut != expectsCut {
			t.Errorf("with %d late viewers the link rate was cut: %v, expected %v", viewerCount, wasCut, expectsCut)
		}
	}
}

func TestLinkThatQueuesTakesNobodyBeforeItsSamplesSufficeForACut(t *testing.T) {
	for _, areLinksClear := range []bool{true, false} {
		l, now := newTestLedger(), time.Unix(1000, 0)
		evidence := Evidence{AreLinksClear: areLinksClear}
		for network := range uint64(minViewerCount) {
			l.Open(now, "star", Cost{Kind: KindViewer, Rate: 0.01 * testRate})
			evidence.Delivery.AddPathSample(network, true, 1)
		}
		if rate := l.Observe(now, &evidence).LinkRate; rate != testRate || l.IsLate() == areLinksClear {
			t.Errorf("with AreLinksClear %v, the rate is %.0f and IsLate is %v", areLinksClear, rate, l.IsLate())
		}
		if l.Observe(now.Add(impairmentTime), &Evidence{}); l.IsLate() {
			t.Errorf("IsLate is true %v after the last late viewer", impairmentTime)
		}
	}
}
