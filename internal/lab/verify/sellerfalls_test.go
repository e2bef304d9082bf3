package verify

import "testing"

func TestFallsThatFollowTheBroadcaster(t *testing.T) {
	const keys = `
paths:
  viewers: [{name: wifi, share: 1}]
  broadcasters: [{name: wired, share: 0.5}, {name: lte, share: 0.5, loss_percent: 0.5}]
`
	const wired, lte = 0, 1
	// The second epoch has the segments from 20 s on, and the viewer falls at fallSecond.
	for name, test := range map[string]struct {
		pathClass, renditionCount, fallSecond int
		acceptsLower                          bool
		expected                              int64
	}{
		"with the broadcaster":         {lte, 1, 20, true, 0},
		"before the broadcaster":       {lte, 1, 19, true, 1},
		"at an epoch that drops none":  {lte, 2, 20, true, 1},
		"within such an epoch":         {lte, 2, 21, true, 1},
		"broadcaster on a clean path":  {wired, 1, 20, true, 2},
		"broadcaster accepts no lower": {lte, 1, 20, false, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, keys)
			f.scenario.Broadcasters.AcceptLowerShare = 0.5
			getSequence := func(second int) uint64 {
				if second < 20 {
					return makeSequence(1, uint32(second))
				}
				return makeSequence(2, uint32(second-20))
			}
			broadcaster := f.startBroadcast(1, 0, 20, nil)
			broadcaster.RecordPath(test.pathClass, test.acceptsLower)
			for second := 20; second < 59; second++ {
				sequence, capturedAt := getSequence(second), toDuration(float64(second))
				broadcaster.RecordCapture(sequence, capturedAt)
				broadcaster.RecordRenditionCount(capturedAt+SegmentDuration, test.renditionCount)
				broadcaster.RecordAck(capturedAt+2*SegmentDuration, sequence, sequence)
			}
			viewer := f.admitViewer(ViewerInfo{BroadcasterPathClass: test.pathClass})
			for second := 10; second <= 48; second++ {
				segment := newSegment(second)
				if segment.Sequence = getSequence(second); second >= test.fallSecond {
					segment.Rendition = 0
				}
				if second == 20 {
					viewer.RecordGap(toDuration(21), getSequence(19)+1, segment.Sequence-1)
				}
				viewer.RecordSegment(toDuration(float64(second)+1.2), segment)
			}
			viewer.Finish(toDuration(50))
			report := f.judgeRun()
			if count := report.Violations[ForcedDowngrade]; count != test.expected || report.Passed != (count == 0) {
				t.Errorf("violations are %v, expected only %d of %s: %+v",
					report.Violations, test.expected, ForcedDowngrade, report.Examples)
			}
		})
	}
}
