package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (l *testLink) waitForTimeline(expected timeline.Entry, tailSequence segment.Sequence) *timeline.Tail {
	l.shard.t.Helper()
	waitUntil(l.shard.t, "the timeline arrives", func() bool {
		update := l.timelineUpdate.Load()
		if update == nil || !slices.Equal(update.Entries, []timeline.Entry{expected}) {
			return false
		}
		return tailSequence == 0 || update.Tail != nil && update.Tail.Sequence == tailSequence
	})
	return l.timelineUpdate.Load().Tail
}

func TestTimelineReachesRelaysAndOtherGatewaysAndSurvivesARestart(t *testing.T) {
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	entry := timeline.Entry{
		FirstSequence: segment.NewSequence(1, 0),
		Position:      timeline.Position{Number: 500, Discontinuity: 3, TimeShift: -time.Second, DateShift: time.Minute},
		CaptureTime:   time.Unix(1_800_000_000, 0), ClusterTime: time.Unix(1_800_000_030, 0),
	}
	otherEpoch := timeline.Entry{FirstSequence: segment.NewSequence(9, 0)}
	first := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	second := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	first.Send(wire.TimelineUpdate{ID: first.id, Entries: []timeline.Entry{entry, otherEpoch}})
	first.storeSegments(0, 2)
	second.waitForTimeline(entry, segment.NewSequence(1, 1))
	hall.subscribe("shop").waitForTimeline(entry, 0)

	hall = shard.startHall("a", hall.cutPower())
	tail := hall.dialIngest().open("shop", 2, wire.OpenAccepted).waitForTimeline(entry, segment.NewSequence(1, 1))
	if lag := tail.ClusterEndTime.Sub(tail.CaptureTime.Add(tail.Duration)); lag != 30*time.Second {
		t.Errorf("the cluster's time of the tail is %v after its capture time, expected 30s", lag)
	}
	hall.subscribe("shop").waitForTimeline(entry, 0)
}
