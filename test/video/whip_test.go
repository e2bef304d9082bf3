//go:build video

package video

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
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

// wasQueued reports whether stream has had to wait for its admission, as on a busy machine. It then starts there.
func (c *testCluster) wasQueued(stream string) bool {
	log := harness.ReadLog(c.Cluster, c.FindNode("central-1"))
	return regexp.MustCompile(`not admitted yet.* stream=` + stream + ` `).MatchString(log)
}

// checkReplayedFrames requires all published frames, or those from the admission of a stream that was queued.
func (c *testCluster) checkReplayedFrames(t *testing.T, stream, description string, replayed, published []frame) {
	t.Helper()
	if c.wasQueued(stream) {
		published = published[max(len(published)-len(replayed), 0):]
	}
	checkFrames(t, description, replayed, published, false)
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
	if count := markedSeconds * markedFPS; !c.wasQueued(stream) {
		checkFrames(t, "pictures", pictures[:min(len(pictures), count)], published[:count], true)
	}
	checkSync(t, replayPath)
}
