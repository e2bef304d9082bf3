package encoder

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// stallUplink holds the input from 5 s on for stall, and then delivers its backlog at speed times real time.
func stallUplink(stall time.Duration, speed float64) func(*media.Sample) (time.Duration, error) {
	const start = 5 * time.Second
	return func(sample *media.Sample) (time.Duration, error) {
		if sample.DecodeTime < start {
			return sample.DecodeTime, nil
		}
		return max(sample.DecodeTime, start+stall+time.Duration(float64(sample.DecodeTime-start)/speed)), nil
	}
}

func TestBacklogIsStoredWholeAndTheLiveEdgeReturns(t *testing.T) {
	for _, stall := range []time.Duration{4 * time.Second, 8 * time.Second, 14 * time.Second} {
		for _, speed := range []float64{1.3, 2, 5, 1000} {
			run := testRun{duration: 80 * time.Second, modify: stallUplink(stall, speed)}
			run.requireContinuity(t, 1)
			if age := run.epochs[0].lastAge; age > time.Second || age < -2*time.Second {
				t.Errorf("stall %v, speed %v: the last capture time is off by %v", stall, speed, age)
			}
		}
	}
}

func TestOnlyTheLatePartOfABacklogIsHidden(t *testing.T) {
	run := testRun{modify: stallUplink(8*time.Second, 1000)}
	run.requireContinuity(t, 1)
	if count := run.epochs[0].storedOnlyCount; count < 4 || count > 6 {
		t.Errorf("%d segments were only stored, expected 4 to 6", count)
	}
}

func TestEncoderThatPausedIsShownAtOnce(t *testing.T) {
	run := testRun{modify: func(sample *media.Sample) (time.Duration, error) {
		if sample.DecodeTime >= 5*time.Second {
			sample.DecodeTime += 8 * time.Second
		}
		return sample.DecodeTime, nil
	}}
	run.requireContinuity(t, 1)
	if count := run.epochs[0].storedOnlyCount; count != 0 {
		t.Errorf("%d segments were only stored, expected none", count)
	}
}

func TestSegmentIsSplitWhereverItOutgrowsItsDeclaration(t *testing.T) {
	for start := 5 * time.Second; start < 6*time.Second; start += 200 * time.Millisecond {
		run := testRun{options: Options{Bitrates: []uint64{300_000}}, modify: padVideo(start, 5_000_000), duration: 10 * time.Second}
		if err := run.publish(t); err != nil || len(run.epochs) < 2 {
			t.Fatalf("got %d epochs and error %v, expected a raise", len(run.epochs), err)
		}
		epochCount := len(run.epochs)
		run.epochs = nil
		run.requireContinuity(t, epochCount)
	}
}
