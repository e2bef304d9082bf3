package verify

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// deliverParts delivers chunks of segment 20, 0.1 s after the capture of the last has ended.
func deliverParts(v *Viewer, first, last int) {
	v.RecordParts(toDuration(20.35+0.25*float64(last)), Parts{newSegment(20), first, last})
}

func editPartsViewer(replacedCount int, edit func(v *Viewer)) func(*fixture) {
	return func(f *fixture) { f.watchWithEdit(ViewerInfo{Player: scenario.PlayerParts}, replacedCount, edit) }
}

func TestOrderOfParts(t *testing.T) {
	runCases(t, []violationCase{
		{"resume inside a segment", "", editPartsViewer(0, func(v *Viewer) {
			deliverParts(v, 0, 0)
			v.RecordAccept(toDuration(20.4), "edge-1", 1)
			deliverParts(v, 1, 2)
		}), nil},
		{"repeated part", "", editPartsViewer(0, func(v *Viewer) {
			deliverParts(v, 0, 1)
			deliverParts(v, 1, 1)
		}), counts{OutOfOrder: 1}},
		{"skipped part", "", editPartsViewer(0, func(v *Viewer) { deliverParts(v, 1, 1) }), counts{UnmarkedGap: 1}},
		{"abandoned with a gap", "", editPartsViewer(1, func(v *Viewer) {
			deliverParts(v, 0, 0)
			v.RecordGap(toDuration(22), makeSequence(1, 20), makeSequence(1, 20))
		}), counts{MissedSegment: 1}},
		{"abandoned silently", "", editPartsViewer(1, func(v *Viewer) { deliverParts(v, 0, 0) }), counts{UnmarkedGap: 2, MissedSegment: 1}},
		{"rendition changes inside a segment", "", editPartsViewer(0, func(v *Viewer) {
			low := newSegment(20)
			low.Rendition = 0
			v.RecordParts(toDuration(20.4), Parts{low, 0, 0})
		}), counts{ContentMismatch: 1}},
		{"wrong bytes", "", editPartsViewer(0, func(v *Viewer) {
			wrong := newSegment(20)
			wrong.Correct = false
			v.RecordParts(toDuration(20.4), Parts{wrong, 0, 0})
		}), counts{ContentMismatch: 1}},
	})
}

func TestPartOfAWholeSegmentCountsUntilItsLastByte(t *testing.T) {
	f := newFixture(t, "")
	editPartsViewer(0, func(v *Viewer) { deliverParts(v, 0, 0) })(f)
	// The four chunks of a whole segment are 1.2, 0.95, 0.7 and 0.45 s old.
	if m := f.judgeRun().Metrics; m.PartDelayP50S != 0.7 || m.PartDelayWorstS != 1.2 || m.FirstPartP99S != 0.7 {
		t.Errorf("metrics are %+v, expected part delays of 0.7 s at p50 and 1.2 s at worst, and a first part after 0.7 s", m)
	}
}

func TestHLSPlayers(t *testing.T) {
	const kill = "action: kill, target: {tier: edge}, restart_after_s: 5, max_missed_hls: 2"
	missWithPlaylistAt := func(player scenario.Player, relay string) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, "edge-1", 21, 26)
			f.watchWithEdit(ViewerInfo{Player: player}, 2, func(v *Viewer) {
				v.RecordDependencies(toDuration(20), []string{relay})
				v.RecordGap(toDuration(24), makeSequence(1, 20), makeSequence(1, 21))
			})
		}
	}
	drainWithDependencyUntil := func(endS float64) func(*fixture) {
		return func(f *fixture) {
			f.addFault(0, "edge-1", 21, 25).RemovableAt = toDuration(25)
			f.watchWithEdit(ViewerInfo{Player: scenario.PlayerHLSPlain}, 0, func(v *Viewer) {
				v.RecordDependencies(toDuration(20), []string{"edge-1"})
				v.RecordDependencies(toDuration(endS), nil)
			})
		}
	}
	const drain = "action: drain, target: {tier: edge}, within_s: 10"
	runCases(t, []violationCase{
		{"playlist's relay is killed", kill, missWithPlaylistAt(scenario.PlayerHLSPlain, "edge-1"), nil},
		{"another relay is killed", kill, missWithPlaylistAt(scenario.PlayerHLSPlain, "central-0"), counts{MissedSegment: 2}},
		{"allowance is not for native players", kill, missWithPlaylistAt(scenario.PlayerSegments, "edge-1"), counts{MissedSegment: 2}},
		{"removed after the last listed segment", drain, drainWithDependencyUntil(24), nil},
		{"removed before it", drain, drainWithDependencyUntil(26), counts{DrainIncomplete: 1}},
	})
}
