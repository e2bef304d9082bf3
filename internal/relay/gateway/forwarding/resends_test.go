package forwarding

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/repair"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testStreamRate = 1000.0

// idleLink is a healthy link without delay.
type idleLink struct{ Link }

func (idleLink) IsHealthy() bool                 { return true }
func (idleLink) GetStaleness() time.Duration     { return 0 }
func (idleLink) GetPeerStaleness() time.Duration { return 0 }
func (idleLink) GetQueueDelay() time.Duration    { return 0 }

// resendFixture is one shard whose broadcasters each have a backlog, and answer every request at once.
type resendFixture struct {
	*Shard
	now          time.Time
	load         hallLoad
	leavingCount int // of the first sessions, which send no live chunk
}

func newResendFixture(sessionCount, backlogCount int, spareRatio float64) *resendFixture {
	now, usedRate := time.Unix(1000, 0), float64(sessionCount)*testStreamRate
	f := &resendFixture{now: now, load: hallLoad{usedRate: usedRate, spareRate: spareRatio * usedRate}}
	f.Shard = newShard(New(Options{}, Environment{}, now), 0, now, 1)
	for range sessionCount {
		s := &Session{cost: float64(hallCount) * testStreamRate, receiver: &receiver{}, wake: func() {}}
		for index := range uint32(backlogCount) {
			s.tracker.addSkipped(index)
		}
		for hall := range s.halls {
			s.halls[hall] = hallState{conn: idleLink{}, isAccepted: true}
			s.tracker.recordMissing(hall, wire.Missing{Count: uint32(backlogCount)}, now)
		}
		f.sessions = append(f.sessions, s)
	}
	return f
}

func (f *resendFixture) reportLateIngest() { f.gateway.input.sharedFaultAt.Store(new(f.now)) }

// runFor returns the number of segments that each session has resent.
func (f *resendFixture) runFor(duration time.Duration) (counts []int, totalCount int) {
	counts = make([]int, len(f.sessions))
	for range duration / TickInterval {
		f.now = f.now.Add(TickInterval)
		for _, s := range f.sessions[f.leavingCount:] {
			s.receiver.delay.measuredAt = f.now
		}
		f.requestResends(f.now, []hallLoad{f.load})
		for position, s := range f.sessions {
			for index := range s.tracker.takeReports().Resend.All {
				s.tracker.removeSegment(index)
				counts[position]++
				totalCount++
			}
		}
	}
	return counts, totalCount
}

func TestBacklogOfASharedFaultIsResentInTurnWithinTheBudget(t *testing.T) {
	const sessionCount, backlogCount = 100, 10
	f := newResendFixture(sessionCount, backlogCount, 3)
	for range 10 {
		f.reportLateIngest()
		if _, count := f.runFor(2 * TickInterval); count > 0 {
			t.Fatalf("%d segments are resent while ingest is late", count)
		}
	}
	for second := range 130 {
		if _, count := f.runFor(time.Second); count > sessionCount/10 {
			t.Fatalf("second %d has %d resends for %d streams, expected at most a tenth", second, count, sessionCount)
		}
		if first, last := len(f.sessions[0].tracker.segments), len(f.sessions[sessionCount-1].tracker.segments); last-first > 1 {
			t.Fatalf("in second %d the backlogs are %d and %d, expected a difference of at most 1", second, first, last)
		}
	}
	if position := slices.IndexFunc(f.sessions, func(s *Session) bool { return len(s.tracker.segments) > 0 }); position >= 0 {
		t.Errorf("session %d still has a backlog", position)
	}
}

func TestResendsSlowDownWhileTheyDelaySomeBroadcasters(t *testing.T) {
	const sessionCount = 100
	f := newResendFixture(sessionCount, 10, 3)
	f.gateway.shards = []*Shard{f.Shard}
	f.reportLateIngest()
	f.runFor(time.Second)
	for _, s := range f.sessions[:sessionCount/slowedDivisor] {
		s.receiver.delay.delay = 2 * minInputSlowdown
	}
	totalCount := 0
	for range 10 * time.Second / TickInterval {
		f.gateway.JudgeInput(f.now)
		_, count := f.runFor(TickInterval)
		totalCount += count
	}
	if totalCount < 18 || totalCount > 22 {
		t.Errorf("%d segments are resent in 10 s, expected 18 to 22", totalCount)
	}
}

