//go:build video

package video

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// waitForStatus waits until the watch page shows a status that starts with prefix.
func waitForStatus(t *testing.T, browser *page, prefix string) {
	t.Helper()
	var previous string
	waitUntil(t, fmt.Sprintf("the page shows %q", prefix), func() bool {
		status := evaluateScript[string](t, browser, `document.getElementById("status").textContent`)
		if status != previous {
			t.Logf("the page shows %q", status)
		}
		previous = status
		return strings.HasPrefix(status, prefix)
	})
}

func TestNativePlayerWaitsForAnEncoderThatRestarts(t *testing.T) {
	t.Parallel()
	const stream = "restart"
	c := startCluster(t, 1)
	browser := openPage(t, c.edgeURLs[0]+"/watch/"+stream)
	waitForStatus(t, browser, "Nobody is broadcasting")
	encoder := startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	browser.waitForPlayback(t, 3)
	const bufferedScript = "((ranges) => ranges.end(0) - ranges.start(0))(document.querySelector('video').buffered)"
	bufferedCount := max(int(evaluateScript[float64](t, browser, bufferedScript)*cameraFPS), 3*cameraFPS)
	encoder.kill()
	waitForStatus(t, browser, "Host reconnecting")

	// The timestamps start again at 0, in another size.
	path := encodeFile(t, "input.mp4", standardInput+"-s 640x360")
	publishRTMP("")(t, c, stream, path)
	waitUntil(t, "the browser has shown both encoders", func() bool { return slices.Equal(browser.getMeasurement(t).Heights, []int{180, 360}) })
	epochs := c.readEndedStream(t, stream)
	checkStored(t, inputCase{renditions: []string{"360p"}}, epochs[1:], []string{path})
	if pictures, _ := decodeStored(t, epochs[:1], 0); len(pictures) < bufferedCount {
		t.Errorf("the first encoder left %d pictures, expected the %d that had been buffered", len(pictures), bufferedCount)
	}
}

func TestNativePlayerShowsTheQueue(t *testing.T) {
	t.Parallel()
	const stream = "crowded"
	c, closeViewers := startFullCluster(t, stream)
	browser := openPage(t, c.edgeURLs[0]+"/watch/"+stream)
	waitForStatus(t, browser, "You are in the queue. Estimated wait: ")
	closeViewers()
	browser.waitForPlayback(t, 2)
}

// startFullCluster publishes stream and fills the cluster and its queue with viewers, who leave when the result is called.
func startFullCluster(t *testing.T, stream string, modifiers ...func(*cluster.Options)) (*testCluster, func()) {
	c := startCluster(t, 1, append(modifiers, withSmallLinks)...)
	startProcess(t, c.newPublishCommand(t, stream, "--clip", "--bitrate", "600k"))
	return c, c.fillWithViewers(t, stream)
}

func withSmallLinks(options *cluster.Options) {
	const linkMbps = 4
	options.Scenario.Topology.Edges.Mbps, options.Scenario.Topology.Central.Mbps = []float64{linkMbps}, linkMbps
}

// fillWithViewers needs withSmallLinks, and a stream that declares 600 kbit/s.
func (c *testCluster) fillWithViewers(t *testing.T, stream string) context.CancelFunc {
	const viewerCount = 25
	ctx, closeViewers := context.WithCancel(t.Context())
	t.Cleanup(closeViewers)
	// The links carry fewer than 20 of these viewers.
	for range viewerCount {
		joinViewer(t, ctx, client.ViewerOptions{Entries: c.edgeURLs, Stream: stream})
	}
	harness.WaitUntilFull(t, c.Cluster)
	return closeViewers
}

// joinViewer starts a viewer that stays until ctx ends, and returns once it is admitted or queued.
func joinViewer(t *testing.T, ctx context.Context, options client.ViewerOptions) {
	viewer, err := client.NewViewer(options)
	requireNoError(t, err)
	joinContext, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var event client.ViewerEvent
	for event.Kind != client.ViewerSegment && event.Kind != client.ViewerQueued {
		event, err = viewer.ReadEvent(joinContext)
		requireNoError(t, err)
	}
	go func() {
		defer viewer.Close()
		for err == nil {
			_, err = viewer.ReadEvent(ctx)
		}
	}()
}

func TestUpPrintsAPageThatPlaysWithoutFFmpeg(t *testing.T) {
	t.Parallel()
	command := exec.Command(harness.GetBinary(), "up", "--edges", "1")
	temporaryDirectory := t.TempDir()
	command.Env = append(os.Environ(), "PATH="+t.TempDir(), "TMPDIR="+temporaryDirectory)
	up := startProcess(t, command)
	var url string
	waitUntil(t, "vokalo up prints a watch page", func() bool {
		url = regexp.MustCompile(`http://\S+/watch/clip\n`).FindString(up.getOutput())
		return url != ""
	})
	// Playback lasts longer than the clip, so it crosses the point where the clip loops.
	browser := openPage(t, strings.TrimSpace(url))
	if m := browser.waitForPlayback(t, clip.Duration.Seconds()+1); !slices.Equal(m.Heights, []int{360}) {
		t.Errorf("the page showed the heights %v, expected 360", m.Heights)
	}
	browser.waitForCondition(t, `card.checkVisibility() && /.\$\d/.test(card.textContent)`)
	command.Process.Signal(os.Interrupt)
	requireNoError(t, up.waitForExit(t))
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("vokalo up left %v in TMPDIR, error %v", entries, err)
	}
}

// With OBS's default of a keyframe every 8.3 s, a viewer joins between keyframes, and a gap leaves frames that lack theirs.
func TestNativePlayerRecoversBetweenKeyframes(t *testing.T) {
	t.Parallel()
	const stream = "long-interval"
	c := startCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) { node.Relay.RequirePlaybackToken = node.Relay.Tier != "" }
	})
	token, err := c.SignToken(auth.ScopePlay, stream)
	requireNoError(t, err)
	waitForStatus(t, openPage(t, c.edgeURLs[0]+"/watch/"+stream), "Cannot play: ")
	startProcess(t, newCamera(t, "-g 250 -sc_threshold 0 -bf 3 -f flv", c.formatRTMPURL(t, stream)))
	origin := c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress)[0]
	waitUntil(t, "the first keyframe is past", func() bool {
		epochs := c.readHall(t, origin, stream)
		return len(epochs) > 0 && len(epochs[0].sets) >= 3
	})
	browser := openPage(t, c.edgeURLs[0]+"/watch/"+stream+"?token="+token)
	// Until the next keyframe Chromium plays the audio alone, so elapsed time does not show that pictures move.
	waitForPictures := func() {
		waitUntil(t, "2 s of pictures are presented", func() bool { return browser.getMeasurement(t).FrameCount >= 2*cameraFPS })
	}
	waitForPictures()

	// A viewer that is offline for longer than relays keep segments resumes with a gap.
	node := c.findRelay(t, evaluateScript[string](t, browser, `import("/player/watch.js").then(({ player }) => player.relay)`))
	evaluateScript[chromedp.Void](t, browser, `window.onlineFetch = fetch; window.fetch = () => Promise.reject(new TypeError("offline")); undefined`)
	node.Kill()
	time.Sleep(11 * time.Second)
	browser.resetMeasurement(t)
	evaluateScript[chromedp.Void](t, browser, "window.fetch = onlineFetch; undefined")
	waitForPictures()
}
