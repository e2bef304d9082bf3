package agent

import (
	"cmp"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// previousStreamLog keeps an origin's broadcasts that have gone off air, until a restore of the directory can no
// longer lose the end of their shows. See protocol.Heartbeat.PreviousStreams.
type previousStreamLog struct {
	lastReport *topology.Report        // the latest with streams
	streams    []topology.StreamReport // sorted by compareBroadcasts, and replaced at each change
}

func compareBroadcasts(a, b topology.StreamReport) int {
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Epoch, b.Epoch))
}

// recordReport adds the broadcasts that have gone off air since the previous report, also those that it did not have yet.
func (l *previousStreamLog) recordReport(report topology.Report) {
	last := cmp.Or(l.lastReport, &report)
	l.lastReport = &report
	showsOnAir := make(map[string]uint32, len(report.Streams))
	for _, stream := range report.Streams {
		showsOnAir[stream.Stream] = stream.Show
	}
	streams := slices.Clone(l.streams)
	for _, stream := range last.Streams {
		show, isOnAir := showsOnAir[stream.Stream]
		if stream.Epoch != 0 && (!isOnAir || show != stream.Show) {
			streams = append(streams, topology.StreamReport{Stream: stream.Stream, Epoch: stream.Epoch, Show: stream.Show})
		}
	}
	for name, epoch := range report.EndedEpochs {
		// The start of a broadcast also brings the end of the stream's last show into the report.
		if _, isOnAir := showsOnAir[name]; !isOnAir && epoch > last.EndedEpochs[name] {
			streams = append(streams, topology.StreamReport{Stream: name, Epoch: epoch})
		}
	}
	slices.SortStableFunc(streams, compareBroadcasts) // an entry that names its show comes first
	l.streams = slices.CompactFunc(streams, func(a, b topology.StreamReport) bool { return compareBroadcasts(a, b) == 0 })
}
