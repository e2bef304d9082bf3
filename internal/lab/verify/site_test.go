package verify

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

func TestSiteFaultTouchesEveryViewer(t *testing.T) {
	for missedCount, expected := range map[int]int64{2: 0, 3: 1} {
		f := newFixture(t, "")
		f.scenario.Topology.SiteMbps = 100
		f.scenario.Faults = []scenario.Fault{{
			AtS: 21, Action: scenario.ActionPartition, Target: scenario.Target{Tier: scenario.TierSite}, ForS: 1, MaxMissed: 2,
		}}
		f.addFault(0, "site", 21, 22)
		f.watchWithGap(ViewerInfo{}, missedCount)
		if report := f.judgeRun(); report.Violations[MissedSegment] != expected || len(report.Problems) > 0 {
			t.Errorf("%d misses gave %v and %q, expected %d missed", missedCount, report.Violations, report.Problems, expected)
		}
	}
}

func TestReachWindowCountsOnlyItsChannel(t *testing.T) {
	f := newFixture(t, "")
	f.scenario.Channels = append(f.scenario.Channels, scenario.Channel{Name: "other", Viewers: scenario.Curve{{0, 3}}})
	for _, channel := range []string{"", "star", "other"} {
		f.scenario.Expect.Reach = append(f.scenario.Expect.Reach, scenario.Window{FromS: 20, ToS: 40, Channel: channel})
	}
	f.recorder = NewRecorder(f.scenario, 0)
	if reach, expected := f.judgeRun().Metrics.Reach, []float64{0.25, 1, 0}; !slices.Equal(reach, expected) {
		t.Errorf("reach is %v, expected %v", reach, expected)
	}
}

func TestEarlyHandoffShareCountsNativeHandoffsSoonAfterAnAccept(t *testing.T) {
	f := newFixture(t, "")
	for _, player := range []scenario.Player{scenario.PlayerSegments, scenario.PlayerHLSSteering} {
		f.watchWithEdit(ViewerInfo{Player: player}, 0, func(v *Viewer) {
			v.RecordAccept(toDuration(20.3), "edge-1", 1) // 9.8 s after the first accept
			v.RecordAccept(toDuration(20.5), "edge-0", 1)
			v.RecordDisconnect(toDuration(20.6))
			v.RecordAccept(toDuration(20.7), "edge-1", 1)
		})
	}
	f.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
	if share := f.judgeRun().Metrics.EarlyHandoffShare; share != 0.5 {
		t.Errorf("early_handoff_share is %g, expected 0.5", share)
	}
}

func TestSiteBitsRatioDividesByAllOnTimePayload(t *testing.T) {
	const payloadSize = 21 * 200_000 // one segment was captured before its viewer arrived
	for siteBytes, isPassExpected := range map[int64]bool{0: false, payloadSize / 4: true, payloadSize / 2: false} {
		f := newFixture(t, "")
		f.scenario.Topology.SiteMbps, f.host.SiteBytes = 100, siteBytes
		f.scenario.Channels = append(f.scenario.Channels, scenario.Channel{Name: "other", Viewers: scenario.Curve{{0, 0}}})
		f.scenario.Expect.Reach = []scenario.Window{{FromS: 20, ToS: 40, Channel: "other"}}
		f.scenario.Expect.Limits = map[string]float64{"site_bits_ratio_max": 0.3}
		f.recorder = NewRecorder(f.scenario, 0)
		f.watchWithEdit(ViewerInfo{}, 0, func(*Viewer) {})
		newcomer := f.newViewer(30.1, ViewerInfo{})
		newcomer.RecordAccept(toDuration(30.1), "edge-1", 1)
		deliverSegments(newcomer, 29, 29)
		newcomer.Finish(toDuration(31))
		report := f.judgeRun()
		if ratio := report.Metrics.SiteBitsRatio; ratio != float64(siteBytes)/payloadSize || report.Passed != isPassExpected {
			t.Errorf("%d bytes gave a ratio of %g, passed %v and %q", siteBytes, ratio, report.Passed, report.Problems)
		}
	}
}
