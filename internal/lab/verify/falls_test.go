package verify

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// watchWithFall runs the healthy viewer, which gets rendition 0 from firstLowIndex on. It resumes at edge-1 just
// before, unless acceptedRendition is negative.
func (f *fixture) watchWithFall(info ViewerInfo, firstLowIndex, acceptedRendition int) {
	viewer := f.admitViewer(info)
	deliverSegments(viewer, 10, firstLowIndex-1)
	if acceptedRendition >= 0 {
		viewer.RecordDisconnect(toDuration(float64(firstLowIndex) + 0.3))
		viewer.RecordAccept(toDuration(float64(firstLowIndex)+0.5), "edge-1", acceptedRendition)
	}
	deliverLowSegments(viewer, firstLowIndex, 48)
	viewer.Finish(toDuration(50))
}

func deliverLowSegments(viewer *Viewer, first, last int) {
	for index := first; index <= last; index++ {
		segment := newSegment(index)
		segment.Rendition = 0
		viewer.RecordSegment(toDuration(float64(index)+1.2), segment)
	}
}

func TestMayLowerAllowsOnlyResumesOfTouchedViewers(t *testing.T) {
	const pause = "action: pause, target: {tier: edge}, for_s: 2"
	const lowering = pause + ", may_lower: true"
	willing, downgrade := ViewerInfo{AcceptLower: true}, counts{ForcedDowngrade: 1}
	newCase := func(node string, info ViewerInfo, firstLowIndex, acceptedRendition int) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, node, 21, 23)
			f.watchWithFall(info, firstLowIndex, acceptedRendition)
		}
	}
	repeatTwice := func(firstLowIndex int) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, "edge-0", 31, 33).RepetitionIndex = 1
			newCase("edge-0", willing, firstLowIndex, 0)(f)
		}
	}
	const repeated = lowering + ", repeat: {every_s: 10, count: 2}"
	runCases(t, []violationCase{
		{"resume during the fault", lowering, newCase("edge-0", willing, 21, 0), nil},
		{"resume within 5 s of the end", lowering, newCase("edge-0", willing, 27, 0), nil},
		{"resume after the window", lowering, newCase("edge-0", willing, 28, 0), downgrade},
		{"resume before the fault", lowering, newCase("edge-0", willing, 19, 0), downgrade},
		{"fault without may_lower", pause, newCase("edge-0", willing, 21, 0), downgrade},
		{"untouched viewer", lowering, newCase("central-0", willing, 21, 0), downgrade},
		{"touched only by the new relay", lowering, newCase("edge-1", willing, 21, 0), downgrade},
		{"viewer that accepts no lower", lowering, newCase("edge-0", ViewerInfo{}, 21, 0), downgrade},
		{"fall without a resume", lowering, newCase("edge-0", willing, 21, -1), downgrade},
		{"fall below the accepted rendition", lowering, newCase("edge-0", willing, 21, 1), downgrade},
		{"resume between repetitions", repeated, repeatTwice(29), nil},
		{"resume after the last repetition", repeated, repeatTwice(38), downgrade},
		{"fall long after a resume", lowering, func(f *fixture) {
			f.addFault(0, "edge-0", 21, 23)
			f.watchWithEdit(willing, 4, func(v *Viewer) {
				v.RecordAccept(toDuration(21.1), "edge-1", 0)
				deliverSegments(v, 20, 22)
				deliverLowSegments(v, 23, 23)
			})
		}, downgrade},
	})
}

func TestMaxMissedCoversOnlyTheFirstRepetition(t *testing.T) {
	const fault = "action: pause, target: {tier: edge}, for_s: 1, max_missed: 2, repeat: {every_s: 15, count: 2}"
	missNear := func(repetitionIndex int, isViewerTarget bool) func(*fixture) {
		return func(f *fixture) {
			f.watchWithEdit(ViewerInfo{}, 1, func(v *Viewer) {
				if isViewerTarget {
					v.MarkTargeted(toDuration(21), 0, repetitionIndex)
				} else {
					f.addFault(0, "edge-0", 21, 22).RepetitionIndex = repetitionIndex
					otherS := 36 - 30*float64(repetitionIndex)
					f.addFault(0, "edge-0", otherS, otherS+1).RepetitionIndex = 1 - repetitionIndex
				}
				v.RecordGap(toDuration(24), makeSequence(1, 20), makeSequence(1, 20))
			})
		}
	}
	runCases(t, []violationCase{
		{"first time on a relay", fault, missNear(0, false), nil},
		{"second time on a relay", fault, missNear(1, false), counts{MissedSegment: 1}},
		{"first time on the viewer", fault, missNear(0, true), nil},
		{"second time on the viewer", fault, missNear(1, true), counts{MissedSegment: 1}},
	})
}

func TestOnlyAFallThatTheViewerChoseIsAllowed(t *testing.T) {
	lossy := ViewerInfo{PathClass: 1, AcceptLower: true}
	for name, test := range map[string]struct {
		info     ViewerInfo
		choices  []int
		expected int64
	}{
		"chosen":                       {lossy, []int{0}, 0},
		"chosen by an HLS player":      {ViewerInfo{PathClass: 1, Player: scenario.PlayerHLSPlain}, []int{0}, 0},
		"not chosen":                   {lossy, nil, 1},
		"below the latest choice":      {lossy, []int{0, 1}, 1},
		"path without loss or rate":    {ViewerInfo{AcceptLower: true}, []int{0}, 1},
		"viewer that accepts no lower": {ViewerInfo{PathClass: 1}, []int{0}, 1},
	} {
		f := newFixture(t, pathKeys)
		f.watchWithEdit(test.info, 1, func(v *Viewer) {
			for _, rendition := range test.choices {
				v.RecordChoice(toDuration(20.5), rendition)
			}
			v.RecordAccept(toDuration(20.6), "edge-0", 0)
			deliverLowSegments(v, 20, 20)
		})
		if count := f.judgeRun().Violations[ForcedDowngrade]; count != test.expected {
			t.Errorf("%s: got %d forced_downgrade, expected %d", name, count, test.expected)
		}
	}
}

func TestRepeatedFaultMustFireEveryTime(t *testing.T) {
	const fault = "{at_s: 21, action: pause, target: {tier: edge}, for_s: 1, repeat: {every_s: 5, count: 3}}"
	for name, test := range map[string]struct {
		eventCount, firstSkippedIndex int
		isPassExpected                bool
	}{
		"all firings":              {3, 3, true},
		"target removed meanwhile": {3, 1, true},
		"target removed before":    {3, 0, false},
		"missing firing":           {2, 3, false},
	} {
		f := newFixture(t, "faults: ["+fault+"]")
		for index := range test.eventCount {
			event := f.addFault(0, "edge-1", float64(22+5*index), float64(23+5*index))
			event.RepetitionIndex, event.Skipped = index, index >= test.firstSkippedIndex
		}
		if report := f.judgeRun(); report.Passed != test.isPassExpected {
			t.Errorf("%s: passed is %v, with problems %q", name, report.Passed, report.Problems)
		}
	}
}
