//go:build video

package video

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/relay/whip"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// withAudioConversion gives the first central relay ffmpeg.
func withAudioConversion(options *cluster.Options) {
	options.Configure = func(node *config.Node) {
		if node.ID == "central-1" {
			node.Relay.FFmpeg = "ffmpeg"
		}
	}
}

// checkSync requires each of the last seconds of the marked source to have its picture and its tone together.
func checkSync(t *testing.T, path string) {
	t.Helper()
	const checkedCount, tolerance = 3, 100 * time.Millisecond
	pictures, tones := decodeMarks(t, path)
	for second := markedSeconds - checkedCount; second < markedSeconds; second++ {
		if skew := findMarkTime(t, pictures, second) - findMarkTime(t, tones, second); skew.Abs() > tolerance {
			t.Errorf("the picture of second %d is %v later than its tone, expected at most %v", second, skew, tolerance)
		}
	}
}

func (c *testCluster) sumStoredDuration(t *testing.T, stream string) (duration time.Duration) {
	for _, epoch := range c.readFirstHall(t, stream) {
		for _, set := range epoch.sets {
			duration += set[0].Duration
		}
	}
	return duration
}

// measureQueueTime returns how long stream has waited for its admission, as it may on a busy machine.
func (c *testCluster) measureQueueTime(t *testing.T, stream string) time.Duration {
	log := harness.ReadLog(c.Cluster, c.FindNode("central-1"))
	findTime := func(message string) (loggedAt time.Time) {
		match := regexp.MustCompile(`time=(\S+) .*` + message + `.* stream=` + stream + ` `).FindStringSubmatch(log)
		if match != nil {
			requireNoError(t, loggedAt.UnmarshalText([]byte(match[1])))
		}
		return loggedAt
	}
	openedAt, queuedAt := findTime("broadcast opened"), findTime("not admitted yet")
	if openedAt.IsZero() {
		t.Fatalf("the relay has not logged the opening of %s", stream)
	}
	if queuedAt.IsZero() || queuedAt.After(openedAt) {
		return 0
	}
	return openedAt.Sub(queuedAt)
}

// skipQueuedFrames returns published from firstIndex on. A stream starts at its first frame, or, if it was queued, at a
// keyframe near its admission.
func (c *testCluster) skipQueuedFrames(t *testing.T, stream string, published []frame, firstIndex int) []frame {
	t.Helper()
	const keyframeInterval, firstRefusalDelay = 2 * time.Second, 2 * time.Second
	maxSkippedTime := c.measureQueueTime(t, stream)
	if maxSkippedTime > 0 {
		maxSkippedTime += firstRefusalDelay + keyframeInterval
	}
	if firstIndex < 0 || firstIndex >= len(published) {
		t.Fatalf("the replay starts at frame %d, expected one of the %d published", firstIndex, len(published))
	}
	skippedTime := published[firstIndex].presentationTime - published[0].presentationTime
	if skippedTime > maxSkippedTime {
		t.Fatalf("the replay lacks the first %v, expected at most %v", skippedTime, maxSkippedTime)
	}
	return published[firstIndex:]
}

func (c *testCluster) checkReplayedFrames(t *testing.T, stream, description string, replayed, published []frame) {
	t.Helper()
	checkFrames(t, description, replayed, c.skipQueuedFrames(t, stream, published, len(published)-len(replayed)), false)
}

func (p *page) waitForSound(t *testing.T) {
	t.Helper()
	p.waitForCondition(t, `document.querySelector("video").webkitAudioDecodedByteCount > 1000`)
}

func TestFFmpegPublishesByWHIP(t *testing.T) {
	t.Parallel()
	path := encodeFile(t, "input.mp4", formatMarkedInput()+"-profile:v baseline -c:a libopus -ac 2")
	publishedPictures, publishedAudio := decodeFrames(t, path, 0)
	c := startCluster(t, 1, withPlainHTTP, withAudioConversion)
	for stream, query := range map[string]string{"opus": "?audio=opus", "converted": ""} {
		t.Run(stream, func(t *testing.T) {
			t.Parallel()
			arguments := fmt.Sprintf("%s-f whip -handshake_timeout %d -authorization %s",
				formatCopy(path), waitTimeout.Milliseconds(), c.signPublishToken(t, stream))
			seller := newMultitrackFFmpeg(t, arguments, c.ingestURL+whip.FormatPath(stream)+query)
			requireNoError(t, startProcess(t, seller).waitForExit(t))
			epochs := c.readEndedStream(t, stream)
			replayPath := c.saveReplay(t, stream)
			pictures, audio := decodeFrames(t, replayPath, 0)
			c.checkReplayedFrames(t, stream, "pictures", pictures, publishedPictures)
			checkSync(t, replayPath)
			if stream == "converted" {
				if codecs := epochs[0].broadcast.Renditions[0].Codecs; !strings.HasSuffix(codecs, ",mp4a.40.2") {
					t.Errorf("got the codecs %q, expected AAC", codecs)
				}
				return
			}
			c.checkReplayedFrames(t, stream, "audio", audio, publishedAudio)
			url := fmt.Sprintf("%s%s/%d/%s?token=%s", c.edgeURLs[0], replay.FormatListPath(stream),
				epochs[0].broadcast.Epoch, replay.PlaylistName, c.signReplayToken(t, stream))
			browser := openShopPage(t, "")
			evaluateScript[bool](t, browser, fmt.Sprintf("startLibrary(%q), true", url))
			browser.waitForPlayback(t, 2)
			browser.waitForSound(t)
		})
	}
}

func TestGStreamerPublishesBySRT(t *testing.T) {
	t.Parallel()
	const stream = "gstreamer"
	// GStreamer closes its socket without waiting for its last packets to leave, so the source goes on after its marks.
	const padding = "-vf trim=duration=13,tpad=stop_duration=10 -af atrim=duration=13,apad -t 23 "
	path := encodeFile(t, "input.mp4", formatMarkedInput()+encodeAudio+padding+"-use_editlist 0")
	c := startCluster(t, 1)
	address, streamID, _ := strings.Cut(c.formatSRTURL(t, stream), "&streamid=")
	address, _, _ = strings.Cut(address, "?")
	pipeline := fmt.Sprintf("-q filesrc location=%s ! qtdemux name=input mpegtsmux name=output alignment=7 ! "+
		"srtsink uri=%s latency=3000 streamid=%q input.video_0 ! queue ! h264parse ! output. "+
		"input.audio_0 ! queue ! aacparse ! output.", path, address, streamID)
	seller := startProcess(t, exec.Command("gst-launch-1.0", strings.Fields(pipeline)...))
	waitUntil(t, "the marks are stored", func() bool { return c.sumStoredDuration(t, stream) > markedSeconds*time.Second })
	seller.command.Process.Signal(os.Interrupt)
	c.readEndedStream(t, stream)
	replayPath := c.saveReplay(t, stream)
	published, _ := decodeFrames(t, path, 0)
	pictures, _ := decodeFrames(t, replayPath, 0)
	published = published[:markedSeconds*markedFPS]
	firstIndex := slices.IndexFunc(published, func(each frame) bool { return each.hash == pictures[0].hash })
	published = c.skipQueuedFrames(t, stream, published, firstIndex)
	checkFrames(t, "pictures", pictures[:min(len(pictures), len(published))], published, true)
	checkSync(t, replayPath)
}
