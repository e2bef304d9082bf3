package origin_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func listOutlines(t *testing.T, hall *testHall) []history.Outline {
	first, last := segment.NewSequence(1, 0), segment.NewSequence(1, history.MaxSegmentIndex)
	outlines, err := hall.dialHistory().ListOutlines(t.Context(), "shop", first, last)
	requireNoError(t, err)
	return outlines
}

func TestOpenPageHasTheDatesOfTheTimeline(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	entry := timeline.Entry{FirstSequence: segment.NewSequence(1, 0),
		Position: timeline.Position{DateShift: time.Minute}}
	broadcast.Send(wire.TimelineUpdate{ID: broadcast.id, Entries: []timeline.Entry{entry}})
	broadcast.storeSegments(0, 3)
	outlines := listOutlines(t, hall)
	expected := makeSet("shop", 1, 2)[0].CaptureTime.Add(time.Minute)
	if len(outlines) != 3 || !outlines[2].Date.Equal(expected) || outlines[2].Duration != time.Second {
		t.Errorf("the outlines are %+v, expected 3, the last of 1 s from %v", outlines, expected)
	}
}

func TestStoredPagesListOnlyTheSegmentsThatTheyDescribe(t *testing.T) {
	const count, absentIndex, replacedIndex = 600, 10, 300
	var stored []*store.Record
	writer := history.NewOutlineWriter(func(page *store.Record, _ func(error)) error {
		stored = append(stored, page)
		return nil
	})
	now := time.Now()
	writer.AddRecord(history.EncodeTimelineEntry("shop", &timeline.Entry{FirstSequence: segment.NewSequence(1, 0)}),
		now)
	for index, record := range makeBroadcastRecords(1, count)[1:] {
		if writer.AddRecord(record, now); index == replacedIndex {
			record = history.EncodeSegment("shop", makeSet("other", 1, replacedIndex))
		}
		if index != absentIndex {
			stored = append(stored, record)
		}
	}
	writer.CloseIdlePages(now.Add(time.Minute))
	outlines := listOutlines(t, newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), stored...)))
	if len(outlines) != count-2 {
		t.Fatalf("got %d outlines, expected %d", len(outlines), count-2)
	}
	for _, outline := range outlines {
		index := outline.Sequence.Index()
		if index == absentIndex || index == replacedIndex ||
			!outline.Date.Equal(makeSet("shop", 1, index)[0].CaptureTime) {
			t.Fatalf("got the outline %+v", outline)
		}
	}
}

func TestListingLeavesOutTheEpochsThatAreNotNeeded(t *testing.T) {
	var records []*store.Record
	for epoch, show := range map[uint32]uint32{1: 1, 2: 2, 4: 2, 7: 5, 9: 5} {
		records = append(records, history.EncodeDescription("shop", new(makeBroadcast(epoch)), show),
			history.EncodeSegment("shop", makeSet("shop", epoch, 0)))
	}
	client := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), records...)).dialHistory()
	for lowestEpoch, expectedCount := range map[uint32]int{0: 5, 2: 4, 8: 1, history.LatestShow: 3} {
		listing, err := client.ListEpochs(t.Context(), "shop", lowestEpoch, 0)
		if err != nil || len(listing.Broadcasts) != expectedCount {
			t.Errorf("from epoch %d got %+v and %v, expected %d broadcasts", lowestEpoch, listing, err, expectedCount)
		}
	}
}
