package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestDelayIsMeasuredAgainstTheBestChunkWhateverTheClocks(t *testing.T) {
	start := time.Unix(1000, 0)
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		var m delayMeter
		for index, delay := range []time.Duration{80 * time.Millisecond, 30 * time.Millisecond, time.Second} {
			sentAt := start.Add(time.Duration(index) * time.Second)
			m.addChunk(sentAt.Add(delay), sentAt.Add(clockOffset))
		}
		if m.delay < 900*time.Millisecond || m.delay > 970*time.Millisecond {
			t.Errorf("with a clock offset of %v the delay is %v, expected just under 970ms", clockOffset, m.delay)
		}
	}
}

func TestGatewayWhoseBroadcastersFellSilentTakesNoMove(t *testing.T) {
	now := time.Unix(1000, 0)
	g := New(Options{}, Environment{}, now)
	g.shards = []*Shard{{}}
	for range minLateCount {
		s := &Session{receiver: &receiver{}}
		s.receiver.delay.addChunk(now, now)
		g.shards[0].sessions = append(g.shards[0].sessions, s)
	}
	if g.JudgeInput(now) || !g.acceptsMove(now, wire.HandoffUpstreamLost) {
		t.Fatal("punctual broadcasters count as late")
	}
	now = now.Add(time.Second)
	if !g.JudgeInput(now) || g.acceptsMove(now, wire.HandoffUpstreamLost) || !g.acceptsMove(now, "") {
		t.Error("expected late input, a declined move and an accepted resume")
	}
	now = now.Add(timing.SteadyTime)
	for _, s := range g.shards[0].sessions {
		s.receiver.delay.addChunk(now, now)
	}
	if !g.acceptsMove(now, wire.HandoffUpstreamLost) {
		t.Error("a move is still declined after timing.SteadyTime")
	}
}

func TestOnlyTheMostWatchedStreamsCatchUpAfterASharedFault(t *testing.T) {
	shard := &Shard{spareRatio: 0.6, cost: 10}
	for audience := range 10 {
		shard.sessions = append(shard.sessions, &Session{audience: audience, cost: 1})
	}
	for _, isShared := range []bool{true, false} {
		shard.limitCatchUp(isShared)
		for audience, s := range shard.sessions {
			r, expected := receiver{session: s}, isShared && audience < 8
			isLateSkipped := r.isBacklogLocked(&segment.Chunk{}, 2*time.Second)
			isRestSkipped := r.isBacklogLocked(&segment.Chunk{Offset: time.Millisecond}, 0)
			if isLateSkipped != expected || isRestSkipped != expected || r.isBacklogLocked(&segment.Chunk{}, 0) {
				t.Errorf("isShared %v, audience %d: skipped a late chunk: %v, the rest: %v",
					isShared, audience, isLateSkipped, isRestSkipped)
			}
		}
	}
}
