package verify

import (
	"maps"
	"testing"
)

// stallRun has two hosts with one worker each. The first runs the broadcaster and many healthy viewers.
type stallRun struct{ first, second *fixture }

func newStallRun(t *testing.T, healthyCount int) stallRun {
	first, second := newFixture(t, ""), newFixture(t, "")
	for _, f := range []*fixture{first, second} {
		curve := f.scenario.Channels[0].Viewers
		curve[1][1], curve[2][1] = float64(healthyCount+1), float64(healthyCount+1)
	}
	second.recorder, second.host = NewRecorder(second.scenario, 1), HostRecord{HostIndex: 1}
	first.recorder.IsOnSeveralHosts, second.recorder.IsOnSeveralHosts = true, true
	first.startBroadcast(1, 0, 59, nil)
	for range healthyCount {
		first.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
	}
	return stallRun{first, second}
}

func (r stallRun) judge() *Report {
	report, err := Judge(r.first.saveHost(2), r.second.saveHost(2))
	requireNoError(r.first.t, err)
	return report
}

func (f *fixture) addStall(startS, lengthS float64) {
	f.recorder.RecordStall(toDuration(startS), toDuration(lengthS))
}

// watchWithDrop runs the healthy viewer, which is queued at 20.5 s and accepted again at once.
func (f *fixture) watchWithDrop() {
	f.watchWithEdit(ViewerInfo{}, 0, func(v *Viewer) {
		v.RecordRefusal(toDuration(20.5), "edge-1", true)
		v.RecordAccept(toDuration(20.6), "edge-1", 1)
	})
}

// In these cases a viewer misses the segment that is captured from 20 to 21 s, and due at 24 s.
func TestStallsOnSeveralHostsExcuseOnlyTheirOwnClients(t *testing.T) {
	missed, dropped := counts{MissedSegment: 1}, counts{SessionDropped: 1}
	missAfterOwnStall := func(startS, lengthS float64, missedCount int) func(stallRun) {
		return func(r stallRun) {
			r.second.addStall(startS, lengthS)
			r.second.watchWithGap(ViewerInfo{}, missedCount)
		}
	}
	for name, test := range map[string]struct {
		act      func(stallRun)
		expected counts
	}{
		"own stall":                     {missAfterOwnStall(21, 0.3, 1), nil},
		"own stall at the limit":        {missAfterOwnStall(21, 0.25, 1), missed},
		"own stall after the deadline":  {missAfterOwnStall(24.1, 1, 1), missed},
		"own stall over 4 s earlier":    {missAfterOwnStall(19, 0.9, 1), missed},
		"misses that outlast the stall": {missAfterOwnStall(21, 0.3, 3), missed},
		"stall of another viewer's worker": {func(r stallRun) {
			r.second.addStall(21, 1)
			r.first.watchWithGap(ViewerInfo{}, 1)
		}, missed},
		"drop in an own stall": {func(r stallRun) {
			r.second.addStall(20, 0.3)
			r.second.watchWithDrop()
		}, nil},
		"drop before an own stall": {func(r stallRun) {
			r.second.addStall(20.6, 0.3)
			r.second.watchWithDrop()
		}, dropped},
		"drop in another worker's stall": {func(r stallRun) {
			r.second.addStall(20, 0.3)
			r.first.watchWithDrop()
		}, dropped},
		"disorder in an own stall": {func(r stallRun) {
			r.second.addStall(20, 0.3)
			r.second.watchWithEdit(ViewerInfo{}, 0, func(v *Viewer) {
				v.RecordSegment(toDuration(20.5), newSegment(19))
			})
		}, counts{OutOfOrder: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			run := newStallRun(t, 50)
			test.act(run)
			report := run.judge()
			actual := maps.Clone(report.Violations)
			maps.DeleteFunc(actual, func(_ Violation, count int64) bool { return count == 0 })
			if !maps.Equal(actual, test.expected) || report.Void || report.Passed != (len(test.expected) == 0) {
				t.Errorf("got %v, passed %v and %q; expected %v", actual, report.Passed, report.Problems, test.expected)
			}
		})
	}
}

func TestBroadcastersStallExcusesItsSegmentsForAllViewers(t *testing.T) {
	for startS, expected := range map[float64]int64{15.5: 1, 16: 0, 20.9: 0, 21.1: 1} {
		run := newStallRun(t, 0)
		run.first.addStall(startS, 0.3)
		run.second.watchWithGap(ViewerInfo{}, 1)
		report := run.judge()
		excusedShare := float64(1-expected) / 40
		if report.Violations[MissedSegment] != expected || report.Metrics.ExcusedShare != excusedShare {
			t.Errorf("a stall at %g s gave %v and excused_share %g, expected %d missed and %g",
				startS, report.Violations, report.Metrics.ExcusedShare, expected, excusedShare)
		}
	}
}

func TestLargeExcusedShareMakesTheRunVoid(t *testing.T) {
	// The demand is 2,000 viewer-seconds, so 10 may be excused.
	for lengthS, isVoid := range map[float64]bool{5.5: false, 6.5: true} {
		run := newStallRun(t, 49)
		run.second.addStall(30, lengthS)
		run.second.addStall(31, 1)
		run.second.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
		report := run.judge()
		expectedShare := (lengthS + 4) / 2000
		if report.Void != isVoid || report.Passed == isVoid || report.Metrics.ExcusedShare != expectedShare {
			t.Errorf("a stall of %g s gave void %v, passed %v and excused_share %g",
				lengthS, report.Void, report.Passed, report.Metrics.ExcusedShare)
		}
	}
}

func TestStallOnOneHostExcusesNothing(t *testing.T) {
	f := newFixture(t, "")
	f.addStall(21, 0.3)
	f.watchWithGap(ViewerInfo{}, 1)
	report := f.judgeRun()
	if !report.Void || report.Violations[MissedSegment] != 1 || report.Metrics.ExcusedShare != 0 {
		t.Errorf("got void %v, %v and excused_share %g", report.Void, report.Violations, report.Metrics.ExcusedShare)
	}
}
