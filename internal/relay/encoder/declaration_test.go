package encoder

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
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
	run := testRun{duration: 3 * usageWindowDuration, modify: describeAs720p(padVideo(150*time.Second, 3_500_000))}
	run.requireContinuity(t, 1)
}

func TestEstimateCoversOrdinaryEncoderSettings(t *testing.T) {
	for _, test := range []struct {
		width, height uint32
		frameRate     float64
		bitrate       uint64
	}{{640, 360, 30, 1_000_000}, {480, 640, 5, 1_500_000}, {1280, 720, 30, 4_000_000}, {1280, 720, 60, 6_000_000}, {1080, 1920, 30, 6_000_000}, {1920, 1080, 60, 9_000_000}, {0, 0, 0, 128_000}} {
		if actual := estimateBitrate(segment.Rendition{Width: test.width, Height: test.height}, test.frameRate); actual < test.bitrate || actual > 2*test.bitrate {
			t.Errorf("%+v: the estimate is %d bit/s", test, actual)
		}
	}
}

func TestTracksWithoutAStatedBitrateFollowTheOneThatHasIt(t *testing.T) {
	layout := &media.Layout{Renditions: []segment.Rendition{{Width: 640, Height: 360}, {Width: 1280, Height: 720, Bitrate: 2_200_000}}}
	// The scene takes half of 300 and 2,200 kbit/s.
	chunk := media.Chunk{Layout: layout}
	chunk.Duration, chunk.Parts = time.Second, [][]byte{make([]byte, 150_000/8), make([]byte, 1_100_000/8)}
	d, err := newDeclaration([]media.Chunk{chunk}, nil, 0)
	if expected := addStatedMargin(300_000); err != nil || d.renditions[0].Bitrate != expected {
		t.Errorf("declared %+v with error %v, expected %d bit/s first", d.renditions, err, expected)
	}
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
	run := testRun{duration: 3 * usageWindowDuration, options: Options{Bitrates: []uint64{30_000_000}}, modify: describeAs720p(padVideo(0, 1_000_000))}
	run.requireContinuity(t, 2)
	if expected := estimateBitrate(segment.Rendition{Width: 1280, Height: 720}, 30); run.listBitrates()[1] != expected {
		t.Errorf("declared %v bit/s, expected %d last", run.listBitrates(), expected)
	}
	if !slices.Equal(run.entries, []string{"http://gateway"}) {
		t.Errorf("the second epoch has entries %q, expected the first one's gateway", run.entries)
	}
}

func TestQueuedLoweringLeavesTheBroadcastAlone(t *testing.T) {
	run := testRun{duration: 4 * usageWindowDuration, options: Options{Bitrates: []uint64{30_000_000}}, isFull: true}
	if run.requireContinuity(t, 1); run.queuedCount != 1 {
		t.Errorf("%d epochs were queued, expected 1", run.queuedCount)
	}
}
