package encoder

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
)

func (r *testRun) sumStoredDuration() (sum time.Duration) {
	for _, epoch := range r.epochs {
		for _, stored := range epoch.segments {
			sum += stored.Duration
		}
	}
	return sum
}

func TestInputThatEndedBeforeATakeoverIsStoredWhole(t *testing.T) {
	pad := padVideo(15500*time.Millisecond, 2_000_000)
	for name, run := range map[string]*testRun{
		"unread":                       {supersededAt: runDuration - 250*time.Millisecond},
		"outgrown before the takeover": {supersededAt: runDuration - 250*time.Millisecond, options: Options{Bitrates: []uint64{300_000}}, modify: padVideo(runDuration-time.Second, 10_000_000)},
		"paced":                        {supersededAt: 5500 * time.Millisecond, modify: arriveAtOnce},
		"outgrown": {supersededAt: 5500 * time.Millisecond, options: Options{Bitrates: []uint64{300_000}}, modify: func(sample *media.Sample) (time.Duration, error) {
			_, err := pad(sample)
			return 0, err
		}},
	} {
		err := run.publish(t)
		if stored := run.sumStoredDuration(); err != client.ErrSuperseded || (stored-runDuration).Abs() > 50*time.Millisecond {
			t.Errorf("%s: got error %v, and %v stored; expected ErrSuperseded and %v", name, err, stored, runDuration)
		}
	}
}

func TestRunningInputStopsAfterATakeover(t *testing.T) {
	const supersededAt = 5500 * time.Millisecond
	for name, modify := range map[string]func(*media.Sample) (time.Duration, error){"steady": nil, "outgrown": padVideo(supersededAt+100*time.Millisecond, 20_000_000)} {
		run := &testRun{supersededAt: supersededAt, modify: modify}
		err := run.publish(t)
		if stored := run.sumStoredDuration(); err != client.ErrSuperseded || len(run.epochs) != 1 || stored > supersededAt || run.elapsed > supersededAt+time.Second {
			t.Errorf("%s: got error %v after %v, %d epochs and %v stored; expected ErrSuperseded within 1 s, 1 and nothing later", name, err, run.elapsed, len(run.epochs), stored)
		}
	}
}