func TestLastUnackedSegmentIsTheEndOfTheBacklog(t *testing.T) {
	f := newResendFixture(1, 10, 3)
	if last := f.sessions[0].makeClose(false).LastUnacked; last.Index() != 9 {
		t.Errorf("the last unacked segment is %v, expected index 9", last)
	}
	if f.runFor(20 * time.Second); f.sessions[0].makeClose(false).LastUnacked != 0 {
		t.Error("a session without a backlog has an unacked segment")
	}
}

func TestLoneBroadcasterResendsAtItsOwnRateAfterASharedFault(t *testing.T) {
	f := newResendFixture(1, 20, 3)
	f.reportLateIngest()
	if _, count := f.runFor(12 * time.Second); count < 10 || count > 12 {
		t.Errorf("%d segments are resent in 12 s, expected 10 to 12", count)
	}
}

func TestOtherBacklogsUseTheSpareIngressOfTheHalls(t *testing.T) {
	for spareRatio, expectedShare := range map[float64]float64{0: minResendShare, 0.5: 0.3, 100: 10.0 / 3} {
		f := newResendFixture(100, 40, spareRatio)
		f.gateway.input.sharedFaultAt.Store(new(f.now.Add(-sharedFaultWindow)))
		if _, count := f.runFor(9 * time.Second); math.Abs(float64(count)-900*expectedShare) > 1 {
			t.Errorf("spare ratio %v: %d segments are resent, expected %.0f", spareRatio, count, 900*expectedShare)
		}
	}
}

func TestLeavingBroadcasterResendsFirst(t *testing.T) {
	f := newResendFixture(100, 10, 3)
	f.leavingCount = 1
	f.reportLateIngest()
	if counts, _ := f.runFor(4 * time.Second); counts[0] != 10 {
		t.Errorf("it has resent %d segments, expected all 10", counts[0])
	}
}

func TestSmallBroadcasterDoesNotRepayTheRequestOfOneThatLeft(t *testing.T) {
	f := newResendFixture(2, 10, 3)
	f.load.usedRate, f.load.spareRate = 1000*testStreamRate, 1000*testStreamRate
	f.sessions[0].cost *= 15
	f.gateway.input.sharedFaultAt.Store(new(f.now.Add(-time.Second)))
	if counts, _ := f.runFor(TickInterval); counts[0] != 1 {
		t.Fatalf("the large broadcaster has resent %d segments, expected 1", counts[0])
	}
	f.sessions = f.sessions[1:]
	if _, count := f.runFor(15 * time.Second); count == 0 {
		t.Error("the small broadcaster has resent nothing in 15 s")
	}
}

func TestHallWithOneStreamTakesASecondAfterASharedFault(t *testing.T) {
	const ingressRate = 1000 * testStreamRate
	hall := repair.NewBudget(ingressRate, testStart)
	hall.AddLiveBytes(testStreamRate)
	load := newHallLoad(hall.GetSpareRate(testStart.Add(time.Second)), ingressRate)
	if share := computeResendShare([]hallLoad{load}, testStreamRate, true); math.Abs(share-1) > 0.01 {
		t.Errorf("the share of resends is %v, expected 1", share)
	}
}

func TestResendsOfAllGatewaysFitSpareIngress(t *testing.T) {
	const streamCount, spareRatio, seconds = 1200, 0.2, 20
	for _, gatewayCount := range []int{1, 8, 600} {
		for followsSharedFault, expectedShare := range map[bool]float64{false: spareIngressShare * spareRatio, true: sharedFaultShare} {
			counts := make([]int, seconds)
			for gateway := range gatewayCount {
				f := newResendFixture(streamCount/gatewayCount, 10, 0)
				f.random = newShard(f.gateway, 0, f.now, uint64(gateway)).random
				f.load = hallLoad{usedRate: streamCount * testStreamRate, spareRate: spareRatio * streamCount * testStreamRate}
				if followsSharedFault {
					f.reportLateIngest()
				}
				for second := range counts {
					_, count := f.runFor(time.Second)
					counts[second] += count
				}
			}
			totalCount := 0
			for _, count := range counts {
				totalCount += count
			}
			if expected := expectedShare * streamCount * seconds; slices.Max(counts) > spareRatio*streamCount || math.Abs(float64(totalCount)/expected-1) > 0.1 {
				t.Errorf("%d gateways, shared fault %v: the resends by second are %v, expected at most %v each and %.0f in total",
					gatewayCount, followsSharedFault, counts, spareRatio*streamCount, expected)
			}
		}
	}
}
