package origin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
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

func TestHallFindsASegmentByItsDate(t *testing.T) {
	records := makeBroadcastRecords(1, 100)
	records = slices.DeleteFunc(records, func(record *store.Record) bool {
		index := segment.Sequence(record.Sequence).Index()
		return index >= 20 && index < 70
	})
	getSequence := func(index uint32) segment.Sequence { return segment.NewSequence(1, index) }
	entries := []timeline.Entry{{FirstSequence: getSequence(0)}, {FirstSequence: getSequence(80)}}
	entries[1].DateShift = time.Minute
	for _, entry := range entries {
		records = append(records, history.EncodeTimelineEntry("shop", &entry))
	}
	client := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), records...)).dialHistory()
	var start time.Time
	requireNoError(t, client.ReadSegments(t.Context(), "shop", getSequence(0), getSequence(0), history.HeadersOnly,
		func(result history.Result) error {
			start = result.Set[0].CaptureTime
			return nil
		}))
	for offset, expected := range map[time.Duration]history.DatedSegment{
		-time.Microsecond: {}, 0: {Sequence: getSequence(0), Remaining: time.Second},
		10500 * time.Millisecond: {Sequence: getSequence(10), Remaining: 500 * time.Millisecond},
		50 * time.Second:         {Sequence: getSequence(19), Remaining: -30 * time.Second},
		100 * time.Second:        {Sequence: getSequence(79), Remaining: -20 * time.Second},
		145 * time.Second:        {Sequence: getSequence(85), Remaining: time.Second},
	} {
		found, err := client.FindDate(t.Context(), "shop", getSequence(0), getSequence(99), start.Add(offset))
		requireNoError(t, err)
		if found.Sequence != expected.Sequence || found.Remaining != expected.Remaining {
			t.Errorf("at %v the hall finds %+v, expected %+v", offset, found, expected)
		}
	}
	for first, expected := range map[uint32][]timeline.Entry{5: entries, 90: entries[1:]} {
		listed, err := client.ListTimeline(t.Context(), "shop", getSequence(first), getSequence(99))
		if err != nil || !slices.Equal(listed, expected) {
			t.Errorf("from index %d the hall lists %+v and %v, expected %+v", first, listed, err, expected)
		}
	}
	if listing, err := client.ListBroadcasts(t.Context(), "shop", 0); err != nil || !listing.Broadcasts[0].HasTimeline {
		t.Errorf("the listing is %+v and %v, expected a timeline", listing, err)
	}
}
