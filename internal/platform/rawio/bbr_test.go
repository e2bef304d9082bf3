package rawio

import (
	"testing"
	"time"
)

func TestRestartsBecomeRareOnlyWhileTheyDoNotHelp(t *testing.T) {
	var schedule restartSchedule
	now, restartCount := time.Unix(1000, 0), 0
	for range 600 {
		if now = now.Add(100 * time.Millisecond); schedule.takeTurn(now) {
			restartCount++
		}
	}
	if expected := 8; restartCount != expected {
		t.Errorf("%d restarts in a minute on a narrow uplink, expected %d", restartCount, expected)
	}
	now = now.Add(3 * maxRestartInterval)
	if !schedule.takeTurn(now) || !schedule.takeTurn(now.Add(minRestartInterval)) {
		t.Errorf("the interval is %v after a quiet time, expected %v", schedule.interval, minRestartInterval)
	}
}
