package verify

import (
	"slices"
	"testing"
)

func TestInterruptionsNameTheSecondAndTheRelay(t *testing.T) {
	f := newFixture(t, "")
	f.startBroadcast(1, 0, 60, nil)
	f.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
	f.watchWithGap(ViewerInfo{Class: 1}, 5) // exempt
	f.watchWithGap(ViewerInfo{}, 2)
	f.watchWithEdit(ViewerInfo{}, 1, func(viewer *Viewer) {
		viewer.RecordAccept(toDuration(22), "edge-1", 1)
		viewer.RecordGap(toDuration(22), makeSequence(1, 20), makeSequence(1, 20))
	})
	stalled := f.admitViewer(ViewerInfo{})
	deliverSegments(stalled, 10, 29)
	stalled.RecordAccept(toDuration(30.5), "edge-1", 1)
	stalled.Finish(toDuration(35.5))

	expected := []Interruption{{24, "edge-0", 2}, {25, "edge-0", 1}, {34, "edge-1", 1}, {35, "edge-1", 1}}
	if actual := f.judgeRun().Interruptions; !slices.Equal(actual, expected) {
		t.Errorf("the interruptions are %v, expected %v", actual, expected)
	}
}

// A load worker counts most viewers of a large failure by itself, when they leave.
func TestEveryMissIsDatedWhenItWasDue(t *testing.T) {
	f := newFixture(t, "")
	f.startBroadcast(1, 0, 60, nil)
	for range detailedAnomaliesPerShard * shardCount * 2 {
		viewer := f.admitViewer(ViewerInfo{})
		deliverSegments(viewer, 10, 29)
		viewer.RecordGap(toDuration(32), makeSequence(1, 30), makeSequence(1, 30))
		deliverSegments(viewer, 31, 40)
		viewer.Finish(toDuration(45 + float64(f.nextID)/1e5)) // a distinct departure, so that no viewers are merged
	}
	early := f.admitViewer(ViewerInfo{})
	deliverSegments(early, 10, 19)
	early.RecordGap(toDuration(22), makeSequence(1, 20), makeSequence(1, 20))
	deliverSegments(early, 21, 48)
	early.Finish(toDuration(50))

	if first := f.judgeRun().Examples[MissedSegment][0]; first.AtS != 24 {
		t.Errorf("the first miss is %+v, expected one at 24 s", first)
	}
}
