package forwarding

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

const simulatedSegmentCount = 40

// simulatedHall is an origin and its link. Each direction is ordered; the halls are not ordered with each other.
type simulatedHall struct {
	isUp              bool
	disk              map[uint32]bool
	requests, replies []func()
}

// ackSimulation drives an ackTracker with a random schedule, and checks every ack against the halls' disks.
type ackSimulation struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Time

	tracker   *ackTracker
	halls     [hallCount]simulatedHall
	canRepair bool

	capturedCount uint32
	acked         map[uint32]bool
	requested     []uint32 // on their way to the broadcaster and back
}

func (s *ackSimulation) reportStored(hall int, index uint32) {
	s.halls[hall].replies = append(s.halls[hall].replies, func() {
		isAcked, err := s.tracker.recordStored(hall, wire.Stored{Index: index, Digest: uint64(index)})
		if err != nil {
			s.t.Fatalf("seed %d: %v", s.seed, err)
		}
		if isAcked && !(s.halls[0].disk[index] && s.halls[1].disk[index]) {
			s.t.Fatalf("seed %d: segment %d is acknowledged, but hall a has it: %v, hall b has it: %v", s.seed, index, s.halls[0].disk[index], s.halls[1].disk[index])
		}
	})
}

func (s *ackSimulation) forwardSegment(index uint32, lossRate float64) {
	s.tracker.addForwarded(index, s.now, s.now.Add(wire.IngestLiveWindow))
	for hall := range s.halls {
		if h := &s.halls[hall]; h.isUp && s.random.Float64() >= lossRate {
			h.requests = append(h.requests, func() {
				h.disk[index] = true
				s.reportStored(hall, index)
			})
		}
	}
}

func (s *ackSimulation) answerQuery(hall int, index uint32) {
	h, missing := &s.halls[hall], wire.Missing{First: index, Count: 1, Repairable: s.canRepair && s.halls[1-hall].isUp}
	if h.disk[index] {
		s.reportStored(hall, index)
	} else {
		h.replies = append(h.replies, func() { s.tracker.recordMissing(hall, missing, s.now) })
	}
}

func (s *ackSimulation) sendStatus() {
	s.now = s.now.Add(wire.IngestStatusInterval)
	for index := range s.tracker.takeReports().Acked.All {
		s.acked[index] = true
	}
	var reachable [hallCount]bool
	for hall := range s.halls {
		if reachable[hall] = s.halls[hall].isUp; reachable[hall] {
			for index := range s.tracker.takeQueries(hall, s.now).All {
				s.halls[hall].requests = append(s.halls[hall].requests, func() { s.answerQuery(hall, index) })
			}
		}
	}
	if s.random.IntN(2) == 0 {
		s.requested = slices.AppendSeq(s.requested, takeResend(s.tracker, reachable, s.now).All)
	}
}

func takeResend(tracker *ackTracker, reachable [hallCount]bool, now time.Time) wire.IndexRanges {
	if pending := tracker.findResend(reachable, now); pending != nil {
		tracker.addResend(pending, now)
	}
	return tracker.takeReports().Resend
}

func runFirst(queue *[]func()) {
	if len(*queue) > 0 {
		action := (*queue)[0]
		*queue = (*queue)[1:]
		action()
	}
}

func (s *ackSimulation) dropLink(hall int) {
	s.halls[hall].requests, s.halls[hall].replies = nil, nil
	s.tracker.resetHall(hall)
}

func (s *ackSimulation) injectFault(hall int) {
	switch h := &s.halls[hall]; s.random.IntN(6) {
	case 0:
		s.dropLink(hall)
	case 1: // a crash, after which the disk is kept, old or empty
		s.dropLink(hall)
		h.isUp = false
		for index := s.random.Uint32N(s.capturedCount + 1); index < s.capturedCount; index++ {
			delete(h.disk, index)
		}
	case 2, 3:
		h.isUp = true
	case 4:
		s.canRepair = !s.canRepair
	case 5: // a resume at another gateway
		s.tracker, s.requested = &ackTracker{}, nil
		s.dropLink(0)
		s.dropLink(1)
		for index := range s.capturedCount {
			if !s.acked[index] {
				s.tracker.addSkipped(index)
			}
		}
	}
}

func (s *ackSimulation) step(hasFaults bool) {
	hall, lossRate := s.random.IntN(hallCount), 0.0
	if hasFaults {
		lossRate = 0.15
	}
	switch h, choice := &s.halls[hall], s.random.IntN(100); {
	case choice < 3 && hasFaults:
		s.injectFault(hall)
	case choice < 7 && s.capturedCount < simulatedSegmentCount:
		s.forwardSegment(s.capturedCount, lossRate)
		s.capturedCount++
	case choice < 10:
		s.sendStatus()
	case choice < 14 && len(s.requested) > 0:
		s.forwardSegment(s.requested[0], lossRate)
		s.requested = s.requested[1:]
	case choice < 20 && s.canRepair && h.isUp && s.halls[1-hall].isUp:
		index := s.random.Uint32N(simulatedSegmentCount)
		h.disk[index] = h.disk[index] || s.halls[1-hall].disk[index]
	case choice < 60:
		runFirst(&h.requests)
	default:
		runFirst(&h.replies)
	}
}

