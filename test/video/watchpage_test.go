//go:build video

package video

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	phoneWidth, phoneHeight = 390, 750
	watchPlayer             = `(await import("/player/watch.js")).player`
	videoElement            = `document.querySelector("video")`
)

// openShopperPage loads url on a phone's screen, under the default autoplay policy. preamble runs before the page's scripts.
func openShopperPage(t *testing.T, url, preamble string) *page {
	t.Helper()
	p := newPage(t, preamble, chromedp.Flag("autoplay-policy", "document-user-activation-required"))
	p.setScreen(t, phoneWidth, phoneHeight)
	p.navigate(t, url)
	return p
}

func (p *page) setScreen(t *testing.T, width, height int64) {
	_, err := chromedp.Call(p.ctx, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: width, Height: height, DeviceScaleFactor: 1, Mobile: width < height})
	requireNoError(t, err)
}

// waitForCondition polls a JavaScript expression, which may use await.
func (p *page) waitForCondition(t *testing.T, condition string) {
	t.Helper()
	waitUntil(t, condition, func() bool { return evaluateScript[bool](t, p, "(async () => Boolean(("+condition+")))()") })
}

// clickControl shows the controls, as a tap on the page does, and clicks one with a real input event.
func (p *page) clickControl(t *testing.T, id string) {
	t.Helper()
	p.waitForCondition(t, fmt.Sprintf(`(document.querySelector("main").click(), document.getElementById(%q).checkVisibility())`, id))
	box := evaluateScript[struct{ X, Y, Width, Height float64 }](t, p, fmt.Sprintf("document.getElementById(%q).getBoundingClientRect().toJSON()", id))
	requireNoError(t, chromedp.Do(p.ctx, chromedp.MouseClickXY(box.X+box.Width/2, box.Y+box.Height/2)))
}

// saveScreenshot writes name.png into $VOKALO_SCREENSHOT_DIRECTORY, if that is set.
func (p *page) saveScreenshot(t *testing.T, name string) {
	if directory := os.Getenv("VOKALO_SCREENSHOT_DIRECTORY"); directory != "" {
		result, err := chromedp.Call(p.ctx, cdppage.CaptureScreenshot, cdppage.CaptureScreenshotParams{})
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(directory, name+".png"), result.Data, 0o600))
	}
}

func TestWatchPageOnAPhone(t *testing.T) {
	t.Parallel()
	const stream = "spring-sale"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", testPicture+testTone+"-t 4 -map 0 -map 0 -map 1 -s:v:0 180x320 -s:v:1 360x640 -aspect 9:16 "+encodeVideo+encodeAudio+lowLatency)
	encoder := startProcess(t, newFFmpeg("-stream_loop -1 "+formatCopy(path)+fmp4Output, c.formatPostURL(t, stream)))
	// As on an iPhone, the only class is ManagedMediaSource.
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/"+stream, "window.ManagedMediaSource = MediaSource; delete window.MediaSource")
	p.waitForPlayback(t, 1)
	p.waitForCondition(t, videoElement+`.muted && document.getElementById("live").checkVisibility() && `+videoElement+".disableRemotePlayback")
	if width := evaluateScript[float64](t, p, `(({clientWidth, clientHeight, videoWidth, videoHeight}) => Math.min(clientWidth, clientHeight * videoWidth / videoHeight))(`+videoElement+")"); width < phoneWidth {
		t.Errorf("the portrait picture is %.0f px wide, expected the screen's %d", width, phoneWidth)
	}
	p.saveScreenshot(t, "phone-muted")
	p.clickControl(t, "prompt")
	p.waitForCondition(t, "!"+videoElement+".muted && !"+videoElement+`.paused && document.getElementById("prompt").hidden`)

	if names := evaluateScript[[]string](t, p, "[...quality.options].map((option) => option.text)"); !slices.Equal(names, []string{"Auto", "360p", "180p"}) {
		t.Errorf("the quality control offers %q", names)
	}
	p.resetMeasurement(t)
	for index, height := range []int{320, 640} {
		p.waitForCondition(t, fmt.Sprintf(`quality.value = %q, quality.dispatchEvent(new Event("change"))`, []string{"180p", ""}[index]))
		p.waitForCondition(t, fmt.Sprint(videoElement, ".videoHeight === ", height))
	}
	p.waitForCondition(t, videoElement+".buffered.length === 1") // a switch between keyframes would leave a hole

	const delay = `parseFloat(document.getElementById("details").textContent)`
	p.clickControl(t, "play")
	p.waitForCondition(t, delay+" > 4")
	p.saveScreenshot(t, "phone-paused")
	p.clickControl(t, "play")
	p.waitForCondition(t, delay+" < 3")
	p.clickControl(t, "mode")
	p.waitForCondition(t, watchPlayer+`.mode === "realtime"`)
	p.setScreen(t, 1280, 720)
	p.saveScreenshot(t, "desktop")

	p.clickControl(t, "fullscreen")
	encoder.kill()
	waitForStatus(t, p, "Host reconnecting")
	p.waitForCondition(t, `document.fullscreenElement?.contains(document.getElementById("status")) && document.getElementById("live").hidden`)
	p.saveScreenshot(t, "fullscreen-status")
}

