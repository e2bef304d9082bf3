package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestResendsUseMostOfALinksRoomAndNoMore(t *testing.T) {
	const liveRate, segmentSize, seconds = 1000.0, 5.0, 90
	for _, room := range []float64{0.1, 0.5, 2} {
		var b resendBudget
		now, resentSize, queuedSize := time.Unix(1000, 0), 0.0, 0.0
		for range seconds * time.Second / TickInterval {
			now = now.Add(TickInterval)
			isQueueing := queuedSize > minQueueDelay.Seconds()*(1+room)*liveRate
			b.refill(now, resendConditions{liveRate: liveRate, maxRate: 10 * liveRate, spareRatio: 3, isQueueing: isQueueing})
			for b.credit > 0 {
				b.spend(now, segmentSize)
				resentSize += segmentSize
				queuedSize += segmentSize
			}
			queuedSize = max(queuedSize-room*liveRate*TickInterval.Seconds(), 0)
		}
		if used := resentSize / (room * liveRate * seconds); used < 0.6 || used > 1 {
			t.Errorf("resends used %.2f of a room of %v times the live rate, expected 0.6 to 1", used, room)
		}
	}
}

func TestUsualJitterOfUplinksIsNoQueue(t *testing.T) {
	now := time.Unix(1000, 0)
	g := New(Options{}, Environment{}, now)
	judge := func(delayedCount int) bool {
		g.shards = []*Shard{{}}
		for index := range 10 {
			r := &receiver{delay: delayMeter{measuredAt: now}}
			if index < delayedCount {
				r.delay.delay = 2 * minQueueDelay
			}
			g.shards[0].sessions = append(g.shards[0].sessions, &Session{receiver: r})
		}
		return g.judgeQueue(now)
	}
	for range 300 {
		judge(5)
	}
	if isUsual, isMore := judge(5), judge(8); isUsual || !isMore {
		t.Errorf("5 delayed broadcasters of 10 are a queue: %v, and 8: %v; expected only 8", isUsual, isMore)
	}
}

func TestRequestForAnExpiredSegmentPaysForTheNext(t *testing.T) {
	for resend, expected := range map[resendKind]bool{resendNone: false, resendBackfill: true} {
		r := receiver{session: &Session{}}
		r.session.tracker.addSkipped(7).resend = resend
		record := wire.IngestPending{Abandoned: wire.IndexRanges{{First: 7, Count: 1}}}.AppendFrame(nil)
		frame := wire.Frame{Type: wire.TypeIngestPending, Body: record[wire.FrameHeaderSize:]}
		if err := r.handlePendingLocked(frame, r.startedAt); err != nil || r.session.isResendPaid != expected {
			t.Errorf("resend kind %d: isResendPaid is %v, and the error %v", resend, r.session.isResendPaid, err)
		}
	}
}
