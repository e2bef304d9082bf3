package diagnosis

import (
	"testing"
	"time"
)

func TestPauseIsReportedWithItsDurationAndThenExpires(t *testing.T) {
	var monitor PauseMonitor
	now := time.Unix(1000, 0)
	for _, step := range []time.Duration{0, pauseCheckInterval, 3 * pauseCheckInterval} {
		now = now.Add(step)
		if pause := monitor.Check(now); pause != nil {
			t.Errorf("a step of %v is reported as %+v", step, pause)
		}
	}
	endedAt := now.Add(5 * time.Second)
	for now = endedAt; now.Sub(endedAt) <= pauseReportTime; now = now.Add(pauseCheckInterval) {
		pause := monitor.Check(now)
		if pause == nil || pause.EndedAt != endedAt.UnixMilli() || (pause.Duration-5*time.Second).Abs() > pauseCheckInterval {
			t.Fatalf("%v after a pause of 5 s, the report is %+v", now.Sub(endedAt), pause)
		}
	}
	if pause := monitor.Check(now); pause != nil {
		t.Errorf("%+v is still reported", pause)
	}
}
