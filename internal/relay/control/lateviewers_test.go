package control

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

func newLateViewerInputs(viewerCounts map[string]int) *lateViewerInputs {
	return &lateViewerInputs{
		viewerCounts: viewerCounts, isStreamLate: func(stream string) bool { return strings.HasPrefix(stream, "late") },
		lacksLadder: func(stream string) bool { return stream == "single" },
	}
}

func TestEachLateViewerHasOneCause(t *testing.T) {
	for name, test := range map[string]struct {
		writeLag     time.Duration
		isOverloaded bool
		paths, relay int
	}{
		"healthy relay":    {paths: 5},
		"overloaded relay": {isOverloaded: true, relay: 5},
		"late writes":      {writeLag: 3 * time.Second, relay: 40},
	} {
		var meter lateViewerMeter
		var report *topology.LateReport
		inputs := newLateViewerInputs(map[string]int{"late": 7, "single": 10, "ladder": 30})
		inputs.isOverloaded = test.isOverloaded
		for range latePeriodCount {
			period := &meter.periods[0]
			period.WriteLag = test.writeLag
			for stream, slowCount := range map[string]time.Duration{"late": 7, "single": 2, "ladder": 3} {
				period.AddSlowTime(stream, slowCount*latePeriod)
			}
			report = meter.finishPeriod(inputs)
		}
		expected := &topology.LateReport{
			Paths: test.paths, Relay: test.relay, Streams: map[string]int{"late": 7}, SlowStreams: []string{"single"},
		}
		if !reflect.DeepEqual(report, expected) {
			t.Errorf("%s: the report is %+v, expected %+v", name, report, expected)
		}
		delete(inputs.viewerCounts, "late")
		for range latePeriodCount {
			report = meter.finishPeriod(inputs)
		}
		if report != nil {
			t.Errorf("%s: the report is %+v after the causes have ended, expected nil", name, report)
		}
	}
}

func TestReportNamesOnlyTheMostWatchedLateStreams(t *testing.T) {
	viewerCounts := map[string]int{}
	for index := range topology.MaxLateStreamCount + 2 {
		viewerCounts[fmt.Sprint("late-", index)] = index + 1
	}
	report := new(lateViewerMeter).finishPeriod(newLateViewerInputs(viewerCounts))
	if len(report.Streams) != topology.MaxLateStreamCount || report.OtherStreams != 1+2 {
		t.Errorf("%d streams and %d other viewers, expected %d and 3",
			len(report.Streams), report.OtherStreams, topology.MaxLateStreamCount)
	}
}
