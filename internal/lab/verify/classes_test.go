package verify

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// The healthy viewer is due the 37 segments from 10 to 46, so these allow 2 and 3 misses for each viewer.
const pathKeys = `
paths:
  viewers: [{name: wifi, share: 0.5}, {name: poor, share: 0.5, loss_percent: 2, max_missed_share: 0.08}]
  broadcasters: [{name: wifi, share: 0.5}, {name: poor, share: 0.5, max_missed_share: 0.1}]
`

func TestClassAllowances(t *testing.T) {
	poorViewer, poorBroadcaster := ViewerInfo{PathClass: 1}, ViewerInfo{BroadcasterPathClass: 1}
	both := ViewerInfo{PathClass: 1, BroadcasterPathClass: 1}
	type session struct {
		info        ViewerInfo
		missedCount int
	}
	for name, test := range map[string]struct {
		sessions []session
		expected int64
	}{
		"within the viewer's share":      {[]session{{poorViewer, 2}}, 0},
		"beyond the viewer's share":      {[]session{{poorViewer, 3}}, 1},
		"within the broadcaster's share": {[]session{{poorBroadcaster, 3}}, 0},
		"beyond the broadcaster's share": {[]session{{poorBroadcaster, 5}}, 2},
		"both shares":                    {[]session{{both, 6}}, 1},
		"a class pools its viewers":      {[]session{{poorViewer, 5}, {poorViewer, 0}}, 0},
		"identical viewers each count":   {[]session{{poorViewer, 3}, {poorViewer, 3}}, 1},
		"another class's unused share":   {[]session{{ViewerInfo{}, 1}, {both, 0}}, 1},
		"the same holes in two classes":  {[]session{{poorViewer, 1}, {ViewerInfo{}, 1}}, 1},
		"exempt viewers add no share":    {[]session{{poorViewer, 3}, {ViewerInfo{PathClass: 1, Class: 1}, 0}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, pathKeys)
			for _, entry := range test.sessions {
				if entry.missedCount == 0 {
					f.watchWithEdit(entry.info, 0, func(*Viewer) {})
				} else {
					f.watchWithGap(entry.info, entry.missedCount)
				}
			}
			report := f.judgeRun()
			hasExample := len(report.Examples[MissedSegment]) > 0
			isVerdictRight := report.Passed == (test.expected == 0) && hasExample != report.Passed
			if report.Violations[MissedSegment] != test.expected || !isVerdictRight {
				t.Errorf("got %v, passed %v, examples %+v; expected %d missed",
					report.Violations, report.Passed, report.Examples, test.expected)
			}
		})
	}
}

func TestMissedShareByClass(t *testing.T) {
	f := newFixture(t, pathKeys)
	f.watchWithGap(ViewerInfo{PathClass: 1}, 2)
	f.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
	expected := ClassShares{
		Viewers:      map[string]float64{"wifi": 0, "poor": 2.0 / 37},
		Broadcasters: map[string]float64{"wifi": 2.0 / 74, "poor": 0},
	}
	if actual := f.judgeRun().Metrics.MissedShareByClass; !reflect.DeepEqual(actual, expected) {
		t.Errorf("missed_share_by_class is %v, expected %v", actual, expected)
	}
}

// countLeastExcess tries every way to charge the misses.
func countLeastExcess(misses []pathPair, viewerAllowances, broadcasterAllowances []int64) int64 {
	if len(misses) == 0 {
		return 0
	}
	least := 1 + countLeastExcess(misses[1:], viewerAllowances, broadcasterAllowances)
	pair := misses[0]
	for _, allowance := range []*int64{&viewerAllowances[pair.Viewer], &broadcasterAllowances[pair.Broadcaster]} {
		if *allowance > 0 {
			*allowance--
			least = min(least, countLeastExcess(misses[1:], viewerAllowances, broadcasterAllowances))
			*allowance++
		}
	}
	return least
}

func TestExceededClassesMatchAnExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawAllowances := func() []int64 { return []int64{random.Int64N(3), random.Int64N(3), random.Int64N(3)} }
	for range 300 {
		misses, counts := make([]pathPair, random.IntN(9)), map[pathPair]int64{}
		for index := range misses {
			misses[index] = pathPair{random.IntN(3), random.IntN(3)}
			counts[misses[index]]++
		}
		viewers, broadcasters := drawAllowances(), drawAllowances()
		_, actual := findExceededClasses(counts, viewers, broadcasters)
		if expected := countLeastExcess(misses, viewers, broadcasters); actual != expected {
			t.Fatalf("%v with allowances %v and %v leave %d, expected %d",
				counts, viewers, broadcasters, actual, expected)
		}
	}
}

func TestFirstPicture(t *testing.T) {
	f := newFixture(t, "")
	for range 10 {
		viewer := f.admitViewer(ViewerInfo{Player: scenario.PlayerParts})
		viewer.RecordParts(toDuration(10.7), Parts{Segment: newSegment(10)})
		deliverSegments(viewer, 10, 48)
		viewer.Finish(toDuration(50))
	}
	f.newViewer(20, ViewerInfo{}).Finish(toDuration(25))
	if metrics := f.judgeRun().Metrics; metrics.FirstPictureP50S != 0.3 || metrics.FirstPictureP95S != 5 {
		t.Errorf("first picture takes %g and %g s, expected 0.3 and 5",
			metrics.FirstPictureP50S, metrics.FirstPictureP95S)
	}
}

func TestLateDelayLineMakesTheRunVoid(t *testing.T) {
	for lateCount, isVoid := range map[uint64]bool{20: false, 21: true} {
		f := newFixture(t, pathKeys)
		f.host.DelayLine = DelayLineRecord{PacketCount: 1000, LatePacketCount: lateCount}
		if report := f.judgeRun(); report.Void != isVoid || report.Passed == isVoid {
			t.Errorf("%d late packets of 1,000 gave void %v and passed %v", lateCount, report.Void, report.Passed)
		}
	}
}
