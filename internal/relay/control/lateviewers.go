package control

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// lateWriteLag is how long a segment may wait for its turn at a relay whose viewers still get it on time.
	lateWriteLag = 2500 * time.Millisecond
	// A slow path is sampled only once per segment that it delivers, so a count covers latePeriodCount periods.
	latePeriod      = refreshTicks * admission.TickInterval
	latePeriodCount = 4
)

// lateViewerMeter counts the late viewers at the end of each latePeriod. Only report is safe from any goroutine.
type lateViewerMeter struct {
	periods [latePeriodCount]ledger.Delivery // the present one first
	report  atomic.Pointer[topology.LateReport]
}

// lateViewerInputs is the state of a relay at the end of a period.
type lateViewerInputs struct {
	viewerCounts              map[string]int // by stream
	isStreamLate, lacksLadder func(stream string) bool
	// isOverloaded says that the relay has more load than its link or its CPU carries.
	isOverloaded bool
}

func (c *Core) countLateViewers(now time.Time, observed *Observations) {
	meter := &c.lateViewers
	meter.periods[0].Add(observed.Delivery)
	if c.tickCount%refreshTicks != 0 {
		return
	}
	meter.report.Store(meter.finishPeriod(&lateViewerInputs{
		viewerCounts: c.Admission.CountViewers(), isOverloaded: c.isOverloaded || c.linkRate < c.Self.EgressRate,
		isStreamLate: func(stream string) bool { return c.Table.CheckLateness(stream, now) },
		lacksLadder: func(stream string) bool {
			broadcast := c.Table.PeekStatus(stream).Broadcast
			return broadcast.Format == segment.FormatFMP4 && len(broadcast.Renditions) == 1
		},
	}))
}

// finishPeriod counts each viewer once, under the cause that is farthest upstream. It returns nil if none is late.
func (m *lateViewerMeter) finishPeriod(inputs *lateViewerInputs) *topology.LateReport {
	var recent ledger.Delivery
	for _, period := range m.periods {
		recent.Add(period)
	}
	areWritesLate := m.periods[0].WriteLag > lateWriteLag
	copy(m.periods[1:], m.periods[:])
	m.periods[0] = ledger.Delivery{}

	report, slowCount := &topology.LateReport{Streams: map[string]int{}}, 0.0
	for _, stream := range sortByAudience(inputs.viewerCounts) {
		viewerCount, slowTime := inputs.viewerCounts[stream], recent.SlowTimes[stream]
		switch isLate := viewerCount > 0 && inputs.isStreamLate(stream); {
		case isLate && len(report.Streams) < topology.MaxLateStreamCount:
			report.Streams[stream] = viewerCount
		case isLate:
			report.OtherStreams += viewerCount
		case areWritesLate:
			report.Relay += viewerCount
		default:
			slowCount += min(float64(slowTime)/float64(latePeriodCount*latePeriod), float64(viewerCount))
		}
		if slowTime > 0 && len(report.SlowStreams) < topology.MaxLateStreamCount && inputs.lacksLadder(stream) {
			report.SlowStreams = append(report.SlowStreams, stream)
		}
	}
	if inputs.isOverloaded {
		report.Relay += int(math.Round(slowCount))
	} else {
		report.Paths = int(math.Round(slowCount))
	}
	if report.Paths+report.Relay+len(report.Streams)+len(report.SlowStreams) == 0 {
		return nil
	}
	return report
}

func sortByAudience(viewerCounts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(viewerCounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(viewerCounts[b], viewerCounts[a]), cmp.Compare(a, b))
	})
}
