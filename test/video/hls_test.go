//go:build video

package video

import (
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func (c *testCluster) signPlayToken(t *testing.T, stream string) string {
	token, err := c.SignToken(auth.ScopePlay, stream)
	requireNoError(t, err)
	return token
}

func (c *testCluster) signReplayToken(t *testing.T, stream string) string {
	token, err := c.SignToken(auth.ScopeReplay, stream)
	requireNoError(t, err)
	return token
}

func requirePlaybackToken(options *cluster.Options) {
	options.Configure = func(node *config.Node) { node.Relay.RequirePlaybackToken = node.Relay.Tier != "" }
}

// fetchURL requires the CORS header on every response.
func fetchURL(t *testing.T, url string) (status int, body string) {
	t.Helper()
	response, err := http.Get(url)
	requireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if response.Header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("a response with status %d has no CORS header", response.StatusCode)
	}
	return response.StatusCode, string(data)
}

// startFFmpegPlayer plays the first variant from its oldest segment, once the stream is on air, and saves what it receives.
func startFFmpegPlayer(t *testing.T, url string) (player *process, path string) {
	path = filepath.Join(harness.CreateDirectory(t), "played.nut")
	// ffmpeg's own retries back off exponentially, and could miss a short broadcast that starts late.
	redirector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for ; r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			response, err := http.Get(url)
			if err != nil {
				break
			}
			if response.Body.Close(); response.StatusCode != http.StatusNotFound {
				break
			}
		}
		http.Redirect(w, r, url, http.StatusTemporaryRedirect)
	}))
	t.Cleanup(redirector.Close)
	return startProcess(t, newFFmpeg("-live_start_index 0 -i "+redirector.URL+"/index.m3u8 -map 0:p:0 -c copy -y", path)), path
}

// checkPlayed requires that actual is a run of at least half of expected. A player may join late, and a last segment of under 100 ms is not listed.
func checkPlayed(t *testing.T, description string, actual, expected []frame) {
	t.Helper()
	const maxUnlistedCount = 5
	for end := len(expected); end >= max(len(expected)-maxUnlistedCount, len(actual)) && len(actual) >= len(expected)/2; end-- {
		if slices.EqualFunc(actual, expected[end-len(actual):end], func(a, b frame) bool { return a.hash == b.hash }) {
			return
		}
	}
	t.Fatalf("%s: the %d frames that ffmpeg played are not the end of the %d that were published", description, len(actual), len(expected))
}

// TestHLSInputs plays each kind of input with hls.js and ffmpeg, with a playback token, and then replays it.
func TestHLSInputs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, requirePlaybackToken, withPlainHTTP)
	kinds := []string{"rtmp-multitrack", "post-ladder", "publish-stdin", "publish-rtmp", "obs-defaults", "29.97-fps", "variable-frame-rate",
		"audio-only", "video-only", "timestamp-jump", "timestamp-wrap", "resolution-in-band", "resolution-new-moov", "outgrown-override"}
	cases := listInputCases()
	for _, kind := range kinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test := cases[slices.IndexFunc(cases, func(test inputCase) bool { return test.name == kind })]
			var paths []string
			for _, arguments := range test.inputs {
				paths = append(paths, encodeFile(t, "input.mp4", arguments))
			}
			token := c.signPlayToken(t, kind)
			url := c.edgeURLs[0] + hls.FormatEntryPath(kind) + "?token=" + token
			browser := openPlayer(t, c, kind, playerOptions{UsesHLS: true, Token: token})
			player, playedPath := startFFmpegPlayer(t, url)
			test.publish(t, c, kind, paths...)

			requireNoError(t, player.waitForExit(t))
			var expectedPictures, expectedAudio []frame
			for _, path := range paths {
				pictures, audio := decodeFrames(t, path, 0)
				expectedPictures, expectedAudio = append(expectedPictures, pictures...), append(expectedAudio, audio...)
			}
			pictures, audio := decodeFrames(t, playedPath, 0)
			t.Logf("ffmpeg played %d of %d pictures and %d of %d audio frames", len(pictures), len(expectedPictures), len(audio), len(expectedAudio))
			checkPlayed(t, "pictures", pictures, expectedPictures)
			checkPlayed(t, "audio", audio, expectedAudio)

			waitUntil(t, "hls.js has played to the end", func() bool {
				return evaluateScript[bool](t, browser, `document.querySelector("video").ended`) || browser.getObservation(t).FatalError != ""
			})
			played := browser.getMeasurement(t)
			t.Logf("hls.js presented %d frames in %.1f s with %d stalls, heights %v", played.FrameCount, played.PlayedSeconds, played.StallCount, played.Heights)
			if played.PlayedSeconds < 3 || len(expectedPictures) > 0 && played.FrameCount < 30 || test.heights != nil && !slices.Equal(played.Heights, test.heights) {
				t.Errorf("expected 3 s, 30 frames of any video, and the heights %v", test.heights)
			}
			checkReplay(t, c, test, paths)
		})
	}
}

