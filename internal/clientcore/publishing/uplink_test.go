package publishing

import (
	"fmt"
	"testing"
	"time"
)

var testRoundTrips = []time.Duration{20 * time.Millisecond, 110 * time.Millisecond, 220 * time.Millisecond}

func (m *uplinkModel) expectRenditionCount(expected int) {
	m.t.Helper()
	if count := len(m.GetRenditions()); count != expected {
		m.t.Fatalf("%d renditions are sent at %v over %.0f bit/s, expected %d", count, m.now, m.bitrate, expected)
	}
}

func forEachRoundTrip(t *testing.T, test func(t *testing.T, roundTrip time.Duration)) {
	for _, roundTrip := range testRoundTrips {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) { test(t, roundTrip) })
	}
}

func TestLadderFollowsAnUplinkThatFallsAndRecovers(t *testing.T) {
	forEachRoundTrip(t, func(t *testing.T, roundTrip time.Duration) {
		m := newUplinkModel(t, phoneLadder, 8e6, roundTrip)
		for _, step := range []struct {
			bitrate       float64
			duration      time.Duration
			expectedCount int
		}{
			{8e6, 30 * time.Second, 3}, {2.5e6, 90 * time.Second, 2},
			{1e6, 30 * time.Second, 1}, {8e6, 100 * time.Second, 3},
		} {
			// A fall during a probe is noticed later.
			for m.uplink.probe != nil || m.current.current.transit.isBacklogged() {
				m.run(time.Second)
			}
			m.bitrate = step.bitrate
			moveCount := m.moveCount // on a short path it first tries another gateway, which repeats a segment
			if lateCount := m.run(step.duration); lateCount > m.moveCount-moveCount || m.moveCount > 1 {
				t.Errorf("%d late segments at %.0f bit/s and %d moves in all, expected at most one, at a move",
					lateCount, step.bitrate, m.moveCount)
			}
			m.expectRenditionCount(step.expectedCount)
		}
		m.expectAllStored()
	})
}

func TestFailedProbesChangeNothingAndBecomeRare(t *testing.T) {
	forEachRoundTrip(t, func(t *testing.T, roundTrip time.Duration) {
		m := newUplinkModel(t, phoneLadder, 2.5e6, roundTrip)
		m.run(2 * time.Minute)
		epoch, moveCount, paddingSize := m.GetEpoch(), m.moveCount, m.paddingSize
		const duration = 5 * time.Minute
		if lateCount := m.run(duration); lateCount > 0 || m.GetEpoch() != epoch || m.moveCount != moveCount {
			t.Errorf("%d late segments, %d changes of ladder and %d moves, expected none",
				lateCount, m.GetEpoch()-epoch, m.moveCount-moveCount)
		}
		if bitrate := 8 * float64(m.paddingSize-paddingSize) / duration.Seconds(); bitrate == 0 || bitrate > 125_000 {
			t.Errorf("padding averages %.0f bit/s, expected some and at most 5%% of the uplink", bitrate)
		}
	})
}

func TestWideUplinkGetsNoPaddingAndNoChange(t *testing.T) {
	m := newUplinkModel(t, phoneLadder, 5e6, 110*time.Millisecond)
	if m.run(time.Minute); m.paddingSize > 0 || m.GetEpoch() != 1 || m.GetUplinkBitrate() != 0 {
		t.Errorf("%d bytes of padding, epoch %d and an estimate of %d bit/s, expected 0, 1 and 0",
			m.paddingSize, m.GetEpoch(), m.GetUplinkBitrate())
	}
}

func TestRenditionsStayWithoutTheSellersConsent(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"no AcceptLower": func(config *Config) { config.Request.Ladder.AcceptLower = false },
		"IgnoresUplink":  func(config *Config) { config.IgnoresUplink = true },
	} {
		t.Run(name, func(t *testing.T) {
			m := newUplinkModel(t, phoneLadder, 2.5e6, 110*time.Millisecond)
			change(&m.config)
			m.run(30 * time.Second)
			m.expectRenditionCount(len(phoneLadder))
			m.expectAllStored()
		})
	}
}

func TestUplinkBelowTheLowestRenditionSkipsSegmentsInsteadOfMoving(t *testing.T) {
	forEachRoundTrip(t, func(t *testing.T, roundTrip time.Duration) {
		m := newUplinkModel(t, phoneLadder[:1], 320_000, roundTrip)
		m.run(20 * time.Second)
		moveCount := m.moveCount
		if lateCount := m.run(100 * time.Second); lateCount > 40 || m.moveCount != moveCount {
			t.Errorf("%d of 100 segments were late after %d moves, expected at most 40 and 0",
				lateCount, m.moveCount-moveCount)
		}
		m.expectAllStored()
	})
}

func TestBackfillContinuesWhileTheSourcePauses(t *testing.T) {
	m := newUplinkModel(t, phoneLadder, 500_000, 110*time.Millisecond)
	for len(m.backfills) == 0 || !m.backfills[0].isHeld {
		if m.run(modelChunkDuration); m.now > time.Minute {
			t.Fatal("no backfill was held within a minute")
		}
	}
	for range 2 * time.Minute / modelTick {
		m.tick()
	}
	if unackedCount := m.CountUnacked(); unackedCount > 0 || m.lossCount > 0 {
		t.Errorf("%d segments are unacknowledged and %d lost, expected none", unackedCount, m.lossCount)
	}
}

func TestSlowUplinkThatStopsDeliveringIsReplaced(t *testing.T) {
	m := newUplinkModel(t, phoneLadder, 1e6, 220*time.Millisecond)
	m.run(20 * time.Second)
	m.bitrate = 0
	if m.run(5 * time.Second); m.moveCount != 1 {
		t.Errorf("%d moves within 5 s, expected 1", m.moveCount)
	}
	m.expectAllStored()
}

func TestEncoderThatFollowsTheEstimateStaysOnTime(t *testing.T) {
	forEachRoundTrip(t, func(t *testing.T, roundTrip time.Duration) {
		ladder := phoneLadder[2:]
		m := newUplinkModel(t, ladder, 1.5e6, roundTrip)
		follow := func(seconds int) (lateCount int) {
			for range seconds {
				lateCount += m.run(time.Second)
				if bitrate := m.GetUplinkBitrate(); bitrate > 0 {
					m.encoderShare = min(float64(bitrate)/headroomFactor/float64(ladder[0].Bitrate), 1)
				}
			}
			return lateCount
		}
		follow(20)
		lateCount, bitrate := follow(60), float64(m.GetUplinkBitrate())
		if lateCount > 0 || bitrate < 1.2e6 || bitrate > 1.7e6 {
			t.Errorf("%d late segments with an estimate of %.0f bit/s, expected 0 and about 1500000",
				lateCount, bitrate)
		}
		m.bitrate = 8e6
		if follow(100); m.encoderShare != 1 {
			t.Errorf("the estimate is %d bit/s after the uplink's recovery, expected room for %d",
				m.GetUplinkBitrate(), ladder[0].Bitrate)
		}
	})
}
