package ledger

import (
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
)

// saturatedReplayShare of its rate is left to replay at each tick while the CPU is saturated.
const saturatedReplayShare = 0.9

// replayMeter measures what the players of recordings use. They are below every priority: no other decision counts
// them, and their limit falls as entries are added. The ledger needs their load to tell its CPU time from the entries'.
type replayMeter struct {
	totalSize               atomic.Int64
	responseCount, wireSize atomic.Int64 // since the latest Observe
	rate                    float64      // before it
}

func addReplayLoad(load resource.Load, responseRate, rate float64) resource.Load {
	load[classReplayResponses] += responseRate
	load[classReplayBytes] += rate
	return load
}

// takeLoad returns load with that of replay during elapsed, which ends now.
func (m *replayMeter) takeLoad(load resource.Load, elapsed time.Duration) resource.Load {
	seconds := max(elapsed, time.Millisecond).Seconds()
	m.rate = float64(m.wireSize.Swap(0)) / seconds
	return addReplayLoad(load, float64(m.responseCount.Swap(0))/seconds, m.rate)
}

// RecordReplay counts a response of replay that is being sent. Unlike the other methods, it is safe for concurrent use.
func (l *Ledger) RecordReplay(wireSize int) {
	l.replay.responseCount.Add(1)
	l.replay.wireSize.Add(int64(wireSize))
	l.replay.totalSize.Add(int64(wireSize))
}

// RecordHallRead counts a child's read of the halls, which loads only the site's link. It is safe for concurrent use.
func (l *Ledger) RecordHallRead(wireSize int) { l.replay.totalSize.Add(int64(wireSize)) }

// GetRecordingSize returns the total of RecordReplay and RecordHallRead.
func (l *Ledger) GetRecordingSize() float64 { return float64(l.replay.totalSize.Load()) }

// GetReplayLimit returns the rate that the entries leave to all replay, in responses of responseSize wire bytes.
func (l *Ledger) GetReplayLimit(responseSize float64) float64 {
	load, unit := l.getLoad(), addReplayLoad(resource.Load{}, 1, responseSize)
	count := l.resources.GetHeadroomBelow(load, unit, l.shares.getMaxUsage(PriorityOptional))
	count = min(count, l.resources.GetHostHeadroom(load, unit, 1))
	limit := min(count*responseSize, l.shares[PriorityOptional]*l.link.rate-l.GetReserved())
	if l.intake.isSaturated() || l.isLate {
		limit = min(limit, saturatedReplayShare*l.replay.rate)
	}
	return max(limit-l.GetHeldRate(PriorityOptional), 0)
}