func TestHLSSurvivesAnEncoderThatRestarts(t *testing.T) {
	t.Parallel()
	const stream = "restart"
	c := startCluster(t, 2, withPlainHTTP)
	path := encodeFile(t, "input.mp4", standardInput+"-s 640x360")
	url := c.edgeURLs[0] + hls.FormatEntryPath(stream)
	browser := openPlayer(t, c, stream, playerKinds["hls"])
	player, playedPath := startFFmpegPlayer(t, url)
	encoder := startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	browser.waitForPlayback(t, 1)
	encoder.kill()
	browser.waitForState(t, "host_reconnecting")
	publishRTMP("")(t, c, stream, path)
	waitUntil(t, "the browser has shown both encoders", func() bool { return slices.Equal(browser.getMeasurement(t).Heights, []int{180, 360}) })
	requireNoError(t, player.waitForExit(t))
	pictures, _ := decodeFrames(t, playedPath, 0)
	expected, _ := decodeFrames(t, path, 0)
	t.Logf("ffmpeg played %d pictures; the second encoder sent %d", len(pictures), len(expected))
	checkPlayed(t, "the second encoder", pictures[max(len(pictures)-len(expected)/2, 0):], expected)
}

// ffmpeg cannot move, so its relay stays until it leaves.
func TestHLSDrainWaitsForFFmpeg(t *testing.T) {
	t.Parallel()
	const stream, playedSeconds = "clip", 16 // longer than it takes for players that can move to be refused
	c := startCluster(t, 1, withPlainHTTP)
	startProcess(t, c.newPublishCommand(t, stream, "--clip"))
	var progress process
	command := newFFmpeg(fmt.Sprintf("-reconnect 1 -reconnect_on_http_error 404,503 -i %s%s -t %d -an -f framecrc -flush_packets 1", c.edgeURLs[0], hls.FormatEntryPath(stream), playedSeconds), "-")
	command.Stdout = &progress
	player := startProcess(t, command)
	countFrames := func() int { return strings.Count(progress.getOutput(), "\n0,") }
	waitUntil(t, "ffmpeg plays", func() bool { return countFrames() > 0 })
	c.drainNode(t, c.findRelay(t, c.edgeURLs[0]))
	requireNoError(t, player.waitForExit(t))
	if countFrames() != playedSeconds*cameraFPS {
		t.Errorf("ffmpeg decoded %d frames, expected %d", countFrames(), playedSeconds*cameraFPS)
	}
}

func TestHLSRefusesWithoutAToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, requirePlaybackToken)
	for path, expected := range map[string]int{
		"index.m3u8": http.StatusUnauthorized,
		"index.m3u8?token=" + c.signPlayToken(t, "other"):                   http.StatusUnauthorized,
		"index.m3u8?token=" + c.signPlayToken(t, "shop"):                    http.StatusNotFound,
		"hls/unsigned/0/live.m3u8":                                          http.StatusUnauthorized,
		"broadcasts":                                                        http.StatusUnauthorized,
		"broadcasts/latest/video.mp4?token=" + c.signReplayToken(t, "shop"): http.StatusNotFound,
	} {
		var status int
		var body string
		// A relay that is short of CPU answers a valid replay token with 503 and a retry hint.
		waitUntil(t, "the edge has capacity for replay", func() bool {
			status, body = fetchURL(t, c.edgeURLs[0]+"/v1/streams/shop/"+path)
			return expected != http.StatusNotFound || !strings.Contains(body, "full of live traffic")
		})
		if status != expected || !strings.Contains(body, `"code"`) {
			t.Errorf("%.40s: got status %d and body %s, expected %d", path, status, body, expected)
		}
	}
}