// The page's relay is the only address that the shopper has.
func TestWaitingShopperOutlivesThePagesRelay(t *testing.T) {
	t.Parallel()
	const stream = "later"
	c := startCluster(t, 3)
	status, body := fetchURL(t, c.edgeURLs[0]+wire.EntriesPath)
	var entries wire.Entries
	if err := json.Unmarshal([]byte(body), &entries); err != nil || status != http.StatusOK || !slices.Contains(entries.Regions[entries.Region], c.edgeURLs[0]) {
		t.Errorf("discovery answered %d with %s", status, body)
	}
	if status, _ := fetchURL(t, c.edgeURLs[0]+wire.HealthPath); status != http.StatusOK {
		t.Errorf("the health path answered %d", status)
	}
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/"+stream, `const { json } = Response.prototype;
		Response.prototype.json = function () { return json.call(this).then((body) => ((window.hasDiscovered ||= "regions" in body), body)); }`)
	waitForStatus(t, p, "Nobody is broadcasting")
	p.waitForCondition(t, "window.hasDiscovered")
	c.drainNode(t, c.findRelay(t, c.edgeURLs[0]))

	synthetic := startProcess(t, c.newPublishCommand(t, stream))
	waitForStatus(t, p, "Cannot play: This stream carries no video")
	synthetic.kill()
	startProcess(t, c.newPublishCommand(t, stream, "--clip"))
	p.waitForPlayback(t, 1)
	p.waitForCondition(t, `document.getElementById("status").textContent === ""`)
	p.saveScreenshot(t, "phone-landscape-video")
}

func TestWatchPageExplainsTokenErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, requirePlaybackToken)
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/shop", "")
	waitForStatus(t, p, "Cannot play: This show is private.")
	expired, err := c.GetKeys().SignToken(auth.ScopePlay, "shop", time.Now().Add(-2*time.Hour), time.Hour)
	requireNoError(t, err)
	for token, expected := range map[string]string{"garbage": "is not valid", c.signPlayToken(t, "other"): "is not valid", expired: "to this show has expired"} {
		requireNoError(t, chromedp.Do(p.ctx, chromedp.Navigate(c.edgeURLs[0]+"/watch/shop?token="+token)))
		waitForStatus(t, p, "Cannot play: Your link "+expected)
	}
	p.saveScreenshot(t, "phone-token")
}

// hlsEmbedding takes a relay's URL and a stream. It plays through hls.js if that is loaded.
const hlsEmbedding = `<video playsinline crossorigin></video><p id="status"></p><script type="module">
	import { Player, describeStatus } from "%[1]s/player/player.js";
	window.player = new Player(document.querySelector("video"), { relays: ["%[1]s"], stream: %[2]q, Hls: window.Hls });
	window.states = [];
	player.addEventListener("status", () => {
		states.push(player.status.state);
		document.getElementById("status").textContent = describeStatus(player.status);
	});
</script>`

// Both HLS players wait in the queue, start under the default autoplay policy, and follow a second broadcast.
func TestPlayerOverHLS(t *testing.T) {
	t.Parallel()
	library, err := loadHLSLibrary()
	requireNoError(t, err)
	for name, preamble := range map[string]string{"hls.js": string(library), "built-in": "delete window.MediaSource"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const stream = "crowded"
			var modifiers []func(*cluster.Options)
			if name == "built-in" {
				modifiers = append(modifiers, withPlainHTTP)
			}
			c, closeViewers := startFullCluster(t, stream, modifiers...)
			p := openShopperPage(t, serveHTML(t, fmt.Sprintf(hlsEmbedding, c.edgeURLs[0], stream)), preamble)
			waitForStatus(t, p, "You are in the queue. Estimated wait: ")
			p.waitForCondition(t, `states[0] === "connecting" && player.transport === "hls"`)
			p.resetMeasurement(t) // a refusal is an error of the element
			closeViewers()
			p.waitForPlayback(t, 1)
			p.waitForCondition(t, videoElement+`.muted && player.status.state === "live"`)
			_, err := c.Admin.EndStream(t.Context(), stream, false)
			requireNoError(t, err)
			waitForStatus(t, p, "The broadcast has ended")
			startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
			p.waitForCondition(t, videoElement+`.videoHeight === 180 && player.status.state === "live"`)
			p.resetMeasurement(t)
			p.waitForPlayback(t, 1)
		})
	}
}

// hls.js fails for good while no relay answers, so the player must join again.
func TestPlayerOverHLSSurvivesARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	const stream = "outage"
	library, err := loadHLSLibrary()
	requireNoError(t, err)
	c := startCluster(t, 1)
	p := openShopperPage(t, serveHTML(t, fmt.Sprintf(hlsEmbedding, c.edgeURLs[0], stream)), string(library))
	publisher := startProcess(t, c.newPublishCommand(t, stream, "--clip"))
	p.waitForPlayback(t, 1)
	publisher.kill()
	for _, node := range c.ListNodes() {
		node.Kill()
	}
	waitForStatus(t, p, "Connecting")
	for _, node := range c.ListNodes() {
		requireNoError(t, node.Start())
	}
	c.startPipeline(t, stream, newCamera(t, lowLatency+fmp4Output, "-"))
	p.waitForCondition(t, videoElement+`.videoHeight === 180 && player.status.state === "live"`)
	p.resetMeasurement(t)
	p.waitForPlayback(t, 1)
}

// Over HTTP/1.1 a browser opens six connections to a host, so the seventh player would never connect.
func TestSevenPlayersOnAPageOverHTTPS(t *testing.T) {
	t.Parallel()
	const stream = "secure"
	library, err := loadHLSLibrary()
	requireNoError(t, err)
	c := startCluster(t, 1)
	startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/"+stream, string(library))
	p.waitForPlayback(t, 0.1)
	const listFiles = `performance.getEntriesByType("resource").map(({ name }) => new URL(name).pathname)`
	files := slices.DeleteFunc(evaluateScript[[]string](t, p, listFiles), func(path string) bool {
		return strings.HasPrefix(path, "/v1/")
	})
	if slices.Sort(files); !slices.Equal(files, []string{"/player/watch.js"}) {
		t.Errorf("the watch page loaded %q, expected one script", files)
	}
	// The page's own player and six more use the native protocol, and the last uses hls.js.
	evaluateScript[chromedp.Void](t, p, fmt.Sprintf(`import("/player/player.js").then(({ Player }) => {
		window.players = Array.from({ length: 7 }, (_, index) =>
			new Player(document.body.appendChild(document.createElement("video")), { relays: [origin], stream: %q, Hls: index === 6 ? Hls : undefined }));
	})`, stream))
	p.waitForCondition(t, `[...document.querySelectorAll("video")].every((video) => video.getVideoPlaybackQuality().totalVideoFrames > 90)`)
	p.waitForCondition(t, `players.every((player) => player.relay === origin) && performance.getEntriesByType("navigation")[0].nextHopProtocol === "h2"`)
}
