package encoder

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

func (r *testRun) listBitrates() (bitrates []uint64) {
	for _, epoch := range r.epochs {
		bitrates = append(bitrates, epoch.renditions[0].Bitrate)
	}
	return bitrates
}

// formatToken returns an unsigned compact token with bitrate.
func formatToken(bitrate uint32) string {
	header := binary.BigEndian.AppendUint32([]byte{2, 0, 0, 0, 0, 0, 0, 0, 0}, bitrate)
	return base64.RawURLEncoding.EncodeToString(append(header, make([]byte, 16)...))
}

// describeAs720p makes the input claim 720p and no bitrate, and then applies modify.
func describeAs720p(modify func(*media.Sample) (time.Duration, error)) func(*media.Sample) (time.Duration, error) {
	var config *media.Config
	return func(sample *media.Sample) (time.Duration, error) {
		if sample.Config.Kind == media.Video {
			if config == nil {
				config = new(*sample.Config)
				config.Width, config.Height, config.Bitrate = 1280, 720, 0
			}
			sample.Config = config
		}
		return modify(sample)
	}
}

func TestCoveredLensNeedsNoNewEpochWhenItIsUncovered(t *testing.T) {
	run := testRun{duration: 3 * time.Minute, modify: describeAs720p(padVideo(150*time.Second, 3_500_000))}
	run.requireContinuity(t, 1)
}

func TestEstimateFollowsTheFrameRate(t *testing.T) {
	run := testRun{modify: describeAs720p(func(sample *media.Sample) (time.Duration, error) {
		if sample.Config.Kind == media.Video {
			sample.DecodeTime, sample.Duration, sample.CompositionOffset = sample.DecodeTime/2, sample.Duration/2, sample.CompositionOffset/2
		}
		return sample.DecodeTime, nil
	})}
	if err := run.publish(t); err != nil || run.listBitrates()[0] < 6_000_000 {
		t.Errorf("720p at 60 frames/s declared %v bit/s, with error %v", run.listBitrates(), err)
	}
}

func TestTokenStatesAndCapsTheBitrate(t *testing.T) {
	run := testRun{modify: padVideo(5*time.Second, 2_000_000)}
	run.options.Publisher.Token = formatToken(2_500_000)
	if run.requireContinuity(t, 1); run.listBitrates()[0] != 2_500_000 {
		t.Errorf("declared %v bit/s, expected the token's", run.listBitrates())
	}
	run = testRun{options: Options{Bitrates: []uint64{9_000_000}}, modify: padVideo(5*time.Second, 2_000_000)}
	run.options.Publisher.Token = formatToken(1_000_000)
	if err := run.publish(t); err == nil || !strings.Contains(err.Error(), "token's limit of 1000 kbit/s") || slices.Max(run.listBitrates()) != 1_000_000 {
		t.Errorf("declared %v bit/s, with error %v", run.listBitrates(), err)
	}
}

func TestDeclarationFarAboveTheStreamIsLoweredWithNothingLost(t *testing.T) {
	run := testRun{duration: 3 * time.Minute, options: Options{Bitrates: []uint64{30_000_000}}, modify: describeAs720p(padVideo(0, 1_000_000))}
	run.requireContinuity(t, 2)
	const expected = 4_192_000 // the estimate for 720p
	if run.listBitrates()[1] != expected {
		t.Errorf("declared %v bit/s, expected %d last", run.listBitrates(), expected)
	}
}

func TestQueuedLoweringLeavesTheBroadcastAlone(t *testing.T) {
	run := testRun{duration: 4 * time.Minute, options: Options{Bitrates: []uint64{30_000_000}}, isFull: true}
	if run.requireContinuity(t, 1); run.requestCount != 1 {
		t.Errorf("%d epochs were queued, expected 1", run.requestCount)
	}
}