func TestAcksNeedBothHallsAndCatchUpInSimulation(t *testing.T) {
	const scheduleCount, faultStepCount, recoveryStepLimit = 3000, 1000, 200_000
	for seed := range uint64(scheduleCount) {
		s := &ackSimulation{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(0, 0), tracker: &ackTracker{}, acked: map[uint32]bool{}}
		for hall := range s.halls {
			s.halls[hall] = simulatedHall{isUp: true, disk: map[uint32]bool{}}
		}
		for range faultStepCount {
			s.step(true)
		}
		s.halls[0].isUp, s.halls[1].isUp = true, true
		for stepCount := 0; len(s.acked) < simulatedSegmentCount; stepCount++ {
			if stepCount == recoveryStepLimit {
				t.Fatalf("seed %d: %d of %d segments are acknowledged after the faults have ended", seed, len(s.acked), simulatedSegmentCount)
			}
			s.step(false)
		}
	}
}

func TestDifferentDigestsAreNeverAcknowledged(t *testing.T) {
	var tracker ackTracker
	tracker.addSkipped(7)
	tracker.recordStored(0, wire.Stored{Index: 7, Digest: 1})
	isAcked, err := tracker.recordStored(1, wire.Stored{Index: 7, Digest: 2})
	if acked := tracker.takeReports().Acked; isAcked || err == nil || len(acked) > 0 {
		t.Errorf("isAcked is %v, acked is %v and the error is %v; expected only an error", isAcked, acked, err)
	}
}

func TestResendWaitsForRepair(t *testing.T) {
	start, reachable := time.Unix(0, 0), [hallCount]bool{true, true}
	for isRepairable, delay := range map[bool]time.Duration{true: repairTimeout, false: unrepairableDelay} {
		var tracker ackTracker
		for index := range uint32(2) {
			tracker.addSkipped(index)
			tracker.recordStored(0, wire.Stored{Index: index, Digest: 1})
		}
		tracker.recordMissing(1, wire.Missing{Count: 2, Repairable: isRepairable}, start)
		for _, step := range []struct {
			elapsed  time.Duration
			expected wire.IndexRanges
		}{{delay - 1, nil}, {delay, wire.IndexRanges{{Count: 1}}}, {delay + 1, nil}} {
			if actual := takeResend(&tracker, reachable, start.Add(step.elapsed)); !slices.Equal(actual, step.expected) {
				t.Errorf("repairable %v, after %v: resends are %v, expected %v", isRepairable, step.elapsed, actual, step.expected)
			}
		}
	}
}

func TestTrackerIsBounded(t *testing.T) {
	var tracker ackTracker
	for index := range uint32(2 * wire.MaxPendingSegments) {
		tracker.addSkipped(index)
	}
	if count, first := len(tracker.segments), tracker.segments[0].index; count != wire.MaxPendingSegments || first != wire.MaxPendingSegments {
		t.Errorf("the tracker has %d segments from index %d, expected the newest %d", count, first, wire.MaxPendingSegments)
	}
}

func TestSegmentThatViewersCanUseIsRequestedFirst(t *testing.T) {
	var tracker ackTracker
	now := time.Unix(1000, 0)
	tracker.addForwarded(0, now, now)
	tracker.addForwarded(1, now, now.Add(time.Second))
	for hall, expected := range []wire.IndexRanges{nil, {{First: 1, Count: 1}}} {
		tracker.recordMissing(hall, wire.Missing{Count: 2}, now)
		if actual := takeResend(&tracker, [hallCount]bool{true, true}, now); !slices.Equal(actual, expected) {
			t.Errorf("after the answer of hall %d, resends are %v, expected %v", hall, actual, expected)
		}
	}
}

func TestAckNeedsEqualPayloadHashes(t *testing.T) {
	for otherHash, isAckExpected := range map[uint64]bool{5: true, 6: false, 0: true} {
		var tracker ackTracker
		tracker.addSkipped(7)
		tracker.recordStored(0, wire.Stored{Index: 7, Digest: 1, PayloadHash: 5})
		isAcked, err := tracker.recordStored(1, wire.Stored{Index: 7, Digest: 1, PayloadHash: otherHash})
		if isAcked != isAckExpected || (err == nil) != isAckExpected {
			t.Errorf("hashes 5 and %d: isAcked is %t, error %v", otherHash, isAcked, err)
		}
	}
}
