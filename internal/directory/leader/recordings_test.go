package leader_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// setRecording makes hall report the end of epoch 1.
func (f *showFixture) setRecording(hall, missingCount int, hasGrown bool) {
	f.reports[hall] = makeInputReport(0, false, 1)
	f.reports[hall].Recordings = []topology.RecordingReport{
		{Stream: "shop", Show: 1, Epoch: 1, MissingCount: missingCount, HasGrown: hasGrown},
	}
}

func TestEndIsSentAtOnceAndEachBackfillFollows(t *testing.T) {
	f := startShow(t)
	f.setRecording(0, 9, false)
	f.setRecording(1, 12, false)
	f.expectEvents(time.Second, "stream.ended publisher show=1 epoch=1 missing=9")
	f.expectEvents(time.Minute)
	f.issueGrant(2)
	f.setRecording(0, 8, true)
	f.expectEvents(time.Second, "recording.updated backfill show=1 epoch=1 missing=8")
	for missingCount := 7; missingCount >= 0; missingCount-- {
		f.setRecording(0, missingCount, true)
		f.setRecording(1, missingCount, true)
		f.expectEvents(time.Second)
	}
	f.expectEvents(2*time.Second, "recording.updated backfill show=1 epoch=1")
	f.changeLeader()
	f.expectEvents(time.Minute)
}

func TestNewLeaderReportsGrowthThatThePreviousOneMissed(t *testing.T) {
	f := startShow(t)
	f.setRecording(0, 2, false)
	f.reports[1] = nil
	f.expectEvents(time.Second, "stream.ended publisher show=1 epoch=1 missing=2")
	f.setRecording(0, 0, true)
	f.reports[0].Recordings[0].GrowthAge = time.Minute
	f.changeLeader()
	f.expectEvents(time.Minute, "recording.updated backfill show=1 epoch=1")
}
